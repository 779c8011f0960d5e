// What the stories of claim, take, count and delete-range share. Keys that begin with "a", "b" and
// "c" are in three groups, and those of "a" and "b" have different homes.
#pragma once

#include <fmt/format.h>

#include "sim/testing.h"

namespace roamtree::sim {

using Keys = std::vector<std::string>;

inline Keys keys_in(const Result& result) {
  Keys keys;
  for (const RowView row : result.rows) keys.emplace_back(row.key);
  return keys;
}

// Matches the attempts at a visit of this kind to this key.
inline Trap::Predicate is_visit(pb::Write::Kind kind, const std::string& key) {
  return [=](const Message& one) {
    return one.continuation().write().kind() == kind && one.continuation().key() == key;
  };
}

class TravelStory : public testing::TestWithParam<Policy> {
 protected:
  explicit TravelStory(const ClusterSettings& settings = eager_to_mirror()) : cluster(settings) {}

  void SetUp() override {
    found(cluster);
    const GroupId first = cluster.owner_of("a");
    const std::vector<GroupId> groups = cluster.data_groups();
    const GroupId second = *std::ranges::find_if(groups, [&](GroupId group) {
      return &cluster.leader_of(group) != &cluster.leader_of(first);
    });
    ASSERT_EQ(cluster.move({"b", "c"}, second), "");
    ASSERT_EQ(cluster.move({"c", "d"}, group_other_than({first, second}, cluster)), "");
    for (const char* key : {"a", "b", "c"}) {
      alice.get(key);
      bob.get(key);
    }
  }

  void TearDown() override {
    cluster.heal();
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    EXPECT_EQ(cluster.verify(), "");
  }

  // Calls a method of the client's engine. The result appears when the call ends.
  template <typename Method, typename... Arguments>
  const std::optional<Result>& begin(SimulatedClient& client, Method method,
                                     Arguments... arguments) {
    std::optional<Result>& result = results_.emplace_back();
    client.host().post([=, &client, &result] {
      std::invoke(method, client.engine(), arguments..., [&](Result ended) { result = ended; });
    });
    return result;
  }
  Result end_of(const std::optional<Result>& result) {
    EXPECT_TRUE(cluster.wait_for(result));
    return result.value_or(Result{.outcome = Outcome::kUnknown});
  }

  const std::optional<Result>& begin_claim(SimulatedClient& client, const std::vector<Span>& spans,
                                           uint32_t count, const ClaimOptions& options = {}) {
    return begin(client, &client::Engine::claim, spans, count,
                 fmt::format("client {}", client.number()), options);
  }
  Result claim(SimulatedClient& client, const std::vector<Span>& spans, uint32_t count,
               const ClaimOptions& options = {}) {
    return end_of(begin_claim(client, spans, count, options));
  }
  const std::optional<Result>& begin_take(SimulatedClient& client, const KeyRange& range,
                                          const TakeOptions& options = {}) {
    return begin(client, &client::Engine::take, range.low, range.high, options);
  }
  Result take(SimulatedClient& client, const KeyRange& range, const TakeOptions& options = {}) {
    return end_of(begin_take(client, range, options));
  }
  const std::optional<Result>& begin_erase(SimulatedClient& client, const KeyRange& range,
                                           const EraseRangeOptions& options = {}) {
    return begin(client, &client::Engine::erase_range, range.low, range.high, options);
  }
  Result erase(SimulatedClient& client, const KeyRange& range,
               const EraseRangeOptions& options = {}) {
    return end_of(begin_erase(client, range, options));
  }
  uint64_t count(const KeyRange& range = {}) {
    const Result result =
        end_of(begin(bob, &client::Engine::count, range.low, range.high, ReadOptions{}));
    EXPECT_TRUE(result.ok()) << result.message;
    return result.count;
  }

  void fill(const Keys& keys, const std::string& value = "taken") {
    std::vector<Row> rows;
    for (const std::string& key : keys) rows.push_back({key, value});
    ASSERT_TRUE(bob.load(rows).ok());
  }
  static Keys numbered(const std::string& prefix, int how_many) {
    Keys keys;
    for (int number = 0; number < how_many; number++) {
      keys.push_back(fmt::format("{}{:04}", prefix, number));
    }
    return keys;
  }
  Keys all_keys() { return keys_in(bob.scan({})); }

  // Moves the range to a group that owns none of "a", "b" and "c".
  void move_away(const KeyRange& range) {
    const GroupId target = group_other_than(
        {cluster.owner_of("a"), cluster.owner_of("b"), cluster.owner_of("c")}, cluster);
    ASSERT_EQ(cluster.move(range, target), "");
  }
  // Keeps intents from being resolved, by whichever side asks, until the trap is released.
  Trap& hold_resolutions() {
    return cluster.intercept([](const Message& one) {
      return one.continuation().write().kind() == pb::Write::RESOLVE ||
             one.continuation().has_outcome_query();
    });
  }
  void restart_home_of(const std::string& key) {
    SimulatedServer& home = cluster.home_of(key);
    home.cut_power();
    cluster.wait(2s);
    home.start();
    ASSERT_EQ(cluster.wait_until_healthy(), "");
  }

  Cluster cluster;
  SimulatedClient& alice = cluster.add_client(GetParam());
  SimulatedClient& bob = cluster.add_client(GetParam());

 private:
  std::deque<std::optional<Result>> results_;
};

}  // namespace roamtree::sim
