// Builds a ClusterStatus from the servers' answers, and finds out who waits for whom.

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/notes.h"
#include "admin/sound_replicas.h"
#include "admin/status.h"
#include "balance/layout.h"
#include "balance/settings.h"
#include "base/features.h"
#include "net/lineage.h"
#include "tree/node.h"

namespace roamtree::admin {
namespace {

// Joins the piece with the ranges that it touches.
void add_prepared(ClusterStatus::Prepared piece, std::vector<ClusterStatus::Prepared>& ranges) {
  const auto is_before = [](const KeyRange& a, const KeyRange& b) {
    return !a.high.empty() && a.high < b.low;
  };
  auto next = ranges.begin();
  while (next != ranges.end() && is_before(next->keys, piece.keys)) ++next;
  for (; next != ranges.end() && !is_before(piece.keys, next->keys); next = ranges.erase(next)) {
    piece.keys = union_of({piece.keys}, {next->keys}).front();
    piece.servers.merge(next->servers);
    piece.left = std::min(piece.left, next->left);
  }
  ranges.insert(next, std::move(piece));
}

// The voters in a replica's log, and whoever else it waits for, such as one that was leaving, as
// far as the directory no longer names them.
std::set<uint64_t> former_voters(const pb::Directory::Group& listed,
                                 const pb::ReplicaReport& replica) {
  std::set<uint64_t> servers(replica.voters().begin(), replica.voters().end());
  servers.insert(replica.waiting_for().begin(), replica.waiting_for().end());
  std::erase_if(servers, [&](uint64_t server) { return balance::names(listed, PeerId{server}); });
  return servers;
}

class Summary {
 public:
  Summary(const pb::Directory& directory, const std::map<PeerId, pb::ServerStatus>& answers);
  ClusterStatus take() { return std::move(status_); }

 private:
  using Replicas = ReplicaReports;

  void add_server(const pb::Directory::Server& listed, const pb::ServerStatus* answer);
  void add_group(const pb::Directory::Group& listed);
  size_t count_machines(const std::set<PeerId>& servers) const;
  void find_needed_servers(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                           const std::set<PeerId>& sound);
  void find_best_copy(ClusterStatus::Group& group);
  void find_damaged_copies(const pb::Directory::Group& listed, ClusterStatus::Group& group);
  void find_waits(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                  bool has_majority);
  bool is_long_without_leader(const pb::Directory::Group& listed);
  bool is_election_overdue(const pb::Directory::Group& listed, const pb::ReplicaReport& best);
  Addresses forked_members(const ClusterStatus::Group& group);
  bool has_forgotten_a_removal(const pb::Directory::Group& listed, const pb::ReplicaReport& best);
  Addresses awaited_former_voters(const pb::Directory::Group& listed,
                                  const pb::ReplicaReport& best);
  void explain_missing_commits(GroupId id, const pb::ReplicaReport& best);
  void find_lack_of_room(pb::Directory directory,
                         const std::map<PeerId, pb::ServerStatus>& answers);
  void find_crowded_zone(const pb::Directory::Group& listed, const balance::Layout& layout);
  std::string address_of(uint64_t server) const;
  bool is_up(uint64_t server) const;

  ClusterStatus status_;
  std::map<PeerId, size_t> places_;
  std::map<GroupId, Replicas> replicas_;
  std::map<std::pair<GroupId, PeerId>, std::vector<pb::Outage>> outages_;
  std::map<GroupId, std::vector<ClusterStatus::QuarantinedCopy>> quarantined_;
  Findings found_;
  const size_t group_size_;
};

Summary::Summary(const pb::Directory& directory, const std::map<PeerId, pb::ServerStatus>& answers)
    : group_size_(balance::replicas_per_group(directory)) {
  status_.cluster = directory.cluster();
  status_.directory_version = directory.version();
  status_.feature_level = directory.feature_level();
  status_.replicas = balance::replicas_per_group(directory);
  status_.topology = directory.topology();
  for (const pb::Directory::Server& listed : directory.servers()) {
    const auto answer = answers.find(server_id(listed.address()));
    add_server(listed, answer == answers.end() ? nullptr : &answer->second);
  }
  for (const auto& [hearer, answer] : answers) {
    for (const uint64_t heard : answer.heard()) {
      const auto place = places_.find(PeerId{heard});
      if (place != places_.end()) status_.servers[place->second].heard_by = address_of(raw(hearer));
    }
  }
  for (const pb::Directory::Group& listed : directory.groups()) add_group(listed);
  find_lack_of_room(directory, answers);
  write_notes(found_, status_);
}

void Summary::add_server(const pb::Directory::Server& listed, const pb::ServerStatus* answer) {
  const PeerId id = server_id(listed.address());
  places_[id] = status_.servers.size();
  ClusterStatus::Server& server =
      status_.servers.emplace_back(ClusterStatus::Server{.address = listed.address(),
                                                         .machine = listed.machine(),
                                                         .zone = listed.zone(),
                                                         .up = answer != nullptr,
                                                         .draining = listed.draining(),
                                                         .safe_to_stop = true});
  server.feature_level =
      answer != nullptr ? answer->server().feature_level() : status_.feature_level;
  if (answer == nullptr) return;
  for (const pb::Outage& outage : answer->outages()) {
    outages_[{GroupId{outage.group()}, id}].push_back(outage);
  }
  for (const pb::ServerStatus::Prepared& piece : answer->prepared()) {
    add_prepared({{piece.low(), piece.high()}, {listed.address()}, 1ms * piece.left_ms()},
                 status_.prepared);
  }
  server.page = answer->page();
  server.system_clock = from_unix_ms(answer->system_clock_ms());
  server.ignored_clock_jump = std::chrono::milliseconds(answer->ignored_clock_jump_ms());
  server.activity = answer->activity();
  for (const auto& counter : answer->counters()) server.counters[counter.name()] = counter.value();
  for (const auto& gauge : answer->gauges()) server.gauges[gauge.name()] = gauge.value();
  server.version = answer->program_version();
  server.lineage = answer->lineage();
  server.lineage_is_saved = answer->lineage_is_saved();
  server.directory_era = era_of(answer->directory_version());
  server.is_halted = net::is_halted(server.directory_era, server.lineage) ||
                     std::ranges::any_of(answer->replicas(), &pb::ReplicaReport::halted);
  for (const pb::QuarantinedCopy& copy : answer->quarantined()) {
    quarantined_[GroupId{copy.group()}].push_back(
        {server.address, copy.slot(), {copy.last_term(), copy.last_index()}});
  }
  for (const pb::ReplicaReport& replica : answer->replicas()) {
    replicas_[GroupId{replica.group()}][id] = &replica;
    server.replicas++;
    if (replica.recovering()) server.recovering++;
    server.bytes += replica.pages() * tree::kPageBytes;
    if (GroupId{replica.group()} != kTopGroup) server.keys += replica.rows();
  }
}

void Summary::add_group(const pb::Directory::Group& listed) {
  ClusterStatus::Group& group = status_.groups.emplace_back(
      ClusterStatus::Group{.id = GroupId{listed.id()}, .founded = listed.founded()});
  for (const uint64_t member : listed.members()) group.members.push_back(address_of(member));
  for (const uint64_t member : listed.leaving()) group.leaving.push_back(address_of(member));

  // The group is described by its leader or, if it has none, by the replica with the best log.
  const Replicas& replicas = replicas_[group.id];
  const auto best = std::ranges::max_element(replicas, {}, [](const auto& replica) {
    const pb::ReplicaReport& its = *replica.second;
    return std::tuple(its.serving(), its.last_term(), its.last_index());
  });
  const pb::ReplicaReport& report =
      best == replicas.end() ? pb::ReplicaReport::default_instance() : *best->second;
  if (report.serving()) {
    group.leader = address_of(raw(best->first));
    group.leaders_era = era_of(report.term());
    status_.servers[places_.at(best->first)].groups_led++;
  }
  if (best != replicas.end()) {
    std::ranges::move(outages_[{group.id, best->first}], std::back_inserter(status_.outages));
  }
  group.keys = group.id == kTopGroup ? 0 : report.rows();
  group.bytes = report.pages() * tree::kPageBytes;
  group.branches = report.branches();
  group.feature_level = report.feature_level();
  group.next_expiry_ms = report.next_expiry_ms();
  group.time_ahead = std::chrono::milliseconds(report.time_ahead_ms());
  group.time_behind = std::chrono::milliseconds(report.time_behind_ms());
  if (report.time_ms() != 0) group.time = from_unix_ms(report.time_ms());
  group.retention = std::chrono::milliseconds(report.retention_ms());
  if (group.id == kTopGroup) {
    status_.last_instant_age = age_of(report.last_instant_ms(), report);
    status_.standby_lag = age_of(report.standby_instant_ms(), report);
  }
  status_.keys += group.keys;

  for (const pb::MemberProgress& member : report.progress()) {
    if (member.caught_up() || member.stored_chunks() == 0) continue;
    group.incomplete.push_back(address_of(member.server()));
  }
  int voting = 0;
  for (const auto& [server, replica] : replicas) {
    if (replica->last_index() != 0 && era_of(replica->term()) < group.leaders_era) {
      group.outdated.push_back(address_of(raw(server)));
    }
    if (replica->refilling()) group.incomplete.push_back(address_of(raw(server)));
    if (replica->store_is_unread() && balance::names(listed, server)) {
      group.unread.push_back(address_of(raw(server)));
      found_.unread[group.unread.back()].push_back(group.id);
    }
    if (replica->stuck()) {
      found_.stuck[address_of(raw(server))].push_back(group.id);
      continue;
    }
    const bool keeps_up = !report.serving() || std::ranges::count(report.in_step(), raw(server));
    if (keeps_up && !replica->recovering() && std::ranges::count(report.voters(), raw(server))) {
      voting++;
    }
  }
  const std::set<PeerId> sound = sound_replicas(report, replicas);
  group.healthy_replicas = sound.size();
  if (count_machines(sound) < group_size_) {
    status_.under_replicated.push_back(group.id);
    if (sound.size() >= group_size_) found_.on_few_machines.push_back(group.id);
  }
  find_needed_servers(listed, report, sound);
  group.has_majority = report.serving() ||
                       (voting > report.voters_size() / 2 && !is_election_overdue(listed, report));
  const auto has_stopped = [&](const auto& each) {
    return each.second->may_lack_commits() && balance::names(listed, each.first);
  };
  group.may_lack_commits = !group.has_majority && (std::ranges::any_of(replicas, has_stopped) ||
                                                   has_forgotten_a_removal(listed, report));
  group.voters = report.voters_size();
  for (const uint64_t voter : former_voters(listed, report)) {
    group.former_voters.push_back(address_of(voter));
  }
  group.is_stalled = !group.has_majority && is_long_without_leader(listed);
  group.frozen = report.rescue().frozen();
  group.went_back = report.rescue().went_back();
  find_best_copy(group);
  find_damaged_copies(listed, group);
  const auto is_halted = [](const auto& each) { return each.second->halted(); };
  if (!group.has_majority && std::ranges::any_of(replicas, is_halted)) {
    return found_.halted.push_back(group.id);
  }
  if (group.needs_salvage()) return found_.damaged.push_back(group.id);
  if (const Addresses forked = forked_members(group); !report.serving() && !forked.empty()) {
    return found_.forked[{group.best_copy, forked, group.has_majority}].push_back(group.id);
  }
  if (group.may_lack_commits) return explain_missing_commits(group.id, report);
  if (const Addresses dead = awaited_former_voters(listed, report);
      !group.has_majority && !dead.empty()) {
    return found_.awaiting_former[dead].push_back(group.id);
  }
  if (group.is_stalled && group.founded) found_.stalled.push_back(group.id);
  find_waits(listed, report, group.has_majority);
}

// Whether every member is up and says so.
bool Summary::is_long_without_leader(const pb::Directory::Group& listed) {
  const Replicas& replicas = replicas_[GroupId{listed.id()}];
  return std::ranges::all_of(listed.members(), [&](uint64_t member) {
    const auto found = replicas.find(PeerId{member});
    return found != replicas.end() && 1ms * found->second->leaderless_ms() >= kLongestRecovery;
  });
}

// Voters of two histories count no votes of each other, and no report says who has which. So if a
// voter that could settle the matter is down or cannot recover, the rest are taken for a majority
// only for as long as an election may take.
bool Summary::is_election_overdue(const pb::Directory::Group& listed,
                                  const pb::ReplicaReport& best) {
  const Replicas& replicas = replicas_[GroupId{listed.id()}];
  bool lacks_a_voter = false;
  for (const uint64_t voter : best.voters()) {
    lacks_a_voter |= !is_up(voter);
    const auto found = replicas.find(PeerId{voter});
    if (found == replicas.end()) continue;
    if (1ms * found->second->leaderless_ms() < kLongestRecovery) return false;
    lacks_a_voter |= found->second->may_lack_commits();
  }
  return lacks_a_voter;
}

// The members that have given up on the best log, though no copy is known to have lost anything.
Addresses Summary::forked_members(const ClusterStatus::Group& group) {
  if (group.voters < 2) return {};
  Addresses forked;
  for (const auto& [server, replica] : replicas_[group.id]) {
    const std::string address = address_of(raw(server));
    if (replica->refilling() || replica->halted()) return {};
    if (replica->may_lack_commits() && group.names(address)) forked.push_back(address);
  }
  if (std::ranges::count(forked, group.best_copy) != 0) return {};
  std::ranges::sort(forked);
  return forked;
}

size_t Summary::count_machines(const std::set<PeerId>& servers) const {
  std::set<std::string_view> machines;
  for (const PeerId server : servers) machines.insert(status_.servers[places_.at(server)].machine);
  return machines.size();
}

// A voter that is short of room does not count, unless the group cannot grow as it is.
void Summary::find_needed_servers(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                                  const std::set<PeerId>& sound) {
  const size_t size = std::max<size_t>(best.voters_size(), group_size_);
  std::set<PeerId> with_room = sound;
  for (const uint64_t voter : best.short_of_room()) {
    with_room.erase(PeerId{voter});
    found_.short_of_room.insert(address_of(voter));
  }
  const std::set<PeerId>& counted = with_room.size() > size / 2 ? with_room : sound;
  for (const auto& [server, place] : places_) {
    if (balance::names(listed, server) && !are_majority_without(server, counted, size)) {
      status_.servers[place].safe_to_stop = false;
    }
  }
}

// A server deletes its replica only once its removal is committed. If the best of all the members'
// logs still has it for a voter, they wait for its answer, and cannot tell that they wait in vain.
bool Summary::has_forgotten_a_removal(const pb::Directory::Group& listed,
                                      const pb::ReplicaReport& best) {
  const Replicas& replicas = replicas_[GroupId{listed.id()}];
  const auto has_replica = [&](uint64_t server) { return replicas.contains(PeerId{server}); };
  const auto has_left = [&](uint64_t voter) {
    return !has_replica(voter) && (!places_.contains(PeerId{voter}) || is_up(voter));
  };
  return std::ranges::all_of(listed.members(), has_replica) &&
         std::ranges::all_of(listed.leaving(), has_replica) &&
         std::ranges::any_of(replicas, [](const auto& each) { return each.second->refilling(); }) &&
         std::ranges::any_of(former_voters(listed, best), has_left);
}

// The directory drops a voter only once its removal is committed. If the best of all the members'
// logs lacks that, their disks are old or empty, so nobody should vouch for one.
Addresses Summary::awaited_former_voters(const pb::Directory::Group& listed,
                                         const pb::ReplicaReport& best) {
  const Replicas& replicas = replicas_[GroupId{listed.id()}];
  const auto has_replica = [&](uint64_t server) { return replicas.contains(PeerId{server}); };
  if (!std::ranges::all_of(listed.members(), has_replica) ||
      !std::ranges::all_of(listed.leaving(), has_replica)) {
    return {};
  }
  Addresses dead;
  for (const uint64_t voter : former_voters(listed, best)) {
    if (!is_up(voter)) dead.push_back(address_of(voter));
  }
  std::ranges::sort(dead);
  return dead;
}

void Summary::explain_missing_commits(GroupId id, const pb::ReplicaReport& best) {
  Addresses forgetful;
  for (const auto& [server, replica] : replicas_[id]) {
    if (replica->refilling()) forgetful.push_back(address_of(raw(server)));
  }
  std::ranges::sort(forgetful);
  if (best.voters_size() == 1 && std::ranges::count(forgetful, address_of(best.voters(0))) == 0) {
    return found_.lone_voters[address_of(best.voters(0))].push_back(id);
  }
  if (forgetful.empty()) {
    for (const auto& [server, replica] : replicas_[id]) {
      if (replica->may_lack_commits()) forgetful.push_back(address_of(raw(server)));
    }
    std::ranges::sort(forgetful);
  }
  found_.forgetful[forgetful].push_back(id);
}

void Summary::find_best_copy(ClusterStatus::Group& group) {
  ClusterStatus::LogEnd& best = group.best_end;
  for (const auto& [server, replica] : replicas_[group.id]) {
    status_.era = std::max({status_.era, era_of(replica->term()), Era{replica->rescue().era()}});
    group.era = std::max(group.era, era_of(replica->term()));
    const ClusterStatus::LogEnd last{replica->last_term(), replica->last_index()};
    if (last <= best || !group.names(address_of(raw(server)))) continue;
    best = last;
    group.best_copy = address_of(raw(server));
  }
}

void Summary::find_damaged_copies(const pb::Directory::Group& listed, ClusterStatus::Group& group) {
  for (const auto* servers : {&listed.members(), &listed.leaving()}) {
    for (const uint64_t server : *servers) {
      if (!is_up(server)) continue;
      if (replicas_[group.id].contains(PeerId{server})) {
        group.holders.push_back(address_of(server));
      } else {
        group.is_opening = true;
      }
    }
  }
  // A rescue begins group 0 again on the first holder, which must be able to get this directory.
  std::ranges::stable_partition(group.holders, [&](const std::string& holder) {
    const ClusterStatus::Server& server = status_.servers[places_.at(server_id(holder))];
    const Era era = era_of(status_.directory_version);
    return server.directory_era == era || !net::is_halted(era, server.lineage);
  });
  for (const ClusterStatus::QuarantinedCopy& copy : quarantined_[group.id]) {
    status_.era = std::max(status_.era, era_of(copy.end.term));
    if (group.names(copy.server)) group.quarantined.push_back(copy);
  }
}

void Summary::find_waits(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                         bool has_majority) {
  const GroupId id{listed.id()};
  const auto those_down = [&](const auto& servers) {
    Addresses down;
    for (const uint64_t server : servers) {
      if (!is_up(server)) down.push_back(address_of(server));
    }
    std::ranges::sort(down);
    return down;
  };
  if (!listed.leaving().empty()) found_.changing.push_back(id);
  for (const auto& [server, replica] : replicas_[id]) {
    if (replica->superseded()) found_.superseded[address_of(raw(server))].push_back(id);
  }
  if (!listed.founded()) return found_.unfounded[those_down(listed.members())].push_back(id);
  for (const uint64_t member : best.demoted()) found_.demoted[address_of(member)].push_back(id);
  std::set<uint64_t> awaited_leavers;
  for (const auto& [server, replica] : replicas_[id]) {
    if (replica->superseded()) continue;
    if (!replica->recovering() || std::ranges::count(best.demoted(), raw(server)) != 0) continue;
    // The group has gone on without this server, so its copy will never catch up.
    if (best.serving() && !balance::names(listed, server)) continue;
    const Addresses down = those_down(replica->waiting_for());
    found_.recovering[{address_of(raw(server)), down, !down.empty() && replica->refilling()}]
        .push_back(id);
    for (const uint64_t awaited : replica->waiting_for()) {
      if (std::ranges::count(listed.leaving(), awaited) != 0) awaited_leavers.insert(awaited);
      if (!has_majority && is_up(awaited) && balance::names(listed, PeerId{awaited}) &&
          !replicas_[id].contains(PeerId{awaited})) {
        found_.unopened[address_of(awaited)].insert(id);
      }
    }
  }
  if (best.serving()) return;
  if (has_majority) return found_.electing.push_back(id);
  if (const Addresses voters = those_down(best.voters());
      best.voters_size() == 2 && voters.size() == 1) {
    const auto has_every_commit = [&](const auto& each) {
      const pb::ReplicaReport& its = *each.second;
      return std::ranges::count(best.voters(), raw(each.first)) != 0 && !its.refilling() &&
             its.last_term() == best.last_term() && its.last_index() == best.last_index();
    };
    const bool is_spare = std::ranges::any_of(replicas_[id], has_every_commit);
    return (is_spare ? found_.one_of_two_down : found_.last_voter_down)[voters.front()].push_back(
        id);
  }
  const Addresses members = those_down(listed.members());
  const Addresses leavers = those_down(awaited_leavers);
  (members.empty() && !leavers.empty() ? found_.held_up[leavers] : found_.leaderless[members])
      .push_back(id);
}

void Summary::find_lack_of_room(pb::Directory directory,
                                const std::map<PeerId, pb::ServerStatus>& answers) {
  if (!balance::is_well_formed(directory)) return;
  balance::Capacities capacities;
  for (const auto& [server, answer] : answers) capacities[server] = answer.replica_capacity();
  const auto works = [&](PeerId server) {
    return is_up(raw(server)) && !found_.stuck.contains(address_of(raw(server)));
  };
  const balance::Layout layout(directory, balance::Settings().groups_per_server, works, capacities);
  found_.lacks_group_numbers = layout.lacks_group_numbers();
  for (const PeerId server : layout.emptiest_first()) {
    if (layout.is_overfull(server)) found_.overfull.push_back(address_of(raw(server)));
  }
  for (const pb::Directory::Group& group : directory.groups()) {
    find_crowded_zone(group, layout);
    for (const PeerId member : balance::members_of(group)) {
      const bool is_wanted = is_up(raw(member)) && !layout.is_draining(member);
      if (is_wanted) continue;
      if (layout.lacks_room_for(group, member)) {
        found_.irreplaceable.insert(address_of(raw(member)));
      } else if (is_up(raw(member)) && !layout.has_successor_for(group, member)) {
        found_.undrainable.insert(address_of(raw(member)));
      }
    }
  }
}

// A zone that is too small for a replica of every group is no fault, and gets only the note.
void Summary::find_crowded_zone(const pb::Directory::Group& listed, const balance::Layout& layout) {
  const balance::Members members = balance::members_of(listed);
  const auto misplaced = std::ranges::find_if(
      members, [&](PeerId member) { return layout.is_misplaced(listed, member); });
  if (misplaced == members.end()) return;
  // Members that share a machine have a note of their own.
  if (count_machines({members.begin(), members.end()}) < members.size()) return;
  const GroupId id{listed.id()};
  found_.in_few_zones.push_back(id);
  std::vector<GroupId>& lacking = status_.under_replicated;
  if (layout.lacks_room_for(listed, *misplaced) || std::ranges::binary_search(lacking, id)) return;
  lacking.insert(std::ranges::lower_bound(lacking, id), id);
}

std::string Summary::address_of(uint64_t server) const {
  const auto place = places_.find(PeerId{server});
  if (place == places_.end()) return fmt::format("a former server ({:016x})", server);
  return status_.servers[place->second].address;
}

bool Summary::is_up(uint64_t server) const {
  const auto place = places_.find(PeerId{server});
  return place != places_.end() && status_.servers[place->second].up;
}

}  // namespace

ClusterStatus summarise(const pb::Directory& directory,
                        const std::map<PeerId, pb::ServerStatus>& answers) {
  return Summary(directory, answers).take();
}

}  // namespace roamtree::admin
