#include "simbench/preload.h"

#include <algorithm>
#include <bit>
#include <map>

#include "base/check.h"

namespace roamtree::sim {
namespace {

constexpr uint64_t kKeysPerEvent = traffic::kSeatsPerEvent / 2;
constexpr size_t kFewestEvents = 6;
// A shape's records may be large, and all three replicas are in memory.
constexpr uint64_t kMostShapeBytes = 150 << 20;
// These bound the memory that rows take on their way in.
constexpr size_t kLoadBytes = 1 << 20;
constexpr size_t kLoadsAtOnce = 16;

// The data groups, in an order that goes round their leaders. It begins with the one that owns all
// keys at first.
std::vector<GroupId> groups_by_turns(Cluster& cluster) {
  std::map<const SimulatedServer*, size_t> led;
  std::multimap<size_t, GroupId> turns;
  for (const GroupId group : cluster.data_groups()) {
    turns.emplace(led[&cluster.leader_of(group)]++, group);
  }
  std::vector<GroupId> groups;
  for (const auto& [turn, group] : turns) groups.push_back(group);
  RT_CHECK(groups.front() == kFirstGroup);
  return groups;
}

// Gives groups[i] the keys from lows[i] on, by halving the empty tree.
void divide(Cluster& cluster, const std::vector<std::string>& lows,
            const std::vector<GroupId>& groups) {
  for (size_t half = std::bit_ceil(lows.size()) / 2; half > 0; half /= 2) {
    const auto range_of = [&](size_t piece) {
      return KeyRange{lows[piece], piece + half < lows.size() ? lows[piece + half] : ""};
    };
    for (size_t piece = half; piece < lows.size(); piece += 2 * half) {
      cluster.begin_move(range_of(piece), groups[piece]);
    }
    cluster.wait(20ms);
    for (size_t piece = half; piece < lows.size(); piece += 2 * half) {
      RT_CHECK(cluster.move(range_of(piece), groups[piece]).empty());
    }
  }
}

void load(Cluster& cluster, const traffic::WorkloadSettings& workload) {
  const traffic::Records records = traffic::records_of(workload);
  SimulatedClient& loader = cluster.add_client(Policy::kRoute);
  size_t loading = 0;
  const uint64_t batch = kLoadBytes / (records.key_bytes() + records.value_bytes());
  for (uint64_t first = 0; first < workload.keys; first += batch) {
    std::vector<Row> rows;
    for (uint64_t n = first; n < std::min(first + batch, workload.keys); n++) {
      rows.push_back(traffic::loaded_row(records, n));
    }
    loading++;
    loader.host().post([&, rows = std::move(rows)]() mutable {
      loader.engine().load(std::move(rows), {}, [&](const Result& result) {
        RT_CHECK(result.ok());
        loading--;
      });
    });
    RT_CHECK(cluster.wait_until([&] { return loading < kLoadsAtOnce; }));
  }
  RT_CHECK(cluster.wait_until([&] { return loading == 0; }));
}

}  // namespace

uint64_t few_keys(const traffic::WorkloadSettings& workload, size_t servers) {
  const uint64_t events = (kFewestEvents + servers - 1) / servers * servers;
  const uint64_t keys = std::min(events * kKeysPerEvent, traffic::default_keys(workload));
  if (workload.name != "random") return keys;
  const traffic::Records records = traffic::records_of(workload);
  return std::min(keys, kMostShapeBytes / (records.key_bytes() + records.value_bytes()));
}

void leave_data_in_place(server::ServerSettings& settings) {
  constexpr uint64_t kBeyondReach = uint64_t{1} << 40;
  settings.control_plane.placement.slack_pages = kBeyondReach;
  settings.home.load_streak_bytes = kBeyondReach;
}

void preload(Cluster& cluster, const traffic::WorkloadSettings& workload) {
  RT_CHECK(cluster.init().empty());
  RT_CHECK(cluster.wait_until_healthy().empty());
  const std::vector<GroupId> groups = groups_by_turns(cluster);
  // A shape knows nothing of events, so each server gets an equal share of its keys.
  const uint64_t event_keys = workload.name != "random"
                                  ? kKeysPerEvent
                                  : std::max<uint64_t>(workload.keys / cluster.servers().size(), 1);
  const uint64_t events = std::max<uint64_t>(workload.keys / event_keys, 1);
  const uint64_t pieces = std::min<uint64_t>(events, groups.size());
  const traffic::Records records = traffic::records_of(workload);
  std::vector<std::string> lows = {""};
  while (lows.size() < pieces) {
    lows.push_back(traffic::loaded_row(records, events * lows.size() / pieces * event_keys).key);
  }
  divide(cluster, lows, groups);
  load(cluster, workload);
  // Until the load has faded from every measure of work.
  cluster.wait(1s);
}

}  // namespace roamtree::sim
