// A wrong hint fails nothing, so only this notices if the checker is back to guessing.
#include "sim/write_trace.h"

#include <gmock/gmock.h>

#include "sim/testing.h"

namespace roamtree::sim {
namespace {

using check::Call;
using check::CallStep;
using check::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

class WriteTraceTest : public testing::Test {
 protected:
  void SetUp() override { found(cluster); }

  // Makes a call whose answer is lost. Returns which of the test's keys it is said to have written.
  std::vector<std::string> keys_written_by(Call call) {
    Trap& replies =
        cluster.intercept([&](const Message& m) { return m.to == alice.host().address(); });
    EXPECT_EQ(alice.call(std::move(call), 1s).outcome, Outcome::kUnknown);
    replies.disarm();
    const Call made = cluster.history().calls.back();
    cluster.wait(5s);
    std::vector<std::string> keys;
    for (const char* key : {"k1", "k2", "k3", "k4", "k5"}) {
      for (const check::Effect& effect : made.effects.value()) {
        EXPECT_GT(effect.at, made.start);
        if (effect.keys.contains(key)) keys.emplace_back(key);
      }
    }
    return keys;
  }

  Cluster cluster{{.servers = 3}};
  SimulatedClient& alice = cluster.add_client(Policy::kRoute);
};

TEST_F(WriteTraceTest, NamesTheKeysThatEachUnknownWriteChanged) {
  ASSERT_TRUE(alice.put("k1", "first").ok());
  EXPECT_THAT(keys_written_by({.kind = Kind::kPut, .key = "k1", .value = "a"}), ElementsAre("k1"));
  EXPECT_THAT(keys_written_by({.kind = Kind::kInsert, .key = "k1", .value = "b"}), IsEmpty());
  EXPECT_THAT(keys_written_by({.kind = Kind::kAtomic,
                               .steps = {{CallStep::kGet, "k1"}, {CallStep::kPut, "k2", "c"}}}),
              ElementsAre("k2"));
  EXPECT_THAT(
      keys_written_by(
          {.kind = Kind::kClaim, .value = "d", .spans = {{"k", "1", "5"}}, .run_length = 2}),
      ElementsAre("k3", "k4"));
  EXPECT_THAT(
      keys_written_by({.kind = Kind::kTake, .scan = {.from = "k2", .to = "k9", .limit = 2}}),
      ElementsAre("k2", "k3"));
  EXPECT_THAT(keys_written_by({.kind = Kind::kLoad, .rows = {{"k2", "e"}, {"k5", "f"}}}),
              ElementsAre("k2", "k5"));
  EXPECT_THAT(keys_written_by({.kind = Kind::kDeleteRange, .scan = {.from = "k4", .to = "k9"}}),
              ElementsAre("k4", "k5"));
  expect_all_to_be_well(cluster);
}

}  // namespace
}  // namespace roamtree::sim
