#include "home/settings.h"

#include "base/entropy.h"

namespace roamtree::home {

std::string draw_secret() {
  constexpr size_t kBytes = 16;
  std::string secret(kBytes, '\0');
  fill_with_entropy(std::as_writable_bytes(std::span(secret)));
  return secret;
}

}  // namespace roamtree::home
