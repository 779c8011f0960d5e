#include "home/move/move_channel.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {

// A replica that has been removed from its group hears of no leader, yet stays on this server until
// the planner has been reached. So it does not count.
const replica::Replica* MoveChannel::member_of(GroupId group) const {
  const replica::Replica* replica = replicas_.find(group);
  const bool belongs =
      replica != nullptr && (replica->leads() || directory_.lists(group, transport_.self()));
  return belongs ? replica : nullptr;
}

PeerId MoveChannel::leader_of(GroupId group) const {
  const replica::Replica* member = member_of(group);
  return member != nullptr ? member->leader() : directory_.leader_of(group);
}

pb::MoveMessage& MoveChannel::ask(const replica::Replica& from, GroupId to, size_t repeats) {
  const PeerId leader = leader_of(to);
  if (leader == transport_.self()) return post(from, to, leader);
  std::vector<PeerId> members = directory_.members_of(to);
  // Without a leader, this server's own replica of group 0 may tell a fate (retiring.h).
  if (to != kTopGroup || leader != kNobody) std::erase(members, transport_.self());
  std::erase(members, leader);
  // Sorted, because the directory's order changes with every answer, and going by it might never
  // reach one of the members.
  std::ranges::sort(members);
  if (leader != kNobody || members.empty()) members.insert(members.begin(), leader);
  return post(from, to, members[repeats % members.size()]);
}

pb::MoveMessage& MoveChannel::answer(const replica::Replica& from, const ReturnPath& path) {
  if (path.via != PeerId{path.asker.server()}) RT_REACHED("move: an answer went back by a member");
  return post(from, GroupId{path.asker.group()}, path.via);
}

void MoveChannel::received(const pb::MoveMessage& message) {
  const pb::Leader& sender = message.sender();
  if (PeerId{sender.server()} == kNobody) return;
  directory_.note_leader(GroupId{sender.group()}, PeerId{sender.server()}, sender.term());
}

void MoveChannel::forward(pb::MoveMessage& message) {
  const PeerId leader = leader_of(GroupId{message.to_group()});
  if (message.forwarded() || leader == kNobody || leader == transport_.self()) return;
  message.set_forwarded(true);
  transport_.to(leader).add_moves()->Swap(&message);
}

void MoveChannel::announce(const pb::Route& route) {
  for (const uint64_t relay : directory_.topology().relays()) {
    if (PeerId{relay} == transport_.self() || transport_.is_down(PeerId{relay})) continue;
    *transport_.to(PeerId{relay}).add_control()->mutable_route_answer()->add_routes() = route;
  }
}

pb::MoveMessage& MoveChannel::post(const replica::Replica& from, GroupId to, PeerId server) {
  pb::MoveMessage& message =
      server == transport_.self() ? local_.emplace_back() : *transport_.to(server).add_moves();
  message.set_to_group(raw(to));
  describe_leader(from, *message.mutable_sender());
  return message;
}

void describe_leader(const replica::Replica& replica, pb::Leader& leader) {
  leader.set_group(raw(replica.group()));
  leader.set_server(raw(replica.leader()));
  leader.set_term(raw(replica.term()));
}

}  // namespace roamtree::home
