#include "group/intents.h"

#include <gtest/gtest.h>

namespace roamtree::group {
namespace {

TEST(Intents, AReadThatWaitsForAPinWaitsForItsReplacementToo) {
  pb::Pin pin;
  pin.set_key("seat");
  pin.set_intent(1);
  pin.set_is_exclusive(true);
  Intents intents;
  intents.add(std::make_unique<pb::Pin>(pin));
  const uint64_t seen = intents.arrivals();
  pin.set_intent(2);
  intents.replace_pin(1, std::make_unique<pb::Pin>(pin));
  EXPECT_TRUE(intents.blocks("s", "t", Access::kRead, seen));
  EXPECT_TRUE(intents.blocks_despite(1, "seat", Access::kRead));
  EXPECT_FALSE(intents.blocks_despite(2, "seat", Access::kWrite));
}

TEST(Intents, APinThatReusesAnothersMemoryKeepsNothingOfIt) {
  Intents intents;
  std::unique_ptr<pb::Pin> pin = intents.make_pin();
  pin->set_key("seat");
  pin->set_value("sold");
  pin->mutable_attempt()->set_deciding_key("order");
  intents.add(std::move(pin));
  intents.remove_pin("seat", 0);
  pin = intents.make_pin();
  EXPECT_EQ(pin->attempt().ByteSizeLong(), 0);
  pin->clear_attempt();
  EXPECT_EQ(pin->ByteSizeLong(), 0);
}

// Replicas must make the same checkpoints and slices.
TEST(Intents, CommitRecordsAreExportedInOrderAndForgottenByKey) {
  Intents intents;
  for (uint64_t attempt = 100; attempt > 0; attempt--) {
    pb::CommitRecord commit;
    commit.set_deciding_key(attempt > 50 ? "b" : "a");
    commit.set_attempt(attempt);
    commit.add_intents()->set_name(attempt + 1);
    intents.add(commit);
  }
  pb::IntentTable table;
  intents.export_to(table, {});
  ASSERT_EQ(table.commits_size(), 100);
  for (int place = 0; place < 100; place++) {
    EXPECT_EQ(table.commits(place).intents(0).name(), place + 2);
  }
  intents.forget({"a", "b"});
  EXPECT_EQ(intents.commit_count(), 50);
  EXPECT_EQ(intents.find_commit("a", 51), nullptr);
  EXPECT_NE(intents.find_commit("b", 51), nullptr);
}

}  // namespace
}  // namespace roamtree::group
