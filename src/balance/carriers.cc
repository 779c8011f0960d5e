#include "balance/carriers.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "routing/relays.h"

namespace roamtree::balance {
namespace {

// Too many at first cost some packets for a while, and too few cost time-outs.
constexpr size_t kServersPerFirstCarrier = 7;
constexpr size_t kFewestAtFirst = 8;
constexpr size_t kFewest = 2;
// One that is saturated for longer than it takes to clear a surge's backlog gets a fresh one to
// lend to.
constexpr float kSaturated = 0.8F;
constexpr int kPlansInSurge = 3;
// One with under this share of the median's work is idle. So many are kept that way, and any others
// that are idle at two reviews running were not needed.
constexpr float kIdleShare = 0.1F;
constexpr size_t kSpares = 2;
// A carrier is replaced if it lags by this factor more than the median and than its successor, for
// so many plans running.
constexpr float kLagFactor = 2;
constexpr int kPlansOfLagging = 6;
// Servers that share a network or a host stay busy however thinly their work is spread, and get
// less done. So when all are busy they are made more by a step at a time, and only while each is
// left the first share of what they have shown that they can do. Under the second, they are too
// many.
constexpr size_t kCarriersPerStep = 8;
constexpr float kThin = 0.85F;
constexpr float kTooThin = 0.5F;
// The work is averaged over about this many plans, and what was shown fades over about this many.
constexpr float kPlansAveraged = 4;
constexpr float kPlansRemembered = 500;
// Cold keys and replication ordinarily keep a server this busy.
constexpr float kOrdinaryBusy = 0.25F;
constexpr float kMostHandicap = 0.6F;
// An operation is passed on once and served once, and some are writes, which are more work.
constexpr float kRelaying = 0.4F;
// No surge is worth cutting into more pieces at once.
constexpr size_t kMostNamed = 32;

}  // namespace

void Carriers::plan(const pb::Directory& directory) {
  const Instant now = cluster_view_.now();
  const auto is_crowded = [](const auto& entry) { return entry.second.crowded; };
  if (std::ranges::any_of(cluster_view_.present(), is_crowded))
    crowd_until_ = now + settings_.memory;
  if (now >= crowd_until_ || !cluster_view_.is_complete()) {
    carriers_.clear();
    return;
  }

  const Candidates candidates = find_candidates(directory);
  absl::erase_if(resting_until_, [&](const auto& entry) { return now >= entry.second; });
  absl::erase_if(carriers_, [&](const auto& entry) {
    const auto candidate = candidates.find(entry.first);
    return candidate == candidates.end() || candidate->second != entry.second.group;
  });
  if (carriers_.empty()) {
    wanted_ = first_count_ = std::max(candidates.size() / kServersPerFirstCarrier, kFewestAtFirst);
    review_at_ = now + settings_.review_interval;
    total_per_s_ = proven_per_s_ = handicap_ = 0;
  } else {
    resize(candidates.size());
    if (carriers_.size() == wanted_) replace_laggard(candidates, directory);
  }
  while (carriers_.size() > wanted_) retire(laggard());
  while (carriers_.size() < wanted_) {
    const std::optional<PeerId> recruit = best_recruit(candidates, directory);
    if (!recruit) break;
    carriers_[*recruit] = {candidates.at(*recruit)};
  }
}

void Carriers::advise(PeerId server, pb::PlannerAdvice& planner_advice) {
  if (const auto own = carriers_.find(server); own != carriers_.end()) {
    own->second.told = true;
    planner_advice.set_carrying_group(raw(own->second.group));
  }
  auto& named = *planner_advice.mutable_carriers();
  for (const auto& [id, carrier] : carriers_) {
    if (!carrier.told || id == server || !cluster_view_.is_present(id)) continue;
    pb::PlannerAdvice::IdleGroup& listed = *named.Add();
    listed.set_group(raw(carrier.group));
    listed.set_work_per_s(heard_of(id).work_per_s);
  }
  std::stable_sort(named.pointer_begin(), named.pointer_end(),
                   [](const auto* a, const auto* b) { return a->work_per_s() < b->work_per_s(); });
  while (static_cast<size_t>(named.size()) > kMostNamed) named.RemoveLast();
  const size_t idle = std::ranges::count_if(
      named, [&](const auto& carrier) { return carrier.work_per_s() < idle_below_per_s_; });
  planner_advice.set_spare_carriers(std::min(idle, kSpares));
  if (carriers_.empty()) return;
  planner_advice.set_least_relayed_per_s(kThin * kRelaying * proven_per_s_);
  planner_advice.set_handicap(handicap_);
}

Carriers::Candidates Carriers::find_candidates(const pb::Directory& directory) const {
  Candidates candidates;
  for (const pb::Directory::Group& group : directory.groups()) {
    const GroupId id{group.id()};
    const ClusterView::Group* led = cluster_view_.led(id);
    if (id == kTopGroup || !group.founded() || !group.leaving().empty() || led == nullptr ||
        !cluster_view_.is_present(led->leader)) {
      continue;
    }
    const auto carrier = carriers_.find(led->leader);
    const bool is_carrying = carrier != carriers_.end() && carrier->second.group == id;
    if (is_carrying || !candidates.contains(led->leader)) candidates[led->leader] = id;
  }
  return candidates;
}

void Carriers::measure_work() {
  float total_per_s = 0;
  for (const auto& [id, server] : cluster_view_.present()) total_per_s += server.work_per_s;
  total_per_s_ += (total_per_s - total_per_s_) / kPlansAveraged;
  proven_per_s_ -= proven_per_s_ / kPlansRemembered;
  proven_per_s_ = std::max(proven_per_s_, total_per_s_ / static_cast<float>(carriers_.size()));
}

// The lower quartile, because some of the others are relays.
void Carriers::measure_handicap() {
  std::vector<float> others;
  for (const auto& [id, server] : cluster_view_.present()) {
    if (!carriers_.contains(id)) others.push_back(server.busy);
  }
  std::ranges::sort(others);
  const float busy = others.empty() ? 0 : others[others.size() / 4];
  handicap_ += (std::clamp(busy - kOrdinaryBusy, 0.0F, kMostHandicap) - handicap_) / kPlansAveraged;
}

float Carriers::handicapped(float busy) const { return (busy - handicap_) / (1 - handicap_); }

size_t Carriers::count_working_at(float share) const {
  if (proven_per_s_ == 0) return kMaxServers;
  return static_cast<size_t>(total_per_s_ / (share * proven_per_s_)) + kSpares;
}

void Carriers::resize(size_t candidates) {
  measure_work();
  measure_handicap();
  // While most have only their own cold keys, none needs to be set apart.
  const float usual_per_s = median(&ClusterView::Server::work_per_s);
  idle_below_per_s_ = usual_per_s > settings_.least_hot_work_per_s ? kIdleShare * usual_per_s : 0;
  const float busy = handicapped(median(&ClusterView::Server::busy));
  if (busy <= kSaturated) grow_by(count_in_need(), kTooThin);

  busy_sum_ += busy;
  plans_++;
  if (cluster_view_.now() >= review_at_) {
    review_at_ = cluster_view_.now() + settings_.review_interval;
    review(std::exchange(busy_sum_, 0) / static_cast<float>(std::exchange(plans_, 0)));
  }
  wanted_ = std::max(std::min(wanted_, candidates), kFewest);
}

// A fresh one for each that stays saturated, and one if a spare has been used.
size_t Carriers::count_in_need() {
  size_t needed = 0;
  for (auto& [id, carrier] : carriers_) {
    const bool is_saturated = handicapped(heard_of(id).busy) > kSaturated;
    carrier.saturated_plans = is_saturated ? carrier.saturated_plans + 1 : 0;
    if (carrier.saturated_plans % kPlansInSurge == 0 && carrier.saturated_plans > 0) needed++;
  }
  if (idle_below_per_s_ > 0 && count_idle() < kSpares && carriers_.size() >= wanted_) needed++;
  return needed;
}

void Carriers::review(float busy) {
  if (busy > settings_.most_busy) {
    grow_by(busy > kSaturated ? 1 + wanted_ / kCarriersPerStep : 1, kThin);
  } else {
    // Fewer than at first would save little, and give each a share whose least stall is over 1%.
    if (busy < settings_.least_busy && wanted_ > first_count_) wanted_--;
    drop_needless();
  }
  wanted_ = std::min(wanted_, std::max(count_working_at(kTooThin), first_count_));
}

void Carriers::grow_by(size_t count, float least_share) {
  wanted_ = std::clamp(count_working_at(least_share), wanted_, wanted_ + count);
}

size_t Carriers::count_idle() const {
  return std::ranges::count_if(carriers_, [&](const auto& entry) {
    return heard_of(entry.first).work_per_s < idle_below_per_s_;
  });
}

void Carriers::drop_needless() {
  size_t idle = count_idle();
  for (auto entry = carriers_.begin(); entry != carriers_.end();) {
    const bool is_idle = heard_of(entry->first).work_per_s < idle_below_per_s_;
    if (std::exchange(entry->second.was_idle, is_idle) && is_idle && idle > kSpares) {
      entry = carriers_.erase(entry);
      idle--;
      wanted_--;
    } else {
      ++entry;
    }
  }
}

void Carriers::replace_laggard(const Candidates& candidates, const pb::Directory& directory) {
  const PeerId worst = laggard();
  const float lag_ms = heard_of(worst).lag_ms;
  const float usual_ms = median(&ClusterView::Server::lag_ms);
  const bool lags = lag_ms > std::max(kLagFactor * usual_ms, settings_.harmless_lag_ms);
  if (std::exchange(suspect_, lags ? worst : kNobody) != worst) lagging_plans_ = 0;
  if (!lags || ++lagging_plans_ < kPlansOfLagging) return;
  const std::optional<PeerId> recruit = best_recruit(candidates, directory);
  if (recruit && lag_ms > kLagFactor * heard_of(*recruit).lag_ms) retire(worst);
}

// A machine's servers share its network and its cores, so each has one job while that is possible.
std::optional<PeerId> Carriers::best_recruit(const Candidates& candidates,
                                             const pb::Directory& directory) const {
  std::map<std::string_view, int> jobs;
  for (const PeerId relay : routing::relay_pool(directory)) {
    if (cluster_view_.is_present(relay)) jobs[heard_of(relay).self.machine()]++;
  }
  for (const auto& [id, carrier] : carriers_) jobs[heard_of(id).self.machine()]++;
  const auto rank = [&](PeerId id) {
    const ClusterView::Server& server = heard_of(id);
    const bool is_coping = server.crowded && server.lag_ms <= settings_.harmless_lag_ms;
    return std::tuple(resting_until_.contains(id), jobs[server.self.machine()], !is_coping,
                      server.lag_ms);
  };
  std::optional<PeerId> best;
  for (const auto& [id, group] : candidates) {
    if (!carriers_.contains(id) && (!best || rank(id) < rank(*best))) best = id;
  }
  return best;
}

PeerId Carriers::laggard() const {
  const auto lag = [&](const auto& entry) { return heard_of(entry.first).lag_ms; };
  return std::ranges::max_element(carriers_, {}, lag)->first;
}

void Carriers::retire(PeerId server) {
  carriers_.erase(server);
  resting_until_[server] = cluster_view_.now() + settings_.rest;
}

float Carriers::median(float ClusterView::Server::*figure) const {
  std::vector<float> figures;
  for (const auto& [id, carrier] : carriers_) figures.push_back(heard_of(id).*figure);
  std::ranges::sort(figures);
  return figures[figures.size() / 2];
}

}  // namespace roamtree::balance
