#include "balance/stall_detector.h"

#include <gtest/gtest.h>

#include "balance/testing.h"

namespace roamtree::balance {
namespace {

// Every server reports, and every group commits an entry in each period.
class StallDetectorTest : public testing::Test {
 protected:
  using Script = std::function<void(GroupId, pb::MemberProgress&)>;

  // The script changes what leaders say of the members, who are otherwise caught up.
  void run_for(Duration length, const Script& script) {
    for (const Instant end = now + length; now < end;) {
      now += settings.report_period;
      committed++;
      for (const pb::Directory::Server& server : directory.servers()) {
        if (server_id(server.address()) != silent)
          cluster_view->hear(report_of(server, script), directory, now);
      }
      cluster_view->advance(directory, now);
      detector->update(directory);
    }
  }

  pb::Report report_of(const pb::Directory::Server& server, const Script& script) const {
    pb::Report report;
    *report.mutable_server() = server;
    for (const pb::Directory::Group& group : directory.groups()) {
      if (PeerId{group.members(0)} != server_id(server.address())) continue;
      pb::ReplicaReport& led = *report.add_groups();
      led.set_group(group.id());
      for (const uint64_t member : group.members()) {
        pb::MemberProgress& progress = *led.add_progress();
        progress.set_server(member);
        progress.set_caught_up(true);
        progress.set_match(committed);
        script(GroupId{group.id()}, progress);
      }
    }
    return report;
  }

  // The victim stores nothing of the first group's log, and has this much of a snapshot.
  Script victim_at(std::function<uint64_t()> chunks) const {
    return [this, chunks](GroupId group, pb::MemberProgress& progress) {
      if (group != kFirstGroup || PeerId{progress.server()} != victim) return;
      progress.set_caught_up(false);
      progress.set_match(0);
      progress.set_stored_chunks(chunks());
    };
  }

  // The new planner is told these, in this order.
  void change_planner(const std::vector<pb::Stalls>& told) {
    cluster_view.emplace(settings, now);
    detector.emplace(settings, *cluster_view);
    for (const pb::Stalls& stalls : told) detector->inherit(stalls, directory, now);
  }

  static pb::Directory founded() {
    pb::Directory directory = found_cluster(1, make_servers(6), 4);
    for (pb::Directory::Group& group : *directory.mutable_groups()) group.set_founded(true);
    return directory;
  }

  Settings settings;
  Instant now{1h};
  uint64_t committed = 0;
  pb::Directory directory = founded();
  const PeerId victim{find_group(directory, kFirstGroup)->members(2)};
  PeerId silent = kNobody;
  std::optional<ClusterView> cluster_view{std::in_place, settings, now};
  std::optional<StallDetector> detector{std::in_place, settings, *cluster_view};
};

TEST_F(StallDetectorTest, GivesUpOnlyTheReplicaOfAServerThatGetsOnElsewhere) {
  run_for(29s, victim_at([] { return 0; }));
  EXPECT_FALSE(detector->is_on_probation(victim));
  run_for(2s, victim_at([] { return 0; }));
  for (const pb::Directory::Group& group : directory.groups()) {
    const GroupId id{group.id()};
    EXPECT_EQ(detector->must_replace(id, victim), id == kFirstGroup);
  }
}

TEST_F(StallDetectorTest, ToleratesACopyThatBeginsAgainButNotForEver) {
  const Script copying_for_a_minute = victim_at([this] { return committed % 300; });
  run_for(4min, copying_for_a_minute);
  EXPECT_FALSE(detector->is_on_probation(victim));
  run_for(2min, copying_for_a_minute);
  EXPECT_TRUE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, GivesAServerThatWasAwayTimeToCatchUp) {
  silent = victim;
  run_for(2min, victim_at([] { return 0; }));
  silent = kNobody;
  run_for(5s, victim_at([] { return 0; }));
  EXPECT_FALSE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, PutsNoServerOnProbationForDyingHoweverShortTheWait) {
  settings.repair_after = 2s;
  run_for(5s, [](GroupId, pb::MemberProgress&) {});
  silent = victim;
  run_for(10s, victim_at([] { return 0; }));
  silent = kNobody;
  run_for(400ms, victim_at([] { return 0; }));
  EXPECT_FALSE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, HoldsNothingAgainstAMemberOfAGroupThatNobodyLeads) {
  run_for(31s, victim_at([] { return 0; }));
  silent = PeerId{find_group(directory, kFirstGroup)->members(0)};
  run_for(6min, victim_at([] { return 0; }));
  EXPECT_FALSE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, WaitsTenTimesAsLongWhileManyServersStall) {
  const Script last_members_stall = [this](GroupId group, pb::MemberProgress& progress) {
    if (progress.server() != find_group(directory, group)->members(2)) return;
    progress.set_caught_up(false);
    progress.set_match(0);
  };
  run_for(299s, last_members_stall);
  EXPECT_FALSE(detector->must_replace(kFirstGroup, victim));
  run_for(2s, last_members_stall);
  EXPECT_TRUE(detector->must_replace(kFirstGroup, victim));
}

TEST_F(StallDetectorTest, ANewPlannerCarriesOnTheCountAndTheProbation) {
  for (int planner = 0; planner < 14; planner++) {
    run_for(2s, victim_at([] { return 0; }));
    EXPECT_FALSE(detector->is_on_probation(victim));
    change_planner({detector->describe()});
  }
  run_for(3s, victim_at([] { return 0; }));
  EXPECT_TRUE(detector->must_replace(kFirstGroup, victim));

  change_planner({detector->describe()});
  run_for(4min, [](GroupId, pb::MemberProgress&) {});
  EXPECT_TRUE(detector->is_on_probation(victim));
  run_for(61s, [](GroupId, pb::MemberProgress&) {});
  EXPECT_TRUE(detector->describe().servers().empty());
}

TEST_F(StallDetectorTest, PassesAVerdictOnBeforeActingOnIt) {
  pb::Stalls told;
  for (int period = 0; period < 200 && !detector->must_replace(kFirstGroup, victim); period++) {
    told = detector->describe();
    run_for(settings.report_period, victim_at([] { return 0; }));
  }
  ASSERT_TRUE(detector->must_replace(kFirstGroup, victim));
  change_planner({told});
  EXPECT_TRUE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, ANewPlannerInfersAVerdictThatWasActedOnButNotPassedOn) {
  const GroupId idle = kTopGroup;
  const Script hung = [this, stored = committed + 1](GroupId, pb::MemberProgress& progress) {
    if (PeerId{progress.server()} != victim) return;
    progress.set_caught_up(false);
    progress.set_match(stored);
  };
  run_for(5s, hung);
  const pb::Stalls early = detector->describe();
  run_for(24s, hung);
  const pb::Stalls late = detector->describe();
  change_planner({late});
  EXPECT_FALSE(detector->is_on_probation(victim));

  directory.mutable_groups(1)->mutable_members()->RemoveLast();
  change_planner({late});
  EXPECT_TRUE(detector->must_replace(idle, victim));
  // That replica must have been moved for another reason.
  change_planner({early});
  EXPECT_FALSE(detector->is_on_probation(victim));
}

TEST_F(StallDetectorTest, ANewPlannerHoldsNoStallAgainstAServerThatHasRecovered) {
  run_for(29'800ms, victim_at([] { return 0; }));
  pb::Stalls old = detector->describe();
  old.set_age_ms(10'000);
  // The stall has ended unseen, and a new leader at first knows nothing of the member.
  change_planner({old});
  run_for(600ms, victim_at([] { return 0; }));
  run_for(2s, [](GroupId, pb::MemberProgress&) {});
  EXPECT_FALSE(detector->is_on_probation(victim));

  // A member of group 0 that was cut off tells of it during a later one.
  for (const auto& told : {std::vector{old, pb::Stalls()}, std::vector{pb::Stalls(), old}}) {
    change_planner(told);
    run_for(20s, victim_at([] { return 0; }));
    EXPECT_FALSE(detector->is_on_probation(victim));
  }
}

}  // namespace
}  // namespace roamtree::balance
