#include "balance/layout.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "balance/leaders.h"
#include "balance/replica_sets.h"
#include "base/check.h"
#include "tree/changes.h"

namespace roamtree::balance {
namespace {

// A server is full at this many times its share, or the mean if that is more. So a cluster may
// shrink as far as its memory allows. Only a zone with far fewer servers than the others comes near
// the limit.
constexpr int kMostShares = 3;
// New groups fill it no further than this, which leaves room for repairs.
constexpr int kMostSharesByGrowth = 2;

// A group's number is part of its nodes' IDs, and is never used again.
constexpr uint32_t kLastGroup = (uint32_t{1} << (64 - tree::Counters::kSerialBits)) - 1;

bool anybody(PeerId /*server*/) { return true; }

Members members_except(const pb::Directory::Group& group, PeerId server) {
  Members others = members_of(group);
  std::erase(others, server);
  return others;
}

// Reorders servers to take one from each domain in turn, keeping their order within a domain.
template <typename Domain>
void deal(std::vector<pb::Directory::Server>& servers, Domain domain) {
  std::map<std::string, int> dealt;
  std::map<std::pair<int, std::string>, pb::Directory::Server> hands;
  for (const pb::Directory::Server& server : servers) {
    const std::string& name = std::invoke(domain, server);
    hands.emplace(std::pair(dealt[name]++, name), server);
  }
  servers.clear();
  for (auto& [place, server] : hands) servers.push_back(std::move(server));
}

// A machine is in one zone, whatever its later servers say.
std::map<std::string_view, std::string_view> zones_of_machines(const pb::Directory& directory) {
  std::map<std::string_view, std::string_view> zone_of;
  for (const pb::Directory::Server& listed : directory.servers()) {
    std::string_view& zone = zone_of[listed.machine()];
    if (zone.empty()) zone = listed.zone();
  }
  return zone_of;
}

void erase(google::protobuf::RepeatedField<uint64_t>& servers, PeerId server) {
  servers.erase(std::remove(servers.begin(), servers.end(), raw(server)), servers.end());
}

}  // namespace

Members members_of(const pb::Directory::Group& group) {
  Members members;
  for (const uint64_t member : group.members()) members.push_back(PeerId{member});
  return members;
}

bool names(const pb::Directory::Group& group, PeerId server) {
  return std::ranges::count(group.members(), raw(server)) != 0 ||
         std::ranges::count(group.leaving(), raw(server)) != 0;
}

std::set<PeerId> holders(const pb::Directory& directory) {
  std::set<PeerId> holding;
  for (const pb::Directory::Group& group : directory.groups()) {
    for (const uint64_t member : group.members()) holding.insert(PeerId{member});
    for (const uint64_t member : group.leaving()) holding.insert(PeerId{member});
  }
  return holding;
}

const pb::Directory::Group* find_group(const pb::Directory& directory, GroupId id) {
  const auto& groups = directory.groups();
  const auto found = std::partition_point(groups.begin(), groups.end(),
                                          [&](const auto& group) { return group.id() < raw(id); });
  return found != groups.end() && found->id() == raw(id) ? &*found : nullptr;
}

const pb::Directory::Server* find_server(const pb::Directory& directory, PeerId id) {
  for (const pb::Directory::Server& server : directory.servers()) {
    if (server_id(server.address()) == id) return &server;
  }
  return nullptr;
}

const pb::Directory::Drained* find_drained(const pb::Directory& directory, PeerId id) {
  const auto found =
      std::ranges::find(directory.drained(), raw(id), &pb::Directory::Drained::server);
  return found != directory.drained().end() ? &*found : nullptr;
}

bool is_well_formed(const pb::Directory& directory) {
  std::set<uint64_t> servers;
  for (const pb::Directory::Server& server : directory.servers()) {
    if (server.address().empty() || !servers.insert(raw(server_id(server.address()))).second) {
      return false;
    }
  }
  const auto is_listed = [&](uint64_t server) { return servers.contains(server); };
  int64_t previous = -1;
  for (const pb::Directory::Group& group : directory.groups()) {
    const std::set<uint64_t> members(group.members().begin(), group.members().end());
    if (group.id() <= previous || group.members_size() < kUsualReplicas ||
        group.members_size() > kMostReplicas || std::ssize(members) != group.members_size() ||
        !std::ranges::all_of(members, is_listed) ||
        !std::ranges::all_of(group.leaving(), is_listed)) {
      return false;
    }
    previous = group.id();
  }
  return directory.cluster() != 0 && directory.version() != 0 &&
         find_group(directory, kTopGroup) != nullptr && previous <= directory.last_group();
}

pb::Directory directory_for_rescue(pb::Directory newest_known) {
  // Enough for a few hundred new servers, and a thousandth of all the IDs.
  constexpr uint32_t kSkippedGroups = 1000;
  newest_known.set_last_group(newest_known.last_group() + kSkippedGroups);
  return newest_known;
}

int count_machines(const pb::Directory& directory) {
  std::set<std::string_view> machines;
  for (const pb::Directory::Server& server : directory.servers()) {
    if (!server.draining()) machines.insert(server.machine());
  }
  return static_cast<int>(machines.size());
}

// A new cluster's layout is grown from nothing by the same rules that will maintain it, but without
// waiting for replicas to be copied.
pb::Directory found_cluster(uint64_t cluster, std::vector<pb::Directory::Server> servers,
                            size_t groups_per_server, int replicas) {
  // Neighbours in this order are apart, so they fall into teams with nobody left over.
  std::ranges::sort(servers, {}, &pb::Directory::Server::address);
  deal(servers, &pb::Directory::Server::machine);
  deal(servers, &pb::Directory::Server::zone);

  pb::Directory directory;
  directory.set_cluster(cluster);
  directory.set_version(1);
  if (replicas != kUsualReplicas) directory.set_replicas(replicas);
  directory.mutable_servers()->Assign(servers.begin(), servers.end());
  RT_CHECK(count_machines(directory) >= replicas_per_group(directory));
  directory.set_feature_level(
      std::ranges::min(servers, {}, &pb::Directory::Server::feature_level).feature_level());
  for (pb::Directory::Server& server : *directory.mutable_servers()) server.clear_feature_level();

  Layout layout(directory, groups_per_server, anybody);
  layout.grow();
  for (pb::Directory::Group& group : *directory.mutable_groups()) group.set_founded(true);
  for (bool moved = true; moved;) {
    moved = false;
    for (const PeerId taker : layout.emptiest_first()) {
      while (const auto move = layout.move_to(taker)) {
        layout.apply(*move);
        move->group->clear_leaving();
        moved = true;
      }
    }
  }
  for (bool swapped = true; std::exchange(swapped, false);) {
    for (const Swap& swap : gather_replica_sets(directory, layout)) {
      for (const Layout::Move& move : swap) {
        layout.apply(move);
        move.group->clear_leaving();
      }
      swapped = true;
    }
  }
  choose_leaders(directory, [&](const auto& group) { return layout.is_at_rest(group); });
  for (pb::Directory::Group& group : *directory.mutable_groups()) group.set_founded(false);

  // Group 0 is placed as far as possible from group 1, which will be busy handing out its keys.
  auto& groups = *directory.mutable_groups();
  pb::Directory::Group top = *groups.rbegin();
  top.set_id(raw(kTopGroup));
  groups.Add(std::move(top));
  std::rotate(groups.pointer_begin(), groups.pointer_end() - 1, groups.pointer_end());
  return directory;
}

bool has_zones_for(const pb::Directory& directory, int replicas) {
  const auto zone_of = zones_of_machines(directory);
  std::map<std::string_view, std::set<std::string_view>> machines_in;
  for (const pb::Directory::Server& listed : directory.servers()) {
    if (!listed.draining()) machines_in[zone_of.at(listed.machine())].insert(listed.machine());
  }
  machines_in.erase("");
  int64_t places = 0;
  for (const auto& [zone, machines] : machines_in) {
    places += std::min<int64_t>(std::ssize(machines), replicas / 2);
  }
  return places >= replicas;
}

FailureDomains failure_domains(const pb::Directory& directory) {
  const auto zone_of = zones_of_machines(directory);
  // A zone that has gone dark still counts: doubling up in another is the operator's decision.
  const bool zones_count = has_zones_for(directory, replicas_per_group(directory));
  std::map<std::pair<std::string_view, std::string_view>, int> numbers;
  FailureDomains domains;
  for (const pb::Directory::Server& listed : directory.servers()) {
    const std::string_view zone = zones_count ? zone_of.at(listed.machine()) : "";
    const std::string_view machine = zone.empty() ? std::string_view(listed.machine()) : "";
    domains[server_id(listed.address())] =
        numbers.emplace(std::pair(zone, machine), numbers.size()).first->second;
  }
  return domains;
}

Layout::Layout(pb::Directory& directory, size_t groups_per_server, Filter present,
               const Capacities& capacities, const DiskReports& disks)
    : directory_(directory),
      groups_per_server_(static_cast<int>(groups_per_server)),
      disk_use_(directory, disks) {
  const FailureDomains domains = failure_domains(directory);
  absl::flat_hash_map<std::string_view, int> machines;
  for (const pb::Directory::Server& listed : directory.servers()) {
    const PeerId id = server_id(listed.address());
    Server& server = servers_[id];
    server.domain = domains.at(id);
    server.machine = machines.emplace(listed.machine(), machines.size()).first->second;
    server.draining = listed.draining();
    server.present = present(id);
    server.usable = server.present && !server.draining;
    if (capacities.contains(id)) server.capacity = capacities.at(id);
    if (server.present) (server.usable ? usable_ : draining_).push_back(id);
  }
  for (const pb::Directory::Group& group : directory.groups()) count(group, +1);
}

void Layout::put_on_probation(PeerId server) {
  servers_.at(server).on_probation = true;
  if (!is_draining(server)) on_probation_.push_back(server);
}

bool Layout::has_memory_for(PeerId id, int more_replicas) const {
  const Server& server = servers_.at(id);
  return server.capacity == 0 ||
         server.replicas + server.retiring + more_replicas <= int64_t{server.capacity};
}

bool Layout::is_overfull(PeerId server) const {
  return replicas_on(server) > kMostShares * share_or_mean() || !has_memory_for(server, 0);
}

std::vector<PeerId> Layout::emptiest_first() const {
  std::vector<PeerId> sorted = usable_;
  std::ranges::stable_sort(sorted, {}, [&](PeerId server) { return replicas_on(server); });
  return sorted;
}

int Layout::share_or_mean() const {
  const auto usable = std::max(1, static_cast<int>(usable_.size()));
  const int mean = (replicas_per_group(directory_) * staying_groups() + usable - 1) / usable;
  return std::max(mean, replicas_per_group(directory_) * groups_per_server_);
}

int Layout::most_replicas_in_place_of(const pb::Directory::Group& group, PeerId member) const {
  const Neighbours others = look_up(members_except(group, member));
  // The member and those that could stand in its place, whether or not they are up.
  int servers = 0;
  int replicas = 0;
  int up = 0;
  int lost = 0;
  for (const auto& [id, server] : servers_) {
    if (id != member && ((!server.usable && server.replicas == 0) ||
                         !is_apart(server, others, group.members_size()))) {
      continue;
    }
    servers++;
    replicas += server.replicas;
    up += server.usable ? 1 : 0;
    lost += server.present ? 0 : 1;
  }
  // Where most of a zone is lost, its survivors get no more than a multiple of the exact mean.
  if (up != 0 && lost > up) {
    return kMostShares * replicas_per_group(directory_) * staying_groups() /
           static_cast<int>(usable_.size());
  }
  // It must stay possible to replace the only server of a zone, and those of a zone that an older
  // program has filled beyond the limit. So there the others may carry one server's replicas.
  const int most = kMostShares * share_or_mean();
  const bool may_carry_one = servers == 2 || (servers > 2 && replicas > most * servers);
  return may_carry_one ? std::max(most, replicas / (servers - 1) + 1) : most;
}

bool Layout::has_successor_for(const pb::Directory::Group& group, PeerId member) const {
  return successor_of(group, member, anybody, /*must_move=*/true) != kNobody;
}

bool Layout::lacks_room_for(const pb::Directory::Group& group, PeerId member) const {
  return successor_of(group, member, anybody, /*must_move=*/false) == kNobody &&
         has_successor_for(group, member);
}

PeerId Layout::successor_of(const pb::Directory::Group& group, PeerId member, Filter free,
                            bool must_move) const {
  const bool is_exempt = must_move || GroupId{group.id()} == kTopGroup;
  const int most = most_replicas_in_place_of(group, member);
  const Need need{.size = group.members_size(), .bytes = disk_use_.bytes_of(group)};
  const Members others = members_except(group, member);
  const auto can_take = [&](PeerId server) {
    const bool has_room = replicas_on(server) < most && has_memory_for(server, 1);
    return server != member && (is_exempt || has_room);
  };
  // A stalled replica is not passed from one server on probation to the next.
  const bool may_try_any =
      is_draining(member) || (servers_.at(member).present && is_misplaced(group, member));
  const bool needs_last_resort =
      !on_probation_.empty() && may_try_any && best_host(others, need, can_take) == kNobody;
  return best_of(needs_last_resort ? on_probation_ : usable_, others, need,
                 [&](PeerId server) { return can_take(server) && free(server); });
}

bool Layout::is_misplaced(const pb::Directory::Group& group, PeerId member) const {
  Members earlier = members_of(group);
  earlier.erase(std::ranges::find(earlier, member), earlier.end());
  return !can_join(member, earlier, group.members_size());
}

std::optional<Layout::Move> Layout::move_from(pb::Directory::Group& group, PeerId member,
                                              Filter free, bool must_move) const {
  const PeerId host = successor_of(group, member, free, must_move);
  if (host == kNobody) return std::nullopt;
  return Move{&group, member, host};
}

std::optional<Layout::Move> Layout::move_to_draining(pb::Directory::Group& group, PeerId member,
                                                     Filter free) const {
  if (draining_.empty() || has_successor_for(group, member)) return std::nullopt;
  const int most = most_replicas_in_place_of(group, member);
  const Need need{.size = group.members_size(), .bytes = disk_use_.bytes_of(group)};
  const PeerId host = best_of(draining_, members_except(group, member), need, [&](PeerId server) {
    // One that holds nothing may have been called safe to stop.
    const auto names_it = [&](const pb::Directory::Group& each) { return names(each, server); };
    return replicas_on(server) < most && has_memory_for(server, 1) && free(server) &&
           std::ranges::any_of(directory_.groups(), names_it);
  });
  if (host == kNobody) return std::nullopt;
  return Move{&group, member, host};
}

std::optional<Layout::Move> Layout::move_to(PeerId taker) const {
  const Server& to = servers_.at(taker);
  std::optional<Move> best;
  std::tuple<int, int, bool> best_merit;
  for (pb::Directory::Group& group : *directory_.mutable_groups()) {
    if (GroupId{group.id()} == kTopGroup) continue;
    for (const uint64_t member : group.members()) {
      const PeerId giver{member};
      const Server& from = servers_.at(giver);
      if (from.replicas < (best ? std::get<0>(best_merit) : to.replicas + 2)) continue;
      if (!is_at_rest(group)) continue;
      const Members others = members_except(group, giver);
      if (!can_join(taker, others, group.members_size())) continue;
      if (!disk_use_.can_spare(taker, disk_use_.bytes_of(group))) continue;
      // Prefer the group whose other members share the fewest groups with the giver. That undoes a
      // repair, when the server that was replaced returns.
      const bool hands_over_lead = member == group.members(0);
      const std::tuple merit(from.replicas, ties_between(to, others) - ties_between(from, others),
                             hands_over_lead == (from.leads > to.leads));
      if (best && merit <= best_merit) continue;
      best = Move{&group, giver, taker};
      best_merit = merit;
    }
  }
  return best;
}

std::optional<Layout::Move> Layout::move_off_disk(PeerId giver, Filter free) const {
  std::optional<Move> best;
  int64_t most_bytes = 0;
  for (pb::Directory::Group& group : *directory_.mutable_groups()) {
    if (!names(group, giver) || !is_at_rest(group)) continue;
    const int64_t bytes = disk_use_.bytes_of(group);
    if (bytes <= most_bytes) continue;
    const auto move = move_from(group, giver, [&](PeerId taker) {
      return disk_use_.is_worth_moving(bytes, giver, taker) && free(taker);
    });
    if (!move) continue;
    best = move;
    most_bytes = bytes;
  }
  return best;
}

Members Layout::newcomers_for(const pb::Directory::Group& group) const {
  const Need need{.size = replicas_per_group(directory_), .bytes = disk_use_.bytes_of(group)};
  const int most = kMostShares * share_or_mean();
  Members members = members_of(group);
  const auto has_room = [&](PeerId server) {
    return GroupId{group.id()} == kTopGroup ||
           (replicas_on(server) < most && has_memory_for(server, 1));
  };
  while (std::ssize(members) < need.size) {
    PeerId host = best_host(members, need, has_room);
    if (host == kNobody) host = best_of(on_probation_, members, need, has_room);
    if (host == kNobody) return {};
    members.push_back(host);
  }
  return {members.begin() + group.members_size(), members.end()};
}

Members Layout::surplus_of(const pb::Directory::Group& group) const {
  Members members = members_of(group);
  Members surplus;
  while (std::ssize(members) > replicas_per_group(directory_)) {
    surplus.push_back(std::ranges::max(members, {}, [&](PeerId member) {
      const Server& server = servers_.at(member);
      return std::tuple(!server.present && !server.on_probation,
                        count_in_domain_of(member, members), server.on_probation, server.draining,
                        server.replicas, member != members.front());
    }));
    std::erase(members, surplus.back());
  }
  return surplus;
}

void Layout::resize(pb::Directory::Group& group, const Members& newcomers, const Members& surplus) {
  count(group, -1);
  for (const PeerId server : newcomers) {
    group.add_members(raw(server));
    erase(*group.mutable_leaving(), server);
    disk_use_.add(server, disk_use_.bytes_of(group));
  }
  for (const PeerId server : surplus) {
    group.add_leaving(raw(server));
    erase(*group.mutable_members(), server);
    disk_use_.add(server, -disk_use_.bytes_of(group));
  }
  count(group, +1);
}

void Layout::apply(const Move& move) {
  pb::Directory::Group& group = *move.group;
  count(group, -1);
  std::ranges::replace(*group.mutable_members(), raw(move.from), raw(move.to));
  erase(*group.mutable_leaving(), move.to);
  group.add_leaving(raw(move.from));
  disk_use_.add(move.to, disk_use_.bytes_of(group));
  disk_use_.add(move.from, -disk_use_.bytes_of(group));
  count(group, +1);
}

int Layout::missing_groups() const {
  const int held = staying_groups() - (find_group(directory_, kTopGroup) != nullptr ? 1 : 0);
  return groups_per_server_ * static_cast<int>(usable_.size()) - held;
}

bool Layout::lacks_group_numbers() const {
  return missing_groups() > 0 && directory_.last_group() + missing_groups() > kLastGroup;
}

void Layout::grow() {
  int missing = missing_groups();
  if (missing <= 0 || lacks_group_numbers()) return;
  // A new server may be meant to take the place of one that is absent or draining.
  std::map<int, int> awaited_by_domain;
  for (const auto& [id, server] : servers_) {
    int& awaited = awaited_by_domain[server.domain];
    if (!server.usable) awaited = std::max(awaited, server.replicas);
  }
  while (missing > 0) {
    // All the groups that a server is given at once share their followers.
    const int batch = std::min(missing, groups_per_server_);
    const auto has_room = [&](PeerId server) {
      const int awaited = awaited_by_domain[servers_.at(server).domain];
      return replicas_on(server) + awaited + batch <= kMostSharesByGrowth * share_or_mean() &&
             has_memory_for(server, awaited + batch);
    };
    Members members = {std::ranges::min(usable_, {}, [&](PeerId server) {
      return std::pair(!has_room(server), servers_.at(server).leads);
    })};
    if (!has_room(members.front())) return;
    while (std::ssize(members) < replicas_per_group(directory_)) {
      members.push_back(best_host(members, {replicas_per_group(directory_), batch}, has_room));
      if (members.back() == kNobody) return;
    }
    for (int made = 0; made < batch; made++) {
      directory_.set_last_group(directory_.last_group() + 1);
      pb::Directory::Group& group = *directory_.add_groups();
      group.set_id(directory_.last_group());
      for (const PeerId member : members) group.add_members(raw(member));
      count(group, +1);
    }
    missing -= batch;
  }
}

int Layout::count_in_domain_of(PeerId server, const Members& members) const {
  const auto is_neighbour = [&](PeerId each) { return domain_of(each) == domain_of(server); };
  return static_cast<int>(std::ranges::count_if(members, is_neighbour));
}

Layout::Neighbours Layout::look_up(const Members& members) const {
  Neighbours found;
  for (const PeerId member : members) found.push_back(&servers_.at(member));
  return found;
}

bool Layout::is_apart(const Server& server, const Neighbours& others, int size) {
  const auto in_domain = std::ranges::count(others, server.domain, &Server::domain);
  return in_domain == 0 || (in_domain < size / 2 &&
                            std::ranges::count(others, server.machine, &Server::machine) == 0);
}

bool Layout::can_join(PeerId server, const Members& others, int size) const {
  return is_apart(servers_.at(server), look_up(others), size);
}

int Layout::ties_between(const Server& server, const Members& others) {
  const auto& ties = server.ties;
  int shared = 0;
  for (const PeerId other : others) {
    if (const auto tie = ties.find(other); tie != ties.end()) shared += tie->second;
  }
  return shared;
}

bool Layout::is_at_rest(const pb::Directory::Group& group) const {
  const auto usable = [&](uint64_t member) { return servers_.at(PeerId{member}).usable; };
  return group.founded() && !group.retiring() && group.leaving().empty() &&
         std::ranges::all_of(group.members(), usable);
}

PeerId Layout::best_of(const std::vector<PeerId>& hosts, const Members& others, Need need,
                       Filter free) const {
  const int share = replicas_per_group(directory_) * groups_per_server_;
  PeerId best = kNobody;
  std::tuple<bool, bool, int, int, int> best_cost;
  const Neighbours neighbours = look_up(others);
  for (const PeerId server : hosts) {
    const Server& host = servers_.at(server);
    if (!is_apart(host, neighbours, need.size)) continue;
    std::tuple cost(false, false, std::max(0, host.replicas + need.count - share),
                    -ties_between(host, others), host.replicas + host.retiring);
    // Most hosts are worse than the best even if their disks have room.
    if ((best != kNobody && cost >= best_cost) || !free(server)) continue;
    std::get<0>(cost) = !disk_use_.fits(server, need.bytes);
    std::get<1>(cost) = disk_use_.is_tight(server, need.bytes);
    if (best != kNobody && cost >= best_cost) continue;
    best = server;
    best_cost = cost;
  }
  return best;
}

void Layout::count(const pb::Directory::Group& group, int sign) {
  if (GroupId{group.id()} == kTopGroup) return;
  if (group.retiring()) {
    retiring_groups_ += sign;
    for (const uint64_t member : group.members()) servers_.at(PeerId{member}).retiring += sign;
    return;
  }
  servers_.at(PeerId{group.members(0)}).leads += sign;
  for (const uint64_t member : group.members()) {
    Server& server = servers_.at(PeerId{member});
    server.replicas += sign;
    for (const uint64_t peer : group.members()) {
      if (peer != member) server.ties[PeerId{peer}] += sign;
    }
  }
}

}  // namespace roamtree::balance
