// Admission control: limits on how much of one turn a server gives to what others ask of it.
//
// Votes and heartbeats leave only at the end of a turn, so a turn must stay short however much has
// arrived. Operations beyond the limit are refused, and control messages beyond it are ignored.
//
// Operations are admitted in the order in which they come, and so is all else that they need: room
// to wait in, and room for their answers. A caller that floods a server would take all of each. So
// each of those limits has a reserve beyond it, which is only for modest callers: those that have
// lately asked less than the others. The less a caller has asked, the higher is its priority, and
// each priority opens one more part of the reserve. So a flood that looks modest beside a greater
// one still leaves room for those who ask far less.
//
// An operation names its owner to the servers that it is passed on to, so a flood is known by
// whichever way it comes. Priority also limits the queue that a caller may make on a link between
// servers (Transport::would_clog).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/network.h"
#include "base/random.h"

namespace roamtree::net {

// Zero for a caller that is not modest.
using Priority = uint32_t;
constexpr Priority kTopPriority = 4;

// The whole reserve is half of the limit.
template <typename Amount>
constexpr Amount part_of_reserve(Amount limit) {
  return limit / (2 * kTopPriority);
}

// What a limit comes to for one operation.
constexpr size_t with_reserve(size_t limit, Priority priority) {
  return limit + limit * std::min(priority, kTopPriority) / (2 * size_t{kTopPriority});
}

// How many rows each owner of links (Network::owner_of) has lately asked for, by its hash.
class RecentDemand {
 public:
  // Counts one operation, and returns the priority that its owner had until then.
  Priority add(uint32_t owner, uint64_t rows);
  // Call it in every turn. An owner that has stopped is forgotten within a few seconds.
  void decay(Instant now);

 private:
  absl::flat_hash_map<uint32_t, uint64_t> rows_by_owner_;
  uint64_t rows_ = 0;
  Instant halved_at_{};
};

// Admits at most `max_operations` in a turn, and none later than `max_time` after the first.
class OperationAdmission {
 public:
  OperationAdmission(const Clock& clock, size_t max_operations, Duration max_time)
      : clock_(clock), max_operations_(max_operations), max_time_(max_time) {}

  // Counts some operations that come together, or returns false if this turn has no room for the
  // first. The clock is read before each costly one, and otherwise only now and then.
  bool try_admit(bool is_costly = false, size_t count = 1);
  void end_turn() { admitted_ = 0; }

 private:
  const Clock& clock_;
  const size_t max_operations_;
  const Duration max_time_;

  size_t admitted_ = 0;
  size_t admitted_at_reading_ = 0;
  Instant admit_until_{};
  bool out_of_time_ = false;
};

// An OperationAdmission with a reserve. Each part of that has a time of its own, since refusing a
// flood uses up the time of the parts that are open to it.
class PriorityAdmission {
 public:
  PriorityAdmission(const Clock& clock, size_t max_operations, Duration max_time);

  bool try_admit(Priority priority, bool is_costly, size_t count = 1);
  void end_turn();

 private:
  // By the least priority that may use each.
  std::vector<OperationAdmission> parts_;
};

// Gives each link's control messages `max_time` of a turn.
class ControlAdmission {
 public:
  ControlAdmission(const Clock& clock, Random& random, Duration max_time)
      : clock_(clock), random_(random), max_time_(max_time) {}

  // A packet from `link` holds `count` control messages, at least one. Calls `handle` with the
  // index of each one that there is time for.
  void admit(LinkId link, int count, absl::FunctionRef<void(int)> handle);
  void end_turn() { link_ = kNoLink; }

 private:
  const Clock& clock_;
  Random& random_;
  const Duration max_time_;

  // The last link to bring control messages in this turn, the time that they have taken, and the
  // number of packets that they came in.
  LinkId link_ = kNoLink;
  Duration time_spent_{};
  uint64_t packets_ = 0;
};

}  // namespace roamtree::net
