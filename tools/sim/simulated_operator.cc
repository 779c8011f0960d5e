#include "sim/simulated_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "balance/layout.h"

namespace roamtree::sim {
namespace {

constexpr Duration kLookGap = 1s;
// Long enough for a wait that can end by itself to have done so.
constexpr int kLooksBeforeActing = 3;
// A group that makes a lost server a voter again any later than this gets no help for it.
constexpr Duration kLatestPromotion = 5s;

bool has_recovered(const replica::Host& host) {
  return host.has_started() && !host.replicas().empty() &&
         std::ranges::all_of(host.replicas(), &replica::Replica::is_healthy);
}

}  // namespace

SimulatedOperator::SimulatedOperator(Cluster& cluster, int most_replicas)
    : cluster_(cluster), most_replicas_(most_replicas), admin_(cluster.world(), "repairer") {
  look_for_hopeless_waits();
}

void SimulatedOperator::restart(SimulatedServer& server) {
  if (server.running() || is_gone(server)) return;
  server.settings.control_plane.join = cluster_.addresses();
  server.start();
}

bool SimulatedOperator::begin_drain(SimulatedServer& server) {
  if (draining_ != nullptr) return false;
  make_room_for_leaving(server);
  spdlog::info("The operator drains {}", server.address());
  draining_ = &server;
  ask_for_drain();
  return true;
}

void SimulatedOperator::ask_for_replicas(int replicas) {
  spdlog::info("The operator asks for {} replicas", replicas);
  if (!resizer_) resizer_.emplace(cluster_.world(), "resizer");
  resizer_->begin(
      {.cluster = cluster_.addresses()},
      [replicas](auto& admin, auto done) { admin.set_replicas(replicas, nullptr, done); },
      [](const admin::AdminResult& result) { spdlog::info("{}", result.message); });
}

void SimulatedOperator::write_off(SimulatedServer& server) {
  if (&server != draining_) make_room_for_leaving(server);
  gone_.emplace(server.id(), cluster_.now());
}

void SimulatedOperator::make_room_for_leaving(const SimulatedServer& server) {
  const std::string& zone = server.settings.control_plane.zone;
  std::set<std::string> staying;
  int in_zone = 0;
  for (const SimulatedServer& other : cluster_.servers()) {
    if (&other == &server || &other == draining_ || is_gone(other)) continue;
    staying.insert(other.machine());
    if (other.settings.control_plane.zone == zone) in_zone++;
  }
  for (; std::ssize(staying) < most_replicas_ || in_zone < most_replicas_ / 2; in_zone++) {
    staying.insert(cluster_.add_server(zone).machine());
  }
}

void SimulatedOperator::ask_for_drain() {
  const auto request = [this](auto& admin, auto done) {
    admin.drain(draining_->address(), nullptr, done);
  };
  admin_.begin({.cluster = cluster_.addresses()}, request, [this](admin::AdminResult result) {
    spdlog::info("{}", result.message);
    cluster_.world().scheduler.after(result.outcome == Outcome::kDone ? 0s : kLookGap, [=, this] {
      if (result.message.find("no room to repair") != std::string::npos) {
        cluster_.add_server(draining_->settings.control_plane.zone);
      }
      // A server that has died meanwhile may have been repaired away and forgotten.
      if (result.outcome != Outcome::kDone && !is_gone(*draining_)) return ask_for_drain();
      draining_->cut_power();
      gone_.emplace(std::exchange(draining_, nullptr)->id(), cluster_.now());
    });
  });
}

void SimulatedOperator::look_for_hopeless_waits() {
  if (!is_watching_) return;
  if (!gone_.empty()) {
    const pb::Directory directory = cluster_.directory();
    for (const pb::Directory::Group& group : directory.groups()) review(group);
  }
  for (SimulatedServer& server : cluster_.servers()) {
    restart_if_status_says_so(server);
    if (server.running() && has_recovered(server.process().replicas()))
      may_be_old_.erase(server.id());
    int& looks = waits_[server.id()];
    looks = waits_for_lost_member(server) ? looks + 1 : 0;
    if (looks < kLooksBeforeActing) continue;
    spdlog::info("The operator trusts the disk of {}", server.address());
    looks = 0;
    disks_trusted_++;
    server.kill();
    server.start_trusting_disk();
  }
  cluster_.world().scheduler.after(kLookGap, [this] { look_for_hopeless_waits(); });
}

// The later process must have been real, and be gone. Any other wait has to end unaided.
bool SimulatedOperator::waits_for_vanished_process(SimulatedServer& server) {
  if (!server.running() || !had_another_disk_.contains(server.id())) return false;
  if (std::ranges::count(cluster_.hosts(), server.address(), &Host::address) > 1) return false;
  return std::ranges::any_of(server.process().replicas().replicas(), [](const auto* replica) {
    const replica::Status status = replica->status();
    return status.superseded && !status.waiting_for.empty();
  });
}

void SimulatedOperator::restart_if_status_says_so(SimulatedServer& server) {
  int& looks = superseded_[server.id()];
  looks = waits_for_vanished_process(server) ? looks + 1 : 0;
  if (looks < 2 * kLooksBeforeActing) return;
  looks = 0;
  const auto follow_advice = [this, &server](const admin::AdminResult& result) {
    const auto advises_restart = [&](const std::string& note) {
      return note.ends_with("restart " + server.address() + ".");
    };
    if (std::ranges::none_of(result.status.notes, advises_restart)) return;
    cluster_.world().scheduler.after(0s, [this, &server] {
      if (!waits_for_vanished_process(server)) return;
      spdlog::info("The operator restarts {}, which is superseded", server.address());
      superseded_restarts_++;
      server.kill();
      restart(server);
    });
  };
  if (!inquirer_) inquirer_.emplace(cluster_.world(), "inquirer");
  inquirer_->begin({.cluster = cluster_.addresses()}, &admin::Admin::status, follow_advice);
}

void SimulatedOperator::review(const pb::Directory::Group& group) {
  const GroupId id{group.id()};
  replica::Status best;
  for (SimulatedServer& server : cluster_.servers()) {
    if (const auto status = server.status_of(id); status && status->last > best.last)
      best = *status;
    if (server.serves(id)) {
      best = *server.status_of(id);
      break;
    }
  }
  for (const raft::MemberStatus& member : best.members) {
    if (gone_.contains(member.id) && !member.live && best.settled &&
        best.membership.is_demoted(member.id)) {
      demoted_[{id, member.id}] = best.committed;
    }
  }
  const std::vector<PeerId>& voters = best.membership.voters;
  // A member may be demoted before or after it goes, and either way be promoted again by an
  // acknowledgement that was still on its way. The group must then demote it afresh.
  for (const PeerId voter : voters) {
    const auto demotion = demoted_.find({id, voter});
    if (demotion == demoted_.end() || best.committed <= demotion->second) continue;
    if (cluster_.now() <= gone_.at(voter) + kLatestPromotion) demoted_.erase(demotion);
  }
  const auto lost = std::ranges::find_if(
      voters, [&](PeerId voter) { return gone_.contains(voter) && names(group, voter); });
  int& looks = halved_[id];
  looks = voters.size() == raft::kFewestVoters && lost != voters.end() ? looks + 1 : 0;
  if (looks >= kLooksBeforeActing) reuse_address_of(cluster_.server(*lost));
}

void SimulatedOperator::reuse_address_of(SimulatedServer& lost) {
  spdlog::info("The operator starts an empty server at {}", lost.address());
  addresses_reused_++;
  gone_.erase(lost.id());
  std::erase_if(demoted_, [&](const auto& entry) { return entry.first.second == lost.id(); });
  lost.drive = {};
  restart(lost);
}

std::pair<raft::Membership, std::vector<PeerId>> SimulatedOperator::recovered_voters(
    GroupId group) {
  replica::Status best;
  std::vector<PeerId> recovered;
  for (SimulatedServer& server : cluster_.servers()) {
    const std::optional<replica::Status> status = server.status_of(group);
    if (!status) continue;
    if (status->last > best.last) best = *status;
    if (status->role != raft::Role::kRecovering) recovered.push_back(server.id());
  }
  std::erase_if(recovered, [&](PeerId id) { return !best.membership.is_voter(id); });
  return {best.membership, recovered};
}

bool SimulatedOperator::token_is_enough(SimulatedServer& server, GroupId group) {
  if (!server.process().replicas().find(group)->deserves_token()) return false;
  const auto found = recovered_voters(group);
  return !found.second.empty() && found.first.is_quorum([&](PeerId voter) {
    return voter == server.id() || std::ranges::count(found.second, voter) > 0;
  });
}

// Other waits must end unaided: of an empty replica, which has nothing to vouch for, of a group
// that was never founded, and for a server that the directory has taken out. So must a wait for one
// that the group has demoted, unless all the voters have restarted.
bool SimulatedOperator::waits_for_lost_member(SimulatedServer& server) {
  if (gone_.empty() || server.trusts_disk() || distrusted_.contains(server.id())) return false;
  for (const pb::Directory::Group& group : cluster_.directory().groups()) {
    if (!group.founded()) continue;
    for (const PeerId awaited : server.waiting_for(GroupId{group.id()})) {
      if (demoted_.contains({GroupId{group.id()}, awaited}) &&
          (may_be_old_.contains(server.id()) ||
           !recovered_voters(GroupId{group.id()}).second.empty())) {
        continue;
      }
      if (token_is_enough(server, GroupId{group.id()})) continue;
      if (gone_.contains(awaited) && names(group, awaited)) return true;
    }
  }
  return false;
}

}  // namespace roamtree::sim
