// Admission control: limits on how much of one turn a server gives to what others ask of it.
//
// Votes and heartbeats leave only at the end of a turn, so a turn must stay short however much has
// arrived. Operations beyond the limit are refused, and control messages beyond it are ignored.
//
// Operations are admitted in the order in which they come, and so is all else that they need: room
// to wait in, and room for their answers. A caller that floods a server would take all of each. So
// each of those limits has a reserve beyond it, which is only for modest callers: those that have
// lately asked less than the others. An operation names its owner to the servers that it is passed
// on to, so a flood is known by whichever way it comes. The operations of a caller that is not
// modest are also kept from making a queue on a link between servers (Transport::would_clog).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "base/network.h"
#include "base/random.h"

namespace roamtree::net {

template <typename Amount>
constexpr Amount reserve_beyond(Amount limit) {
  return limit / 2;
}

// What a limit comes to for one operation.
constexpr size_t with_reserve(size_t limit, bool is_modest) {
  return is_modest ? limit + reserve_beyond(limit) : limit;
}

// How many rows each owner of links (Network::owner_of) has lately asked for, by its hash.
class RecentDemand {
 public:
  // Counts one operation, and returns whether its owner was modest until then.
  bool add(uint32_t owner, uint64_t rows);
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

  // Counts one operation, or returns false if this turn has no room for it. The clock is read
  // before each costly one, and otherwise only now and then.
  bool try_admit(bool is_costly = false);
  void end_turn() { admitted_ = 0; }

 private:
  const Clock& clock_;
  const size_t max_operations_;
  const Duration max_time_;

  size_t admitted_ = 0;
  Instant admit_until_{};
  bool out_of_time_ = false;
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
