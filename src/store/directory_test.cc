#include "store/directory.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "store/bytes.h"
#include "store/file.h"
#include "store/lmdb_audit.h"
#include "store/log.h"
#include "store/test_disks.h"

namespace roamtree::store {
namespace {

using testing::HasSubstr;

Changes all_nodes(uint64_t count, uint64_t version, size_t bytes = 3000) {
  Changes changes{.blob = std::to_string(version)};
  for (uint64_t id = 1; id <= count; ++id) {
    changes.written.emplace_back(NodeId{id}, make_node(id, version, bytes));
  }
  return changes;
}

class Stores : public testing::TestWithParam<Format> {};
INSTANTIATE_TEST_SUITE_P(Directory, Stores, testing::Values(Format::kPages, Format::kLmdb));

TEST(Directory, BelongsToOneServerAtATime) {
  RealTestDisk rig;
  EXPECT_THAT(open_directory(rig.path, rig.poster()).status.sentence,
              HasSubstr("Another server is using " + rig.path.string()));
  rig.disk.reset();
  EXPECT_TRUE(open_directory(rig.path, rig.poster()).ok());
}

class LostDirectory : public testing::TestWithParam<Format> {
 protected:
  LostDirectory() {
    rig.use(GetParam());
    rig.path /= "in/a/folder";
    rig.restart();
    rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
    EXPECT_TRUE(rig.open(store).ok() && rig.checkpoint(*store, all_nodes(3, 1)).ok());
  }
  ~LostDirectory() override { rig.path = outermost; }

  RealTestDisk rig;
  const Path outermost = rig.path;
  std::unique_ptr<NodeStore> store;
};
INSTANTIATE_TEST_SUITE_P(Directory, LostDirectory, testing::Values(Format::kPages, Format::kLmdb));

TEST_P(LostDirectory, IsPutBackWithItsParentsBeforeItsFilesAreClosed) {
  std::filesystem::remove_all(outermost);
  store.reset();
  rig.restart();
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
  EXPECT_EQ(rig.open(store).value.node_count, 3);
}

TEST_P(LostDirectory, IsLockedAgain) {
  std::filesystem::remove_all(rig.path);
  EXPECT_TRUE(rig.checkpoint(*store, all_nodes(3, 2)).ok());
  EXPECT_FALSE(open_directory(rig.path, rig.poster()).ok());
}

TEST_P(LostDirectory, IsNotTakenFromAnotherServer) {
  std::filesystem::remove_all(rig.path);
  Result<std::unique_ptr<Disk>> other = open_directory(rig.path, rig.poster());
  EXPECT_EQ(rig.checkpoint(*store, all_nodes(3, 2)).status.code, Status::kNoRoom);
  EXPECT_THAT(other.value->list_stores().value, testing::IsEmpty());
  other.value.reset();
  EXPECT_TRUE(rig.checkpoint(*store, all_nodes(3, 2)).ok());
}

// Whoever has renamed it may start the server on it under its new name.
TEST_P(LostDirectory, IsAwaitedIfItWasOnlyRenamed) {
  std::filesystem::rename(rig.path, outermost / "moved");
  EXPECT_EQ(rig.checkpoint(*store, all_nodes(3, 2)).status.code, Status::kNoRoom);
  std::filesystem::rename(outermost / "moved", rig.path);
  EXPECT_TRUE(rig.checkpoint(*store, all_nodes(3, 2)).ok());
}

TEST(Directory, IsCreatedWithItsParentsOrRefusedInASentence) {
  RealTestDisk rig;
  EXPECT_TRUE(open_directory(rig.path / "a/b/", rig.poster()).ok());
  const Status status = open_directory(rig.path / "lock/a", rig.poster()).status;
  EXPECT_EQ(status.code, Status::kFatal);
  EXPECT_THAT(status.sentence, HasSubstr("choose a directory"));
}

TEST(Directory, TellsADamagedIdentityFromANewerOne) {
  RealTestDisk rig;
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  std::filesystem::remove(rig.path / "identity.spare");
  const std::string good = contents_of(rig.path / "identity");
  for (size_t at = 0; at < good.size(); ++at) {
    for (const std::string& bad : {good.substr(0, at), std::string(good).replace(at, 1, "?")}) {
      overwrite(rig.path / "identity", bad);
      EXPECT_EQ(rig.disk->load_identity().status.code, Status::kDamaged);
    }
  }
  std::string newer;
  put(newer, checksum("", kFormatVersion + 1));
  put<uint16_t>(newer, kFormatVersion + 1);
  overwrite(rig.path / "identity", newer);
  EXPECT_EQ(rig.disk->load_identity().status.code, Status::kFatal);
}

TEST(Directory, MendsEitherCopyOfTheIdentityFromTheOther) {
  RealTestDisk rig;
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  for (const char* name : {"identity", "identity.spare", "identity"}) {
    overwrite(rig.path / name, "rotten");
    EXPECT_EQ(rig.disk->load_identity().value, "cluster") << name;
  }
  std::filesystem::remove(rig.path / "identity");
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
}

TEST(Directory, WritesAMissingSpareOfTheIdentityAgain) {
  RealTestDisk rig;
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  std::filesystem::remove(rig.path / "identity.spare");
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
  overwrite(rig.path / "identity", "rotten");
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
}

TEST(Directory, AnIdentityThatIsCutShortIsPutBackBeforeAWriteCounts) {
  RealTestDisk rig;
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  for (const char* name : {"identity", "identity.spare"}) {
    std::filesystem::resize_file(rig.path / name, std::filesystem::file_size(rig.path / name) - 1);
  }
  rig.await<Status>([&](auto done) {
    rig.disk->log_files().write(FileId{0}, 0, std::string(kBlockBytes, 'x'), true, done);
  });
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
}

TEST(Directory, ReadsAnIdentityInTheFirstFormat) {
  RealTestDisk rig;
  std::string first;
  put(first, checksum("cluster", 1));
  put<uint16_t>(first, 1);
  std::ofstream(rig.path / "identity") << first << "cluster";
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
}

// A link to itself fails every access, also root's.
TEST(Directory, DoesNotTakeWhatItCannotReadForEmpty) {
  RealTestDisk rig;
  const auto make_unreadable = [&](const char* name) {
    std::filesystem::remove_all(rig.path / name);
    std::filesystem::create_symlink(rig.path / name, rig.path / name);
  };
  std::filesystem::create_directory(rig.path / "quarantine");
  make_unreadable("quarantine/1-0.entries");
  make_unreadable("quarantine/2-0.lmdb");
  for (const GroupId group : {GroupId{1}, GroupId{2}}) {
    EXPECT_EQ(rig.disk->quarantine().open({group, 0})->status.code, Status::kFatal);
  }
  for (const char* folder : {"log", "nodes", "quarantine"}) make_unreadable(folder);
  EXPECT_EQ(rig.disk->log_files().list().status.code, Status::kFatal);
  EXPECT_EQ(rig.disk->list_stores().status.code, Status::kFatal);
  EXPECT_EQ(rig.disk->quarantine().list().status.code, Status::kFatal);
}

TEST(Directory, SetsLogFilesAsideWithoutReplacingAny) {
  RealTestDisk rig;
  for (const char* contents : {"first", "second"}) {
    std::ofstream(rig.path / "log/7.segment") << contents;
    const auto set_aside = [&](auto done) { rig.disk->log_files().set_aside(FileId{7}, done); };
    EXPECT_TRUE(rig.await<Status>(set_aside).ok());
  }
  EXPECT_EQ(contents_of(rig.path / "orphans/0.segment"), "first");
  EXPECT_EQ(contents_of(rig.path / "orphans/1.segment"), "second");
}

TEST_P(Stores, LeavesNoDraftsBehind) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::ofstream(rig.path / "nodes/5.draft") << "half a store";
  std::ofstream(rig.path / "nodes/6.conversion") << "half a store";
  std::ofstream(rig.path / "nodes/7.scratch") << "an old node";
  rig.restart();
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  store->write_copy().reset();
  rig.checkpoint(*store, {});
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(rig.path / "nodes"), {}), 1);
}

TEST_P(Stores, AFullDiskAcknowledgesNothingAndLosesNothing) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  const Checkpoint before = rig.checkpoint(*store, all_nodes(10, 1)).value;
  {
    const FileSizeLimit limit(1 << 20);
    EXPECT_EQ(rig.checkpoint(*store, all_nodes(1000, 2)).status.code, Status::kNoRoom);

    Status synced;
    Log log(*rig.disk, {}, [&](const Status& status) { synced = status; });
    log.recover({});
    const LogPosition position = log.append(kTopGroup, std::string(2 << 20, 'r'));
    log.flush();
    while (synced.ok()) rig.step();
    EXPECT_THAT(synced.sentence, HasSubstr("make room on the disk"));
    EXPECT_FALSE(log.is_durable(position));
  }
  EXPECT_EQ(rig.open(store).value, before);
}

// The file system has room all along, as it has when another program filled it only for a moment.
TEST_P(Stores, AWriteThatIsCutShortWaitsForRoom) {
  for (const size_t node_bytes : {3000, 12'000}) {
    RealTestDisk rig;
    rig.use(GetParam());
    std::unique_ptr<NodeStore> store;
    rig.open(store);
    const Changes changes = all_nodes(300, 1, node_bytes);
    for (rlim_t bytes = 100'000; bytes < 900'000; bytes += 77'777) {
      const FileSizeLimit limit(bytes);
      ASSERT_EQ(rig.checkpoint(*store, changes).status.code, Status::kNoRoom) << bytes;
    }
    const Result<Checkpoint> stored = rig.checkpoint(*store, changes);
    EXPECT_EQ(stored.value.node_count, 300);
    EXPECT_EQ(rig.open(store).value, stored.value);
  }
}

TEST_P(Stores, ADeletedStoreIsPutBackBeforeACheckpointCountsAndBeforeItIsClosed) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  rig.checkpoint(*store, all_nodes(20, 1));
  std::filesystem::remove_all(rig.path / "nodes");
  const Checkpoint stored = rig.checkpoint(*store, all_nodes(10, 2)).value;
  EXPECT_EQ(rig.disk->list_stores().value.size(), 1);
  std::filesystem::remove_all(rig.path / "nodes");
  store.reset();
  EXPECT_EQ(rig.open(store).value, stored);
  EXPECT_EQ(stored.node_count, 20);
}

TEST(Directory, ADeletedIdentityIsPutBackBeforeAWriteCounts) {
  RealTestDisk rig;
  rig.await<Status>([&](auto done) { rig.disk->save_identity("cluster", done); });
  Log log(*rig.disk, {}, [](const Status& status) { ASSERT_TRUE(status.ok()); });
  log.recover({});
  for (const char* name : {"identity", "identity.spare"}) std::filesystem::remove(rig.path / name);
  const LogPosition position = log.append(kTopGroup, "record");
  log.flush();
  while (!log.is_durable(position)) rig.step();
  EXPECT_EQ(rig.disk->load_identity().value, "cluster");
}

TEST_P(Stores, ACopyWhoseDraftIsDeletedIsOnlyAbandoned) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  const Checkpoint before = rig.checkpoint(*store, all_nodes(5, 1)).value;
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*store, reader);
  const std::vector<std::string> chunks = rig.read_chunks(*reader, 200'000).value;
  const std::unique_ptr<CopyWriter> writer = store->write_copy();
  for (const std::string& chunk : chunks) {
    rig.await<Status>([&](auto done) { writer->add(chunk, done); });
  }
  ASSERT_TRUE(std::filesystem::remove(rig.path / "nodes/1.draft"));
  const auto installed = rig.await<Result<Checkpoint>>([&](auto done) { writer->install(done); });
  EXPECT_EQ(installed.status.code, Status::kAbandoned);
  EXPECT_EQ(rig.checkpoint(*store, all_nodes(5, 1)).value, before);
}

// Every call on a file fails once XFS has shut down.
TEST(Directory, AFileWhoseSizeCannotBeToldIsAFailedDisk) {
  const File file;
  EXPECT_EQ(file.size().status.code, Status::kFatal);
  EXPECT_TRUE(file.size().status.may_pass);
  EXPECT_NE(lmdb::audit_ahead_of({}, file), "");
}

// All that this process has open in a directory, named or not.
uint64_t bytes_open_in(const std::filesystem::path& directory) {
  std::map<std::filesystem::path, uint64_t> files;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    const std::filesystem::path file = read_symlink(descriptor, closed);
    struct stat about {};
    if (file.parent_path() != directory || ::stat(descriptor.path().c_str(), &about) != 0) continue;
    files[file] = about.st_blocks * 512;
  }
  uint64_t bytes = 0;
  for (const auto& [file, size] : files) bytes += size;
  return bytes;
}

TEST_P(Stores, AStalledCopyKeepsEachNodeOnceAndStillFinishes) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  // A page file takes its room in segments of 64 pages.
  const uint64_t count = GetParam() == Format::kPages ? 400 : 100;
  const Checkpoint copied = rig.checkpoint(*store, all_nodes(count, 1)).value;
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*store, reader);
  for (uint64_t version = 2; version <= 30; ++version) {
    rig.checkpoint(*store, all_nodes(count, version));
  }
  EXPECT_LT(file_size(rig.path / "nodes/1.lmdb"), 4 * count * tree::kPageBytes);
  EXPECT_LT(bytes_open_in(rig.path / "nodes"), 5 * count * tree::kPageBytes);
  EXPECT_EQ(rig.install(*store, rig.read_chunks(*reader).value).value, copied);
}

TEST(Directory, ASpoolGivesBackWhatHasBeenReadAndAFullOneCostsOnlyItsCopy) {
  RealTestDisk rig;
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  const std::unique_ptr<Spool> spool = store->make_spool();
  const auto push = [&] {
    return rig.await<Status>([&](auto done) { spool->push(std::string(100'000, 'e'), done); });
  };
  for (int i = 0; i < 30; ++i) {
    ASSERT_TRUE(push().ok());
    rig.await<Result<std::string>>([&](auto done) { spool->pop(done); });
  }
  EXPECT_LT(bytes_open_in(rig.path / "nodes"), 100'000);

  const FileSizeLimit limit(1 << 20);
  EXPECT_EQ(push().code, Status::kAbandoned);
  EXPECT_TRUE(rig.checkpoint(*store, all_nodes(1, 1)).ok());
}

TEST_P(Stores, ACopyThatRunsOutOfRoomIsOnlyAbandoned) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> source;
  std::unique_ptr<NodeStore> target;
  rig.open(source, kTopGroup);
  rig.open(target);
  rig.checkpoint(*source, all_nodes(500, 1));
  std::unique_ptr<CopyReader> reader;
  rig.begin_copy(*source, reader);
  const std::vector<std::string> chunks = rig.read_chunks(*reader, 200'000).value;

  const FileSizeLimit limit(1 << 20);
  const std::unique_ptr<CopyWriter> writer = target->write_copy();
  Status status;
  for (size_t next = 0; next < chunks.size() && status.ok(); ++next) {
    status = rig.await<Status>([&](auto done) { writer->add(chunks[next], done); });
  }
  EXPECT_EQ(status.code, Status::kAbandoned);
  EXPECT_THAT(status.sentence, HasSubstr("room"));
  EXPECT_TRUE(rig.checkpoint(*target, all_nodes(1, 1)).ok());
}

TEST_P(Stores, AStoreGivesTheRoomOfDeletedNodesBack) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  rig.checkpoint(*store, all_nodes(5000, 1));
  Changes deletes = all_nodes(1, 1);
  rig.checkpoint(*store, deletes);
  for (uint64_t id = 2; id <= 5000; ++id) {
    if (id % 4 != 1) deletes.freed.push_back(NodeId{id});
  }
  const Checkpoint left = rig.checkpoint(*store, deletes).value;
  for (int step = 0; step < 3; step++) {
    store->release_unused(/*is_short=*/false);
    const auto scrub = [&](auto done) { store->scrub(SIZE_MAX, done); };
    ASSERT_TRUE(rig.await<Result<ScrubStep>>(scrub).ok());
  }
  const Path path = rig.path / "nodes/1.lmdb";
  EXPECT_LT(File::open(path, O_RDONLY).value.stored_bytes(), 1400 * tree::kPageBytes);
  store.reset();
  EXPECT_EQ(rig.open(store).value, left);
  const Checkpoint refilled = rig.checkpoint(*store, all_nodes(5000, 2)).value;
  store.reset();
  EXPECT_EQ(rig.open(store).value, refilled);
}

TEST_P(Stores, AFullNodeTakesOnePage) {
  RealTestDisk rig;
  rig.use(GetParam());
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  const size_t overhead = make_node(1, 1, 4000)->bytes().size() - 4000;
  rig.checkpoint(*store, all_nodes(2000, 1, tree::kDefaultNodeLimitBytes - overhead));
  EXPECT_LT(file_size(rig.path / "nodes/1.lmdb"), 2000 * tree::kPageBytes * 102 / 100);
}

// Writes rising versions to the log and the store, and says each on `pipe` once it is durable.
[[noreturn]] void write_until_killed(RealTestDisk& rig, uint64_t version, int pipe) {
  rig.restart();
  std::unique_ptr<NodeStore> store;
  rig.open(store);
  Log log(*rig.disk, {4 * kBlockBytes, 16 * kBlockBytes, 1}, [](const Status&) {});
  log.recover([](auto, auto, auto) {});
  for (;; ++version) {
    const LogPosition position = log.append(kTopGroup, std::to_string(version));
    log.flush();
    RT_CHECK(rig.checkpoint(*store, all_nodes(40, version)).ok());
    while (!log.is_durable(position)) rig.step();
    log.release_before(position);
    RT_CHECK(::write(pipe, &version, sizeof version) == sizeof version);
  }
}

TEST_P(Stores, AKillAtAnyMomentLosesNothingAndDamagesNothing) {
  RealTestDisk rig;
  rig.use(GetParam());
  Random random(1);
  uint64_t durable = 0;
  for (int life = 0; life < 30; ++life) {
    rig.disk.reset();
    int pipe[2];
    ASSERT_EQ(::pipe(pipe), 0);
    const pid_t child = ::fork();
    if (child == 0) {
      // Should this process end first, the next write to the pipe ends the child.
      ::close(pipe[0]);
      write_until_killed(rig, durable + 1, pipe[1]);
    }
    ::close(pipe[1]);
    for (uint64_t count = 1 + random.below(5); count > 0; --count) {
      ASSERT_EQ(::read(pipe[0], &durable, sizeof durable), sizeof durable);
    }
    ::usleep(random.below(2000));
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
    while (::read(pipe[0], &durable, sizeof durable) > 0) continue;
    ::close(pipe[0]);

    rig.restart();
    std::unique_ptr<NodeStore> store;
    const Result<Checkpoint> opened = rig.open(store);
    ASSERT_EQ(opened.status.sentence, "");
    EXPECT_GE(std::stoul(opened.value.blob), durable);
    std::vector<std::string> replayed;
    Log log(*rig.disk, {}, {});
    ASSERT_TRUE(log.recover([&](auto, auto, auto record) { replayed.emplace_back(record); }).ok());
    EXPECT_THAT(replayed, testing::Contains(std::to_string(durable)));
  }
}

}  // namespace
}  // namespace roamtree::store
