// Step 1 of coordinator.h: sends an attempt's parts to their groups, and takes in the answers.
#pragma once

#include <functional>

#include "home/atomic/attempt.h"
#include "home/atomic/collaborators.h"
#include "home/atomic/joint_attempts.h"
#include "home/atomic/shared_prepares.h"

namespace roamtree::home {

class PartSender {
 public:
  // What the attempt is to do next.
  enum class Next { kWait, kEndStage, kGiveWay, kBeginAgain, kBeRefused };
  struct Callbacks {
    // Null if the attempt has ended.
    std::function<Attempt*(uint64_t id)> find;
    // With the answer that has led to it.
    std::function<void(Attempt&, Next, const pb::Reply&)> go_on;
  };

  PartSender(const Collaborators& home, JointAttempts& joints, Callbacks callbacks);

  // Each of these begins a stage. It has ended already if no part is then awaited.
  void ask_for_far_keys(Attempt& attempt);
  void ask_for_other_keys(Attempt& attempt);
  // Has every part run its steps again, as of so long after `now` (part_holds.h).
  void run_again(Attempt& attempt, Instant now, int64_t wait_ms);
  void flush() { shared_.flush(); }

 private:
  void ask_at_once(Attempt& attempt, const Part& part);
  void ask_in_order(Attempt& attempt, const Part& part);
  void ask_for_next(Attempt& attempt);
  void send(Attempt& attempt, Part part, pb::Prepare::Waiting waiting);
  // This may take the part's steps.
  void take_answer(uint64_t id, Part& part, pb::Prepare::Waiting waiting, Instant asked_at,
                   const pb::Reply& reply, pb::PartResult& result);
  Next take_busy_keys(Attempt& attempt, const Part& part, const pb::PartResult& result);
  Next take_part(Attempt& attempt, const Part& part, Part& taken, Instant asked_at,
                 const pb::Reply& reply, pb::PartResult& result);

  const Collaborators& home_;
  JointAttempts& joints_;
  const Callbacks callbacks_;
  SharedPrepares shared_;
  // Reused for each part.
  pb::Prepare coordination_;
};

}  // namespace roamtree::home
