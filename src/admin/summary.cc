// Builds a ClusterStatus from the servers' answers, with its notes on who waits for whom.

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/status.h"
#include "balance/layout.h"
#include "balance/settings.h"
#include "base/features.h"
#include "base/uuid.h"
#include "net/lineage.h"
#include "tree/node.h"

namespace roamtree::admin {
namespace {

// "a", "a and b", "a, b and c".
std::string in_words(const std::vector<std::string>& items) {
  if (items.size() < 2) return items.empty() ? "" : items.front();
  return fmt::format("{} and {}", fmt::join(items.begin(), items.end() - 1, ", "), items.back());
}

std::string groups_in_words(const std::vector<GroupId>& groups) {
  std::vector<std::string> numbers;
  for (const GroupId group : groups) numbers.push_back(std::to_string(raw(group)));
  return (groups.size() == 1 ? "group " : "groups ") + in_words(numbers);
}

using Addresses = std::vector<std::string>;

// Members that are all up have recovered and elected a leader long before this.
constexpr Duration kLongestRecovery = 30s;

// The voters in a replica's log, and whoever else it waits for, such as one that was leaving, as
// far as the directory no longer names them.
std::set<uint64_t> former_voters(const pb::Directory::Group& listed,
                                 const pb::ReplicaReport& replica) {
  std::set<uint64_t> servers(replica.voters().begin(), replica.voters().end());
  servers.insert(replica.waiting_for().begin(), replica.waiting_for().end());
  std::erase_if(servers, [&](uint64_t server) { return balance::names(listed, PeerId{server}); });
  return servers;
}

// A replica that does not vote yet.
struct Wait {
  std::string server;
  // The servers that it must hear from, and that are down.
  Addresses down;
  bool refilling = false;

  auto operator<=>(const Wait&) const = default;
};

std::string in_words(const Wait& wait, const std::vector<GroupId>& groups) {
  if (wait.down.empty()) {
    return fmt::format("{} is catching up in {}, and does not vote there yet.", wait.server,
                       groups_in_words(groups));
  }
  const std::string way_out =
      wait.refilling
          ? fmt::format("--trust-disk does not help on {}, whose copy is empty or incomplete.",
                        wait.server)
          : fmt::format(
                "If that cannot be done, and you are sure that the disk of {0} is the one "
                "it last ran with, restart {0} with --trust-disk.",
                wait.server);
  return fmt::format(
      "{0} has restarted, and waits for {2} before it votes in {1}: its disk might be an old copy, "
      "and lack writes that only {2} can give back. Start {2}. {3}",
      wait.server, groups_in_words(groups), in_words(wait.down), way_out);
}

class Summary {
 public:
  Summary(const pb::Directory& directory, const std::map<PeerId, pb::ServerStatus>& answers);
  ClusterStatus take() { return std::move(status_); }

 private:
  using Replicas = std::map<PeerId, const pb::ReplicaReport*>;

  void add_server(const pb::Directory::Server& listed, const pb::ServerStatus* answer);
  void add_group(const pb::Directory::Group& listed);
  size_t count_machines(const std::set<PeerId>& servers) const;
  void find_needed_servers(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                           const std::set<PeerId>& healthy);
  void find_best_copy(ClusterStatus::Group& group);
  void find_damaged_copies(const pb::Directory::Group& listed, ClusterStatus::Group& group);
  void find_waits(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                  bool has_majority);
  bool is_long_without_leader(const pb::Directory::Group& listed);
  bool has_forgotten_a_removal(const pb::Directory::Group& listed, const pb::ReplicaReport& best);
  Addresses awaited_former_voters(const pb::Directory::Group& listed,
                                  const pb::ReplicaReport& best);
  void explain_missing_commits(GroupId id, const pb::ReplicaReport& best);
  void find_lack_of_room(pb::Directory directory,
                         const std::map<PeerId, pb::ServerStatus>& answers);
  void write_notes();
  void write_notes_on_time();
  Addresses awaited_for_upgrade() const;
  std::string address_of(uint64_t server) const;
  bool is_up(uint64_t server) const;

  ClusterStatus status_;
  std::map<PeerId, size_t> places_;
  std::map<GroupId, Replicas> replicas_;
  std::map<std::pair<GroupId, PeerId>, std::vector<pb::Outage>> outages_;
  std::map<Wait, std::vector<GroupId>> recovering_;
  // Groups that have no leader, though enough voters are up to elect one.
  std::vector<GroupId> electing_;
  // Other groups that have no leader or are not founded, keyed by their members that are down.
  std::map<Addresses, std::vector<GroupId>> leaderless_;
  std::map<Addresses, std::vector<GroupId>> unfounded_;
  // Groups whose members are up but have no leader, keyed by the leavers that are down and awaited.
  std::map<Addresses, std::vector<GroupId>> held_up_;
  // Groups that have no leader because one of only two voters is down, keyed by that voter.
  std::map<std::string, std::vector<GroupId>> one_of_two_down_;
  // The same, where the other voter may lack commits.
  std::map<std::string, std::vector<GroupId>> last_voter_down_;
  std::map<std::string, std::vector<GroupId>> stuck_;
  std::map<std::string, std::vector<GroupId>> demoted_;
  std::map<std::string, std::vector<GroupId>> superseded_;
  // Groups with no majority, keyed by a server that is up, is awaited, and has no replica open.
  std::map<std::string, std::set<GroupId>> unopened_;
  std::vector<GroupId> changing_;
  std::vector<GroupId> on_few_machines_;
  std::set<std::string> short_of_room_;
  // Members that are down or draining, and whose place only full servers could take.
  std::set<std::string> irreplaceable_;
  Addresses overfull_;
  std::map<GroupId, std::vector<ClusterStatus::QuarantinedCopy>> quarantined_;
  std::vector<GroupId> damaged_;
  std::vector<GroupId> halted_;
  std::vector<GroupId> stalled_;
  // Groups that may lack commits, keyed by the members that have lost entries, or by the only
  // voter.
  std::map<Addresses, std::vector<GroupId>> forgetful_;
  std::map<std::string, std::vector<GroupId>> lone_voters_;
  // Groups whose best log is from before these servers, which are down, were replaced.
  std::map<Addresses, std::vector<GroupId>> awaiting_former_;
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
  write_notes();
  write_notes_on_time();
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
  std::set<PeerId> healthy;
  for (const auto& [server, replica] : replicas) {
    if (replica->last_index() != 0 && era_of(replica->term()) < group.leaders_era) {
      group.outdated.push_back(address_of(raw(server)));
    }
    if (replica->refilling()) group.incomplete.push_back(address_of(raw(server)));
    if (replica->stuck()) {
      stuck_[address_of(raw(server))].push_back(group.id);
      continue;
    }
    const bool keeps_up = !report.serving() || std::ranges::count(report.in_step(), raw(server));
    if (keeps_up && !replica->recovering() && std::ranges::count(report.voters(), raw(server))) {
      healthy.insert(server);
    }
  }
  group.healthy_replicas = healthy.size();
  if (count_machines(healthy) < group_size_) {
    status_.under_replicated.push_back(group.id);
    if (healthy.size() >= group_size_) on_few_machines_.push_back(group.id);
  }
  find_needed_servers(listed, report, healthy);
  group.has_majority =
      report.serving() || healthy.size() > static_cast<size_t>(report.voters_size() / 2);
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
    return halted_.push_back(group.id);
  }
  if (group.needs_salvage()) return damaged_.push_back(group.id);
  if (group.may_lack_commits) return explain_missing_commits(group.id, report);
  if (const Addresses dead = awaited_former_voters(listed, report);
      !group.has_majority && !dead.empty()) {
    return awaiting_former_[dead].push_back(group.id);
  }
  if (group.is_stalled && group.founded) stalled_.push_back(group.id);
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

size_t Summary::count_machines(const std::set<PeerId>& servers) const {
  std::set<std::string_view> machines;
  for (const PeerId server : servers) machines.insert(status_.servers[places_.at(server)].machine);
  return machines.size();
}

// A voter that is short of room does not count, unless the group cannot grow as it is.
void Summary::find_needed_servers(const pb::Directory::Group& listed, const pb::ReplicaReport& best,
                                  const std::set<PeerId>& healthy) {
  const GroupId id{listed.id()};
  const size_t majority = std::max<size_t>(best.voters_size(), group_size_) / 2 + 1;
  std::set<PeerId> with_room = healthy;
  for (const uint64_t voter : best.short_of_room()) {
    with_room.erase(PeerId{voter});
    short_of_room_.insert(address_of(voter));
  }
  const std::set<PeerId>& counted = with_room.size() < majority ? healthy : with_room;
  for (const auto& [server, replica] : replicas_[id]) {
    if (balance::names(listed, server) && counted.size() - counted.count(server) < majority) {
      status_.servers[places_.at(server)].safe_to_stop = false;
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
    return lone_voters_[address_of(best.voters(0))].push_back(id);
  }
  forgetful_[forgetful].push_back(id);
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
  if (!listed.leaving().empty()) changing_.push_back(id);
  for (const auto& [server, replica] : replicas_[id]) {
    if (replica->superseded()) superseded_[address_of(raw(server))].push_back(id);
  }
  if (!listed.founded()) return unfounded_[those_down(listed.members())].push_back(id);
  for (const uint64_t member : best.demoted()) demoted_[address_of(member)].push_back(id);
  std::set<uint64_t> awaited_leavers;
  for (const auto& [server, replica] : replicas_[id]) {
    if (replica->superseded()) continue;
    if (!replica->recovering() || std::ranges::count(best.demoted(), raw(server)) != 0) continue;
    const Addresses down = those_down(replica->waiting_for());
    recovering_[{address_of(raw(server)), down, !down.empty() && replica->refilling()}].push_back(
        id);
    for (const uint64_t awaited : replica->waiting_for()) {
      if (std::ranges::count(listed.leaving(), awaited) != 0) awaited_leavers.insert(awaited);
      if (!has_majority && is_up(awaited) && balance::names(listed, PeerId{awaited}) &&
          !replicas_[id].contains(PeerId{awaited})) {
        unopened_[address_of(awaited)].insert(id);
      }
    }
  }
  if (best.serving()) return;
  if (has_majority) return electing_.push_back(id);
  if (const Addresses voters = those_down(best.voters());
      best.voters_size() == 2 && voters.size() == 1) {
    const auto has_every_commit = [&](const auto& each) {
      const pb::ReplicaReport& its = *each.second;
      return std::ranges::count(best.voters(), raw(each.first)) != 0 && !its.refilling() &&
             its.last_term() == best.last_term() && its.last_index() == best.last_index();
    };
    const bool is_spare = std::ranges::any_of(replicas_[id], has_every_commit);
    return (is_spare ? one_of_two_down_ : last_voter_down_)[voters.front()].push_back(id);
  }
  const Addresses members = those_down(listed.members());
  const Addresses leavers = those_down(awaited_leavers);
  (members.empty() && !leavers.empty() ? held_up_[leavers] : leaderless_[members]).push_back(id);
}

void Summary::find_lack_of_room(pb::Directory directory,
                                const std::map<PeerId, pb::ServerStatus>& answers) {
  if (!balance::is_well_formed(directory)) return;
  balance::Capacities capacities;
  for (const auto& [server, answer] : answers) capacities[server] = answer.replica_capacity();
  const balance::Layout layout(
      directory, balance::Settings().groups_per_server,
      [&](PeerId server) { return is_up(raw(server)); }, capacities);
  for (const PeerId server : layout.emptiest_first()) {
    if (layout.is_overfull(server)) overfull_.push_back(address_of(raw(server)));
  }
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const PeerId member : balance::members_of(group)) {
      const bool is_wanted = is_up(raw(member)) && !layout.is_draining(member);
      if (is_wanted || !layout.lacks_room_for(group, member)) continue;
      irreplaceable_.insert(address_of(raw(member)));
    }
  }
}

void Summary::write_notes() {
  const auto note = [&](std::string_view format, const auto&... words) {
    status_.notes.push_back(fmt::format(fmt::runtime(format), words...));
  };
  if (!halted_.empty()) {
    note(
        "No reads or writes in {}: two rescues have carried on from different copies, and neither "
        "knew of the other. The servers keep both, and cannot tell which is wanted. `roamtree "
        "rescue` carries on from the servers that are up, so first start those that have the data "
        "that you want.",
        groups_in_words(halted_));
  }
  if (const std::string sides = status_.describe_sides(); !sides.empty()) note("{}", sides);
  for (const auto& [down, groups] : unfounded_) {
    note(down.empty() ? "Still starting: {}."
                      : "A new group needs all its members, so {} must wait for {}.",
         groups_in_words(groups), in_words(down));
  }
  for (const auto& [server, groups] : unopened_) {
    note(
        "{} has not opened its replica in {}, and the other members wait for it. If this lasts, "
        "check its disk.",
        server, groups_in_words({groups.begin(), groups.end()}));
  }
  if (!electing_.empty()) {
    note(
        "No leader at the moment in {}. A majority is up, so an election should end within "
        "seconds; "
        "if it does not, check the network between the members.",
        groups_in_words(electing_));
  }
  for (const auto& [down, groups] : leaderless_) {
    note(down.empty()
             ? "No leader, so no reads or writes, in {}. The members are up; unless one is "
               "still catching up, check the network between them."
             : "No leader, so no reads or writes, in {}, for want of {}. Start what is down, which "
               "loses nothing. Only if it is gone for good, see `roamtree rescue --help`.",
         groups_in_words(groups), in_words(down));
  }
  if (!stalled_.empty()) {
    note(
        "There has been no leader for over {} s in {}, though all members are up. If no other note "
        "helps, and no copy is being made, run `roamtree rescue`, which says what it would do "
        "before it changes anything.",
        kLongestRecovery / 1s, groups_in_words(stalled_));
  }
  if (!damaged_.empty()) {
    note(
        "No reads or writes in {}: the latest writes there are on no sound replica that is up. "
        "Start any member that is down. If that does not help, run `roamtree rescue`, which says "
        "what the damaged copies can give back before it changes anything.",
        groups_in_words(damaged_));
  }
  for (const auto& [servers, groups] : forgetful_) {
    note(
        "No reads or writes in {}: the copies on {} are empty, damaged or old, and acknowledged "
        "writes may have been on no other. If a server has started without its volume, or on an "
        "old "
        "one, start it with the right one, which loses nothing. Otherwise run `roamtree rescue`, "
        "which says what it would do before it changes anything.",
        groups_in_words(groups), in_words(servers));
  }
  for (const auto& [dead, groups] : awaiting_former_) {
    note(
        "No reads or writes in {}: every member's copy is empty, or from before {} was replaced, "
        "so "
        "acknowledged writes may be on none. Do not vouch for those disks. If a server has started "
        "without its volume, or on an old one, start it with the right one, which loses nothing. "
        "Otherwise run `roamtree rescue --lost {}`, which says what it would do before it changes "
        "anything.",
        groups_in_words(groups), in_words(dead), fmt::format("{}", fmt::join(dead, ",")));
  }
  for (const auto& [server, groups] : lone_voters_) {
    note(
        "No reads or writes in {0}: {1} has restarted with a disk from when it was the only voter, "
        "and nobody can tell whether that is an old copy. Start any other member that is down. If "
        "you are sure that the disk is the one it last ran with, restart {1} with --trust-disk; "
        "otherwise run `roamtree rescue`.",
        groups_in_words(groups), server);
  }
  for (const auto& [down, groups] : held_up_) {
    note(
        "No leader, so no reads or writes, in {}. The members are up, but wait for {}, which was "
        "leaving and may have writes that they lack.",
        groups_in_words(groups), in_words(down));
  }
  for (const auto& [down, groups] : one_of_two_down_) {
    note(
        "No leader, so no reads or writes, in {0}, for want of {1}, one of only two voters there. "
        "If it is gone for good, start a server with an empty disk at its address, which loses "
        "nothing if the other voter's disk is the one it last ran with; or see `roamtree rescue "
        "--help`.",
        groups_in_words(groups), down);
  }
  for (const auto& [down, groups] : last_voter_down_) {
    note(
        "No leader, so no reads or writes, in {0}, for want of {1}. The other voter's copy there "
        "is "
        "not known to be whole, so {1} may have the only copy of acknowledged writes. Start it "
        "with "
        "its disk. Only if that is gone for good, see `roamtree rescue --help`.",
        groups_in_words(groups), down);
  }
  for (const auto& [server, groups] : stuck_) {
    note(
        "{} has been waiting for seconds, most likely for its disk, so it does not count in {}. "
        "Check its machine, and stop no other member.",
        server, groups_in_words(groups));
  }
  if (!short_of_room_.empty()) {
    note(
        "There is too little room on the disk of {}. Make room there before you stop another "
        "server.",
        in_words({short_of_room_.begin(), short_of_room_.end()}));
  }
  if (!on_few_machines_.empty()) {
    note(
        "Two members share a machine in {}, so writes may be lost with it. Unless one is being "
        "moved, add a server on another machine.",
        groups_in_words(on_few_machines_));
  }
  for (const auto& [server, groups] : demoted_) {
    note("{} was silent, and has no vote in {} until it has caught up.", server,
         groups_in_words(groups));
  }
  for (const auto& [server, groups] : superseded_) {
    note(
        "Another process has run at {0}, and may have writes in {1} that the one there now lacks. "
        "If two machines have that address, give it to the one that served last, and stop the "
        "other. If that one is gone for good and this does not end by itself, restart {0}.",
        server, groups_in_words(groups));
  }
  for (const auto& [wait, groups] : recovering_) note("{}", in_words(wait, groups));
  if (std::ranges::any_of(status_.groups, &ClusterStatus::Group::frozen)) {
    note("A rescue is not finished. Unless `roamtree rescue` is still running, run it again.");
  }
  if (std::ranges::any_of(status_.groups, &ClusterStatus::Group::went_back)) {
    note(
        "Some disks are older than others, so groups may disagree about who holds which keys. "
        "Unless you have later copies of them, run `roamtree rescue`.");
  }
  if (const Addresses awaited = awaited_for_upgrade(); !awaited.empty()) {
    note("The cluster stays at feature level {} until {} can offer a higher one.",
         status_.feature_level, in_words(awaited));
  }
  if (!irreplaceable_.empty()) {
    note(
        "The replicas on {} cannot all be replaced: each server that could take them holds three "
        "times its share, or all that its --memory-mib allows. Start what is down, or add servers "
        "to the same zone.",
        in_words({irreplaceable_.begin(), irreplaceable_.end()}));
  }
  if (!overfull_.empty()) {
    note(
        "There are too many replicas on {}: over three times a server's share, or more than its "
        "--memory-mib allows. Add servers to the same zone.",
        in_words(overfull_));
  }
  if (!changing_.empty()) note("A replica is being moved in {}.", groups_in_words(changing_));
  if (!status_.groups.empty() && status_.groups.front().leader.empty()) {
    note("Repairs, drains and balancing wait until group 0 has a leader.");
  }
}

// The servers that hold the cluster's feature level back. Empty unless some other server offers a
// higher level.
Addresses Summary::awaited_for_upgrade() const {
  Addresses awaited;
  for (const ClusterStatus::Server& server : status_.servers) {
    if (server.feature_level <= status_.feature_level) awaited.push_back(server.address);
  }
  return awaited.size() < status_.servers.size() ? awaited : Addresses{};
}

void Summary::write_notes_on_time() {
  for (const ClusterStatus::Server& server : status_.servers) {
    if (server.ignored_clock_jump == 0s) continue;
    const bool is_ahead = server.ignored_clock_jump > 0s;
    status_.notes.push_back(fmt::format(
        "The wall clock of {} is {} s {} the time that its groups go by. If the clock is wrong, "
        "correct it. If it is right, run `roamtree reset-time`.",
        server.address,
        std::chrono::abs(std::chrono::round<std::chrono::seconds>(server.ignored_clock_jump))
            .count(),
        is_ahead ? "ahead of" : "behind"));
  }
  std::vector<GroupId> ahead;
  std::chrono::milliseconds furthest{};
  for (const ClusterStatus::Group& group : status_.groups) {
    if (group.time_ahead != 0s) ahead.push_back(group.id);
    furthest = std::max(furthest, group.time_ahead);
  }
  if (ahead.empty()) return;
  status_.notes.push_back(fmt::format(
      "The time is up to {} s ahead of the servers' clocks in {}, so `expires_at` there is too "
      "late, and loads and request IDs may be refused. Once all clocks are right, run `roamtree "
      "reset-time`.",
      furthest / 1s, groups_in_words(ahead)));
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

void ClusterStatus::compare_clocks(WallTime own) {
  constexpr std::chrono::milliseconds kMostFuture{kMostFutureMs};
  std::chrono::milliseconds furthest{};
  for (const Group& group : groups) {
    if (!group.time || group.id == kTopGroup || group.branches == 0) continue;
    const std::chrono::milliseconds ahead = *group.time - own;
    if (ahead < group.retention && -ahead <= kMostFuture) continue;
    refusing_own_date.push_back(group.id);
    if (std::chrono::abs(ahead) > std::chrono::abs(furthest)) furthest = ahead;
  }
  if (refusing_own_date.empty()) return;
  notes.push_back(fmt::format(
      "The time in {} is up to {} s {} this machine's clock, so a request ID that is dated here is "
      "refused there. Either most of the servers' clocks are or were wrong, or this machine's is. "
      "Correct whichever is wrong; if it was the servers', then run `roamtree reset-time`.",
      groups_in_words(refusing_own_date),
      std::chrono::round<std::chrono::seconds>(std::chrono::abs(furthest)).count(),
      furthest > 0s ? "ahead of" : "behind"));
}

}  // namespace roamtree::admin
