#include "net/pacer.h"

#include <algorithm>

namespace roamtree::net {
namespace {

// A busy spell pays for this many empty pauses, so that a hiccup does not end the pacing.
constexpr ptrdiff_t kForgivenPauses = 4;
// The rate is judged over this many paces. It is also how seldom a futile pause is tried.
constexpr int kWatchedPaces = 20;

}  // namespace

void Pacer::note_turn(Instant start, size_t arrivals) {
  if (is_pacing()) {
    credit_ += static_cast<ptrdiff_t>(arrivals) - kWorthwhileArrivals;
    credit_ = std::min(credit_, kForgivenPauses * kWorthwhileArrivals);
    watch_start_ = start;
  } else if (pace_ > 0ns) {
    watch(start, arrivals);
  }
  resume_at_ = is_pacing() ? start + pace_ : start;
}

void Pacer::cut_pause_short(Instant now) {
  if (now < may_cut_at_) return;
  // A little less than a pace, for a caller that comes once in each pace but not punctually.
  may_cut_at_ = now + pace_ * 3 / 4;
  resume_at_ = std::min(resume_at_, now);
}

void Pacer::watch(Instant start, size_t arrivals) {
  watched_ += arrivals;
  const int64_t paces = (start - watch_start_) / pace_;
  if (paces < kWatchedPaces) return;
  if (static_cast<int64_t>(watched_) >= paces * kWorthwhileArrivals) credit_ = 1;
  watch_start_ = start;
  watched_ = 0;
}

}  // namespace roamtree::net
