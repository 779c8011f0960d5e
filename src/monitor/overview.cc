#include "monitor/overview.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "balance/activity_recorder.h"

namespace roamtree::monitor {
namespace {

using Json = nlohmann::json;

// The sampled keys are shared among servers by their traffic, and give about ten for each row of
// the heat map. A quiet server still gets a few.
constexpr double kKeysPerSecond = 1200;
constexpr size_t kLeastKeysPerServer = 3;
constexpr size_t kMostHandoversPerSecond = 64;
constexpr uint64_t kLandmarks = 256;
// A server's clock is believed unless it is further from ours than an answer can be late.
constexpr Duration kBelievedSkew = 2500ms;

// What one server, by its place in the status, says of one second.
struct Entry {
  size_t server;
  const pb::Second* second;

  double operations() const {
    const auto& counts = second->tally().operations();
    return std::accumulate(counts.begin(), counts.end(), 0.0);
  }
};

std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

double to_ms(Duration duration) { return std::round(duration / 1.0us) / 1000; }

std::map<uint64_t, std::vector<Entry>> line_up(const admin::ClusterStatus& status, WallTime now) {
  std::map<uint64_t, std::vector<Entry>> entries;
  for (size_t server = 0; server < status.servers.size(); server++) {
    const pb::Activity& activity = status.servers[server].activity;
    const auto behind_ms = static_cast<int64_t>(to_unix_ms(now) - activity.wall_ms());
    const double behind_s = static_cast<double>(behind_ms) / 1000;
    const int64_t shift = std::abs(behind_s) > kBelievedSkew / 1.0s ? std::llround(behind_s) : 0;
    for (const pb::Second& second : activity.seconds()) {
      entries[second.unix_time() + shift].push_back({server, &second});
    }
  }
  return entries;
}

Json describe(const pb::Latencies& latencies) {
  return {{"count", balance::count_of(latencies)},
          {"p50_ms", to_ms(balance::quantile(latencies, 0.5))},
          {"p99_ms", to_ms(balance::quantile(latencies, 0.99))}};
}

Json describe(const pb::Handover& handover, const std::string& from) {
  return {{"low", absl::BytesToHexString(handover.low())},
          {"high", absl::BytesToHexString(handover.high())},
          {"from", from},
          {"to", handover.to_server()},
          {"from_group", handover.from_group()},
          {"to_group", handover.to_group()},
          {"rows", handover.rows()},
          {"reason", absl::AsciiStrToLower(pb::Handover::Reason_Name(handover.reason()))}};
}

Json describe(const Entry& entry, size_t most_keys) {
  const pb::Tally& tally = entry.second->tally();
  std::array<uint64_t, balance::kWays> operations{};
  for (int way = 0; way < balance::kWays; way++) {
    operations.at(way) = balance::count_at(tally.operations(), way);
  }
  std::array<std::vector<std::string>, balance::kWays> keys;
  const std::string packed = balance::thin_out(entry.second->keys(), most_keys);
  for (const auto& [way, key] : balance::unpack(packed)) {
    keys.at(raw(way)).push_back(absl::BytesToHexString(absl::string_view(key.data(), key.size())));
  }
  return {{"server", entry.server},
          {"operations", operations},
          {"keys", keys},
          {"busy_ms", tally.turns().total_ns() / 1'000'000},
          {"commit_p99_ms", to_ms(balance::quantile(tally.commits(), 0.99))}};
}

Json describe(uint64_t time, const std::vector<Entry>& entries,
              const admin::ClusterStatus& status) {
  pb::Tally sum;
  double operations = 1;
  for (const Entry& entry : entries) {
    balance::add(sum, entry.second->tally());
    operations += entry.operations();
  }
  Json json = {{"time", time},
               {"lookup", describe(sum.calls().lookups())},
               {"scan", describe(sum.calls().scans())},
               {"write", describe(sum.calls().writes())},
               {"commit", describe(sum.commits())},
               {"failed", sum.calls().refused() + sum.calls().unknown()},
               {"move_count", std::reduce(sum.handovers().begin(), sum.handovers().end())},
               {"moves", Json::array()}};
  for (const Entry& entry : entries) {
    const auto share = static_cast<size_t>(kKeysPerSecond * entry.operations() / operations);
    json["servers"].push_back(describe(entry, std::max(share, kLeastKeysPerServer)));
    for (const pb::Handover& handover : entry.second->handovers()) {
      if (json["moves"].size() == kMostHandoversPerSecond) break;
      json["moves"].push_back(describe(handover, status.servers[entry.server].address));
    }
  }
  return json;
}

// Keys in order, with about as much data after each. The key of a large branch is repeated.
std::vector<std::string> landmarks_of(const admin::ClusterStatus& status) {
  std::map<std::string, double> pages_at;
  double total = 0;
  for (const admin::ClusterStatus::Server& server : status.servers) {
    for (const pb::Landmark& landmark : server.activity.landmarks()) {
      pages_at[absl::BytesToHexString(landmark.key())] += static_cast<double>(landmark.pages());
      total += static_cast<double>(landmark.pages());
    }
  }
  std::vector<std::string> keys;
  double so_far = 0;
  for (const auto& [key, pages] : pages_at) {
    so_far += pages;
    keys.resize(std::lround(kLandmarks * so_far / std::max(total, 1.0)), key);
  }
  return keys;
}

}  // namespace

std::string overview_of(const admin::ClusterStatus& status, const std::string& self, WallTime now) {
  // Each second is dumped by itself, since JSON takes ten times as much memory as a tree as it does
  // as text.
  std::vector<std::string> seconds;
  for (const auto& [time, entries] : line_up(status, now)) {
    seconds.push_back(dump(describe(time, entries, status)));
  }
  return fmt::format(R"({{"self":{},"now_ms":{},"status":{},"landmarks":{},"seconds":[{}]}})",
                     dump(self), to_unix_ms(now), dump(Json::parse(status.to_json())),
                     dump(landmarks_of(status)), fmt::join(seconds, ","));
}

}  // namespace roamtree::monitor
