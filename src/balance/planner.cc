#include "balance/planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "balance/leaders.h"
#include "base/era.h"
#include "base/features.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "base/text.h"

namespace roamtree::balance {
namespace {

// Whether the live servers could take over from all the live ones that are draining, without any
// becoming more than full.
bool has_room_for_drains(pb::Directory directory, const std::set<PeerId>& dead,
                         const Capacities& capacities, const Settings& settings) {
  const auto is_live = [&](PeerId server) { return !dead.contains(server); };
  Layout layout(directory, settings.groups_per_server, is_live, capacities);
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    for (const PeerId member : members_of(group)) {
      if (!layout.is_draining(member) || !is_live(member)) continue;
      if (layout.lacks_room_for(group, member)) return false;
      if (const auto move = layout.move_from(group, member, is_live)) layout.apply(*move);
    }
  }
  return true;
}

// Why a server cannot be drained, or "". The `dead` servers are listed, but will take no replica.
std::string objection_to_drain(const std::string& address, pb::Directory directory,
                               const std::set<PeerId>& dead, const Capacities& capacities,
                               const Settings& settings) {
  const auto count_live_machines = [&] {
    std::set<std::string_view> machines;
    for (const pb::Directory::Server& each : directory.servers()) {
      if (!each.draining() && !dead.contains(server_id(each.address())))
        machines.insert(each.machine());
    }
    return static_cast<int>(machines.size());
  };
  auto& servers = *directory.mutable_servers();
  const auto server = std::ranges::find(servers, address, &pb::Directory::Server::address);
  if (server == servers.end()) {
    return fmt::format("{} is not in this cluster; give an address that `roamtree status` lists.",
                       address);
  }
  // A drain that takes no live machine away, such as that of a dead server, makes nothing worse.
  const int needed = std::min(count_live_machines(), replicas_per_group(directory));
  const bool needs_room = !server->draining() && !dead.contains(server_id(address));
  server->set_draining(true);
  if (count_machines(directory) < replicas_per_group(directory) || count_live_machines() < needed) {
    return fmt::format("Draining {} would leave fewer than three machines; add a server first.",
                       address);
  }
  if (!needs_room || has_room_for_drains(directory, dead, capacities, settings)) return "";
  return fmt::format(
      "Draining {} would give the servers that can take its place over three times their share of "
      "replicas, or more than they have memory for. Add a server to its zone first. To give up the "
      "whole zone, stop its servers and "
      "then drain them.",
      address);
}

std::set<PeerId> holders(const pb::Directory& directory) {
  std::set<PeerId> holding;
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const uint64_t member : group.members()) holding.insert(PeerId{member});
    for (const uint64_t member : group.leaving()) holding.insert(PeerId{member});
  }
  return holding;
}

// The servers that have been silent for long enough to be replaced, or have been replaced already.
std::set<PeerId> find_dead(const pb::Directory& directory, const ClusterView& cluster_view,
                           const Settings& settings) {
  std::set<PeerId> dead;
  if (!cluster_view.is_complete()) return dead;
  const std::set<PeerId> holding = holders(directory);
  for (const pb::Directory::Server& server : directory.servers()) {
    const PeerId id = server_id(server.address());
    if (cluster_view.is_present(id)) continue;
    if (!holding.contains(id) || cluster_view.silence_of(id) >= settings.repair_after)
      dead.insert(id);
  }
  return dead;
}

bool can_replace_all(const std::set<PeerId>& lost, pb::Directory& directory,
                     const Capacities& capacities, const Settings& settings,
                     Layout::Filter usable) {
  if (lost.empty()) return true;
  const Layout layout(directory, settings.groups_per_server, usable, capacities);
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    for (const PeerId member : members_of(group)) {
      if (lost.contains(member) && !layout.move_from(group, member, usable)) return false;
    }
  }
  return true;
}

template <typename Repeated, typename Predicate>
void erase_where(Repeated& items, Predicate unwanted) {
  items.erase(std::remove_if(items.begin(), items.end(), unwanted), items.end());
}

}  // namespace

// Counts the replicas that are being copied to new members. Each server may send, and receive, only
// a few at once.
class Planner::Transfers {
 public:
  Transfers(const Settings& settings, const ClusterView& cluster_view, const StallDetector& stalls,
            const pb::Directory& directory)
      : settings_(settings), cluster_view_(cluster_view) {
    for (const pb::Directory::Group& group : directory.groups()) {
      const ClusterView::Group* led = cluster_view.led(GroupId{group.id()});
      if (led == nullptr || group.leaving().empty()) continue;
      for (const PeerId member : members_of(group)) {
        // A newcomer may have its copy long before it can be given a vote.
        const bool has_copy = std::ranges::count(led->report.voters(), raw(member)) != 0 ||
                              std::ranges::count(led->report.in_step(), raw(member)) != 0;
        // A copy that has stalled must not use up the room that its own replacement needs.
        if (stalls.must_replace(GroupId{group.id()}, member)) continue;
        if (!has_copy && cluster_view.is_present(member)) begin(group, member);
      }
    }
  }

  // Only a leader can change its group's members, so a group without one is left as it is.
  bool can_send(const pb::Directory::Group& group) {
    const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
    return group.founded() && led != nullptr && sending_[led->leader] < settings_.copies_out;
  }
  bool can_receive(PeerId server) const {
    const auto receiving = receiving_.find(server);
    return receiving == receiving_.end() || receiving->second < settings_.copies_in;
  }
  void begin(const pb::Directory::Group& group, PeerId target) {
    sending_[cluster_view_.led(GroupId{group.id()})->leader]++;
    receiving_[target]++;
  }

 private:
  const Settings& settings_;
  const ClusterView& cluster_view_;
  std::map<PeerId, int> sending_;
  std::map<PeerId, int> receiving_;
};

Planner::Planner(const Settings& settings, Random& random, Instant now)
    : settings_(settings),
      cluster_view_(settings, now),
      data_balancer_(settings, cluster_view_, random) {}

pb::PlannerAdvice Planner::hear(const pb::Report& report, const pb::Directory& directory,
                                Instant now) {
  cluster_view_.hear(report, directory, now);
  if (report.has_stalls()) stalls_.inherit(report.stalls(), directory, now);
  pb::PlannerAdvice planner_advice = data_balancer_.advise(report);
  const PeerId reporter = server_id(report.server().address());
  offers_.advise(reporter, planner_advice);
  if (const auto* top = find_group(directory, kTopGroup); top != nullptr && names(*top, reporter)) {
    cluster_view_.add_silences(directory, planner_advice);
    // The last planner's server has restarted and knows nothing, and this one may not last either.
    auto stalls = cluster_view_.is_complete() ? stalls_.describe() : stalls_.inherited(now);
    if (stalls) *planner_advice.mutable_stalls() = std::move(*stalls);
  }
  planner_advice.set_directory_version(directory.version());
  return planner_advice;
}

pb::Verdict Planner::drain(const std::string& address, const pb::Directory& directory) {
  pb::Verdict verdict;
  verdict.set_reason(objection_to_drain(address, directory,
                                        find_dead(directory, cluster_view_, settings_),
                                        cluster_view_.capacities(), settings_));
  if (!verdict.reason().empty()) {
    verdict.set_kind(pb::Verdict::REFUSED);
  } else if (find_server(directory, server_id(address))->draining()) {
    verdict.set_kind(pb::Verdict::DONE);
  } else if (cluster_view_.is_complete()) {
    // Before that, nobody is known to be dead. The request is repeated.
    to_drain_.insert(address);
  }
  return verdict;
}

std::optional<pb::Directory> Planner::plan(const pb::Directory& directory, Instant now) {
  cluster_view_.advance(directory, now);
  stalls_.update(directory);
  data_balancer_.plan(directory);
  offers_.plan(directory);

  pb::Directory next = directory;
  record_progress(next);
  admit_servers(next);
  mark_draining(next);
  // Until the view is complete, a server may seem absent only because its report is on the way.
  if (cluster_view_.is_complete()) {
    raise_feature_level(next);
    const std::set<PeerId> lost = find_lost(next);
    drop_groups_that_cannot_start(next);
    forget(next, lost);
    change_suspect_leaders(next);
    const auto is_trusted = [&](PeerId server) {
      return cluster_view_.is_present(server) && !stalls_.is_on_probation(server);
    };
    // A server on probation is still better than none.
    const Capacities capacities = cluster_view_.capacities();
    const bool can_choose = can_replace_all(lost, next, capacities, settings_, is_trusted);
    const auto is_candidate = [&](PeerId server) {
      return can_choose ? is_trusted(server) : cluster_view_.is_present(server);
    };
    Layout layout(next, settings_.groups_per_server, is_candidate, capacities);
    Transfers transfers(settings_, cluster_view_, stalls_, next);
    replace_members(next, layout, lost, transfers);
    layout.grow();
    even_out_replicas(next, layout, transfers);
    choose_leaders(
        next, [&](const auto& group) { return layout.is_at_rest(group); },
        cluster_view_.stolen_shares());
  }
  if (serialize(next) == serialize(directory)) return std::nullopt;
  next.set_version(directory.version() + 1);
  return next;
}

void Planner::record_progress(pb::Directory& next) const {
  for (pb::Directory::Group& group : *next.mutable_groups()) {
    const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
    if (led == nullptr) continue;
    // A new group counts as founded only once all its members have caught up. Until then losing one
    // could stop the group for good, so the planner stays free to drop it.
    if (GroupId{group.id()} <= kFirstGroup ||
        led->report.in_step_size() >= replicas_per_group(next)) {
      group.set_founded(true);
    }
    // A leader with an older directory may be steering toward other members than these.
    if (led->directory_version == next.version() && led->report.settled() &&
        std::ranges::is_permutation(led->report.voters(), group.members())) {
      if (!group.leaving().empty()) group.set_era(raw(era_of(led->report.term())));
      group.clear_leaving();
    }
  }
}

void Planner::admit_servers(pb::Directory& next) const {
  std::map<PeerId, pb::Directory::Server*> listed;
  for (pb::Directory::Server& server : *next.mutable_servers()) {
    listed[server_id(server.address())] = &server;
  }
  for (const auto& [id, present] : cluster_view_.present()) {
    pb::Directory::Server*& server = listed[id];
    if (server == nullptr) {
      RT_REACHED("planner: a new server was admitted");
      server = next.add_servers();
      server->set_address(present.self.address());
      // It was drained and forgotten, and has been started again on the same disk.
      server->set_draining(present.self.draining());
    }
    // An older server does not check its names, and could not parse a directory with such a one.
    server->set_machine(as_utf8(present.self.machine()));
    server->set_zone(as_utf8(present.self.zone()));
  }
}

// A server that is away may come back with an older program, so it holds the level back for as long
// as it is in any group.
void Planner::raise_feature_level(pb::Directory& next) const {
  uint32_t offered = raw(kNewestFeatureLevel);
  for (const auto& [id, present] : cluster_view_.present()) {
    offered = std::min(offered, present.self.feature_level());
  }
  if (offered > next.feature_level() &&
      std::ranges::all_of(holders(next), [&](PeerId id) { return cluster_view_.is_present(id); })) {
    next.set_feature_level(offered);
  }
  next.set_feature_level(std::max(next.feature_level(), raw(kOldestFeatureLevel)));
}

// Each drain is judged again, in turn: two drains that are each safe may not be safe together.
void Planner::mark_draining(pb::Directory& next) {
  for (const std::string& address : std::exchange(to_drain_, {})) {
    const std::set<PeerId> dead = find_dead(next, cluster_view_, settings_);
    if (!objection_to_drain(address, next, dead, cluster_view_.capacities(), settings_).empty())
      continue;
    std::ranges::find(*next.mutable_servers(), address, &pb::Directory::Server::address)
        ->set_draining(true);
  }
}

std::set<PeerId> Planner::find_lost(const pb::Directory& next) const {
  std::set<PeerId> lost = holders(next);
  const size_t holding = lost.size();
  std::erase_if(lost, [&](PeerId server) { return cluster_view_.is_present(server); });
  const bool outage = lost.size() * 3 > holding;
  const Duration timeout = settings_.repair_after * (outage ? settings_.outage_multiplier : 1);
  std::erase_if(lost, [&](PeerId server) { return cluster_view_.silence_of(server) < timeout; });
  return lost;
}

// A founder that has yet to catch up looks like a lost disk, so one real loss stops a new group
// (raft/recovery.h). It holds nothing, and another can take its place. But a rescue may have set
// the directory back to before a group was founded, so after one this is left to the operator.
void Planner::drop_groups_that_cannot_start(pb::Directory& next) {
  const std::map<GroupId, Instant> before = std::exchange(leaderless_since_, {});
  if (era_of(next.version()) != Era{0}) return;
  const Instant now = cluster_view_.now();
  const auto is_present = [&](uint64_t member) { return cluster_view_.is_present(PeerId{member}); };
  for (const pb::Directory::Group& group : next.groups()) {
    const GroupId id{group.id()};
    if (group.founded() || id <= kFirstGroup || cluster_view_.led(id) != nullptr) continue;
    if (!std::ranges::all_of(group.members(), is_present)) continue;
    leaderless_since_[id] = before.contains(id) ? before.at(id) : now;
  }
  erase_where(*next.mutable_groups(), [&](const pb::Directory::Group& group) {
    const auto since = leaderless_since_.find(GroupId{group.id()});
    return since != leaderless_since_.end() && now - since->second >= settings_.repair_after;
  });
}

void Planner::forget(pb::Directory& next, const std::set<PeerId>& lost) const {
  // Nothing is sent to a group before it is founded, so one that cannot start can simply go.
  erase_where(*next.mutable_groups(), [&](const pb::Directory::Group& group) {
    // While servers are lost, one on probation may be all that there is to choose.
    const auto is_lost = [&](uint64_t member) {
      return lost.empty() ? stalls_.is_on_probation(PeerId{member}) : lost.contains(PeerId{member});
    };
    return !group.founded() && GroupId{group.id()} > kFirstGroup &&
           std::ranges::any_of(group.members(), is_lost);
  });
  // A drained server is kept while it runs, or it would be admitted again as a new one.
  const std::set<PeerId> holding = holders(next);
  erase_where(*next.mutable_servers(), [&](const pb::Directory::Server& server) {
    const PeerId id = server_id(server.address());
    const Duration timeout =
        server.draining() ? settings_.forget_drained_after : settings_.forget_after;
    return !holding.contains(id) && !cluster_view_.is_present(id) &&
           cluster_view_.silence_of(id) >= timeout;
  });
}

// A group is led by the first of its members, as soon as that one is up to date.
void Planner::change_suspect_leaders(pb::Directory& next) const {
  for (pb::Directory::Group& group : *next.mutable_groups()) {
    if (!stalls_.must_change_leader(group)) continue;
    const ClusterView::Group& led = *cluster_view_.led(GroupId{group.id()});
    auto& members = *group.mutable_members();
    const auto successor = std::ranges::find_if(members, [&](uint64_t member) {
      return PeerId{member} != led.leader && std::ranges::count(led.report.in_step(), member) != 0;
    });
    if (successor != members.end()) std::iter_swap(members.begin(), successor);
  }
}

void Planner::replace_members(pb::Directory& next, Layout& layout, const std::set<PeerId>& lost,
                              Transfers& transfers) const {
  const auto replace_where = [&](auto unwanted) {
    for (pb::Directory::Group& group : *next.mutable_groups()) {
      for (const PeerId member : members_of(group)) {
        if (!unwanted(group, member) || !transfers.can_send(group)) continue;
        // A group for which all servers are full waits, as for a lost zone. But a rescued group may
        // have only one copy.
        const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
        const bool must_move =
            led != nullptr && led->report.has_rescue() && led->report.voters_size() < 2;
        const auto is_free = [&](PeerId server) { return transfers.can_receive(server); };
        const auto move = layout.move_from(group, member, is_free, must_move);
        if (!move) continue;
        RT_REACHED("planner: a member was replaced");
        layout.apply(*move);
        transfers.begin(group, move->to);
      }
    }
  };
  // Repairs come first, and may overtake a move whose target has been lost.
  replace_where([&](const auto& group, PeerId member) {
    return lost.contains(member) || stalls_.must_replace(GroupId{group.id()}, member);
  });
  // A rescue leaves a group short of voters, and the operator has given up the absent ones. One
  // that has been demoted since is waited for as usual.
  replace_where([&](const auto& group, PeerId member) {
    const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
    return led != nullptr && led->report.has_rescue() &&
           led->report.voters_size() < group.members_size() && !cluster_view_.is_present(member) &&
           std::ranges::count(led->report.voters(), raw(member)) == 0 &&
           std::ranges::count(led->report.demoted(), raw(member)) == 0;
  });
  replace_where([&](const auto& group, PeerId member) {
    return group.leaving().empty() &&
           (layout.is_draining(member) || layout.is_misplaced(group, member));
  });
}

void Planner::even_out_replicas(const pb::Directory& next, Layout& layout, Transfers& transfers) {
  const std::vector<PeerId> usable = layout.emptiest_first();
  if (usable.empty()) return;
  const int most = layout.replicas_on(usable.back());
  std::vector<PeerId> takers = usable;
  std::erase_if(takers, [&](PeerId server) { return !layout.has_memory_for(server, 1); });
  if (known_even_ == std::tuple(next.version(), usable, takers)) return;
  // Of the servers that can take a replica, only the emptiest do. Otherwise replicas would reach
  // those servers by way of others.
  std::optional<int> fewest;
  for (const PeerId taker : takers) {
    const int held = layout.replicas_on(taker);
    if (held + 2 > most || (fewest && held > *fewest + 1)) break;
    const auto move = layout.move_to(taker);
    if (!move) continue;
    if (!fewest) fewest = held;
    if (!transfers.can_receive(taker) || !transfers.can_send(*move->group)) continue;
    RT_REACHED("planner: a server took a replica toward its share");
    layout.apply(*move);
    transfers.begin(*move->group, taker);
  }
  if (!fewest) known_even_ = {next.version(), usable, takers};
}

}  // namespace roamtree::balance
