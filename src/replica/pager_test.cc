#include "replica/pager.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <deque>

#include "replica/test_machine.h"

namespace roamtree::replica {
namespace {

constexpr NodeId kA{1};
constexpr NodeId kB{2};
constexpr NodeId kC{3};

// Reads at once, and answers when the test says so.
class ManualStore final : public store::NodeStore {
 public:
  void read(std::vector<NodeId> ids,
            store::Done<store::Result<std::vector<tree::NodeRef>>> done) override {
    std::vector<tree::NodeRef> found;
    for (const NodeId id : ids) found.push_back(nodes[id]);
    answers.emplace_back([found, done = std::move(done)]() mutable { done(found); });
  }
  tree::NodeRef read_at_once(NodeId id) override { return cached ? nodes[id] : tree::NodeRef(); }
  void scrub(size_t /*bytes*/, store::Done<store::Result<store::ScrubStep>> /*done*/) override {}
  void checkpoint(store::Changes changes,
                  store::Done<store::Result<store::Checkpoint>> /*done*/) override {
    for (auto& [id, node] : changes.written) nodes[id] = node;
    for (const NodeId id : changes.freed) nodes.erase(id);
  }
  std::unique_ptr<store::CopyReader> read_copy(
      store::Done<store::Result<store::Checkpoint>> /*done*/) override {
    return nullptr;
  }
  std::unique_ptr<store::CopyWriter> write_copy() override { return nullptr; }
  std::unique_ptr<store::Spool> make_spool() override { return nullptr; }

  void answer_oldest() {
    answers.front()();
    answers.pop_front();
  }

  std::map<NodeId, tree::NodeRef> nodes;
  std::deque<store::Task> answers;
  bool cached = false;
};

void change_in_place(Pager& pager, NodeId id, std::string_view value) {
  const tree::Node& leaf = *pager.get(id);
  const std::string key = leaf.key_at(0);
  pager.commit({.in_place = {{id, leaf.version() + 1, {0, true, tree::Row{key, value}}}}});
}

// Three nodes on the disk, and a cache with no room.
class PagerTest : public ::testing::Test {
 protected:
  PagerTest() {
    for (const NodeId id : {kA, kB, kC}) write(id, "old");
    checkpoint();
    end_turns();
  }

  void write(NodeId id, std::string_view value) {
    pager.commit({.written = {node_holding(id, value)}});
  }
  std::string_view value_of(NodeId id) {
    const tree::Node* node = pager.get(id);
    return node != nullptr ? node->value_at(0) : "missing";
  }
  void checkpoint() {
    store.checkpoint(pager.freeze(), nullptr);
    pager.checkpointed();
  }
  void end_turns() {
    pager.start_loads(now);
    for (int turn = 0; turn < 3; ++turn) cache.end_turn(now);
  }

  Instant now{};
  NodeCache cache{0};
  ManualStore store;
  store::Status error;
  Pager pager{cache, store, {}, [this](const store::Status& status) { error = status; }};
};

TEST_F(PagerTest, ACheckpointThatIsBegunAfreshLosesNoChangeAndWritesNothingThatWasFreed) {
  constexpr NodeId kNew{4};
  constexpr NodeId kShortLived{5};
  for (const NodeId id : {kA, kB, kShortLived}) write(id, "first");
  pager.commit({.freed = {kC}});
  pager.freeze();
  write(kB, "second");
  pager.thaw();
  write(kNew, "third");
  pager.commit({.freed = {kShortLived}});

  const store::Changes changes = pager.freeze();
  EXPECT_EQ(changes.written.size(), 3);
  store.checkpoint(changes, nullptr);
  pager.checkpointed();
  EXPECT_EQ(pager.dirty_bytes(), 0);
  ASSERT_EQ(store.nodes.size(), 3);
  EXPECT_EQ(store.nodes.at(kA)->value_at(0), "first");
  EXPECT_EQ(store.nodes.at(kB)->value_at(0), "second");
  EXPECT_EQ(store.nodes.at(kNew)->value_at(0), "third");
}

TEST_F(PagerTest, ACacheThatFingerprintsHelpToFillReadsAtOnce) {
  NodeCache shared(64 << 10);
  shared.set_stored_nodes(500);
  Pager large(shared, store, {}, nullptr);
  for (uint64_t id = 1; id <= 500; ++id) large.commit({.written = {node_holding(NodeId{id}, "v")}});
  store.checkpoint(large.freeze(), nullptr);
  large.checkpointed();
  shared.end_turn(now);
  ASSERT_EQ(large.peek(kA), nullptr);
  store.cached = true;
  EXPECT_NE(large.get(kA), nullptr);
}

TEST_F(PagerTest, ANodeChangedDuringItsCheckpointStaysUntilTheNext) {
  write(kA, "frozen");
  store.checkpoint(pager.freeze(), nullptr);
  write(kA, "newer");
  pager.checkpointed();
  end_turns();
  EXPECT_EQ(value_of(kA), "newer");

  checkpoint();
  end_turns();
  EXPECT_EQ(cache.dirty_bytes() + cache.clean_bytes(), 0);
  EXPECT_EQ(store.nodes[kA]->value_at(0), "newer");
}

TEST_F(PagerTest, ALeafIsChangedInPlaceUnlessACheckpointHoldsIt) {
  write(kA, "first");
  change_in_place(pager, kA, "frozen");
  const tree::Node* leaf = pager.get(kA);
  change_in_place(pager, kA, "FROZEN");
  EXPECT_EQ(pager.get(kA), leaf);

  const store::Changes in_flight = pager.freeze();
  change_in_place(pager, kA, "newer");
  EXPECT_EQ(tree::Node::parse(in_flight.written.at(0).second->bytes())->value_at(0), "FROZEN");
  pager.checkpointed();
  end_turns();
  EXPECT_EQ(value_of(kA), "newer");
  checkpoint();
  end_turns();
  EXPECT_EQ(cache.dirty_bytes() + cache.clean_bytes(), 0);
  EXPECT_EQ(store.nodes[kA]->value_at(0), "newer");
}

TEST_F(PagerTest, ALeafThatHasShrunkCountsForTheMemoryThatItKeeps) {
  write(kA, std::string(4000, 'v'));
  change_in_place(pager, kA, "v");
  const size_t allocated = malloc_usable_size(const_cast<tree::Node*>(pager.get(kA)));
  EXPECT_GT(cache.dirty_bytes(), allocated / 2);
  checkpoint();
  EXPECT_GT(cache.clean_bytes(), allocated / 2);
  end_turns();
  EXPECT_EQ(cache.dirty_bytes() + cache.clean_bytes(), 0);
}

TEST_F(PagerTest, TheDigestCoversChangesInPlaceWheneverItsChecksumsAreTaken) {
  const auto digest_after = [&](std::string_view last_value, bool is_asked_often) {
    Pager other{cache, store, {}, nullptr};
    const auto step = [&] { return is_asked_often ? other.digest() : 0; };
    for (const NodeId id : {kA, kB, kC}) other.commit({.written = {node_holding(id, "old")}});
    for (const std::string_view value : {std::string_view("one"), last_value}) {
      for (const NodeId id : {kA, kB, kC}) change_in_place(other, id, id == kC ? value : "two");
      step();
    }
    other.commit({.written = {node_holding(kA, "rewritten")}, .freed = {kB}});
    return other.digest();
  };
  EXPECT_EQ(digest_after("two", false), digest_after("two", true));
  EXPECT_NE(digest_after("two", false), digest_after("too", false));
}

// A checksum that is put off is taken at the checkpoint, however many leaves are dirty.
TEST_F(PagerTest, ACheckpointHasTheDigestOfLeavesThatWereChangedOften) {
  const auto digest_of = [&](uint64_t leaves, bool is_asked_often) {
    Pager other{cache, store, {}, nullptr};
    for (uint64_t id = 1; id <= leaves; ++id) {
      other.commit({.written = {node_holding(NodeId{id}, "old")}});
    }
    for (const std::string_view value : {"one", "two", "six", "ten"}) {
      for (uint64_t id = 1; id <= leaves; ++id) change_in_place(other, NodeId{id}, value);
      if (is_asked_often) other.digest();
      if (value != "two") continue;
      other.freeze();
      other.checkpointed();
    }
    other.freeze();
    return other.digest();
  };
  for (const uint64_t leaves : {100, 10'000}) {
    EXPECT_EQ(digest_of(leaves, false), digest_of(leaves, true));
  }
}

TEST_F(PagerTest, AFrozenNodeStaysUntilItsCheckpointIsDone) {
  write(kA, "frozen");
  const store::Changes in_flight = pager.freeze();
  end_turns();
  EXPECT_EQ(value_of(kA), "frozen");
}

TEST_F(PagerTest, ANodeInThePageCacheNeedsNoLoadUnlessTheStoreIsBeingReplaced) {
  store.cached = true;
  EXPECT_EQ(value_of(kA), "old");
  end_turns();
  EXPECT_TRUE(store.answers.empty());
  EXPECT_EQ(cache.clean_bytes(), 0);

  pager.suspend();
  EXPECT_EQ(value_of(kA), "missing");
}

TEST_F(PagerTest, ALoadOvertakenByACommitIsIgnored) {
  ASSERT_EQ(value_of(kA), "missing");
  end_turns();
  write(kA, "new");
  store.answer_oldest();
  EXPECT_EQ(value_of(kA), "new");
}

TEST_F(PagerTest, AnOperationGathersItsNodesThoughNoneFitsInTheCache) {
  const auto has_all = [&] { return pager.get(kA) && pager.get(kB) && pager.get(kC); };
  for (int load = 0; load < 3; ++load) {
    ASSERT_FALSE(has_all());
    end_turns();
    store.answer_oldest();
  }
  EXPECT_TRUE(has_all());
  EXPECT_EQ(pager.loads_completed(), 3);
  end_turns();
  EXPECT_EQ(cache.clean_bytes(), 0);
}

TEST_F(PagerTest, SoDoesOneThatGivesUpBeforeEachLoadIsDone) {
  const auto has_all = [&] { return pager.get(kA) && pager.get(kB) && pager.get(kC); };
  for (int load = 0; load < 3; ++load) {
    ASSERT_FALSE(has_all());
    pager.note_abandoned_wait();
    end_turns();
    store.answer_oldest();
    now += 100ms;
    end_turns();
  }
  EXPECT_TRUE(has_all());
  now += 1min;
  end_turns();
  EXPECT_EQ(cache.clean_bytes(), 0);
}

TEST_F(PagerTest, ALoadThatOverlapsAnInstallationIsMadeAgain) {
  store.nodes[kA] = node_holding(kA, "from a snapshot that then failed");
  ASSERT_EQ(value_of(kA), "missing");
  end_turns();
  pager.suspend();
  store.answer_oldest();
  end_turns();
  EXPECT_TRUE(store.answers.empty());

  store.nodes[kA] = node_holding(kA, "old");
  pager.resume();
  end_turns();
  store.answer_oldest();
  EXPECT_EQ(value_of(kA), "old");
}

TEST_F(PagerTest, ANodeThatTheStoreLacksIsDamageUnlessItWasFreed) {
  store.nodes.clear();
  ASSERT_EQ(value_of(kA), "missing");
  end_turns();
  pager.commit({.freed = {kA}});
  store.answer_oldest();
  EXPECT_TRUE(error.ok());

  ASSERT_EQ(value_of(kB), "missing");
  end_turns();
  store.answer_oldest();
  EXPECT_EQ(error.code, store::Status::kDamaged);
}

TEST_F(PagerTest, CountsNodesAndDigestsChangesWithoutReadingAny) {
  Pager other(cache, store, pager.node_totals(), nullptr);
  const tree::Changes changes{.written = {node_holding(kA, "new"), node_holding(NodeId{4}, "new")},
                              .freed = {kB, kC}};
  pager.commit(changes);
  EXPECT_EQ(pager.node_count(), 2);
  EXPECT_NE(pager.digest(), other.digest());
  other.commit(changes);
  EXPECT_EQ(pager.digest(), other.digest());
  write(kA, "this");
  other.commit({.written = {node_holding(kA, "that")}});
  EXPECT_NE(pager.digest(), other.digest());
}

TEST_F(PagerTest, GroupsShareOneBoundAndTheNodeInUseStays) {
  write(kA, "old");
  NodeCache roomy(2 * cache.dirty_bytes());
  Pager busy(roomy, store, {}, nullptr);
  Pager sweeping(roomy, store, {}, nullptr);
  const auto add_clean_node = [](Pager& to, NodeId id) {
    to.commit({.written = {node_holding(id, "old")}});
    to.freeze();
    to.checkpointed();
  };
  add_clean_node(busy, kA);
  roomy.end_turn(now);
  for (uint64_t id = 10; id < 20; ++id) {
    ASSERT_NE(busy.get(kA), nullptr);
    add_clean_node(sweeping, NodeId{id});
    roomy.end_turn(now);
    EXPECT_EQ(roomy.clean_bytes(), 2 * cache.dirty_bytes());
  }
}

// A full cache of a thousand pages, over a store of many more.
class FullCacheTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kFirstCold = 10'000;

  FullCacheTest() {
    store.cached = true;
    for (uint64_t id = 1; id < 3 * kFirstCold; ++id) {
      store.nodes[NodeId{id}] = node_holding(NodeId{id}, std::string(3900, 'v'));
    }
    scan(1500);
  }

  // Returns how many of the nodes were in memory. Each is used in two turns, as a write's leaf is.
  uint64_t use(uint64_t first, uint64_t count) {
    uint64_t hits = 0;
    for (uint64_t id = first; id < first + count; ++id) {
      hits += pager.peek(NodeId{id}) != nullptr ? 1 : 0;
      for (int turn = 0; turn < 2; ++turn) {
        pager.get(NodeId{id});
        pager.start_loads({});
        while (!store.answers.empty()) store.answer_oldest();
        cache.end_turn({});
      }
    }
    return hits;
  }
  void scan(uint64_t count) { use(std::exchange(next_cold, next_cold + count), count); }

  NodeCache cache{1000 * tree::kPageBytes};
  ManualStore store;
  Pager pager{cache, store, {}, nullptr};
  uint64_t next_cold = kFirstCold;
};

TEST_F(FullCacheTest, AScanOfColdNodesPushesNoHotOneOut) {
  for (int pass = 0; pass < 8; ++pass) use(1, 500);
  ASSERT_EQ(use(1, 500), 500);
  scan(10'000);
  EXPECT_EQ(use(1, 500), 500);
  EXPECT_LE(cache.clean_bytes(), 1000 * tree::kPageBytes);
}

TEST_F(FullCacheTest, NodesThatBecomeHotTakeThePlaceOfThoseThatWere) {
  for (const uint64_t first : {1, 1001, 2001}) {
    for (int pass = 0; pass < 6; ++pass) {
      use(first, 600);
      scan(200);
    }
    EXPECT_GT(use(first, 600), 540);
  }
}

}  // namespace
}  // namespace roamtree::replica
