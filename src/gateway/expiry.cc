#include "gateway/expiry.h"

#include "base/clock.h"
#include "gateway/arguments.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

using std::chrono::milliseconds;

WallTime wall_time() { return std::chrono::floor<milliseconds>(std::chrono::system_clock::now()); }

Expiry::Expiry(std::string_view form, std::string_view number, bool must_be_positive)
    : is_absolute_(form.ends_with("at")) {
  const milliseconds unit = form.starts_with('e') ? 1000ms : 1ms;
  const int64_t count = to_integer(number);
  if (count < (must_be_positive ? 1 : milliseconds::min() / unit) ||
      count > milliseconds::max() / unit) {
    throw Rejection("ERR invalid expire time");
  }
  time_ = std::max(count * unit, 0ms);
  if (left() > kMaxTtl) throw unsupported("A time to live may be at most a hundred years.");
}

milliseconds Expiry::left() const {
  return is_absolute_ ? std::max(WallTime(time_) - wall_time(), 0ms) : time_;
}

}  // namespace roamtree::gateway
