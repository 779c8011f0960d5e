#include "home/seat.h"

namespace roamtree::home {

std::optional<replica::LogIndex> Seat::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(clocks.earliest_ms());
  using enum raft::EntryKind;
  return replica.propose(command.SerializeAsString(),
                         command.has_feature_level() ? kUpgrade : kCommand);
}

pb::Reply& Seat::answer(const pb::Continuation& continuation, const Holding& holding) {
  pb::Reply& reply = context.walker.answer(continuation);
  reply.set_congested(context.congested);
  if (context.load.crowded && walk::policy_of(continuation) == Policy::kAdaptive) {
    reply.set_crowded_group(raw(group.id()));
  }
  if (!continuation.detoured()) return reply;
  describe_leader(replica, *reply.mutable_leader());
  if (group.id() != kTopGroup) {
    *reply.mutable_route() = walk::make_route(holding.branch.range, {group.id(), holding.epoch});
  }
  return reply;
}

}  // namespace roamtree::home
