// The parts that one turn tries in one group share a PREPARE write (coordinator.h, step 1).
//
// The group runs their steps as if they were one part's, so all pass or none does. If they pass,
// each attempt gets an intent of its own, and is resolved without regard to the others. Otherwise
// nothing is pinned. A part that the answer blames is sent again alone, to learn its own answer,
// and the rest share once more. So sharing changes no outcome, and costs two more rounds at worst.
//
// Parts share only if they have no key in common, and take no hold. Each is told of all the holds
// that any has met, which can only make it more careful (part_holds.h).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <span>
#include <vector>

#include "home/atomic/attempt.h"
#include "home/atomic/collaborators.h"

namespace roamtree::home {

// Empty unless the reply is a group's answer.
pb::PartResult part_result_in(const pb::Reply& reply);

class SharedPrepares {
 public:
  struct Callbacks {
    // Null if the attempt has ended.
    std::function<Attempt*(uint64_t id)> find;
    std::function<void(Attempt&, Part)> send_alone;
    // The result is this part's own, and the reply's value is not.
    std::function<void(uint64_t id, Part&, Instant asked_at, const pb::Reply&, pb::PartResult&)>
        take_answer;
  };

  SharedPrepares(const Collaborators& home, Callbacks callbacks)
      : home_(home), callbacks_(std::move(callbacks)) {}

  static bool may_share(const Part& part);
  // The part is thought to be in that group, and never waits for a key.
  void add(const Attempt& attempt, GroupId group, Part part);
  // Call this at the end of each turn.
  void flush();

 private:
  struct Sharer {
    // Its group, and the order of magnitude of its timeout, since sharers get the least of theirs.
    std::pair<GroupId, int> bundle;
    uint64_t attempt = 0;
    Part part;
    bool is_repeat = false;
  };

  // Null unless the attempt still waits for its parts.
  Attempt* find_waiting(uint64_t id) const;
  void send_alone(Sharer& sharer) const;
  void send_together(std::span<Sharer> candidates);
  void take_answer(std::vector<Sharer>& sharers, Instant asked_at, const pb::Reply& reply);
  void send_again(std::vector<Sharer>& sharers, const pb::PartResult& whole);

  const Collaborators& home_;
  const Callbacks callbacks_;
  std::vector<Sharer> unsent_;
  // Reused for each write.
  pb::Prepare coordination_;
  absl::flat_hash_set<uint64_t> keys_;
};

}  // namespace roamtree::home
