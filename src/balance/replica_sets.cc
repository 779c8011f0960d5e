#include "balance/replica_sets.h"

#include <algorithm>
#include <map>
#include <set>

namespace roamtree::balance {
namespace {

bool has(const Members& members, PeerId server) { return std::ranges::count(members, server) != 0; }

int64_t overlap(const Members& one, const Members& other) {
  return std::ranges::count_if(one, [&](PeerId server) { return has(other, server); });
}

struct ReplicaSet {
  Members members;
  std::vector<pb::Directory::Group*> groups;
};

class Gatherer {
 public:
  Gatherer(const std::vector<ReplicaSet>& ranked, const Layout& layout) : layout_(layout) {
    // The lowest come first, and so are preferred.
    for (size_t rank = ranked.size(); rank-- > 0;) {
      for (pb::Directory::Group* listed : ranked[rank].groups) {
        for (const PeerId member : ranked[rank].members)
          groups_of_[member].push_back(groups_.size());
        groups_.push_back({listed, ranked[rank].members, rank});
      }
    }
  }

  // The first swap of a chain that gives the set another group. No later chain has any of its
  // groups.
  std::optional<Swap> enlarge(const Members& set, size_t rank) {
    rank_ = rank;
    std::vector<size_t> candidates;
    for (const PeerId member : set) {
      const size_t before = candidates.size();
      std::ranges::copy_if(groups_of_[member], std::back_inserter(candidates),
                           [&](size_t index) { return may_change(groups_[index]); });
      if (candidates.size() == before) return std::nullopt;
    }
    std::ranges::sort(candidates, {}, [&](size_t index) {
      return std::pair(-overlap(groups_[index].members, set), index);
    });
    candidates.erase(std::ranges::unique(candidates).begin(), candidates.end());
    // Five members can lie in three zones in three ways, and swaps within a zone are always
    // allowed.
    const auto domain_of = [&](PeerId server) { return layout_.domain_of(server); };
    const auto alike = std::ranges::find_if(groups_, [&](const Group& group) {
      return may_change(group) &&
             std::ranges::is_permutation(group.members, set, {}, domain_of, domain_of);
    });
    if (alike != groups_.end()) candidates.push_back(alike - groups_.begin());
    for (const size_t index : candidates) {
      if (const std::optional<Swap> swap = try_chain(groups_[index], set)) return swap;
    }
    return std::nullopt;
  }

 private:
  struct Group {
    pb::Directory::Group* listed = nullptr;
    Members members;
    size_t rank = 0;
    bool is_in_a_chain = false;
  };
  // The gaining group gives `out` to the partner, and takes `in` from it.
  struct Link {
    Group* partner = nullptr;
    PeerId out = kNobody;
    PeerId in = kNobody;
  };

  bool may_change(const Group& group) const { return group.rank > rank_ && !group.is_in_a_chain; }

  bool may_replace(const Group& group, PeerId out, PeerId in) const {
    Members others = group.members;
    std::erase(others, out);
    // The server has both replicas for a while.
    const DiskUse& disks = layout_.disk_use();
    return layout_.can_join(in, others, group.listed->members_size()) &&
           layout_.has_memory_for(in, 1) && disks.fits(in, 2 * disks.bytes_of(*group.listed));
  }

  // How often the server is with these others in its groups.
  int64_t ties_between(PeerId server, const Members& others) {
    int64_t ties = 0;
    for (const size_t index : groups_of_[server]) ties += overlap(groups_[index].members, others);
    return ties;
  }

  // The member that makes way goes to the servers that it is with most already.
  std::optional<Link> next_link(const Group& gaining, const Members& set) {
    std::optional<Link> best;
    std::pair<int64_t, int64_t> best_merit;
    for (const PeerId in : set) {
      if (has(gaining.members, in)) continue;
      for (const size_t index : groups_of_[in]) {
        Group& partner = groups_[index];
        if (!may_change(partner)) continue;
        Members outsiders = partner.members;
        std::erase_if(outsiders, [&](PeerId member) { return has(set, member); });
        for (const PeerId out : gaining.members) {
          if (has(set, out) || !may_replace(gaining, out, in) || !may_replace(partner, in, out)) {
            continue;
          }
          const std::pair merit(ties_between(out, outsiders), std::ssize(outsiders));
          if (best && merit <= best_merit) continue;
          best = Link{&partner, out, in};
          best_merit = merit;
        }
      }
    }
    return best;
  }

  std::optional<Swap> try_chain(Group& gaining, const Members& set) {
    const auto exchange = [&](Group& partner, PeerId out, PeerId in) {
      std::ranges::replace(gaining.members, out, in);
      std::ranges::replace(partner.members, in, out);
    };
    std::vector<Link> chain;
    while (const std::optional<Link> link = next_link(gaining, set)) {
      exchange(*link->partner, link->out, link->in);
      chain.push_back(*link);
    }
    const bool is_whole = overlap(gaining.members, set) == std::ssize(set);
    for (auto link = chain.rbegin(); link != chain.rend(); ++link) {
      exchange(*link->partner, link->in, link->out);
      link->partner->is_in_a_chain = is_whole;
    }
    if (!is_whole) return std::nullopt;
    gaining.is_in_a_chain = true;
    const Link& first = chain.front();
    return Swap{
        {{gaining.listed, first.out, first.in}, {first.partner->listed, first.in, first.out}}};
  }

  const Layout& layout_;
  std::vector<Group> groups_;
  absl::flat_hash_map<PeerId, std::vector<size_t>> groups_of_;
  // That of the set which is being enlarged.
  size_t rank_ = 0;
};

}  // namespace

std::vector<Swap> gather_replica_sets(pb::Directory& directory, const Layout& layout) {
  std::map<Members, std::vector<pb::Directory::Group*>> by_members;
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    if (GroupId{group.id()} == kTopGroup) continue;
    if (!layout.is_at_rest(group) || group.members_size() != replicas_per_group(directory))
      return {};
    Members members = members_of(group);
    std::ranges::sort(members);
    by_members[members].push_back(&group);
  }
  std::vector<ReplicaSet> ranked;
  ranked.reserve(by_members.size());
  for (auto& [members, groups] : by_members) ranked.push_back({members, std::move(groups)});
  std::ranges::stable_sort(ranked, std::greater(),
                           [](const ReplicaSet& set) { return set.groups.size(); });

  Gatherer gatherer(ranked, layout);
  std::vector<Swap> swaps;
  std::set<PeerId> receiving;
  for (size_t rank = 0; rank < ranked.size(); rank++) {
    const Members& set = ranked[rank].members;
    // What a lower set gained from these servers, the higher one would soon take back.
    if (std::ranges::any_of(set, [&](PeerId server) { return receiving.contains(server); }))
      continue;
    const std::optional<Swap> swap = gatherer.enlarge(set, rank);
    if (!swap) continue;
    receiving.insert(set.begin(), set.end());
    if (receiving.insert(swap->back().to).second) swaps.push_back(*swap);
  }
  return swaps;
}

}  // namespace roamtree::balance
