#include "net/certificate_time.h"

namespace roamtree::net {
namespace {

using std::chrono::milliseconds;

// A smaller step matters only to a certificate that is about to end anyway.
constexpr milliseconds kLargestStep = 1min;
// As long as a server ignores a jump by default.
constexpr Duration kJumpWait = 10min;

}  // namespace

CertificateTime::Reading::Reading(const Clock& clock)
    : at(clock.now()), course(std::chrono::floor<milliseconds>(clock.wall_less_monotonic())) {}

CertificateTime& CertificateTime::of_process() {
  static constinit CertificateTime time;
  return time;
}

void CertificateTime::believe(const Reading& reading) {
  course_ = reading.course;
  jumped_to_ = course_.load();
}

std::optional<WallTime> CertificateTime::before_jump(const Reading& reading) {
  const milliseconds former = course_;
  const milliseconds jump = reading.course - former;
  if (former != 0ms && std::chrono::abs(jump) > kLargestStep) {
    const Instant now = reading.at;
    seen_at_ = now;
    if (std::chrono::abs(former + jump - jumped_to_.load()) > kLargestStep) {
      jumped_at_ = now;
      jumped_to_ = former + jump;
    }
    if (now - kJumpWait < jumped_at_.load()) {
      return WallTime(std::chrono::floor<milliseconds>(now.time_since_epoch()) + former);
    }
  }
  believe(reading);
  return std::nullopt;
}

}  // namespace roamtree::net
