// A server's clocks, with a wall clock that ignores brief jumps.
//
// A row that has expired because the time was wrong cannot be brought back, and a mistaken step of
// the system's clock is usually corrected within moments. So when the system's wall clock jumps
// against the monotonic clock, in either direction, the guarded clock carries on by the monotonic
// clock. It follows the jump only once the jump has lasted for `timeout`, or other sources of time
// show it to be a correction, or the operator says so. Steps of up to a second are followed at
// once. A jump ahead that is followed is a *leap*. Packets tell of it, so that groups do not take
// it for time that has passed (home/member_clocks.h). Below feature level 3 they must, so there a
// jump ahead is never followed merely for having lasted, or because others have followed it, while
// this server's groups may have holds.
//
// A restart must not end the guard, or a rolling restart would let a brief jump through. The
// monotonic clock outlives a process, so the next one carries on from a *note* of the last reading.
// A reboot loses both. Only a jump ahead that is being ignored is also kept on the disk, since
// holds are being dated by the time before it. So is a time that is behind the groups' logged time.
//
// So a started clock counts for nothing until it has been compared with those of the servers that
// were running. If it is ahead of theirs, it takes their time, and treats its own as a jump that is
// being ignored. An earlier time ends no hold, so the word of one server is enough, provided that
// others have agreed with that server. A later time would end holds, so it is taken only if every
// server with which this one shares a group tells it. If nobody was running, the system's clock is
// believed, though not before a group needs it: the others may only be out of reach. A clock
// cannot know what it skipped in a reboot, so it takes the witnesses' word for that.
//
// See group/group_time.h for what depends on the wall clock. For one thread only.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace roamtree::control {

class GuardedClock final : public Clock {
 public:
  // Another server that has answered this one since it started.
  struct Witness {
    // Its wall clock is between these, however long the packets took.
    WallTime earliest;
    WallTime latest;
    bool is_confirmed = false;
    // How much this server's clock has skipped since the witness heard its earlier process.
    uint64_t skipped_ms = 0;
    ClockDoubts doubts;
    bool shares_a_group = false;
  };
  // Another member of one of this server's groups that it hears, be that a witness or not.
  struct Fellow {
    WallTime time;
    std::chrono::milliseconds ignored_jump{};
  };
  // What a server knows of the time apart from its own clock.
  struct TimeSources {
    // The wall clocks of the other servers that it hears, but for those that are starting with no
    // jump to ignore.
    std::vector<WallTime> servers;
    // The latest time logged by each of its groups that has logged one.
    std::vector<WallTime> groups;
    // Whether any has not, as far as this server has applied its log.
    bool has_group_without_time = false;
    std::vector<Witness> witnesses;
    std::vector<Fellow> fellows;
    // Whether any of its groups has another member, heard or not.
    bool has_fellows = false;
    // Whether it has groups, and all their other members are among the witnesses.
    bool has_heard_all = false;
    // Whether it has groups, and knows of a leader for none of them.
    bool is_leaderless = false;
    // Whether one of its groups has no leader, and a member that is not among the witnesses. That
    // member may be the only one that knows of a leap.
    bool awaits_a_member = false;
    // Whether one of its groups may have holds, at a feature level that cannot shift them.
    bool has_unshiftable_holds = false;
    // If so, whether another member of its groups has jumped ahead (unshiftable_holds.h).
    bool has_a_fellow_jumped = false;
  };

  // With a timeout of zero, nothing is guarded and this is the system's clock.
  GuardedClock(const Clock& system, Duration timeout);

  // Carries on from the last note of an earlier process, since which the machine has not rebooted.
  // Call it before any packet is stamped.
  void resume(std::string_view note);
  // `save` is given each new note, about ten a second.
  void keep_notes(std::function<void(std::string_view)> save) { save_note_ = std::move(save); }

  // A jump ahead that this server's groups have yet to log, as it was lately seen. It is to be kept
  // on the disk, and given to the next process. While this clock is behind its groups' time, it is
  // instead the jump back from that time to this clock's.
  const std::optional<Leap>& jump_to_store() const { return stored_jump_; }
  void recall(const std::optional<Leap>& stored_jump) { stored_jump_ = stored_jump; }

  Instant now() const override { return system_.now(); }
  WallTime wall() const override;
  ClockDoubts doubts() const override;
  // What this clock said first.
  WallTime started_at() const { return started_at_; }

  // How far the system's wall clock is ahead of this one, or behind if negative. Zero unless a jump
  // is being ignored.
  std::chrono::milliseconds ignored_jump() const;
  void follow_jump();
  // Settles the time after a start. Follows an ignored jump if it leads to the other servers' time,
  // or away from a time that is behind every group's, which a machine that starts with a wrong
  // clock needs. Cheap enough to call in every turn.
  void compare_with_others(absl::FunctionRef<TimeSources()> ask);

 private:
  // A reading of both of the system's clocks at one moment.
  struct Reading {
    Instant at;
    WallTime wall;
  };

  Reading read_both() const;
  // What the wall clock would say at `time`, had it not jumped.
  WallTime expected_at(Instant time) const;
  // How far from that the system's wall clock may be, and still be followed.
  Duration tolerance_at(Instant time) const;
  bool is_jump_a_lone_error(const Reading& reading) const;
  void note_step(const Reading& reading) const;
  void follow(const Reading& reading) const;
  void note_leap(WallTime from, WallTime to) const;
  void save_note() const;
  void settle(const TimeSources& sources);
  void note_skip_at_reboot(const std::vector<Witness>& witnesses, WallTime started);
  void update_stored_jump(const TimeSources& sources);
  void presume_stored_jump(const TimeSources& sources);
  void take_witnesses_leaps(const TimeSources& sources);
  void take_time(WallTime at_least, WallTime at_most);

  const Clock& system_;
  const Duration timeout_;
  // The latest reading that this clock followed.
  mutable Reading followed_;
  // When the jump that is being ignored was first seen.
  mutable std::optional<Instant> jumped_at_;
  // The steps by which that jump was made, which tell it from drift.
  struct Steps {
    std::chrono::milliseconds sum{};
    Instant latest_at;
    // How far the system's clock was ahead at the last reading.
    std::chrono::milliseconds ahead{};
  };
  mutable Steps steps_;
  // See ClockDoubts. Zero unless a jump is being ignored.
  mutable std::chrono::milliseconds most_lag_{};
  // Oldest first. Each is kept for some seconds, and until all this server's groups have logged a
  // time beyond it.
  mutable std::vector<Leap> leaps_;
  mutable ClockStanding standing_;
  WallTime started_at_;
  bool has_resumed_ = false;
  // Whether this clock has carried on from a note, and has followed no jump since.
  mutable bool carries_on_ = false;
  std::optional<Leap> stored_jump_;
  bool has_unshiftable_holds_ = false;
  bool has_a_fellow_jumped_ = false;
  // Whether the witnesses have said what this clock skipped in the machine's last reboot, to this
  // process or an earlier one.
  bool knows_its_leaps_ = false;
  std::function<void(std::string_view)> save_note_;
  Instant first_heard_at_ = kNever;
  Instant settle_by_ = kNever;
  Instant compare_at_{};
};

}  // namespace roamtree::control
