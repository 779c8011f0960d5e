#include "home/responder.h"

#include "home/eras.h"
#include "home/move/move_channel.h"
#include "walk/operation.h"

namespace roamtree::home {

pb::Reply& Responder::answer(const Leadership& leadership, const pb::Continuation& continuation) {
  std::string* const diverted_to = std::exchange(diverted_to_, nullptr);
  pb::Reply& reply = diverted_to != nullptr ? walker_.answer_into(*diverted_to, continuation)
                                            : walker_.answer(continuation);
  reply.set_era(raw(era_of_group(leadership.group())));
  // A write counts as served only if it has a result, which the Writer knows.
  if (!walk::changes_state(continuation)) outages_.note_served(continuation);
  reply.set_congested(signal_.congested);
  // The caller's hints led elsewhere first, so they are corrected.
  if (continuation.detoured()) describe_leader(leadership.replica(), *reply.mutable_leader());
  return reply;
}

pb::Reply& Responder::answer(const Leadership& leadership, const pb::Continuation& continuation,
                             const group::OwnedBranch& owned) {
  pb::Reply& reply = answer(leadership, continuation);
  const GroupId group = leadership.group().id();
  if ((continuation.detoured() || continuation.has_trace()) && group != kTopGroup) {
    *reply.mutable_route() = routing::make_route(owned.branch.range, {group, owned.epoch});
  }
  return reply;
}

}  // namespace roamtree::home
