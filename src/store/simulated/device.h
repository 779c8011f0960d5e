// The timing and the failures that all parts of a simulated disk share.
#pragma once

#include <deque>
#include <map>

#include "store/lifetime.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::store {

class Device {
 public:
  // Acts on the drive, and returns the step that follows after a further latency. A kill may fall
  // before either.
  using Operation = absl::AnyInvocable<Task()>;
  // Operations in one strand run one after another. Each group's store has a strand.
  using Strand = uint64_t;
  static constexpr Strand kIdentityStrand = ~Strand{0};
  // Plus the group.
  static constexpr Strand kSpoolStrands = Strand{1} << 32;

  Device(Drive& contents, Schedule schedule, Random& chance, DiskBehaviour initial)
      : drive(contents), random(chance), behaviour(initial), schedule_(std::move(schedule)) {}

  void run(Operation operation);
  void run_in_order(Strand strand, Operation operation);
  void run_unless_hung(Duration delay, Task task);

  Space space() const;
  Status take_space() const;
  // kNoRoom if the disk is at its capacity.
  Status find_room() const;
  Status sync();
  // Makes an atomic change that needs space and a sync. If the sync fails, it may have happened.
  Status commit(Task change);
  Status commit_if_room(Task change);

  Drive& drive;
  Random& random;
  DiskBehaviour behaviour;
  uint64_t draft_bytes = 0;

 private:
  void after_latency(Task task);
  void run_first(Strand strand);

  Schedule schedule_;
  std::map<Strand, std::deque<Operation>> strands_;
  Lifetime lifetime_;
};

// The last step of most operations.
template <typename Outcome, typename Value>
Task report(Done<Outcome> done, Value outcome) {
  return [done = std::move(done), outcome = Outcome(std::move(outcome))]() mutable {
    done(std::move(outcome));
  };
}

}  // namespace roamtree::store
