// A copy that is behind keeps the rows that have moved on, until their new owner is known to have
// them (control/last_copies.h).
#include "control/orphan_reader.h"
#include "sim/cold_start_story.h"
#include "store/test_disks.h"

namespace roamtree::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// The slice moves to the group `far` while one of the source's servers is down.
class LastCopy : public ColdStart {
 protected:
  void move_without_holder() {
    for (SimulatedServer* server : others) backups.push_back(server->drive);
    holder.cut_power();
    cluster.wait(3s);
    ASSERT_EQ(cluster.move(slice, far), "");
    cluster.wait(2s);
  }
  void restart_own(const std::function<void(replica::Settings&)>& change) {
    for (SimulatedServer* server : own) {
      server->kill();
      change(server->settings.replica);
      server->start();
    }
    ASSERT_EQ(cluster.wait_until_healthy(), "");
  }
  void keep_no_entries() {
    restart_own([](replica::Settings& each) { each.tail_bytes = each.max_catch_up_bytes = 0; });
  }
  void set_target_back() {
    cut_power(others);
    for (size_t i = 0; i < others.size(); i++) others[i]->drive = backups[i];
    start(others);
  }
  void start_holder() {
    holder.start();
    cluster.wait(20s);
  }
  void rescue() {
    const admin::AdminResult rescued = cluster.rescue({{}, /*accept_data_loss=*/true});
    ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
    EXPECT_THAT(rescued.message, Not(HasSubstr("LOST")));
    EXPECT_THAT(rescued.message, HasSubstr("STALE: the " + in_words(slice)));
  }
  void expect_rows_to_be_rescued() {
    rescue();
    expect_every_row();
  }
  void expect_a_copy_only_while_target_is_down() {
    move_without_holder();
    for (SimulatedServer* server : others) server->kill();
    start_holder();
    EXPECT_EQ(holder.status_of(kFirstGroup)->applied, own[1]->status_of(kFirstGroup)->applied);
    EXPECT_EQ(holder.drive.orphans.size(), 1);
    start(others);
    cluster.wait(10s);
    EXPECT_THAT(holder.drive.orphans, IsEmpty());
  }

  SimulatedServer& holder = *own[2];
};

TEST_F(LastCopy, OutlastsTheEndOfItsMove) {
  move_without_holder();
  set_target_back();
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopy, OutlastsPowerCutsWhileItCatchesUp) {
  move_without_holder();
  set_target_back();
  for (Duration life = 50ms; life < 1s; life += 25ms) {
    holder.start();
    cluster.wait(life);
    holder.cut_power();
  }
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopy, OutlastsASnapshotThoughARowIsOnlyInItsLog) {
  keep_no_entries();
  holder.kill();
  holder.settings.replica.checkpoint_age = 1h;
  start_holder();
  put("k020-seat", "alice");
  cluster.wait(1s);
  move_without_holder();
  set_target_back();
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopy, OutlastsItsReplicasMoveToAnotherServer) {
  move_without_holder();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return !names(cluster.listing_of(kFirstGroup), server_id(holder.address())); }, 3min));
  cluster.wait(1min);
  // Its servers have taken on other groups by now, which must not go back.
  const Servers targets = members_of(far);
  cut_power(targets);
  for (SimulatedServer* server : targets) server->drive.stores[far] = backups[0].stores[far];
  start(targets);
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopy, OutlastsDamageElsewhereInItsStore) {
  move_without_holder();
  DamagedSite::rot(holder, "k045");
  set_target_back();
  start_holder();
  expect_rows_to_be_rescued();
  cluster.wait(3s);
  EXPECT_THAT(holder.drive.quarantine, IsEmpty());
}

TEST_F(LastCopy, IsFoundByARescueBeforeItHasCaughtUp) {
  keep_no_entries();
  move_without_holder();
  set_target_back();
  Trap& offers = cluster.intercept(
      [](const Message& message) { return message.replication().has_snapshot_offer(); });
  holder.start();
  cluster.wait(5s);
  rescue();
  offers.disarm();
  expect_every_row();
}

TEST_F(LastCopy, IsFoundInASlotThatAnotherCopyHadAtTheLastRequest) {
  const store::Drive::Store with_slice = holder.drive.stores[kFirstGroup];
  ASSERT_EQ(cluster.move(slice, far), "");
  cluster.wait(2s);
  store::SimulatedTestDisk rig;
  control::OrphanReader reader(rig.disk->quarantine(), cluster.directory().cluster());
  const pb::Route wanted = routing::make_route(slice, {kFirstGroup, 0});
  store::Drive::Store& slot = rig.drive.quarantine[{kFirstGroup, 0}].store;
  slot = holder.drive.stores[kFirstGroup];
  ASSERT_FALSE(reader.read(wanted, 1000, /*newest_copy=*/1).orphan_rows().is_held());
  slot = with_slice;
  EXPECT_TRUE(reader.read(wanted, 1000, /*newest_copy=*/2).orphan_rows().is_held());
}

TEST_F(LastCopy, IsLeftToTheOperatorIfARescueHasGivenItsKeysUp) {
  keep_no_entries();
  move_without_holder();
  set_target_back();
  cluster.wait(5s);
  EXPECT_THAT(cluster.rescue({{}, /*accept_data_loss=*/true}).message, HasSubstr("LOST"));
  cluster.wait(2s);
  start_holder();
  EXPECT_EQ(holder.drive.orphans.count(kFirstGroup), 1);
}

TEST_F(LastCopy, OfAMoveIsKeptOnlyWhileItsTargetIsDown) {
  expect_a_copy_only_while_target_is_down();
}

TEST_F(LastCopy, OfAReplicaIsKeptOnlyWhileTheTargetIsDown) {
  keep_no_entries();
  expect_a_copy_only_while_target_is_down();
}

TEST_F(LastCopy, IsNoneIfTheTargetHasTheKeys) {
  move_without_holder();
  holder.start();
  EXPECT_FALSE(cluster.wait_until([&] { return !holder.drive.orphans.empty(); }, 10s));
  expect_every_row();
}

// The holder's checkpoint has the rows, and its log gives them up.
class LastCopyBeforeAnEndedMove : public LastCopy {
 protected:
  void SetUp() override {
    keep_no_entries();
    holder.kill();
    holder.settings.replica.checkpoint_age = 1h;
    start_holder();
  }
  void move_and_set_target_back() {
    for (SimulatedServer* server : others) backups.push_back(server->drive);
    ASSERT_EQ(cluster.move(slice, far), "");
    cluster.wait(1s);
    holder.cut_power();
    cluster.wait(3s);
    put("k000", "later");
    cluster.wait(2s);
    set_target_back();
  }
};

TEST_F(LastCopyBeforeAnEndedMove, OutlastsASnapshot) {
  move_and_set_target_back();
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopyBeforeAnEndedMove, HasTheRowsThatAreOnlyInItsLog) {
  put("k020-seat", "alice");
  move_and_set_target_back();
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(LastCopyBeforeAnEndedMove, OutlastsDamageElsewhereInItsStore) {
  move_and_set_target_back();
  DamagedSite::rot(holder, "k045");
  start_holder();
  expect_rows_to_be_rescued();
}

// No checkpoint has the ends of the moves, so each home meets them as it replays its log.
class LastCopyOnFullDisks : public LastCopy {
 protected:
  void stop_checkpoints() {
    kill_all();
    for (SimulatedServer& server : servers) server.settings.replica.checkpoint_age = 1h;
    start_all();
    ASSERT_EQ(cluster.wait_until_healthy(), "");
  }
  void expect_reads_after_a_restart() {
    for (SimulatedServer& server : servers) server.set_disk_behaviour({.capacity_bytes = 100});
    kill_all();
    start_all();
    for (const auto& [key, value] : rows) ASSERT_EQ(alice.get(key).value, value) << key;
    for (SimulatedServer& server : servers) server.set_disk_behaviour({});
    expect_every_row();
    for (SimulatedServer& server : servers) EXPECT_THAT(server.drive.orphans, IsEmpty());
  }
};

TEST_F(LastCopyOnFullDisks, KeepsNoHomeWaitingForItself) {
  stop_checkpoints();
  move_and_sell({far, kFirstGroup});
  expect_reads_after_a_restart();
}

TEST_F(LastCopyOnFullDisks, KeepsNoTwoHomesWaitingForEachOther) {
  const KeyRange other{"k030", "k031"};
  ASSERT_EQ(cluster.move(other, far), "");
  stop_checkpoints();
  move_and_sell({far});
  ASSERT_EQ(cluster.move(other, kFirstGroup), "");
  cluster.wait(1s);
  expect_reads_after_a_restart();
}

// The holder's disk would take a checkpoint, but has no room for an orphan.
class DeferredCopy : public LastCopy {
 protected:
  void SetUp() override {
    move_without_holder();
    set_target_back();
    holder.set_disk_behaviour({.nearly_full = true});
    start_holder();
    ASSERT_EQ(holder.status_of(kFirstGroup)->applied, own[1]->status_of(kFirstGroup)->applied);
    ASSERT_THAT(holder.drive.orphans, IsEmpty());
  }
};

TEST_F(DeferredCopy, OutlastsAPowerCut) {
  holder.cut_power();
  holder.set_disk_behaviour({});
  start_holder();
  expect_rows_to_be_rescued();
}

TEST_F(DeferredCopy, IsWrittenOnceThereIsRoom) {
  holder.set_disk_behaviour({});
  cluster.wait(5s);
  EXPECT_EQ(holder.drive.orphans.count(kFirstGroup), 1);
  EXPECT_EQ(holder.drive.stores[kFirstGroup].checkpoint.node_count,
            own[1]->drive.stores[kFirstGroup].checkpoint.node_count);
  expect_rows_to_be_rescued();
}

TEST_F(DeferredCopy, IsAwaitedByARescue) {
  const admin::AdminResult early = cluster.rescue({{}, /*accept_data_loss=*/true});
  EXPECT_NE(early.outcome, Outcome::kDone);
  EXPECT_THAT(early.message, HasSubstr("too little room"));
  holder.set_disk_behaviour({});
  expect_rows_to_be_rescued();
}

TEST_F(DeferredCopy, OutlastsItsReplicasMoveToAnotherServer) {
  holder.host().pause();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return !names(cluster.listing_of(kFirstGroup), server_id(holder.address())); }, 3min));
  cluster.wait(1min);
  holder.host().resume();
  cluster.wait(20s);
  EXPECT_TRUE(holder.drive.stores.contains(kFirstGroup));
}

}  // namespace
}  // namespace roamtree::sim
