// What the stories of writes with several steps share: a cluster whose keys are in three groups.
//
// These calls go straight to the engine and into no history, so each story checks its own results.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "home/group_state_machine.h"
#include "sim/testing.h"

namespace roamtree::sim {

using S = AtomicStep;
using Steps = std::vector<AtomicStep>;
using Pending = std::optional<Result>;

inline bool is_prepare(const Message& message) {
  return message.continuation().write().kind() == pb::Write::PREPARE;
}

inline bool tells_of_an_intent(const Message& message) {
  pb::PartResult result;
  return result.ParseFromString(message.reply().value()) && result.intent() != 0;
}

// A resolution, or the question that leads to one.
inline bool is_resolving(const Message& message) {
  return message.continuation().write().kind() == pb::Write::RESOLVE ||
         message.continuation().has_outcome_query();
}

// The keys below "m", those below "t", and the rest have homes on three different servers.
class AtomicStory : public testing::Test {
 protected:
  explicit AtomicStory(ClusterSettings chosen = settings()) : cluster(std::move(chosen)) {}

  static ClusterSettings settings() {
    ClusterSettings settings = eager_to_mirror();
    // Small branches are left where the story puts them.
    settings.server.home.tidy_interval = 1h;
    return settings;
  }

  void SetUp() override {
    found_on_a_quick_network(cluster);
    ASSERT_EQ(cluster.move({"m", "t"}, group_apart_from({"a"})), "");
    ASSERT_EQ(cluster.move({"t", ""}, group_apart_from({"a", "m"})), "");
    cluster.wait(1s);
  }

  void TearDown() override {
    cluster.heal();
    EXPECT_TRUE(cluster.wait_until([&] { return is_all_resolved(); }));
    expect_all_to_be_well(cluster);
  }

  GroupId group_apart_from(const std::vector<std::string>& keys) {
    for (const GroupId group : cluster.data_groups()) {
      const auto shares_home = [&](const std::string& key) {
        return &cluster.leader_of(group) == &cluster.home_of(key);
      };
      if (std::ranges::none_of(keys, shares_home)) return group;
    }
    ADD_FAILURE() << "Too few servers lead a group.";
    return kFirstGroup;
  }

  // Whether no replica that is running has a pin or a commit record.
  bool is_all_resolved() {
    return std::ranges::all_of(cluster.servers(), [](SimulatedServer& server) {
      return !server.running() ||
             std::ranges::all_of(server.process().replicas().replicas(), [](const auto* replica) {
               return home::group_of(*replica).intents().empty();
             });
    });
  }

  // Calls a method of the client's engine. The result appears when the call ends.
  template <typename Method, typename... Arguments>
  const Pending& begin(SimulatedClient& client, Method method, Arguments... arguments) {
    Pending& pending = results_.emplace_back();
    client.host().post([=, &client, &pending] {
      std::invoke(method, client.engine(), arguments...,
                  [&pending](Result result) { pending = std::move(result); });
    });
    return pending;
  }
  const Pending& begin(SimulatedClient& client, Steps steps, AtomicOptions options = {}) {
    return begin(client, &client::Engine::atomic, std::move(steps), options);
  }
  const Pending& begin_get(SimulatedClient& client, std::string key) {
    return begin(client, &client::Engine::get, std::move(key), ReadOptions{});
  }
  Result end(const Pending& pending) {
    EXPECT_TRUE(cluster.wait_for(pending));
    return pending.value_or(Result{.outcome = Outcome::kUnknown});
  }
  Result run(Steps steps, AtomicOptions options = {}) {
    return end(begin(alice, std::move(steps), options));
  }
  std::optional<std::string> get(std::string key) {
    const Result result = end(begin_get(bob, std::move(key)));
    EXPECT_LE(result.outcome, Outcome::kNo) << result.message;
    return result.value;
  }

  // Catches what the home of "m" answers to that of "a". So a write on both has its intent, and is
  // not yet decided.
  Trap& hold_answers_to_prepares() {
    return cluster.intercept([from = cluster.home_of("m").host().address(),
                              to = cluster.home_of("a").host().address()](const Message& message) {
      return message.from == from && message.to == to && tells_of_an_intent(message);
    });
  }

  // Gives the keys under "x" to a group whose time is so far behind that of the keys under "a".
  // That must be under a second, or the time is relabelled.
  void let_a_group_fall_behind(Duration by) {
    const pb::Directory::Group deciding = cluster.listing_of(cluster.owner_of("a"));
    std::vector<Host*> paused;
    for (const GroupId group : cluster.data_groups()) {
      paused.clear();
      for (const uint64_t id : cluster.listing_of(group).members()) {
        if (!names(deciding, PeerId{id})) paused.push_back(&cluster.server(PeerId{id}).host());
      }
      if (paused.size() < 2) continue;
      ASSERT_TRUE(cluster.owner_of("x") == group || cluster.move({"x", "y"}, group).empty());
      break;
    }
    ASSERT_GE(paused.size(), 2);
    for (Host* host : paused) host->freeze();
    cluster.wait(by);
    for (Host* host : paused) host->resume();
    cluster.wait(10s);
  }

  Cluster cluster;
  SimulatedClient& alice = cluster.add_client();
  SimulatedClient& bob = cluster.add_client();

 private:
  std::deque<Pending> results_;
};

}  // namespace roamtree::sim
