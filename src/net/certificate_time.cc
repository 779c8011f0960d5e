#include "net/certificate_time.h"

namespace roamtree::net {
namespace {

using std::chrono::milliseconds;

// A smaller step matters only to a certificate that is about to end anyway.
constexpr milliseconds kLargestStep = 1min;
// As long as a server ignores a jump by default.
constexpr Duration kJumpWait = 10min;

milliseconds course_of(const Clock& clock) {
  return clock.wall().time_since_epoch() -
         std::chrono::floor<milliseconds>(clock.now().time_since_epoch());
}

}  // namespace

CertificateTime& CertificateTime::of_process() {
  static constinit CertificateTime time;
  return time;
}

void CertificateTime::believe(const Clock& clock) {
  course_ = course_of(clock);
  jumped_to_ = course_.load();
}

std::optional<WallTime> CertificateTime::before_jump(const Clock& clock) {
  const milliseconds former = course_;
  const milliseconds jump = course_of(clock) - former;
  if (former != 0ms && std::chrono::abs(jump) > kLargestStep) {
    const Instant now = clock.now();
    seen_at_ = now;
    if (std::chrono::abs(former + jump - jumped_to_.load()) > kLargestStep) {
      jumped_at_ = now;
      jumped_to_ = former + jump;
    }
    if (now - kJumpWait < jumped_at_.load()) return clock.wall() - jump;
  }
  believe(clock);
  return std::nullopt;
}

}  // namespace roamtree::net
