#include "control/graceful_shutdown.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/sound_replicas.h"
#include "base/probes.h"
#include "control/peers.h"
#include "control/reporter.h"

namespace roamtree::control {
namespace {

// How often a stopping server acts. A leadership transfer takes two or three round trips, and
// clients wait for it.
constexpr Duration kStep = 10ms;
// A server that has been silent for this long is taken to have gone.
constexpr Duration kSilence = 50 * kStep;
// How long the process stays after its groups can do without it: long enough for a client to hear
// that it should turn elsewhere, and for its answers to pass.
constexpr Duration kLinger = 100ms;

}  // namespace

GracefulShutdown::GracefulShutdown(const ControlSettings& settings, const Clock& clock,
                                   net::Transport& transport, replica::Host& host)
    : settings_(settings), clock_(clock), transport_(transport), host_(host) {}

void GracefulShutdown::begin() {
  if (began_at_ == kNever) began_at_ = step_at_ = clock_.now();
}

Instant GracefulShutdown::turn() {
  if (step_at_ == kNever) return kNever;
  const Instant now = clock_.now();
  if (now < step_at_) return step_at_;
  step_at_ = now + kStep;
  announce();
  for (replica::Replica* replica : host_.replicas()) {
    if (replica->takes_proposals()) hand_over(*replica);
  }
  if (ends_at_ != kNever) return step_at_;

  if (const std::vector<GroupId> in_need = groups_in_need(); !in_need.empty()) {
    if (now < began_at_ + settings_.stop_timeout) return step_at_;
    spdlog::warn("Stopping although {} of this server's groups may have no majority without it.",
                 in_need.size());
  }
  transport_.set_leaving();
  ends_at_ = now + kLinger;
  return step_at_;
}

void GracefulShutdown::announce() {
  for (const PeerId peer : peers_of(transport_.self(), host_)) {
    transport_.to(peer).add_control()->mutable_leaving();
  }
}

void GracefulShutdown::hand_over(replica::Replica& replica) {
  const replica::Status status = replica.status();
  for (const raft::MemberStatus& member : status.members) {
    if (!member.up_to_date || !status.membership.is_voter(member.id)) continue;
    if (!is_staying(member.id) || !replica.transfer_leadership(member.id)) continue;
    RT_REACHED("departure: a group was handed over");
    return;
  }
}

// The groups that may have no majority without this server. A group that every other voter has left
// too is not among them, since staying cannot help it.
std::vector<GroupId> GracefulShutdown::groups_in_need() const {
  std::vector<GroupId> in_need;
  for (const replica::Replica* replica : host_.replicas()) {
    const std::vector<PeerId>& voters = replica->members();
    const bool counts = std::ranges::count(voters, transport_.self()) != 0 &&
                        replica->status().role != raft::Role::kRecovering;
    if (counts && !is_spared(*replica) &&
        std::ranges::any_of(voters, [&](PeerId voter) { return is_staying(voter); })) {
      in_need.push_back(replica->group());
    }
  }
  return in_need;
}

// An older program sends no reports, so the leader's word is all that is known of its replica.
bool GracefulShutdown::is_spared(const replica::Replica& replica) const {
  const uint32_t group = raw(replica.group());
  const auto leaders = spared_.find(replica.leader());
  if (leaders == spared_.end() || std::ranges::count(leaders->second.groups(), group) == 0) {
    return false;
  }
  if (leaders->second.replicas().empty()) return true;
  admin::ReplicaReports reports;
  for (const auto& [peer, answer] : spared_) {
    const auto report = std::ranges::find(answer.replicas(), group, &pb::ReplicaReport::group);
    if (report != answer.replicas().end()) reports[peer] = &*report;
    if (answer.replicas().empty()) reports[peer] = &pb::ReplicaReport::default_instance();
  }
  const auto leader = reports.find(replica.leader());
  return leader != reports.end() &&
         admin::are_majority_without(transport_.self(),
                                     admin::sound_replicas(*leader->second, reports),
                                     leader->second->voters_size());
}

void GracefulShutdown::receive(PeerId from, const pb::Leaving& /*leaving*/) {
  if (transport_.address_of(from).empty()) return;
  const Instant now = clock_.now();
  // Apart from the assignment, since GCC may make the entry first, and leaving_since() reads it.
  const Instant since = std::min(leaving_since(from), now);
  others_[from] = {.since = since, .heard_at = now};
  pb::Spared& answer = *transport_.to(from).add_control()->mutable_spared();
  for (replica::Replica* replica : host_.replicas()) {
    if (std::ranges::count(replica->hint().members, from) != 0) {
      *answer.add_replicas() = describe(*replica);
    }
    if (replica->can_serve() && can_spare(*replica, from)) answer.add_groups(raw(replica->group()));
  }
}

void GracefulShutdown::receive(PeerId from, const pb::Spared& spared) {
  if (began_at_ != kNever && !transport_.address_of(from).empty()) spared_[from] = spared;
}

// Whether the group keeps a healthy majority without `leaver`. If two members want to leave, the
// one that asked first may. A voter that is short of room does not count, unless the group cannot
// grow as it is.
bool GracefulShutdown::can_spare(const replica::Replica& replica, PeerId leaver) const {
  const replica::Status status = replica.status();
  const std::vector<PeerId> short_of_room = replica.voters_without_room().empty()
                                                ? replica.voters_short_of_room()
                                                : std::vector<PeerId>{};
  return status.membership.is_quorum([&](PeerId voter) {
    if (std::ranges::count(short_of_room, voter) != 0) return false;
    const auto member = std::ranges::find(status.members, voter, &raft::MemberStatus::id);
    return member != status.members.end() && member->up_to_date &&
           std::pair(leaving_since(voter), voter) > std::pair(leaving_since(leaver), leaver);
  });
}

// Followers never speak to each other, so silence counts only from when this server first asked.
bool GracefulShutdown::is_staying(PeerId server) const {
  const Duration silence = std::min(transport_.silence_of(server), clock_.now() - began_at_);
  return !is_leaving(server) && silence < kSilence;
}

Instant GracefulShutdown::leaving_since(PeerId server) const {
  if (server == transport_.self()) return began_at_;
  const auto other = others_.find(server);
  if (other == others_.end() || clock_.now() - other->second.heard_at > kSilence) return kNever;
  return other->second.since;
}

}  // namespace roamtree::control
