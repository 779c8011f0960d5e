#include "balance/retirement.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/probes.h"

namespace roamtree::balance {

// Those go that would need the most copies: first the groups of draining servers, and then those
// whose replica sets are the rarest.
void mark_surplus_groups(pb::Directory& directory, size_t groups_per_server) {
  std::set<uint64_t> draining;
  for (const pb::Directory::Server& server : directory.servers()) {
    if (server.draining()) draining.insert(raw(server_id(server.address())));
  }
  std::vector<pb::Directory::Group*> staying;
  for (pb::Directory::Group& group : *directory.mutable_groups()) {
    if (GroupId{group.id()} != kTopGroup && !group.retiring()) staying.push_back(&group);
  }
  const size_t wanted = groups_per_server * (directory.servers_size() - draining.size());
  if (staying.size() <= wanted) return;
  const auto surplus = static_cast<int64_t>(staying.size() - wanted);

  const auto set_of = [](const pb::Directory::Group* group) {
    return std::set(group->members().begin(), group->members().end());
  };
  std::map<std::set<uint64_t>, int> groups_of_set;
  for (const pb::Directory::Group* group : staying) groups_of_set[set_of(group)]++;
  std::map<std::tuple<int64_t, int, uint32_t>, pb::Directory::Group*, std::greater<>> ranked;
  for (pb::Directory::Group* group : staying) {
    if (!group->founded() || GroupId{group->id()} == kFirstGroup) continue;
    const int64_t leavers = std::ranges::count_if(
        group->members(), [&](uint64_t member) { return draining.contains(member); });
    ranked[{leavers, -groups_of_set[set_of(group)], group->id()}] = group;
  }
  int64_t marked = 0;
  for (const auto& [rank, group] : ranked) {
    if (marked++ < surplus) group->set_retiring(true);
  }
}

void Retirement::plan(pb::Directory& next) {
  const Instant now = cluster_view_.now();
  auto& groups = *next.mutable_groups();
  // A rescue or a restore may have set the directory back to before a group was marked.
  for (pb::Directory::Group& group : groups) {
    if (is_closed(group)) group.set_retiring(true);
  }
  if (settings_.retires_surplus_groups) mark_surplus_groups(next, settings_.groups_per_server);

  std::map<GroupId, Progress> before = std::exchange(retiring_, {});
  for (auto group = groups.begin(); group != groups.end();) {
    const GroupId id{group->id()};
    if (!group->retiring()) {
      ++group;
      continue;
    }
    Progress& progress = retiring_[id] =
        before.contains(id) ? before.at(id) : Progress{.shrank_at = now};
    const ClusterView::Group* led = cluster_view_.led(id);
    if (led != nullptr && led->report.pages() < progress.fewest_pages) {
      progress = {.fewest_pages = led->report.pages(), .shrank_at = now};
    }
    progress.closed_since = is_closed(*group) ? std::min(progress.closed_since, now) : kNever;
    if (led != nullptr) {
      const pb::ReplicaReport& report = led->report;
      const bool lingers = report.pages() == 0 && report.branches() == 0 && !report.closed();
      progress.lingers_since = lingers ? std::min(progress.lingers_since, now) : kNever;
    }
    const bool goes = progress.closed_since <= now - settings_.unlist_after;
    group =
        RT_REACHED_IF("retirement: a group was unlisted", goes) ? groups.erase(group) : group + 1;
  }
}

bool Retirement::is_going(GroupId group) const {
  const auto found = retiring_.find(group);
  if (found == retiring_.end()) return false;
  const Instant lately = cluster_view_.now() - settings_.unlist_after;
  return found->second.lingers_since > lately &&
         found->second.shrank_at > lately - settings_.repair_after;
}

bool Retirement::is_closed(const pb::Directory::Group& group) const {
  const ClusterView::Group* led = cluster_view_.led(GroupId{group.id()});
  if (led == nullptr || !led->report.closed() || GroupId{group.id()} <= kFirstGroup) return false;
  const ClusterView::Group* top = cluster_view_.led(kTopGroup);
  const pb::RescueState& rescue = led->report.rescue();
  return top != nullptr && !top->report.rescue().frozen() && !rescue.frozen() &&
         std::max(rescue.era(), group.founding_era()) >= top->report.rescue().era();
}

}  // namespace roamtree::balance
