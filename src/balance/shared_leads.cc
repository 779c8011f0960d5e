#include "balance/shared_leads.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "balance/layout.h"

namespace roamtree::balance {
namespace {

// Figures are means over about the first time, which outlasts an opening. They count once a server
// has had its groups for the second.
constexpr Duration kLeadMemory = 1s;
constexpr Duration kLeadWatch = 3s;
// A leader gets help from the first share of its time, and from a member that is below the second.
constexpr float kBusyToBeHelped = 0.88F;
constexpr float kBusyToHelp = 0.5F;
// Each further leader costs every relay a link, so it must be this much fuller than the median one.
constexpr float kFullerThanRelays = 0.05F;

bool relays_in(const pb::Topology& topology, PeerId server) {
  return std::ranges::count(topology.relays(), raw(server)) != 0;
}

}  // namespace

void SharedLeads::note(const absl::btree_map<PeerId, LeadFigures>& figures, Instant now) {
  const auto weight = static_cast<float>(-std::expm1(-1.0 * (now - now_) / kLeadMemory));
  now_ = now;
  absl::erase_if(watched_, [&](const auto& entry) { return !figures.contains(entry.first); });
  for (const auto& [server, latest] : figures) {
    LeadFigures& mean = watched_.try_emplace(server, Watched{latest, now}).first->second.figures;
    mean = {std::lerp(mean.busy, latest.busy, weight), latest.stolen};
  }
}

std::set<GroupId> SharedLeads::share(pb::Directory& directory, MayChange may_change) {
  const pb::Topology& topology = directory.topology();
  if (!topology.gather_leaders() || topology.setting().has_gather_leaders()) {
    was_gathered_ = false;
    return {};
  }
  // Leaders that were spread are all gathered first, and their old figures say nothing.
  if (!std::exchange(was_gathered_, true)) {
    for (auto& [server, watched] : watched_) watched.since = now_;
    return {};
  }
  absl::btree_map<Members, Leads> sets;
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    if (GroupId{group.id()} == kTopGroup || !may_change(group)) continue;
    Members members = members_of(group);
    std::ranges::sort(members);
    sets[members][PeerId{group.members(0)}].push_back(&group);
  }
  const float least_busy = least_busy_to_help(topology);
  const auto must_leave = [&](PeerId leader) {
    return relays_in(topology, leader) || !watched_.contains(leader) ||
           figures_of(leader).stolen >= kStarvedShare;
  };
  std::set<GroupId> held;
  for (auto& [members, leads] : sets) {
    if (std::ranges::any_of(leads | std::views::keys, must_leave)) continue;
    for (const PeerId member : members) {
      if (leads.contains(member) && is_known(member) && figures_of(member).busy >= least_busy)
        help(member, leads, topology);
    }
    if (leads.size() == 1 || would_fit_on_one(leads)) continue;
    for (const auto& [leader, groups] : leads) {
      for (const pb::Directory::Group* group : groups) held.insert(GroupId{group->id()});
    }
  }
  return held;
}

bool SharedLeads::is_known(PeerId server) const {
  const auto watched = watched_.find(server);
  return watched != watched_.end() && now_ - watched->second.since >= kLeadWatch;
}

float SharedLeads::least_busy_to_help(const pb::Topology& topology) const {
  std::vector<float> relays;
  for (const uint64_t relay : topology.relays()) {
    if (watched_.contains(PeerId{relay})) relays.push_back(figures_of(PeerId{relay}).busy);
  }
  std::ranges::sort(relays);
  const float usual = relays.empty() ? 0 : relays[relays.size() / 2];
  return std::max(kBusyToBeHelped, usual + kFullerThanRelays);
}

void SharedLeads::help(PeerId leader, Leads& leads, const pb::Topology& topology) {
  Members idle = members_of(*leads[leader].front());
  std::erase_if(idle, [&](PeerId member) {
    return leads.contains(member) || relays_in(topology, member) || !is_known(member) ||
           figures_of(member).busy > kBusyToHelp || figures_of(member).stolen >= kStarvedShare;
  });
  if (idle.empty()) return;
  const PeerId helper = std::ranges::min(
      idle, {}, [&](PeerId member) { return figures_of(member).busy + figures_of(member).stolen; });
  for (size_t left = leads[leader].size() / 2; left > 0; left--) {
    pb::Directory::Group* const group = leads[leader].back();
    leads[leader].pop_back();
    leads[helper].push_back(group);
    auto& members = *group->mutable_members();
    const auto place = std::ranges::find(members, raw(helper));
    std::rotate(members.begin(), place, std::next(place));
    watched_.at(leader).since = watched_.at(helper).since = now_;
  }
}

// Any of them may be the one, and a slow machine would need as long for each share as for its own.
bool SharedLeads::would_fit_on_one(const Leads& leads) const {
  return std::ranges::all_of(leads | std::views::keys, [&](PeerId leader) {
    return is_known(leader) &&
           figures_of(leader).busy * static_cast<float>(leads.size()) < kBusyToBeHelped;
  });
}

}  // namespace roamtree::balance
