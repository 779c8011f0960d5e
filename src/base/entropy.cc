#include "base/entropy.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace roamtree {

void fill_with_entropy(std::span<std::byte> bytes) {
  if (::getentropy(bytes.data(), bytes.size()) == 0) return;
  throw std::system_error(errno, std::generic_category(), "a failure to draw random bytes");
}

}  // namespace roamtree
