// What a server keeps in memory for the data on its disk (journal/fingerprints-outgrow-memory.md).
#include "base/known_issue.h"
#include "sim/damage_story.h"

namespace roamtree::sim {
namespace {

TEST(MemoryBudget, HoldsTheFingerprintsOfAllThatAServerStores) {
  // A node's ID, checksum, size and page.
  constexpr size_t kLeastBytesPerFingerprint = 24;
  ClusterSettings settings = Site::settings_for(1, 500ms);
  settings.server.replica.cache_bytes = 16 << 10;
  Site site(settings);
  bool was_refused = false;
  for (int row = 0; row < 2000 && !was_refused; row++) {
    was_refused = !site.alice.put(fmt::format("k{:04}", row), std::string(100, 'v')).ok();
  }
  site.cluster.wait(2s);
  size_t nodes = 0;
  for (const auto& [group, store] : site.servers[0].drive.stores) nodes += store.nodes.size();
  ASSERT_GT(nodes, 0);
  EXPECT_KNOWN_ISSUE("fingerprints-outgrow-memory",
                     nodes * kLeastBytesPerFingerprint <= settings.server.replica.cache_bytes);
}

}  // namespace
}  // namespace roamtree::sim
