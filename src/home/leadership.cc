#include "home/leadership.h"

#include "base/serialize.h"

namespace roamtree::home {

std::optional<replica::LogIndex> Leadership::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(clocks.earliest_ms());
  using enum raft::EntryKind;
  return replica.propose(serialize(command), command.has_feature_level() ? kUpgrade : kCommand);
}

pb::Reply& Leadership::answer(const pb::Continuation& continuation,
                              const group::OwnedBranch& owned) {
  pb::Reply& reply = context.walker.answer(continuation);
  if (!continuation.has_write()) context.outages.note_served(continuation);
  reply.set_congested(context.congested);
  if (context.load.crowded && walk::policy_of(continuation) == Policy::kAdaptive) {
    reply.set_crowded_group(raw(group.id()));
  }
  if (!continuation.detoured()) return reply;
  describe_leader(replica, *reply.mutable_leader());
  if (group.id() != kTopGroup) {
    *reply.mutable_route() = routing::make_route(owned.branch.range, {group.id(), owned.epoch});
  }
  return reply;
}

std::chrono::milliseconds Leadership::time_ahead() const {
  if (group.time().now_ms() <= clocks.earliest_ms()) return 0ms;
  const auto ahead = from_unix_ms(group.time().now_ms()) - from_unix_ms(clocks.median_ms());
  return ahead.count() > context.settings.most_time_ahead / 1ms ? ahead : 0ms;
}

}  // namespace roamtree::home
