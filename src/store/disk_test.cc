// What every Disk promises, tested on the real one and on the simulated one alike.
#include "store/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/log.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

using testing::ElementsAre;

constexpr GroupId kOtherGroup{20};

Changes first_nodes(uint64_t count, uint64_t version, std::string blob = {}) {
  Changes changes{.blob = std::move(blob)};
  for (uint64_t id = 1; id <= count; ++id) {
    changes.written.emplace_back(NodeId{id}, make_node(id, version));
  }
  return changes;
}

// Longer than two chunks, and with no two parts alike.
std::string long_blob() {
  std::string blob;
  while (blob.size() < 50'000) blob += std::to_string(blob.size());
  return blob;
}

class AnyDisk : public testing::TestWithParam<std::string> {
 protected:
  AnyDisk() {
    if (GetParam() == "simulated") {
      rig = std::make_unique<SimulatedTestDisk>();
    } else {
      auto real = std::make_unique<RealTestDisk>(DirectorySettings{.first_map_bytes = 2 << 20});
      real->use(GetParam() == "pages" ? Format::kPages : Format::kLmdb);
      rig = std::move(real);
    }
    EXPECT_TRUE(rig->open(store).ok());
  }

  Checkpoint restart() {
    store.reset();
    rig->restart();
    const Result<Checkpoint> opened = rig->open(store);
    EXPECT_EQ(opened.status.sentence, "");
    return opened.value;
  }

  uint64_t version_of(uint64_t id) {
    const tree::NodeRef node = rig->read(*store, {NodeId{id}}).value.at(0);
    return node ? node->version() : 0;
  }

  // Of another group's store, with 50 nodes at version 9.
  std::vector<std::string> chunks_of_a_copy() {
    std::unique_ptr<NodeStore> source;
    rig->open(source, kOtherGroup);
    rig->checkpoint(*source, first_nodes(50, 9, long_blob()));
    std::unique_ptr<CopyReader> reader;
    rig->begin_copy(*source, reader);
    return rig->read_chunks(*reader).value;
  }

  std::unique_ptr<TestDisk> rig;
  std::unique_ptr<NodeStore> store;
};

INSTANTIATE_TEST_SUITE_P(Store, AnyDisk, testing::Values("pages", "lmdb", "simulated"),
                         [](const auto& kind) { return kind.param; });

TEST_P(AnyDisk, KeepsTheLastIdentity) {
  EXPECT_EQ(rig->disk->load_identity().value, std::nullopt);
  rig->disk->save_identity("first and longer", [](const Status&) {});
  EXPECT_TRUE(rig->await<Status>([&](auto done) { rig->disk->save_identity("last", done); }).ok());
  restart();
  EXPECT_EQ(rig->disk->load_identity().value, "last");
}

TEST_P(AnyDisk, CarriesALogThroughRecyclingAndRestarts) {
  std::vector<std::string> kept;
  for (int life = 0; life < 4; ++life) {
    restart();
    Log log(*rig->disk, {4 * kBlockBytes, 8 * kBlockBytes, 1}, [](const Status&) {});
    std::vector<std::string> replayed;
    EXPECT_TRUE(log.recover([&](auto, auto, auto record) { replayed.emplace_back(record); }).ok());
    EXPECT_EQ(replayed, kept);
    for (int i = 0; i < 40; ++i) {
      if (i % 25 == 0) {
        log.release_before(log.end());
        kept.clear();
      }
      const LogPosition position = log.append(kTopGroup, kept.emplace_back(i * 200, 'a' + life));
      log.flush();
      while (!log.is_durable(position)) rig->step();
    }
  }
}

TEST_P(AnyDisk, AStoreAgreesWithAMap) {
  Random random(5);
  std::map<NodeId, tree::NodeRef> model;
  std::vector<NodeId> all;
  for (uint64_t id = 1; id <= 1500; ++id) all.push_back(NodeId{id});

  for (uint64_t round = 1; round <= 40; ++round) {
    Changes changes{.blob = std::string(random.below(20'000), 'b')};
    for (uint64_t count = random.below(400); count > 0; --count) {
      const NodeId id = random.pick(all);
      const size_t bytes = random.below(random.chance(0.05) ? 60'000 : 4000);
      changes.written.emplace_back(id, model[id] = make_node(raw(id), round, bytes));
    }
    for (uint64_t count = random.below(round % 8 == 0 ? 6000 : 100); count > 0; --count) {
      model.erase(changes.freed.emplace_back(random.pick(all)));
    }
    const Checkpoint written = rig->checkpoint(*store, changes).value;
    ASSERT_EQ(written.node_count, model.size());
    ASSERT_EQ(written.blob, changes.blob);
    if (random.chance(0.5)) {
      ASSERT_EQ(restart(), written);
    }

    const std::vector<tree::NodeRef> nodes = rig->read(*store, all).value;
    ASSERT_EQ(nodes.size(), all.size());
    for (size_t i = 0; i < all.size(); ++i) {
      ASSERT_EQ(nodes[i] ? nodes[i]->bytes() : "",
                model.contains(all[i]) ? model[all[i]]->bytes() : "");
    }
  }
}

TEST_P(AnyDisk, TheDigestDependsOnTheNodesAndNotOnHowTheyCame) {
  const uint64_t digest = rig->checkpoint(*store, first_nodes(3, 1)).value.digest;
  EXPECT_NE(rig->checkpoint(*store, first_nodes(4, 2)).value.digest, digest);
  Changes back = first_nodes(3, 1, "another blob");
  back.freed = {NodeId{4}};
  EXPECT_EQ(rig->checkpoint(*store, back).value.digest, digest);
}

TEST_P(AnyDisk, ReadsDuringCheckpointsSeeOneWholeCheckpointAndNoOlderOne) {
  rig->checkpoint(*store, first_nodes(1, 1));
  uint64_t done = 1;
  constexpr uint64_t kLast = 40;
  // The store grows, so that the real one's map has to move.
  for (uint64_t version = 2; version <= kLast; ++version) {
    store->checkpoint(first_nodes(version * 15, version), [&, version](const auto& result) {
      EXPECT_TRUE(result.ok());
      EXPECT_EQ(++done, version);
    });
  }
  while (done < kLast) {
    const uint64_t floor = done;
    const auto [status, nodes] = rig->read(*store, {NodeId{1}, NodeId{30}});
    ASSERT_EQ(status.sentence, "");
    ASSERT_GE(nodes[0]->version(), floor);
    ASSERT_EQ(nodes[1] ? nodes[1]->version() : 1, nodes[0]->version());
  }
}

TEST_P(AnyDisk, ACopyIsOfOneCheckpointWhileOthersFollow) {
  const Checkpoint copied = rig->checkpoint(*store, first_nodes(50, 1, "then")).value;
  std::unique_ptr<CopyReader> reader;
  EXPECT_EQ(rig->begin_copy(*store, reader).value, copied);
  for (uint64_t version = 2; version < 6; ++version) {
    rig->checkpoint(*store, first_nodes(60, version, "now"));
  }
  const std::vector<std::string> chunks = rig->read_chunks(*reader).value;
  reader.reset();

  EXPECT_EQ(rig->install(*store, chunks).value, copied);
  EXPECT_EQ(version_of(50), 1);
  EXPECT_EQ(version_of(51), 0);
  const Checkpoint later = rig->checkpoint(*store, first_nodes(1, 7)).value;
  EXPECT_EQ(later.node_count, 50);
  EXPECT_EQ(restart(), later);
}

// The store grows meanwhile, so that the real one's map has to move.
TEST_P(AnyDisk, CopiesOutlastAnyCheckpointsThatRaceThem) {
  Random random(3);
  const auto random_changes = [&](uint64_t version) {
    const auto any_id = [&] { return NodeId{1 + random.below(200 + 40 * version)}; };
    Changes changes{.blob = std::to_string(version)};
    for (int i = 0; i < 60; ++i) {
      const NodeId id = any_id();
      changes.written.emplace_back(id, make_node(raw(id), version));
      if (i % 4 == 0) changes.freed.push_back(any_id());
    }
    return changes;
  };
  struct Copy {
    std::unique_ptr<CopyReader> reader;
    Checkpoint checkpoint;
    std::vector<std::string> chunks;
    bool ended = false;
  };
  std::vector<Copy> copies;
  for (uint64_t version = 1; version <= 60; ++version) {
    bool written = false;
    store->checkpoint(random_changes(version), [&](const auto& done) {
      EXPECT_TRUE(done.ok());
      written = true;
    });
    if (version % 10 == 5) {
      Copy& copy = copies.emplace_back();
      copy.checkpoint = rig->begin_copy(*store, copy.reader).value;
    }
    for (Copy& copy : copies) {
      if (copy.ended) continue;
      auto chunk = rig->await<Result<Chunk>>([&](auto done) { copy.reader->next(15'000, done); });
      ASSERT_EQ(chunk.status.sentence, "");
      copy.chunks.push_back(chunk.value.bytes);
      copy.ended = chunk.value.last;
    }
    while (!written) rig->step();
  }
  std::unique_ptr<NodeStore> other;
  rig->open(other, kOtherGroup);
  for (Copy& copy : copies) {
    if (!copy.ended) {
      std::ranges::move(rig->read_chunks(*copy.reader).value, std::back_inserter(copy.chunks));
    }
    EXPECT_EQ(rig->install(*other, copy.chunks).value, copy.checkpoint);
  }
}

TEST_P(AnyDisk, ASpoiledCopyLeavesTheOldStoreAsItWas) {
  const Checkpoint before = rig->checkpoint(*store, first_nodes(3, 1, "old")).value;
  const std::vector<std::string> good = chunks_of_a_copy();
  for (const size_t at : {size_t{0}, good.size() / 2, good.size() - 2}) {
    std::vector<std::vector<std::string>> spoiled(5, good);
    spoiled[0][at].clear();
    spoiled[1][at] += good[at];
    spoiled[2][at][100] ^= 1;
    spoiled[3][at].pop_back();
    std::swap(spoiled[4][at], spoiled[4][at + 1]);
    ASSERT_THAT(spoiled, testing::Each(testing::Ne(good)));
    for (const auto& chunks : spoiled) {
      EXPECT_EQ(rig->install(*store, chunks).status.code, Status::kAbandoned);
    }
  }
  EXPECT_EQ(version_of(1), 1);
  EXPECT_EQ(restart(), before);
  EXPECT_EQ(rig->install(*store, good).value.blob, long_blob());
}

TEST_P(AnyDisk, ASpoolIsFirstInFirstOut) {
  const std::unique_ptr<Spool> spool = store->make_spool();
  const auto record = [](size_t number) { return std::string(number * 700, 'a' + number % 26); };
  for (size_t pushed = 0, popped = 0; popped < 30; ++popped) {
    spool->push(record(pushed++), [](const Status&) {});
    ASSERT_TRUE(rig->await<Status>([&](auto done) { spool->push(record(pushed++), done); }).ok());
    ASSERT_EQ(rig->await<Result<std::string>>([&](auto done) { spool->pop(done); }).value,
              record(popped));
  }
}

TEST_P(AnyDisk, ADestroyedStoreComesBackEmptyAndItsCallbacksNever) {
  std::unique_ptr<NodeStore> other;
  rig->open(other, kOtherGroup);
  EXPECT_THAT(rig->disk->list_stores().value, ElementsAre(kFirstGroup, kOtherGroup));

  const auto never = [](const auto&) { ADD_FAILURE() << "called after its store was gone"; };
  store->checkpoint(first_nodes(3, 1), never);
  store->read({NodeId{1}}, never);
  store->read_copy(never);
  store->write_copy()->add("", never);
  store.reset();
  rig->disk->destroy_store(kFirstGroup, [](const Status&) {});
  EXPECT_EQ(rig->open(store).value, Checkpoint{});

  other.reset();
  EXPECT_TRUE(rig->destroy(kOtherGroup).ok());
  EXPECT_THAT(rig->disk->list_stores().value, ElementsAre(kFirstGroup));
}

}  // namespace
}  // namespace roamtree::store
