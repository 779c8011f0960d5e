// Salvages of three copies with three checkpoints, whose disks have dropped some writes and spoilt
// others. A copy that has lost a leaf cannot tell from its digest that another is old.
#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

enum Flaw { kOld, kLost };

struct FlawedLeaf {
  size_t server;
  std::string key;
  Flaw flaw;
};

// The first server has the earliest checkpoint. Only the leaf of k010 changes between them.
// Only the rows below `end` count.
bool is_every_row_rescued(const std::vector<FlawedLeaf>& leaves, const std::string& end = "l") {
  DamagedSite site(Site::settings_for(/*seed=*/1, 500ms));
  site.fill(120, "100");
  const store::Drive::Store before = site.servers[0].drive.stores[kFirstGroup];
  for (const char* key : {"k010", "k035", "k060", "k085", "k119"}) site.put(key, "500");
  for (int turn = 0; SimulatedServer & server : site.servers) {
    site.cluster.wait(2s);
    server.kill();
    server.settings.replica.checkpoint_age = 1h;
    server.start();
    EXPECT_EQ(site.cluster.wait_until_healthy(), "");
    site.put("k000", std::to_string(200 + turn++));
  }
  site.alice.host().post([&] {
    site.alice.engine().atomic(
        {AtomicStep::add("k035", -60, {.min = 0}), AtomicStep::add("k085", 60)}, {},
        [](const Result& result) { EXPECT_TRUE(result.ok()); });
  });
  site.rows["k035"] = "440";
  site.rows["k085"] = "560";
  site.cluster.wait(1s);
  site.kill_all();
  for (const FlawedLeaf& leaf : leaves) {
    store::Drive::Store& store = site.servers[leaf.server].drive.stores[kFirstGroup];
    store.rotten = NodeId{1};
    for (const auto& [id, old] : before.nodes) {
      if (!old->is_leaf() || !old->find(leaf.key)) continue;
      store.nodes[id] = old;
      if (leaf.flaw == kLost) store.nodes.erase(id);
    }
  }
  site.start_all();
  const admin::AdminResult rescued = site.rescue();
  EXPECT_EQ(rescued.outcome, Outcome::kDone);
  site.forget({end, ""});
  const bool are_right = std::ranges::all_of(
      site.rows, [&](const auto& row) { return site.alice.get(row.first).value == row.second; });
  if (!are_right) {
    EXPECT_THAT(rescued.message, testing::HasSubstr("STALE: the keys from \"\" to"));
  }
  return are_right;
}

TEST(OldLeaves, AreFoundInEveryCopyBeforeAnyLendsRows) {
  EXPECT_TRUE(is_every_row_rescued({{0, "k010", kLost},
                                    {2, "k010", kLost},
                                    {1, "k035", kOld},
                                    {0, "k085", kOld},
                                    {2, "k085", kOld}}));
}

TEST(OldLeaves, InAnEarlyCheckpointAreNotPreferredToALaterCopy) {
  EXPECT_TRUE(is_every_row_rescued(
      {{0, "k010", kOld}, {2, "k010", kLost}, {0, "k060", kLost}, {1, "k085", kOld}}));
}

TEST(OldLeaves, DoNotKeepALaterCopyFromLendingItsOthers) {
  EXPECT_TRUE(is_every_row_rescued({{2, "k035", kOld}, {0, "k085", kOld}, {1, "k085", kLost}}));
}

TEST(OldLeaves, AreFoundThoughAllEarlierCopiesHaveThem) {
  EXPECT_TRUE(is_every_row_rescued({{0, "k010", kOld},
                                    {1, "k010", kOld},
                                    {0, "k060", kLost},
                                    {1, "k060", kLost},
                                    {2, "k085", kOld},
                                    {0, "k119", kOld},
                                    {1, "k119", kOld}}));
}

// No copy has the last leaf as it should be, but the third has that of k010.
TEST(OldLeaves, KnownIssueAreFoundThoughTheLaterCopyHasOneThatNobodyCanShow) {
  const std::vector<FlawedLeaf> leaves = {{0, "k010", kOld},
                                          {1, "k010", kOld},
                                          {0, "k119", kLost},
                                          {1, "k119", kLost},
                                          {2, "k119", kOld}};
  EXPECT_KNOWN_ISSUE("F44", is_every_row_rescued(leaves, /*end=*/"k100"));
}

}  // namespace
}  // namespace roamtree::sim
