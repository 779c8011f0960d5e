#include "balance/cluster_view.h"

#include <algorithm>
#include <cmath>

#include "base/probes.h"
#include "tree/node.h"

namespace roamtree::balance {
namespace {

// A host that was crowded is likely to be so again.
constexpr Duration kTheftMemory = 20s;

// Turns a negative figure or a NaN into zero, so that figures can be sorted whatever a report says.
float sane(float figure) { return figure > 0 ? figure : 0; }

}  // namespace

ClusterView::ClusterView(const Settings& settings, Instant now)
    : settings_(settings), now_(now), listening_since_(now), period_(settings.report_period) {}

void ClusterView::hear(const pb::Report& report, const pb::Directory& directory, Instant now) {
  const PeerId from = server_id(report.server().address());
  if (present_.size() >= kMaxServers && !is_present(from)) return;
  Server& server = present_[from];
  const auto stolen_before =
      static_cast<float>(server.stolen * std::exp(1.0 * (server.reported_at - now) / kTheftMemory));
  server = {.self = report.server(),
            .signal = flow::Signal::from(report.signal()),
            .load = sane(report.load().load()),
            .work = sane(report.load().work()),
            .stolen = std::clamp(sane(report.stolen()), stolen_before, 1.0F),
            .is_stuck = report.stuck(),
            .replica_capacity = report.replica_capacity(),
            .directory_version = report.directory_version(),
            .reported_at = now};
  if (report.has_free_bytes()) server.free_bytes = report.free_bytes();
  alive_at_[from] = now;
  for (const pb::Silence& silence : report.silences()) {
    if (missed_since_.size() >= kMaxServers) break;
    Instant& since = missed_since_.try_emplace(PeerId{silence.server()}, now).first->second;
    since = std::min(since, now - 1ms * silence.ms());
  }

  for (const pb::ReplicaReport& replica : report.groups()) {
    const GroupId id{replica.group()};
    const pb::Directory::Group* listed = find_group(directory, id);
    if (listed == nullptr) continue;
    if (const Group* known = led(id); known && replica.term() < known->report.term()) continue;
    groups_[id] = {from, replica, report.directory_version(), now};
    for (const uint64_t member : replica.in_step()) {
      if (names(*listed, PeerId{member})) alive_at_[PeerId{member}] = now;
    }
  }
}

void ClusterView::advance(const pb::Directory& directory, Instant now) {
  period_ = settings_.period_for(directory.servers_size());
  if (now - now_ > freshness()) {
    RT_REACHED("planner: the planner was away, and starts its count of silence again");
    listening_since_ = now;
    missed_since_.clear();
    silent_since_.clear();
  }
  now_ = now;
  if (std::ssize(groups_) > directory.groups_size()) {
    absl::erase_if(
        groups_, [&](const auto& entry) { return find_group(directory, entry.first) == nullptr; });
  }
  absl::erase_if(present_,
                 [&](const auto& entry) { return now - entry.second.reported_at > freshness(); });
  await_returning_domains(directory);
}

// A server that keeps restarting puts nothing off for long. It is silent only briefly, and since a
// later time than the others, whose count has just begun at more than `freshness` ago.
void ClusterView::await_returning_domains(const pb::Directory& directory) {
  const absl::btree_map<PeerId, Instant> before = std::exchange(silent_since_, {});
  for (const pb::Directory::Server& listed : directory.servers()) {
    const PeerId server = server_id(listed.address());
    if (!is_heard(server)) silent_since_[server] = now_ - silence_of(server);
  }
  FailureDomains domains;
  for (const auto& [returned, left_at] : before) {
    const auto is_its = [server = returned](const auto& group) { return names(group, server); };
    if (!is_heard(returned) || std::ranges::none_of(directory.groups(), is_its)) continue;
    if (domains.empty()) domains = failure_domains(directory);
    const bool was_lost = now_ - left_at >= settings_.repair_after;
    for (auto& [server, since] : silent_since_) {
      if (domains.at(server) != domains.at(returned)) continue;
      if (!was_lost && left_at > since + freshness()) continue;
      RT_REACHED("planner: a server was awaited, since its neighbour had returned");
      alive_at_[server] = since = std::max(since, now_ - freshness() - period_);
    }
  }
}

DiskReports ClusterView::disks() const {
  // No sum of such figures overflows, whatever a report says.
  constexpr uint64_t kMostBytes = uint64_t{1} << 46;
  DiskReports disks;
  for (const auto& [id, server] : present_) {
    if (!server.free_bytes) continue;
    disks.free_bytes[id] = static_cast<int64_t>(std::min(*server.free_bytes, kMostBytes));
  }
  for (const auto& [id, group] : groups_) {
    const uint64_t bytes = group.report.pages() * tree::kPageBytes;
    disks.replica_bytes[id] = static_cast<int64_t>(std::min(bytes, kMostBytes));
  }
  return disks;
}

Capacities ClusterView::capacities() const {
  Capacities capacities;
  for (const auto& [id, server] : present_) capacities[id] = server.replica_capacity;
  return capacities;
}

StolenShares ClusterView::stolen_shares() const {
  StolenShares shares;
  for (const auto& [id, server] : present_) shares[id] = server.stolen;
  return shares;
}

Duration ClusterView::silence_of(PeerId server) const {
  Instant since = listening_since_;
  if (const auto missed = missed_since_.find(server); missed != missed_since_.end()) {
    since = std::min(since, missed->second);
  }
  const auto alive = alive_at_.find(server);
  return now_ - (alive == alive_at_.end() ? since : std::max(alive->second, since));
}

void ClusterView::add_silences(const pb::Directory& directory,
                               pb::PlannerAdvice& planner_advice) const {
  for (const pb::Directory::Server& listed : directory.servers()) {
    const PeerId server = server_id(listed.address());
    if (is_heard(server)) continue;
    pb::Silence& silence = *planner_advice.add_silences();
    silence.set_server(raw(server));
    silence.set_ms(std::min(silence_of(server), settings_.forget_after) / 1ms);
  }
}

const ClusterView::Group* ClusterView::led(GroupId id) const {
  const Group* group = last_heard(id);
  return group != nullptr && now_ - group->reported_at <= freshness() ? group : nullptr;
}

bool ClusterView::is_open_to_moves(const pb::Directory::Group& group) const {
  const Group* heard = led(GroupId{group.id()});
  return GroupId{group.id()} != kTopGroup && group.founded() && !group.retiring() &&
         group.leaving().empty() && heard != nullptr && is_present(heard->leader) &&
         heard->report.voters_size() != 1;
}

const ClusterView::Group* ClusterView::last_heard(GroupId id) const {
  const auto group = groups_.find(id);
  return group == groups_.end() ? nullptr : &group->second;
}

}  // namespace roamtree::balance
