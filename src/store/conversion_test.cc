// LMDB files that become page files. store/crash/crash_test.cc cuts the power under that.
#include "store/conversion.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <map>

#include "store/test_disks.h"

namespace roamtree::store {
namespace {

constexpr uint64_t kNodes = 5000;

class ConversionTest : public testing::TestWithParam<Format> {
 protected:
  // Fifteen megabytes, which take several steps.
  ConversionTest() {
    rig.use(GetParam());
    rig.open(store);
    Changes changes{.blob = "first"};
    for (uint64_t id = 1; id <= kNodes; ++id) {
      changes.written.emplace_back(NodeId{id}, make_node(id, 1));
    }
    commit(changes);
  }

  void commit(const Changes& changes) {
    const Result<Checkpoint> committed = rig.checkpoint(*store, changes);
    ASSERT_EQ(committed.status.sentence, "");
    last = committed.value;
    for (const auto& [id, node] : changes.written) model[id] = node;
    for (const NodeId id : changes.freed) model.erase(id);
  }
  // A step of background work, if one is due, and then a checkpoint.
  void take_a_turn() {
    store->release_unused(/*is_short=*/false);
    Changes changes{.blob = std::to_string(++version)};
    for (int i = 0; i < 50; ++i) {
      const uint64_t id = 1 + random.below(kNodes + 500);
      changes.written.emplace_back(NodeId{id}, make_node(id, version, random.below(6000)));
      if (i % 5 == 0) changes.freed.push_back(NodeId{1 + random.below(kNodes)});
    }
    commit(changes);
  }
  bool is_converted() const { return pages::PageFile::is_at(path).value; }
  void convert() {
    for (int turn = 0; !is_converted(); ++turn) {
      ASSERT_LT(turn, 200);
      take_a_turn();
    }
  }
  void expect_model() {
    std::vector<NodeId> ids;
    for (const auto& [id, node] : model) ids.push_back(id);
    const auto [status, nodes] = rig.read(*store, ids);
    ASSERT_EQ(status.sentence, "");
    for (size_t i = 0; i < ids.size(); ++i) ASSERT_EQ(nodes[i]->bytes(), model[ids[i]]->bytes());
    EXPECT_EQ(last.node_count, model.size());
  }
  void restart() {
    store.reset();
    rig.restart();
    ASSERT_EQ(rig.open(store).value, last);
    expect_model();
  }

  RealTestDisk rig;
  const Path path = rig.path / "nodes/1.lmdb";
  const Path draft = rig.path / "nodes/1.conversion";
  std::unique_ptr<NodeStore> store;
  std::map<NodeId, tree::NodeRef> model;
  Checkpoint last;
  Random random{1};
  uint64_t version = 1;
};
INSTANTIATE_TEST_SUITE_P(Store, ConversionTest,
                         testing::Values(Format::kLmdb, Format::kLmdbWithFingerprints));

TEST_P(ConversionTest, NeverBeginsWhileAnOlderProgramMayComeBack) {
  for (int turn = 0; turn < 20; ++turn) {
    take_a_turn();
    ASSERT_FALSE(exists(draft) || is_converted());
  }
}

TEST_P(ConversionTest, TakesInTheCheckpointsThatComeMeanwhile) {
  rig.use(Format::kPages);
  convert();
  EXPECT_GT(version, 5);
  take_a_turn();
  expect_model();
  restart();
  EXPECT_FALSE(exists(draft));
}

TEST_P(ConversionTest, BeginsAgainAfterARestartAtAnyStep) {
  rig.use(Format::kPages);
  for (int steps = 1; !is_converted(); ++steps) {
    ASSERT_LT(steps, 30);
    for (int step = 0; step < steps; ++step) take_a_turn();
    restart();
    EXPECT_FALSE(exists(draft));
  }
}

// Checkpoint N replaces the nodes whose IDs are N modulo kStride. It says N on `pipe` once durable.
constexpr uint64_t kStride = 100;
[[noreturn]] void convert_until_killed(RealTestDisk& rig, int pipe) {
  rig.restart();
  rig.use(Format::kPages);
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  for (uint64_t version = 2; version < kStride; ++version) {
    store->release_unused(/*is_short=*/false);
    Changes changes{.blob = std::to_string(version)};
    for (uint64_t id = version; id <= kNodes; id += kStride) {
      changes.written.emplace_back(NodeId{id}, make_node(id, version));
    }
    RT_CHECK(rig.checkpoint(*store, changes).ok());
    RT_CHECK(::write(pipe, &version, sizeof version) == sizeof version);
  }
  ::_exit(0);
}

TEST_P(ConversionTest, LosesNothingToAKillInAnyStep) {
  store.reset();
  rig.disk.reset();
  const std::string original = contents_of(path);
  for (uint64_t killed_after = 2; !is_converted(); ++killed_after) {
    ASSERT_LT(killed_after, 30);
    store.reset();
    rig.disk.reset();
    overwrite(path, original);
    int pipe[2];
    ASSERT_EQ(::pipe(pipe), 0);
    const pid_t child = ::fork();
    if (child == 0) convert_until_killed(rig, pipe[1]);
    ::close(pipe[1]);
    uint64_t durable = 0;
    while (::read(pipe[0], &durable, sizeof durable) > 0) {
      if (durable != killed_after) continue;
      ::usleep(random.below(10'000));
      ::kill(child, SIGKILL);
    }
    ::waitpid(child, nullptr, 0);
    ::close(pipe[0]);
    ASSERT_GE(durable, killed_after);

    rig.restart();
    const Result<Checkpoint> opened = rig.open(store);
    ASSERT_EQ(opened.status.sentence, "");
    last = opened.value;
    const uint64_t found = std::stoul(last.blob);
    ASSERT_GE(found, durable);
    for (auto& [id, node] : model) {
      const uint64_t replaced_by = raw(id) % kStride;
      node = make_node(raw(id), replaced_by >= 2 && replaced_by <= found ? replaced_by : 1);
    }
    expect_model();
    EXPECT_FALSE(exists(draft));
  }
}

TEST_P(ConversionTest, LeavesACopyThatIsBeingReadWhole) {
  std::unique_ptr<CopyReader> reader;
  const Checkpoint copied = rig.begin_copy(*store, reader).value;
  rig.use(Format::kPages);
  convert();
  take_a_turn();
  EXPECT_EQ(rig.install(*store, rig.read_chunks(*reader, 1 << 20).value).value, copied);
}

TEST_P(ConversionTest, GivesWayToACopyThatArrives) {
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*store, reader);
  const std::vector<std::string> chunks = rig.read_chunks(*reader, 1 << 20).value;
  reader.reset();
  const auto copied = model;
  rig.use(Format::kPages);
  take_a_turn();
  ASSERT_TRUE(exists(draft));
  last = rig.install(*store, chunks).value;
  model = copied;
  for (int turn = 0; turn < 20; ++turn) take_a_turn();
  EXPECT_TRUE(is_converted() && !exists(draft));
  restart();
}

TEST_P(ConversionTest, ThatRunsOutOfRoomOnlyWaits) {
  rig.use(Format::kPages);
  take_a_turn();
  ASSERT_TRUE(exists(draft));
  {
    const FileSizeLimit limit(1 << 20);
    while (exists(draft)) rig.step();
  }
  EXPECT_FALSE(is_converted());
  expect_model();
  convert();
  restart();
}

TEST_P(ConversionTest, NeverInstallsADraftThatWasSpoiltOrDeleted) {
  rig.use(Format::kPages);
  for (const bool deletes : {false, true}) {
    while (!exists(draft)) take_a_turn();
    if (deletes) {
      remove(draft);
    } else {
      std::fstream(draft, std::ios::in | std::ios::out) << std::string(1 << 20, '?');
    }
    for (int turn = 0; turn < 20; ++turn) take_a_turn();
    ASSERT_FALSE(is_converted() || exists(draft));
    expect_model();
  }
  convert();
  restart();
}

TEST_P(ConversionTest, NeverTakesOverADamagedNode) {
  std::string bytes = contents_of(path);
  bytes[bytes.find(model[NodeId{10}]->bytes()) + 100] ^= 1;
  overwrite(path, bytes);
  rig.use(Format::kPages);
  store->release_unused(/*is_short=*/false);
  EXPECT_EQ(rig.checkpoint(*store, {}).status.code, Status::kDamaged);
  EXPECT_FALSE(is_converted() || exists(draft));
}

}  // namespace
}  // namespace roamtree::store
