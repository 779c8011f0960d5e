// What `serve` and `gateway` check before they listen.
#pragma once

#include <initializer_list>
#include <string>

#include "cli/failure.h"
#include "net/late_address.h"

namespace roamtree::cli {

// Fails as refused, and not as bad input, after which a service manager would give up for good.
inline void require_addresses_are_up(std::initializer_list<std::string> addresses) {
  for (const std::string& address : addresses) {
    if (const auto problem = net::why_not_yet(address)) throw Failure(Outcome::kRefused, *problem);
  }
}

}  // namespace roamtree::cli
