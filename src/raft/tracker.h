// The progress of all other members, and what a quorum of the voters has reached.
#pragma once

#include <span>
#include <vector>

#include "raft/progress.h"

namespace roamtree::raft {

class ProgressTracker {
 public:
  explicit ProgressTracker(State& state) : state_(state) {}

  // Tracks exactly these members. Newcomers are sent whatever is appended next.
  void track(const Membership& membership, Instant stamp);

  std::span<Progress> all() { return others_; }
  std::span<const Progress> all() const { return others_; }
  // Returns null for a server that is not a member, and for the leader itself.
  Progress* find(PeerId peer);
  const Progress* find(PeerId peer) const;

  // The voters that are furthest ahead make up the quorum, and keep their places until they are
  // overtaken. If `any`, the other voters become spares (raft/hedge.h).
  void choose_spares(bool any);

  // The highest index on a quorum's disks, which need not include the leader's.
  Index quorum_match() const;
  // The latest stamp that a quorum has seen.
  Instant quorum_acked_at(Instant own) const;
  // Whether this is the leader itself, or a live member that has recovered.
  bool is_active(PeerId peer) const;

 private:
  template <typename Value>
  Value reached_by_quorum(Value own, Value (Progress::*of)() const) const;

  State& state_;
  // The furthest on come first.
  std::vector<Progress> others_;
};

}  // namespace roamtree::raft
