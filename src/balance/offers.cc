#include "balance/offers.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

namespace roamtree::balance {
namespace {

using Offer = pb::PlannerAdvice::Offer;

// Of each of the two kinds. No surge is worth cutting into more pieces at once.
constexpr size_t kMostOffered = 24;
constexpr int kMostGroupsOffered = 4;
// Only this much of a difference in speed is believed.
constexpr float kLeastSlowness = 0.7F;
constexpr float kMostSlowness = 2;
// One report tells of a few milliseconds, and ranges would follow its noise.
constexpr float kWeightOfReport = 0.05F;
// This share of its neighbours' mean load counts against a server that might be given work.
constexpr float kWeightOfNeighbours = 0.25F;
// Up to this much more than twice the median, what a host takes is chance.
constexpr float kChanceTheft = 0.05F;
// A loop is about 80% busy at this load.
constexpr float kNearlyFullLoad = 0.7F;

float median(std::vector<float> figures) {
  std::ranges::sort(figures);
  return figures.empty() ? 0 : figures[figures.size() / 2];
}

// A machine's speed is judged by what a packet costs it, since every server handles some. Packets
// cost less the busier a server is, so each is compared with a few that are about as busy.
absl::btree_map<PeerId, float> compare_speeds(const ClusterView& cluster_view) {
  constexpr int64_t kEachSide = 4;
  std::vector<std::tuple<float, PeerId, float>> servers;
  for (const auto& [id, server] : cluster_view.present()) {
    servers.emplace_back(server.signal.busy, id, server.signal.cost(flow::Work::kPacket) / 1.0us);
  }
  std::ranges::sort(servers);
  absl::btree_map<PeerId, float> slowness;
  for (int64_t index = 0; index < std::ssize(servers); index++) {
    const int64_t reach =
        std::clamp<int64_t>(std::min(index, std::ssize(servers) - 1 - index), 1, kEachSide);
    std::vector<float> costs;
    for (int64_t near = std::max<int64_t>(index - reach, 0);
         near < std::min(index + reach + 1, std::ssize(servers)); near++) {
      costs.push_back(std::get<2>(servers[near]));
    }
    const auto& [busy, id, cost] = servers[index];
    const float usual = median(costs);
    slowness[id] = usual > 0 ? std::clamp(cost / usual, kLeastSlowness, kMostSlowness) : 1;
  }
  return slowness;
}

// For each server, the healthy groups that it leads.
std::vector<Offer> list_groups(const ClusterView& cluster_view, const pb::Directory& directory) {
  std::map<PeerId, Offer> by_server;
  for (const pb::Directory::Group& group : directory.groups()) {
    if (!cluster_view.is_open_to_moves(group)) continue;
    const ClusterView::Group* led = cluster_view.led(GroupId{group.id()});
    Offer& offer = by_server[led->leader];
    offer.set_server(raw(led->leader));
    if (offer.groups_size() < kMostGroupsOffered) offer.add_groups(group.id());
    if (offer.groups_size() > 1) continue;
    for (const uint64_t member : group.members()) {
      if (member != offer.server()) offer.add_followers(member);
    }
  }
  std::vector<Offer> offers;
  for (auto& [id, offer] : by_server) offers.push_back(std::move(offer));
  return offers;
}

}  // namespace

bool are_all_others_full(const pb::PlannerAdvice& planner_advice) {
  const auto is_full = [&](const Offer& offer) {
    return offer.server() == planner_advice.own().server() || offer.load().load() > kNearlyFullLoad;
  };
  return planner_advice.offers_size() > 1 && std::ranges::all_of(planner_advice.offers(), is_full);
}

void Offers::judge_speeds() {
  const auto earlier = std::exchange(slowness_, compare_speeds(cluster_view_));
  for (auto& [id, slowness] : slowness_) {
    const auto known = earlier.find(id);
    slowness = std::lerp(known == earlier.end() ? 1 : known->second, slowness, kWeightOfReport);
  }
}

void Offers::plan(const pb::Directory& directory) {
  judge_speeds();
  std::vector<float> loads;
  std::vector<float> delays_ms;
  std::vector<float> thefts;
  // A machine's servers share its cores and its network.
  std::map<std::string_view, float> machine_load;
  std::map<std::string_view, float> machine_servers;
  for (const auto& [id, server] : cluster_view_.present()) {
    loads.push_back(server.load);
    thefts.push_back(server.stolen);
    delays_ms.push_back(static_cast<float>((server.signal.late + server.signal.network) / 1.0ms));
    machine_load[server.self.machine()] += server.load;
    machine_servers[server.self.machine()]++;
  }
  all_.clear();
  common_.Clear();
  common_.set_usual_load(median(loads));
  common_.set_usual_delay_ms(median(delays_ms));

  const auto heard = [&](const Offer& offer) -> const ClusterView::Server& {
    return cluster_view_.present().at(PeerId{offer.server()});
  };
  std::vector<Offer> offers = list_groups(cluster_view_, directory);
  std::ranges::stable_sort(offers, {}, [&](const Offer& offer) { return -heard(offer).work; });
  const auto idle = offers.begin() + static_cast<int64_t>(std::min(offers.size(), kMostOffered));
  std::ranges::stable_sort(idle, offers.end(), {}, [&](const Offer& offer) {
    return slowness_.at(PeerId{offer.server()}) * (1 + machine_load[heard(offer).self.machine()]);
  });
  const float usual_theft = 2 * median(thefts) + kChanceTheft;
  for (Offer& offer : offers) {
    offer.set_unusual_theft(std::max(0.0F, heard(offer).stolen - usual_theft));
    const std::string_view machine = heard(offer).self.machine();
    const float beside =
        (machine_load[machine] - heard(offer).load) / std::max(machine_servers[machine] - 1, 1.0F);
    offer.mutable_load()->set_load(heard(offer).load +
                                   kWeightOfNeighbours * std::min(beside, 1.0F));
    offer.mutable_load()->set_work(heard(offer).work);
    offer.set_slowness(slowness_.at(PeerId{offer.server()}));
    if (static_cast<size_t>(common_.offers_size()) < 2 * kMostOffered)
      *common_.add_offers() = offer;
    all_[PeerId{offer.server()}] = std::move(offer);
  }
}

void Offers::advise(PeerId server, pb::PlannerAdvice& planner_advice) const {
  planner_advice.MergeFrom(common_);
  if (const auto own = all_.find(server); own != all_.end())
    *planner_advice.mutable_own() = own->second;
}

}  // namespace roamtree::balance
