// The plan and the rent-or-buy rule, on a model of one server whose keys are numbered leaves.
#include "balance/plan.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <set>

#include "balance/rent_or_buy.h"
#include "balance/surge.h"
#include "base/random.h"

namespace roamtree::balance {
namespace {

constexpr PeerId kSelf{1};
constexpr Duration kRound = 20ms;

std::string key(uint64_t leaf) { return fmt::format("{:07}", leaf); }

class PlanTest : public testing::Test {
 protected:
  // Gives the leaf of one operation, at some time since the start.
  using Traffic = std::function<uint64_t(Duration)>;

  Traffic evenly_over(uint64_t leaves) {
    return [this, leaves](Duration) { return 1000 + random.below(leaves); };
  }

  void add_servers(int count, float load, float work = 0, float slowness = 1) {
    for (int added = 0; added < count; added++) {
      const auto id = static_cast<uint32_t>(servers.size() + 1);
      servers.push_back({.id = PeerId{id}, .load = load, .work = work, .slowness = slowness});
      for (uint32_t group = 0; group < 4; group++)
        servers.back().groups.push_back(GroupId{4 * id + group});
    }
  }

  // One round of that much work, in one branch.
  Situation sample(float work, const Traffic& traffic) {
    constexpr int kSamples = 500;
    Situation situation{
        .servers = servers, .packets = packets, .followed = followed, .slice_pages = 64};
    situation.servers.front().work = work;
    situation.servers.front().load += work + kFirmPackets * packets.time_for(work);
    situation.branches.push_back({.group = kFirstGroup, .pages = 1e6});
    std::set<uint64_t> leaves;
    for (int count = 0; count < kSamples; count++, now += kRound / kSamples) {
      const uint64_t leaf = traffic(now);
      leaves.insert(leaf);
      situation.heat.add(key(leaf), work / kSamples);
      if (is_crossed(leaf + 1))
        situation.heat.add_crossing({key(leaf) + "+", key(leaf + 1) + "+"}, work / kSamples);
    }
    situation.heat.finish();
    for (auto leaf = leaves.begin(); leaf != leaves.end(); ++leaf) {
      const auto next = std::next(leaf);
      const uint64_t end = next != leaves.end() && *next - *leaf <= 16 ? *next : *leaf + 1;
      situation.pieces.push_back({0, {key(*leaf), key(end)}, static_cast<float>(end - *leaf)});
    }
    return situation;
  }

  // The first moves that are made, if any are in that time.
  std::vector<Move> first_moves(float work, const Traffic& traffic, Duration limit) {
    for (const Duration end = now + limit; now < end;) {
      last = sample(work, traffic);
      if (auto moves = rent_or_buy.decide(last, kRound); !moves.empty()) return moves;
    }
    return {};
  }

  static std::set<PeerId> targets_of(const std::vector<Move>& moves) {
    std::set<PeerId> targets;
    for (const Move& move : moves) targets.insert(move.target.server);
    return targets;
  }

  Random random{1};
  Duration now{};
  std::vector<Situation::Server> servers = {{.id = kSelf, .load = 0.05F}};
  PacketCost packets;
  float followed = 0;
  // Whether scans run from the leaf before this one into it.
  std::function<bool(uint64_t)> is_crossed = [](uint64_t) { return false; };
  PlanSettings settings;
  RentOrBuy rent_or_buy{settings};
  Situation last;
};

// Packets that are full, and take a fifth of any hot home's time.
constexpr PacketCost kFullPackets{.alone = 20, .fill = 100};

TEST_F(PlanTest, MuchWorkIsSpreadInOneStepOverAsFewServersAsCanCarryIt) {
  add_servers(40, 0.05F);
  packets = kFullPackets;
  const std::vector<Move> moves = first_moves(3, evenly_over(220), 3 * kRound);
  EXPECT_GE(targets_of(moves).size(), 6U);
  EXPECT_LE(targets_of(moves).size(), 12U);
  for (const Situation::Server& server : servers)
    EXPECT_LT(load_after(moves, last, server.id), 0.7F);
}

// The work of a slice is only an estimate, so a target that is left no room may have to pass some
// on.
TEST_F(PlanTest, TheTargetsOfASurgeAreLeftEqualRoom) {
  add_servers(10, 0.05F);
  for (const float work : {1.2F, 1.4F, 1.6F, 1.8F}) {
    const std::vector<Move> moves = first_moves(work, evenly_over(220), 3 * kRound);
    std::vector<float> loads;
    for (const PeerId target : targets_of(moves)) loads.push_back(load_after(moves, last, target));
    ASSERT_GT(loads.size(), 1U) << work;
    EXPECT_LT(std::ranges::max(loads) - std::ranges::min(loads), 0.05F) << work;
  }
}

TEST_F(PlanTest, WhatOneServerCarriesWithSlackStaysThere) {
  add_servers(40, 0.05F);
  EXPECT_TRUE(first_moves(0.45F, evenly_over(220), 5s).empty());
  packets = kFullPackets;
  EXPECT_TRUE(first_moves(0.45F, evenly_over(220), 5s).empty());
}

TEST_F(PlanTest, QuickMachinesAreChosen) {
  add_servers(5, 0.05F, 0, 2);
  add_servers(5, 0.05F);
  add_servers(5, 0.05F, 0, 2);
  const std::set<PeerId> targets = targets_of(first_moves(2, evenly_over(220), 1s));
  ASSERT_FALSE(targets.empty());
  for (const PeerId target : targets) EXPECT_EQ(last.server(target).slowness, 1);
}

TEST_F(PlanTest, WritesAreSpreadOverServersThatDoNotFollowEachOther) {
  add_servers(11, 0.05F);
  for (size_t index = 0; index < servers.size(); index++) {
    const size_t team = index / 3 * 3;
    servers[index].followers = {servers[team + (index + 1) % 3].id,
                                servers[team + (index + 2) % 3].id};
  }
  followed = 0.7F;
  for (const size_t follower : {1, 2}) servers[follower].load += followed;
  const std::set<PeerId> targets = targets_of(first_moves(1.6F, evenly_over(120), 1s));
  std::set<uint64_t> teams = {0};
  for (const PeerId target : targets) EXPECT_TRUE(teams.insert((raw(target) - 1) / 3).second);
  EXPECT_GT(teams.size(), 2U);
}

TEST_F(PlanTest, NothingMovesWhenAllServersAreShortOfTime) {
  for (const float load : {0.86F, 0.9F, 1.0F, 1.5F}) add_servers(5, load, load / 2);
  for (const float work : {0.8F, 1.0F, 3.0F})
    EXPECT_TRUE(first_moves(work, evenly_over(220), 3s).empty()) << work;
}

TEST_F(PlanTest, ASaturatedServerDoesNotFillALullWithCrumbs) {
  add_servers(10, 0.87F);
  EXPECT_TRUE(first_moves(1.2F, evenly_over(220), 3s).empty());
  add_servers(1, 0.8F);
  EXPECT_EQ(targets_of(first_moves(1.2F, evenly_over(220), 3s)), std::set{servers.back().id});
}

TEST_F(PlanTest, APieceThatCannotBeDividedStaysAndTheRestLeaves) {
  add_servers(10, 0.05F);
  const auto traffic = [&](Duration) {
    return random.chance(0.8) ? 1100 : 1000 + random.below(200);
  };
  const std::vector<Move> moves = first_moves(1.5F, traffic, 1s);
  EXPECT_LT(load_after(moves, last, kSelf), 1.35F);
  for (const Move& move : moves) EXPECT_FALSE(move.range.contains(key(1100)));
  EXPECT_TRUE(first_moves(1.5F, evenly_over(1), 3s).empty());
}

TEST_F(PlanTest, CutsFallWhereNoScansCross) {
  add_servers(20, 0.05F);
  is_crossed = [](uint64_t leaf) { return leaf % 3 != 0; };
  const std::vector<Move> moves = first_moves(3, evenly_over(90), 1s);
  ASSERT_GT(moves.size(), 4U);
  const auto crossed = std::ranges::count_if(moves, [&](const Move& move) {
    return last.heat.work_crossing(move.range.low) + last.heat.work_crossing(move.range.high) > 0;
  });
  EXPECT_LE(crossed, 2);
}

TEST_F(PlanTest, HeatThatMovesOnIsNotFollowed) {
  add_servers(20, 0.05F);
  // A tail at either end, a queue, and a set that slides or jumps by its own width in each round.
  const auto at = [](Duration time) { return static_cast<uint64_t>(time / 1ms); };
  const std::map<std::string, Traffic> traffics = {
      {"up", [&](Duration time) { return 1000 + at(time) - random.below(3); }},
      {"down", [&](Duration time) { return 900'000 - at(time) + random.below(3); }},
      {"queue", [&](Duration time) { return at(time) + (random.chance(0.5) ? 50'000 : 1000); }},
      {"slide", [&](Duration time) { return 2 * at(time) + random.below(20); }},
      {"jump", [&](Duration time) { return time / kRound * 100 + random.below(100); }}};
  for (const auto& [name, traffic] : traffics) {
    EXPECT_TRUE(first_moves(1.5F, traffic, 2s).empty()) << name;
  }
}

// The pieces of a small branch reach to its ends, and so over keys that had no traffic.
TEST_F(PlanTest, NorIsHeatThatMovesWithinASliceAtTheEndOfABranch) {
  add_servers(20, 0.05F);
  for (uint64_t round = 0; round < 20; round++) {
    Situation situation =
        sample(1.5F, [&](Duration) { return 900'000 - 100 * round + random.below(50); });
    situation.pieces.front().range.low.clear();
    // All that the new traffic costs here would be saved, if it went to an idle server.
    situation.servers.back().slowness = 0.3F;
    EXPECT_TRUE(rent_or_buy.decide(situation, kRound).empty()) << round;
  }
}

TEST_F(PlanTest, AMildBurstIsWaitedOutAndALastingOneIsSpread) {
  add_servers(20, 0.05F);
  for (int burst = 0; burst < 10; burst++) {
    const auto elsewhere = [&](Duration) { return 1000 * burst + random.below(100); };
    EXPECT_TRUE(first_moves(0.62F, elsewhere, 100ms).empty());
    EXPECT_TRUE(first_moves(0.1F, elsewhere, 100ms).empty());
  }
  EXPECT_FALSE(first_moves(0.62F, evenly_over(100), 2s).empty());
}

TEST_F(PlanTest, AWarmRangeIsGatheredOnAServerThatIsAHomeAlreadyButNotInHaste) {
  packets = kFullPackets;
  add_servers(5, 0.05F);
  EXPECT_TRUE(first_moves(0.08F, evenly_over(30), 10s).empty());
  add_servers(1, 0.35F, 0.1F);
  EXPECT_TRUE(first_moves(0.08F, evenly_over(30), 2s).empty());
  const std::vector<Move> moves = first_moves(0.08F, evenly_over(30), 10s);
  EXPECT_EQ(targets_of(moves), std::set{servers.back().id});
  EXPECT_LT(load_after(moves, last, kSelf), 0.1F);
}

TEST_F(PlanTest, ASurgeIsDealtOutWideEnoughForTwiceItsEstimate) {
  add_servers(40, 0.2F);
  for (const float work : {1.2F, 3.0F, 6.0F}) {
    const Situation situation = sample(work, evenly_over(220));
    const SurgePlan plan = deal_out(situation, settings);
    for (const Situation::Server& server : servers)
      EXPECT_LT(load_after(plan.moves, situation, server.id), 0.55F) << work;
    EXPECT_GE(plan.spares.size(), plan.moves.size());
    std::set<GroupId> groups;
    for (const Move& move : plan.moves) EXPECT_TRUE(groups.insert(move.target.group).second);
    for (const auto& spare : plan.spares) EXPECT_TRUE(groups.insert(spare.group).second);
  }
}

TEST_F(PlanTest, ASurgeOfFourTimesItsEstimateSaturatesNobodyWhileOthersHaveRoom) {
  add_servers(20, 0.2F);
  add_servers(20, 0.5F);
  const std::vector<Move> moves = deal_out(sample(1.5F, evenly_over(220)), settings).moves;
  EXPECT_GE(targets_of(moves).size(), 25U);
  const Situation truth = sample(6, evenly_over(220));
  for (const PeerId target : targets_of(moves)) EXPECT_LT(load_after(moves, truth, target), 0.9F);
}

TEST_F(PlanTest, ASurgeIsNotCutWhereItsHottestScansGoOn) {
  add_servers(40, 0.2F);
  is_crossed = [](uint64_t leaf) { return leaf == 1101; };
  const Situation situation =
      sample(6, [&](Duration) { return random.chance(0.15) ? 1100 : 1000 + random.below(220); });
  const std::vector<Move> moves = deal_out(situation, settings).moves;
  ASSERT_GT(moves.size(), 20U);
  for (const Move& move : moves)
    EXPECT_EQ(move.range.contains(key(1100)), move.range.contains(key(1101)));
}

TEST_F(PlanTest, ASurgeIsNotCutIntoCrumbs) {
  add_servers(40, 0.05F);
  Situation again = sample(1.2F, evenly_over(40));
  again.branches.front().is_loose = true;
  EXPECT_TRUE(deal_out(again, settings).moves.empty());
  const auto mostly_cold = [&](Duration) {
    return random.below(random.chance(0.3) ? 40 : 900'000);
  };
  EXPECT_TRUE(deal_out(sample(3, mostly_cold), settings).moves.empty());
  servers.front().load = 1;
  EXPECT_LE(deal_out(sample(0.2F, evenly_over(40)), settings).moves.size(), 2U);
}

TEST_F(PlanTest, ASurgeIsSharedWithServersThatAreNearlyFull) {
  add_servers(5, 0.85F);
  servers.front().load = 0.8F;
  EXPECT_GE(targets_of(deal_out(sample(0.6F, evenly_over(220)), settings).moves).size(), 4U);
}

TEST_F(PlanTest, ASurgeStaysIfItIsOneKeyOrNobodyHasRoom) {
  add_servers(10, 1);
  EXPECT_TRUE(deal_out(sample(3, evenly_over(220)), settings).moves.empty());
  add_servers(10, 0.05F, 0, 0.7F);
  EXPECT_TRUE(deal_out(sample(3, evenly_over(1)), settings).moves.empty());
}

TEST_F(PlanTest, ASurgeIsToldFromHeatThatMovesOn) {
  const auto stays = [&](const Traffic& traffic) {
    const std::vector<KeyRange> earlier = hot_spans(sample(3, traffic));
    return has_stayed_in(earlier, sample(3, traffic));
  };
  EXPECT_TRUE(stays(evenly_over(220)));
  EXPECT_FALSE(stays([&](Duration time) { return time / 1ms + random.below(3); }));
}

class JoinTest : public PlanTest {
 protected:
  void SetUp() override { add_servers(2, 0.05F); }

  // How long the branch stays apart, with that much work in it and that much crossing its high end.
  Duration time_to_join(float pages, bool is_loose, float work = 0, float crossing = 0) {
    Situation situation{.servers = servers, .packets = {.alone = 3}, .slice_pages = 64};
    situation.servers.front().work = work;
    situation.branches.push_back({kFirstGroup,
                                  {key(1), key(2)},
                                  pages,
                                  is_loose,
                                  Situation::Target{servers[1].groups[0], servers[1].id},
                                  Situation::Target{servers[2].groups[0], servers[2].id}});
    situation.heat.add(key(1), work);
    situation.heat.add_crossing({key(1) + "+", key(2) + "+"}, crossing);
    situation.heat.finish();
    RentOrBuy rule(settings);
    Duration passed{};
    for (; passed < 5min && (moves = rule.decide(situation, 100ms)).empty();) passed += 100ms;
    return passed;
  }

  std::vector<Move> moves;
};

TEST_F(JoinTest, ALooseBranchIsJoinedOnceItIsColdAndTheSoonerTheSmallerItIs) {
  EXPECT_LT(time_to_join(1, true), 5s);
  EXPECT_GT(time_to_join(64, true), 10s);
  EXPECT_LT(time_to_join(64, true), 1min);
  EXPECT_EQ(time_to_join(1, true, 0.05F), 5min);
  EXPECT_EQ(time_to_join(64, false), 5min);
}

TEST_F(JoinTest, AServerWithTrafficTidiesOneBranchAtATime) {
  Situation situation = sample(0.1F, evenly_over(10));
  const Situation::Target neighbour{servers[1].groups[0], servers[1].id};
  for (uint64_t leaf = 1; leaf < 100; leaf += 2)
    situation.branches.push_back({kFirstGroup, {key(leaf), key(leaf + 1)}, 1, true, neighbour});
  size_t joins = 0;
  for (int round = 0; round < 90; round++) joins += rent_or_buy.decide(situation, 100ms).size();
  EXPECT_EQ(joins, 3U);
}

TEST_F(JoinTest, AHotBranchIsNotJoinedToANeighbourThatItWouldFill) {
  servers.front().load = 1.1F;
  EXPECT_EQ(time_to_join(10, true, 0.2F), 5min);
}

TEST_F(JoinTest, ABranchThatScansPassThroughIsJoinedTheSoonerTheMoreTheyAre) {
  EXPECT_LT(time_to_join(1, true, 0.1F, 0.1F), 300ms);
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_EQ(moves[0].high, Move::End::kJoined);
  EXPECT_LT(time_to_join(20, false, 0.01F, 0.01F), 1s);
}

}  // namespace
}  // namespace roamtree::balance
