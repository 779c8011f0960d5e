#include "home/settings.h"

#include <unistd.h>

#include "base/check.h"

namespace roamtree::home {

std::string draw_secret() {
  constexpr size_t kBytes = 16;
  std::string secret(kBytes, '\0');
  RT_CHECK(getentropy(secret.data(), secret.size()) == 0);
  return secret;
}

}  // namespace roamtree::home
