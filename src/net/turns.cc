#include "net/turns.h"

namespace roamtree::net {
namespace {

// A busy turn is long. What other servers sent is begun first, so that the disk works meanwhile,
// and what they have sent since is taken last, so that it need not wait for the next turn.
size_t deliver_in_stages(Process& process, Turns::Inputs& inputs) {
  size_t arrivals = inputs.deliver_favoured(process);
  arrivals += inputs.run_posted();
  process.head_start();
  inputs.poll();
  arrivals += inputs.deliver(process);
  inputs.poll();
  return arrivals + inputs.deliver_favoured(process);
}

}  // namespace

void Turns::take(Process& process, Inputs& inputs, Instant start) {
  times_.turn_began = start;
  const bool in_stages = pacer_.is_pacing() && inputs.favours_any();
  const size_t arrivals = in_stages ? deliver_in_stages(process, inputs) : inputs.deliver(process);
  pacer_.note_turn(start, arrivals + inputs.run_posted());
  wanted_at_ = process.turn();
}

void Turns::note_work(Instant start, Instant end) {
  times_.busy += end - start;
  times_.turn_began = kNever;
}

}  // namespace roamtree::net
