// When a command says that a key should expire: after some time, or at one.
#pragma once

#include <chrono>
#include <string_view>

#include "roamtree/rows.h"

namespace roamtree::gateway {

// Now, by the gateway's own clock.
WallTime wall_time();

class Expiry {
 public:
  // `form` is "ex", "px", "exat" or "pxat". Throws a Rejection for a bad number.
  Expiry(std::string_view form, std::string_view number, bool must_be_positive);

  bool is_absolute() const { return is_absolute_; }
  // From now, by the gateway's clock. It is zero if the time has passed.
  std::chrono::milliseconds left() const;

 private:
  bool is_absolute_;
  std::chrono::milliseconds time_{};
};

}  // namespace roamtree::gateway
