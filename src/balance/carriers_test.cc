#include "balance/carriers.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "routing/relays.h"

namespace roamtree::balance {
namespace {

// Sixty machines of two servers. Server N leads group N + 1, and reports what the test tells it to.
class CarriersTest : public testing::Test {
 protected:
  static constexpr size_t kServers = 120;

  CarriersTest() : reports_(kServers) {
    directory_.add_groups();
    for (size_t index = 0; index < kServers; index++) {
      pb::Report& report = reports_[index];
      report.mutable_server()->set_address(fmt::format("server{}:7400", index));
      report.mutable_server()->set_machine(fmt::format("machine{}", index / 2));
      report.set_lag_ms(0.5);
      report.add_groups()->set_group(index + 1);
      *directory_.add_servers() = report.server();
      pb::Directory::Group& group = *directory_.add_groups();
      group.set_id(index + 1);
      group.set_founded(true);
      group.add_members(raw(id_of(index)));
    }
  }

  PeerId id_of(size_t index) const { return server_id(reports_[index].server().address()); }

  // Returns the servers that were last told to carry.
  std::set<size_t> pass(Duration time) {
    std::set<size_t> carrying;
    for (const Instant end = now_ + time; now_ < end; now_ += settings_.period_for(kServers)) {
      cluster_view_.advance(directory_, now_);
      carriers_.plan(directory_);
      carrying.clear();
      for (size_t index = 0; index < kServers; index++) {
        if (index == silent_) continue;
        pb::Report& report = reports_[index];
        const float usual = carrying_.contains(index) ? carriers_busy_ : others_busy_;
        report.set_busy(index == saturated_ ? 1 : usual);
        cluster_view_.hear(report, directory_, now_);
        planner_advice_.Clear();
        carriers_.advise(id_of(index), planner_advice_);
        if (planner_advice_.carrying_group() != 0) carrying.insert(index);
      }
      carrying_ = carrying;
    }
    return carrying;
  }

  std::set<size_t> begin_crowd() {
    reports_[0].set_crowded(true);
    return pass(3s);
  }

  Settings settings_;
  Instant now_{1h};
  ClusterView cluster_view_{settings_, now_};
  Carriers carriers_{settings_.carriers, cluster_view_};
  pb::Directory directory_;
  std::vector<pb::Report> reports_;
  std::set<size_t> carrying_;
  float carriers_busy_ = 0.5;
  float others_busy_ = 0.2;
  std::optional<size_t> saturated_;
  std::optional<size_t> silent_;
  pb::PlannerAdvice planner_advice_;
};

TEST_F(CarriersTest, ThereAreNoneWithoutACrowd) {
  EXPECT_TRUE(pass(3s).empty());
  EXPECT_FALSE(begin_crowd().empty());
  reports_[0].set_crowded(false);
  EXPECT_TRUE(pass(6s).empty());
  EXPECT_TRUE(planner_advice_.carriers().empty());
}

TEST_F(CarriersTest, EachHasAQuickMachineToItselfAndKeepsItsJob) {
  for (size_t index = 1; index < kServers; index += 3) reports_[index].set_lag_ms(1);
  const std::set<size_t> carrying = begin_crowd();
  EXPECT_EQ(carrying.size(), 17);

  const std::vector<PeerId> relays = routing::relay_pool(directory_);
  for (const size_t index : carrying) {
    const size_t neighbour = index ^ 1;
    EXPECT_NE(index % 3, 1);
    EXPECT_FALSE(carrying.contains(neighbour));
    EXPECT_EQ(std::ranges::count(relays, id_of(index)), 0);
    EXPECT_EQ(std::ranges::count(relays, id_of(neighbour)), 0);
  }
  EXPECT_EQ(pass(60s), carrying);
}

TEST_F(CarriersTest, TheirNumberFollowsTheLoadButNotOneBacklog) {
  const size_t at_first = begin_crowd().size();
  carriers_busy_ = 0.95;
  pass(400ms);
  carriers_busy_ = 0.5;
  EXPECT_EQ(pass(5s).size(), at_first);
  carriers_busy_ = 0.95;
  EXPECT_GE(pass(14s).size(), 2 * at_first);
  carriers_busy_ = 0.1;
  EXPECT_EQ(pass(300s).size(), at_first);
}

TEST_F(CarriersTest, TheyAreMadeNoMoreForBeingAsBusyAsEverybody) {
  const size_t at_first = begin_crowd().size();
  carriers_busy_ = 0.78;
  others_busy_ = 0.7;
  EXPECT_LE(pass(20s).size(), at_first + 1);
  EXPECT_NEAR(planner_advice_.handicap(), 0.45, 0.01);
  others_busy_ = 0.2;
  EXPECT_GT(pass(20s).size(), at_first + 5);
}

TEST_F(CarriersTest, BusyOnesAreAsManyAsTheWorkDoneWarrants) {
  std::set<size_t> carrying = begin_crowd();
  const size_t at_first = carrying.size();
  const auto share_out = [&](float total_per_s) {
    for (int second = 0; second < 10; second++) {
      for (pb::Report& report : reports_) report.set_work_per_s(0);
      // Two stay spare.
      carrying.erase(carrying.begin(), std::next(carrying.begin(), 2));
      const float each_per_s = total_per_s / static_cast<float>(carrying.size());
      for (const size_t index : carrying) reports_[index].set_work_per_s(each_per_s);
      carrying = pass(1s);
    }
    return carrying.size();
  };
  share_out(2'000'000);
  carriers_busy_ = 1;
  const size_t stalled = share_out(2'000'000);
  EXPECT_LT(stalled, at_first * 3 / 2);
  EXPECT_GT(planner_advice_.least_relayed_per_s(), 10'000);
  EXPECT_GT(share_out(3'000'000), stalled);
  EXPECT_LT(share_out(700'000), stalled);
}

TEST_F(CarriersTest, TwoAreKeptSpareAndReplacedWhenUsed) {
  std::set<size_t> carrying = begin_crowd();
  for (int use = 0; use < 3; use++) {
    for (const size_t index : carrying) reports_[index].set_work_per_s(100'000);
    const size_t working = carrying.size();
    carrying = pass(10s);
    EXPECT_EQ(carrying.size(), working + 2);
    EXPECT_EQ(planner_advice_.spare_carriers(), carrying.contains(kServers - 1) ? 1 : 2);
    EXPECT_EQ(planner_advice_.carriers(0).work_per_s(), 0);
  }
}

TEST_F(CarriersTest, OneThatStaysSaturatedGetsAFreshOneWhichGoesAgainIfUnused) {
  for (const size_t index : begin_crowd()) reports_[index].set_work_per_s(100'000);
  const std::set<size_t> before = pass(2s);
  saturated_ = *before.begin();
  EXPECT_EQ(pass(1s).size(), before.size() + 1);
  saturated_.reset();
  EXPECT_EQ(pass(5s).size(), before.size());
}

TEST_F(CarriersTest, OneThatLagsForLongIsReplaced) {
  const std::set<size_t> before = begin_crowd();
  const size_t slow = *before.rbegin();
  reports_[slow].set_lag_ms(4);
  pass(1s);
  reports_[slow].set_lag_ms(0.5);
  EXPECT_EQ(pass(5s), before);

  reports_[slow].set_lag_ms(4);
  const std::set<size_t> after = pass(5s);
  EXPECT_FALSE(after.contains(slow));
  EXPECT_EQ(after.size(), before.size());
}

TEST_F(CarriersTest, OneThatFallsSilentIsReplaced) {
  const std::set<size_t> before = begin_crowd();
  silent_ = *before.rbegin();
  EXPECT_EQ(pass(2s).size(), before.size());
  for (const auto& named : planner_advice_.carriers()) EXPECT_NE(named.group(), *silent_ + 1);
}

}  // namespace
}  // namespace roamtree::balance
