#include "balance/layout.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "balance/leaders.h"
#include "base/check.h"

namespace roamtree::balance {
namespace {

// A server is full at this many times its share, or the mean if that is more. So a cluster may
// shrink as far as its memory allows. Only a zone with far fewer servers than the others comes near
// the limit.
constexpr int kMostShares = 3;
// New groups fill it no further than this, which leaves room for repairs.
constexpr int kMostSharesByGrowth = 2;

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
    if (group.id() <= previous || group.members_size() != replicas_per_group(directory) ||
        std::ssize(members) != group.members_size() || !std::ranges::all_of(members, is_listed) ||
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
                            size_t groups_per_server) {
  // Neighbours in this order are apart, so they fall into teams of three with nobody left over.
  std::ranges::sort(servers, {}, &pb::Directory::Server::address);
  deal(servers, &pb::Directory::Server::machine);
  deal(servers, &pb::Directory::Server::zone);

  pb::Directory directory;
  directory.set_cluster(cluster);
  directory.set_version(1);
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

FailureDomains failure_domains(const pb::Directory& directory) {
  // A machine is in one zone, whatever its later servers say.
  std::map<std::string_view, std::string_view> zone_of;
  for (const pb::Directory::Server& listed : directory.servers()) {
    std::string_view& zone = zone_of[listed.machine()];
    if (zone.empty()) zone = listed.zone();
  }
  // A zone that has gone dark still counts: doubling up in another is the operator's decision.
  std::set<std::string_view> zones;
  for (const pb::Directory::Server& listed : directory.servers()) {
    if (!listed.draining()) zones.insert(zone_of[listed.machine()]);
  }
  zones.erase("");

  std::map<std::pair<std::string_view, std::string_view>, int> numbers;
  FailureDomains domains;
  for (const pb::Directory::Server& listed : directory.servers()) {
    const std::string_view zone =
        std::ssize(zones) >= replicas_per_group(directory) ? zone_of[listed.machine()] : "";
    const std::string_view machine = zone.empty() ? std::string_view(listed.machine()) : "";
    domains[server_id(listed.address())] =
        numbers.emplace(std::pair(zone, machine), numbers.size()).first->second;
  }
  return domains;
}

Layout::Layout(pb::Directory& directory, size_t groups_per_server, Filter present,
               const Capacities& capacities)
    : directory_(directory), groups_per_server_(static_cast<int>(groups_per_server)) {
  const FailureDomains domains = failure_domains(directory);
  for (const pb::Directory::Server& listed : directory.servers()) {
    const PeerId id = server_id(listed.address());
    Server& server = servers_[id];
    server.domain = domains.at(id);
    server.draining = listed.draining();
    server.present = present(id);
    server.usable = server.present && !server.draining;
    if (capacities.contains(id)) server.capacity = capacities.at(id);
    if (server.usable) usable_.push_back(id);
  }
  for (const pb::Directory::Group& group : directory.groups()) count(group, +1);
}

bool Layout::has_memory_for(PeerId id, int more_replicas) const {
  const Server& server = servers_.at(id);
  return server.capacity == 0 || server.replicas + more_replicas <= int64_t{server.capacity};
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
  const int mean =
      (replicas_per_group(directory_) * directory_.groups_size() + usable - 1) / usable;
  return std::max(mean, replicas_per_group(directory_) * groups_per_server_);
}

int Layout::most_replicas_in_place_of(const pb::Directory::Group& group, PeerId member) const {
  const Members others = members_except(group, member);
  // The member and those that could stand in its place, whether or not they are up.
  int servers = 0;
  int replicas = 0;
  int up = 0;
  int lost = 0;
  for (const auto& [id, server] : servers_) {
    if (id != member && ((!server.usable && server.replicas == 0) || !can_join(id, others)))
      continue;
    servers++;
    replicas += server.replicas;
    up += server.usable ? 1 : 0;
    lost += server.present ? 0 : 1;
  }
  // Where most of a zone is lost, its survivors get no more than a multiple of the exact mean.
  if (up != 0 && lost > up) {
    return kMostShares * replicas_per_group(directory_) * directory_.groups_size() /
           static_cast<int>(usable_.size());
  }
  // It must stay possible to replace the only server of a zone, and those of a zone that an older
  // program has filled beyond the limit. So there the others may carry one server's replicas.
  const int most = kMostShares * share_or_mean();
  const bool may_carry_one = servers == 2 || (servers > 2 && replicas > most * servers);
  return may_carry_one ? std::max(most, replicas / (servers - 1) + 1) : most;
}

bool Layout::lacks_room_for(const pb::Directory::Group& group, PeerId member) const {
  return successor_of(group, member, anybody, /*must_move=*/false) == kNobody &&
         successor_of(group, member, anybody, /*must_move=*/true) != kNobody;
}

PeerId Layout::successor_of(const pb::Directory::Group& group, PeerId member, Filter free,
                            bool must_move) const {
  const bool is_exempt = must_move || GroupId{group.id()} == kTopGroup;
  const int most = most_replicas_in_place_of(group, member);
  return best_host(members_except(group, member), 1, [&](PeerId server) {
    const bool has_room = replicas_on(server) < most && has_memory_for(server, 1);
    return server != member && (is_exempt || has_room) && free(server);
  });
}

bool Layout::is_misplaced(const pb::Directory::Group& group, PeerId member) const {
  for (const uint64_t earlier : group.members()) {
    if (PeerId{earlier} == member) break;
    if (!are_apart(PeerId{earlier}, member)) return true;
  }
  return false;
}

std::optional<Layout::Move> Layout::move_from(pb::Directory::Group& group, PeerId member,
                                              Filter free, bool must_move) const {
  const PeerId host = successor_of(group, member, free, must_move);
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
      if (from.replicas < to.replicas + 2 || !is_at_rest(group)) continue;
      const Members others = members_except(group, giver);
      if (!can_join(taker, others)) continue;
      // Prefer the group whose other members share the fewest groups with the giver. That undoes a
      // repair, when the server that was replaced returns.
      const bool hands_over_lead = member == group.members(0);
      const std::tuple merit(from.replicas,
                             ties_between(taker, others) - ties_between(giver, others),
                             hands_over_lead == (from.leads > to.leads));
      if (best && merit <= best_merit) continue;
      best = Move{&group, giver, taker};
      best_merit = merit;
    }
  }
  return best;
}

void Layout::apply(const Move& move) {
  pb::Directory::Group& group = *move.group;
  count(group, -1);
  std::ranges::replace(*group.mutable_members(), raw(move.from), raw(move.to));
  auto& leaving = *group.mutable_leaving();
  leaving.erase(std::remove(leaving.begin(), leaving.end(), raw(move.to)), leaving.end());
  leaving.Add(raw(move.from));
  count(group, +1);
}

void Layout::grow() {
  const auto& groups = directory_.groups();
  const auto held = std::ranges::count_if(
      groups, [](const auto& group) { return GroupId{group.id()} != kTopGroup; });
  int missing = groups_per_server_ * static_cast<int>(usable_.size()) - static_cast<int>(held);
  if (missing <= 0) return;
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
      members.push_back(best_host(members, batch, has_room));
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

bool Layout::are_apart(PeerId a, PeerId b) const {
  return servers_.at(a).domain != servers_.at(b).domain;
}

bool Layout::can_join(PeerId server, const Members& others) const {
  return std::ranges::all_of(others, [&](PeerId other) { return are_apart(server, other); });
}

int Layout::ties_between(PeerId server, const Members& others) const {
  const auto& ties = servers_.at(server).ties;
  int shared = 0;
  for (const PeerId other : others) {
    if (const auto tie = ties.find(other); tie != ties.end()) shared += tie->second;
  }
  return shared;
}

bool Layout::is_at_rest(const pb::Directory::Group& group) const {
  const auto usable = [&](uint64_t member) { return servers_.at(PeerId{member}).usable; };
  return group.founded() && group.leaving().empty() && std::ranges::all_of(group.members(), usable);
}

PeerId Layout::best_host(const Members& others, int count, Filter free) const {
  const int share = replicas_per_group(directory_) * groups_per_server_;
  PeerId best = kNobody;
  std::tuple<int, int, int> best_cost;
  for (const PeerId server : usable_) {
    if (!can_join(server, others) || !free(server)) continue;
    const int held = replicas_on(server);
    const std::tuple cost(std::max(0, held + count - share), -ties_between(server, others), held);
    if (best != kNobody && cost >= best_cost) continue;
    best = server;
    best_cost = cost;
  }
  return best;
}

void Layout::count(const pb::Directory::Group& group, int sign) {
  if (GroupId{group.id()} == kTopGroup) return;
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
