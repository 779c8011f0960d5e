// One machine's clocks: a monotonic one with its own origin and rate, and a wall clock that steps.
//
// Reading the clock takes time, and now and then a very long time, as when a process is descheduled
// between checking a lease and using it. The machine is then ahead of the scheduler. Its Host sends
// nothing before `busy_until` and runs nothing more until then, so the rest of the world sees
// exactly a process that was slow.
#pragma once

#include "base/clock.h"
#include "base/random.h"
#include "sim/world/scheduler.h"

namespace roamtree::sim {

class MachineClock final : public Clock {
 public:
  // What a right wall clock says when a simulation begins: 2030-01-01.
  static constexpr WallTime kBeginning = from_unix_ms(1'893'456'000'000);

  MachineClock(const Scheduler& scheduler, uint64_t seed);

  Instant now() const override;
  WallTime wall() const override;
  Duration wall_less_monotonic() const override;
  bool is_synchronised() const override;

  // From now on the monotonic clock shows `rate` seconds for each true one.
  void set_rate(double rate);
  // While it is stopped, the monotonic clock stands still. It never makes up for that time.
  void set_stopped(bool stopped);
  // Steps the monotonic clock ahead, as a machine's does while it is suspended.
  void skip(Duration length) {
    reading_then_ += length;
    origin_ += length;
  }
  // Steps the wall clock to the right time plus `error`.
  void set_wall_error(Duration error) { wall_error_ = error; }
  // When the kernel says that the wall clock is synchronised.
  enum class Daemon { kWhileRight, kNever, kAlways };
  void set_daemon(Daemon daemon) { daemon_ = daemon; }
  // Each reading has this chance of taking up to `longest`.
  void set_stalls(double chance, Duration longest);

  // The rest speak of true time.
  void spend(Duration work) const {
    busy_until_ = busy_until() + work;
    spent_ += work;
  }
  // When the monotonic clock first ran slow or stopped, and how much time it has lost by now.
  Instant slow_since() const { return slow_since_; }
  Duration lost() const { return busy_until() - reading_at(busy_until()) + origin_; }
  Duration spent() const { return spent_; }
  Instant busy_until() const { return std::max(busy_until_, scheduler_.now()); }
  // The first moment at which `now` returns at least `reading`.
  Instant when_it_shows(Instant reading) const;

 private:
  Instant reading_at(Instant time) const;

  const Scheduler& scheduler_;
  mutable Random random_;
  mutable Instant busy_until_{};
  mutable Duration spent_{};
  Instant rate_set_at_{};
  Instant reading_then_;
  // What the monotonic clock would have said at the beginning, had it never lost time.
  Duration origin_ = reading_then_.time_since_epoch();
  Instant slow_since_ = kNever;
  double rate_ = 1;
  bool stopped_ = false;
  Duration wall_error_{};
  Daemon daemon_ = Daemon::kWhileRight;
  double stall_chance_ = 0;
  Duration longest_stall_{};
};

}  // namespace roamtree::sim
