// The time by which a peer's certificates are judged.
//
// A brief jump of the wall clock must be harmless (group/group_time.h), but one that left the
// certificates' dates would keep a process from making any link. So for ten minutes from when a
// jump is first seen, a certificate is also good if it is good by the clock's former course. That
// admits only certificates which this process would have admitted without the jump.
//
// Clients and gateways need this as servers do, so it asks no other process. Safe to share between
// threads, and takes no lock, which a fork might leave held.
#pragma once

#include <atomic>
#include <optional>

#include "base/clock.h"

namespace roamtree::net {

class CertificateTime {
 public:
  // Both clocks, at one moment.
  struct Reading {
    explicit Reading(const Clock& clock);

    Instant at;
    // The wall clock minus the monotonic clock.
    std::chrono::milliseconds course;
  };

  // The one that all links go by.
  static CertificateTime& of_process();

  // Takes the clock's present course for the right one. Call it when the process's own certificate
  // has first been found good.
  void believe(const Clock& clock) { believe(Reading(clock)); }
  bool has_course() const { return course_.load() != std::chrono::milliseconds{}; }
  // What the wall clock would say had it not jumped. Empty if it has not, or long enough ago.
  std::optional<WallTime> before_jump(const Reading& reading);
  std::optional<WallTime> before_jump(const Clock& clock) { return before_jump(Reading(clock)); }
  // As of the last of those calls.
  bool is_in_jump() const { return jumped_to_.load() != course_.load(); }
  // The jump may have ended unseen, unless the clock has been looked at since `since`. If the clock
  // is still off its course, that is then a new jump.
  void forget_jump_unless_seen(Instant since) {
    if (seen_at_.load() < since) jumped_to_ = course_.load();
  }

 private:
  void believe(const Reading& reading);

  // Zero until a course has been believed.
  std::atomic<std::chrono::milliseconds> course_{};
  // The course that the latest jump led to, and when that was first seen.
  std::atomic<std::chrono::milliseconds> jumped_to_{};
  std::atomic<Instant> jumped_at_{};
  std::atomic<Instant> seen_at_{};
};

}  // namespace roamtree::net
