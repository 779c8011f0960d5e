#include "store/log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/probes.h"
#include "store/bytes.h"
#include "store/file.h"
#include "store/log_block.h"
#include "store/simulated/simulated_disk.h"

namespace roamtree::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr GroupId kGroup{7};

// A server reduced to its log.
struct Machine {
  explicit Machine(uint64_t seed = 1) : random(seed) { restart(); }

  void kill() {
    log.reset();
    disk.reset();
  }

  Status restart() {
    kill();
    replayed.clear();
    positions.clear();
    failures = 0;
    disk.emplace(drive, tasks.scheduler(), random);
    log.emplace(*disk, settings, [this](const Status& status) { failures += !status.ok(); });
    const auto replay = [this](GroupId group, LogPosition at, std::string_view record) {
      positions.push_back(at);
      EXPECT_EQ(group, kGroup);
      replayed.emplace_back(record);
    };
    std::vector<std::string> kept;
    const auto beyond_hole = [&](GroupId group, std::string_view record) {
      if (group == kGroup && record.starts_with("keep")) kept.emplace_back(record);
    };
    return log->recover(replay, beyond_hole, [&] {
      for (const std::string& record : kept) log->append(kGroup, replayed.emplace_back(record));
    });
  }

  LogPosition commit(std::string_view record) {
    const LogPosition position = log->append(kGroup, record);
    log->flush();
    tasks.drain();
    return position;
  }

  // The first byte of the block at `position`.
  char* block_at(LogPosition position) {
    for (auto& [id, file] : drive.log) {
      for (size_t at = 0; at + kBlockBytes <= file.durable.size(); at += kBlockBytes) {
        const auto header = decode_block(std::string_view(file.durable).substr(at, kBlockBytes));
        if (header && header->position == raw(position)) return &file.durable[at];
      }
    }
    throw std::out_of_range("no such block");
  }

  void spoil_sector_at(LogPosition position, size_t blocks_later = 0) {
    const char* block = block_at(position);
    for (auto& [id, file] : drive.log) {
      for (size_t at = 0; at < file.durable.size(); at += kBlockBytes) {
        if (&file.durable[at] == block) file.unreadable.insert(at + blocks_later * kBlockBytes);
      }
    }
  }

  LogSettings settings{4 * kBlockBytes, 16 * kBlockBytes, 2};
  Random random;
  TaskQueue tasks;
  Drive drive;
  std::optional<SimulatedDisk> disk;
  std::optional<Log> log;
  std::vector<std::string> replayed;
  // Of the records that were replayed rather than salvaged.
  std::vector<LogPosition> positions;
  int failures = 0;
};

TEST(Log, ReplaysRecordsOfEverySize) {
  Machine machine;
  std::vector<std::string> records;
  for (const size_t size : {0UL, 1UL, kBlockPayloadBytes - 8, kBlockPayloadBytes - 7, 1UL << 20}) {
    machine.commit(records.emplace_back(size, 'r'));
  }
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_EQ(machine.replayed, records);
}

TEST(Log, WhatIsAppendedDuringASyncSharesTheNext) {
  Machine machine;
  Log& log = *machine.log;
  const LogPosition first = log.append(kGroup, "a");
  log.flush();
  const LogPosition second = log.append(kGroup, "b");
  log.flush();
  EXPECT_EQ(log.append(kGroup, "c"), second);
  EXPECT_FALSE(log.is_durable(first));

  while (!log.is_durable(first)) machine.tasks.step();
  EXPECT_FALSE(log.is_durable(second));
  machine.tasks.drain();
  EXPECT_TRUE(log.is_durable(second));
  EXPECT_EQ(log.size_bytes(), 2 * kBlockBytes);
  EXPECT_EQ(log.backlog_bytes(), 0);
}

TEST(Log, ReleasedSegmentsAreReusedAndTheirRecordsNeverReturn) {
  Machine machine;
  for (int i = 0; i < 1000; ++i) machine.log->release_before(machine.commit(std::to_string(i)));
  EXPECT_LE(machine.drive.log.size(), 4);
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("998", "999"));
}

TEST(Log, ATornBatchReleasesNothingThatItWasToReplace) {
  Machine machine;
  machine.commit("the only copy");
  const std::string replacement(3 * kBlockBytes, 'r');
  const LogPosition torn = machine.log->append(kGroup, replacement);
  machine.log->release_before(torn);
  machine.log->flush();
  machine.tasks.drain();
  machine.block_at(LogPosition{raw(torn) + kBlockBytes})[100] ^= 1;

  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("the only copy"));
}

TEST(Log, ARecordThatLooksLikeBlocksIsOnlyARecord) {
  Machine machine;
  uint64_t chain = 0;
  const std::string forged = encode_batch("", 1 << 30, 1 << 30, chain);
  // One of these puts the forgery at each offset from a block's start.
  for (size_t shift = 0; shift < kBlockBytes; shift += 8) {
    machine.commit(std::string(shift, ' ') + forged);
  }
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_EQ(machine.replayed.size(), kBlockBytes / 8);
}

TEST(Log, ATornLastBatchIsDroppedQuietly) {
  Machine machine;
  machine.commit("kept");
  machine.block_at(machine.commit(std::string(3 * kBlockBytes, 't')))[100] ^= 1;
  EXPECT_TRUE(machine.restart().ok());
  machine.commit("next");
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("kept", "next"));
}

TEST(Log, DamageAnywhereElseIsReportedOnceAndNothingBeyondItReturns) {
  constexpr size_t kBatches = 60;
  constexpr size_t kReleased = 20;
  for (size_t hole = kReleased; hole + 1 < kBatches; ++hole) {
    Machine machine;
    std::vector<LogPosition> positions;
    std::vector<std::string> expected;
    for (size_t i = 0; i < kBatches; ++i) {
      if (i == 40) machine.log->release_before(positions[kReleased]);
      positions.push_back(machine.commit(std::to_string(i)));
      if (i >= kReleased && i < hole) expected.push_back(std::to_string(i));
    }
    machine.block_at(positions[hole])[hole * 61] ^= 4;
    EXPECT_EQ(machine.restart().code, Status::kDamaged) << hole;
    EXPECT_EQ(machine.replayed, expected);

    machine.tasks.drain();
    EXPECT_TRUE(machine.restart().ok()) << hole;
    machine.commit(expected.emplace_back("after"));
    EXPECT_TRUE(machine.restart().ok()) << hole;
    EXPECT_EQ(machine.replayed, expected);
  }
}

TEST(Log, CrashesDuringASalvageLoseNoRecordAndRepeatNone) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Machine machine(seed);
    Random& random = machine.random;
    std::vector<std::string> expected;
    const auto commit = [&](const std::string& name) {
      const std::string record = name + std::string(random.below(2 * kBlockBytes), ' ');
      if (name != "drop") expected.push_back(record);
      return machine.commit(record);
    };
    for (uint64_t i = random.below(4); i > 0; --i) commit("before");
    // The second hole is made while the first is still in the log.
    for (int holes = 0; holes < 2; ++holes) {
      const LogPosition hole = commit("drop");
      for (int i = 0; i < 8; ++i) commit(random.chance(0.3) ? "drop" : "keep" + std::to_string(i));
      machine.block_at(hole)[100] ^= 1;
      for (int life = 0; life < 5; ++life) {
        machine.restart();
        ASSERT_TRUE(machine.replayed == expected) << "seed " << seed << ", life " << life;
        for (uint64_t steps = random.below(3); steps > 0; --steps) machine.tasks.step();
        machine.kill();
        if (random.chance(0.8)) machine.drive.cut_power(random);
      }
      machine.restart();
      machine.tasks.drain();
      commit("after");
      ASSERT_TRUE(machine.restart().ok()) << seed;
      ASSERT_TRUE(machine.replayed == expected) << seed;
    }
  }
}

// One flipped bit can make the hole claim to be the torn block that follows the end.
TEST(Log, NoBitOfAHolesHeaderMakesASalvageCutWhatFollows) {
  for (const int before : {0, 1}) {
    for (size_t bit = 0; bit < 8 * sizeof(BlockHeader); ++bit) {
      Machine machine;
      std::vector<std::string> expected;
      if (before > 0) machine.commit(expected.emplace_back("before"));
      const LogPosition hole = machine.commit("hole");
      machine.commit(expected.emplace_back("keep"));
      machine.block_at(hole)[bit / 8] ^= static_cast<char>(1 << (bit % 8));
      machine.restart();
      machine.restart();
      ASSERT_EQ(machine.replayed, expected) << "bit " << bit;
    }
  }
}

// Releases pass the holes, so that files with skipped blocks are reused, and each hole may be in
// any batch that is still needed, also the oldest, an earlier salvage's, or one before an earlier
// hole.
TEST(Log, HolesAmongReleasesAndCrashesLoseOnlyTheirOwnRecords) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Machine machine(seed);
    Random& random = machine.random;
    for (int holes = 0, next = 0; holes < 10; ++holes) {
      for (uint64_t i = 1 + random.below(12); i > 0; --i) {
        const std::string padding(random.below(2 * kBlockBytes), ' ');
        const LogPosition at = machine.commit("keep" + std::to_string(next++) + padding);
        if (random.chance(0.1)) machine.log->release_before(at);
      }
      machine.commit("last");
      ASSERT_TRUE(machine.restart().ok()) << seed;
      const LogPosition hole = machine.positions[random.below(machine.positions.size() - 1)];
      std::set<std::string> needed;
      for (size_t i = 0; i < machine.positions.size(); ++i) {
        if (machine.positions[i] != hole) needed.insert(machine.replayed[i]);
      }
      needed.erase("last");
      machine.block_at(hole)[random.below(kBlockBytes)] ^= 1;
      for (int life = 0; life < 3; ++life) {
        machine.restart();
        for (uint64_t steps = random.below(3); steps > 0; --steps) machine.tasks.step();
        machine.kill();
        machine.drive.cut_power(random);
      }
      machine.restart();
      machine.tasks.drain();
      for (const std::string& record : machine.replayed) needed.erase(record);
      ASSERT_TRUE(needed.empty()) << "seed " << seed << ", hole " << holes;
    }
  }
}

TEST(Log, WhatWasSkippedStaysOutEvenIfTheHoleHeals) {
  for (const bool is_oldest : {false, true}) {
    Machine machine;
    const LogPosition first = machine.commit("first");
    const LogPosition hole = machine.commit("hole");
    if (is_oldest) machine.log->release_before(hole);
    machine.commit("skipped");
    const std::string sound(machine.block_at(hole), kBlockBytes);
    const uint64_t offset = raw(hole) - raw(first);
    machine.block_at(hole)[100] ^= 1;
    EXPECT_EQ(machine.restart().code, Status::kDamaged);
    machine.commit("after");
    machine.drive.log[FileId{0}].put(offset, sound);

    EXPECT_TRUE(machine.restart().ok());
    std::vector<std::string> expected = {"first", "after"};
    if (is_oldest) expected = {"after"};
    EXPECT_EQ(machine.replayed, expected);
  }
}

TEST(Log, APassingReadErrorCostsNothing) {
  for (uint64_t errors = 1; errors <= kReadAttempts; ++errors) {
    Machine machine;
    std::vector<std::string> expected;
    for (int i = 0; i < 10; ++i) machine.commit(expected.emplace_back(std::to_string(i)));
    machine.drive.passing_read_errors = errors;
    EXPECT_TRUE(machine.restart().ok());
    EXPECT_EQ(machine.replayed, expected);
  }
}

// The disk comes back in the middle of a scan, so that a few blocks seem to be bad sectors.
TEST(Log, AnOutageOfAnyLengthCostsNothing) {
  for (uint64_t errors = 1; errors <= 60; ++errors) {
    SCOPED_TRACE(errors);
    Machine machine;
    std::vector<std::string> expected;
    for (int i = 0; i < 10; ++i) machine.commit(expected.emplace_back(std::to_string(i)));
    machine.drive.passing_read_errors = errors;
    Status status = machine.restart();
    while (status.code == Status::kFatal) status = machine.restart();
    ASSERT_TRUE(status.ok());
    ASSERT_EQ(machine.replayed, expected);
  }
}

TEST(Log, ADiskThatCannotBeReadStopsTheStartAndIsLeftAlone) {
  Machine machine;
  std::vector<std::string> expected;
  for (int i = 0; i < 10; ++i) machine.commit(expected.emplace_back(std::to_string(i)));
  machine.drive.passing_read_errors = 1'000'000;
  const Status status = machine.restart();
  EXPECT_EQ(status.code, Status::kFatal);
  EXPECT_TRUE(status.may_pass);
  machine.tasks.drain();

  machine.drive.passing_read_errors = 0;
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_EQ(machine.replayed, expected);
}

TEST(Log, AnUnreadableSectorBeyondTheEndIsNoDamage) {
  Machine machine;
  machine.commit("kept");
  machine.commit("kept too");
  machine.commit("last");
  machine.drive.log[FileId{0}].durable.resize(8 * kBlockBytes);
  machine.drive.log[FileId{0}].unreadable.insert(7 * kBlockBytes);
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("kept", "kept too", "last"));
}

// The start between has seen that the sector is bad and holds nothing.
TEST(Log, AnUnreadableSectorBeyondTheEndIsNoDamageOnceTheLogHasGrownUpToIt) {
  Machine machine;
  machine.commit("first");
  machine.spoil_sector_at(machine.commit("second"), /*blocks_later=*/2);
  ASSERT_TRUE(machine.restart().ok());
  machine.commit("third");
  const Status status = machine.restart();
  ASSERT_THAT(machine.replayed, ElementsAre("first", "second", "third"));
  EXPECT_TRUE(status.ok());
}

// Also where it is the last batch, or the first of a recycled file, and also if it heals.
TEST(Log, AnUnreadableSectorLosesOnlyItsOwnBatchAndIsAlwaysReported) {
  for (size_t batches = 30; batches < 60; ++batches) {
    for (size_t from_last = 0; from_last < 4; ++from_last) {
      SCOPED_TRACE(testing::Message() << batches << " batches, " << from_last << " from the last");
      Machine machine;
      for (size_t i = 0; i < batches; ++i) machine.log->release_before(machine.commit("old"));
      machine.log->release_before(machine.log->end());
      std::vector<std::string> expected;
      LogPosition hole{};
      for (size_t left = 5; left-- > 0;) {
        const LogPosition at = machine.commit(expected.emplace_back("keep" + std::to_string(left)));
        if (left != from_last) continue;
        hole = at;
        expected.pop_back();
      }
      machine.spoil_sector_at(hole);
      ASSERT_EQ(machine.restart().code, Status::kDamaged);
      ASSERT_EQ(machine.replayed, expected);

      machine.commit(expected.emplace_back("after"));
      ASSERT_TRUE(machine.restart().ok());
      ASSERT_EQ(machine.replayed, expected);
      const Drive unhealed = machine.drive;
      for (auto& [id, file] : machine.drive.log) file.unreadable.clear();
      ASSERT_TRUE(machine.restart().ok());
      ASSERT_EQ(machine.replayed, expected);

      machine.kill();
      machine.drive = unhealed;
      machine.restart();
      for (int i = 0; i < 40; ++i) machine.log->release_before(machine.commit("new"));
      ASSERT_EQ(machine.drive.orphaned_log.size(), 1);
      ASSERT_EQ(machine.drive.orphaned_log[0].unreadable.size(), 1);
    }
  }
}

TEST(Log, ABlockThatWasCutShortIsNotMadeWholeByLaterZeros) {
  Machine machine;
  machine.commit("cut short");
  machine.drive.log[FileId{0}].durable.pop_back();
  machine.drive.log[FileId{5}] = std::exchange(machine.drive.log[FileId{0}], {});
  machine.drive.log.erase(FileId{1});
  machine.restart();
  machine.commit("kept");
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("kept"));
  EXPECT_THAT(machine.drive.log[FileId{5}].durable, testing::Not(HasSubstr("cut short")));
}

TEST(Log, ALostFirstSegmentIsDamage) {
  Machine machine;
  for (int i = 0; i < 20; ++i) machine.commit("r");
  machine.drive.log.erase(FileId{0});
  EXPECT_EQ(machine.restart().code, Status::kDamaged);
  EXPECT_THAT(machine.replayed, ElementsAre());
}

TEST(Log, BlocksOfAnotherHistoryAreNotSplicedIn) {
  Machine ours;
  Machine theirs;
  ours.commit("ours");
  theirs.commit("theirs");
  const LogPosition second = ours.commit("ours");
  theirs.commit("theirs");
  std::copy_n(theirs.block_at(second), kBlockBytes, ours.block_at(second));
  ours.restart();
  EXPECT_THAT(ours.replayed, ElementsAre("ours"));
}

TEST(Log, ANewerFormatIsRefusedAndLeftAlone) {
  Machine machine;
  char* block = machine.block_at(machine.commit("r"));
  ++block[offsetof(BlockHeader, version)];
  tree::put_fixed(block, checksum({block + 8, block + kBlockBytes}));
  const std::string before = machine.drive.log[FileId{0}].durable;
  const Status status = machine.restart();
  EXPECT_EQ(status.code, Status::kFatal);
  EXPECT_THAT(status.sentence, HasSubstr("format " + std::to_string(kFormatVersion + 1)));
  EXPECT_EQ(machine.drive.log[FileId{0}].durable, before);
}

TEST(Log, AfterAFailedSyncNothingIsEverDurable) {
  Machine machine;
  machine.commit("kept");
  machine.disk->behaviour().sync_failure_chance = 1;
  const LogPosition lost = machine.commit("lost");
  machine.disk->behaviour().sync_failure_chance = 0;
  machine.commit("later");
  EXPECT_FALSE(machine.log->is_durable(lost));
  EXPECT_EQ(machine.failures, 1);
}

TEST(Log, AKeptRecordOutlivesEveryRelease) {
  Machine machine;
  machine.log->append_and_keep(kGroup, "identity");
  for (int batch = 0; batch < 100; batch++) machine.log->release_before(machine.commit("other"));
  EXPECT_LE(machine.log->size_bytes(), 2 * kBlockBytes);

  // A log that holds nothing else comes to rest.
  const LogPosition end = machine.log->end();
  for (int turn = 0; turn < 100; turn++) {
    machine.log->release_before(machine.log->end());
    machine.log->flush();
    machine.tasks.drain();
  }
  EXPECT_LE(machine.log->bytes_since(end), kBlockBytes);
  ASSERT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, testing::Contains("identity"));
}

TEST(Log, AFullDiskIsFatal) {
  Machine machine;
  machine.disk->behaviour().full = true;
  EXPECT_FALSE(machine.log->is_durable(machine.commit("lost")));
  EXPECT_EQ(machine.failures, 1);
}

TEST(Log, ABatchWaitsForRoomAndIsThenDurable) {
  Machine machine;
  machine.drive.stores[kFirstGroup].checkpoint.node_bytes = 1;
  machine.disk->behaviour() = {.capacity_bytes = 1, .held_log_bytes = 0};
  const LogPosition position = machine.commit("waits");
  EXPECT_FALSE(machine.log->is_durable(position));
  EXPECT_TRUE(machine.log->lacks_room());
  machine.disk->behaviour() = {};
  machine.log->retry();
  machine.commit("later");
  EXPECT_TRUE(machine.log->is_durable(position));
  EXPECT_EQ(machine.failures, 0);
}

// Forty records of a quarter of a segment each, of which only the last is still needed.
void fill_and_release(Machine& machine) {
  const std::string record(3 * kBlockBytes, 'r');
  for (int count = 1; count < 40; ++count) machine.commit(record);
  machine.log->release_before(machine.commit("needed"));
}

TEST(Log, AnIdleOneGivesBackTheFilesThatWereReleased) {
  Machine machine;
  fill_and_release(machine);
  ASSERT_GT(machine.drive.log.size(), 8);
  const auto turn = [&] {
    machine.log->give_room_back();
    machine.log->flush();
    machine.tasks.drain();
  };
  turn();
  turn();
  // The current one, a spare and a free one.
  EXPECT_LE(machine.drive.log.size(), 3);
  const LogPosition end = machine.log->end();
  turn();
  EXPECT_EQ(machine.log->end(), end);
  EXPECT_TRUE(machine.restart().ok());
  EXPECT_THAT(machine.replayed, ElementsAre("needed"));
}

TEST(Log, AnOversizedFileIsTheFirstToBeGivenBack) {
  Machine machine;
  machine.commit(std::string(4 * machine.settings.max_segment_bytes, 'r'));
  fill_and_release(machine);
  machine.commit("later");
  machine.log->give_room_back();
  machine.tasks.drain();
  for (const auto& [id, file] : machine.drive.log) {
    EXPECT_LE(file.durable.size(), machine.settings.max_segment_bytes);
  }
}

TEST(Segments, NoFileGrowsOnAndOnWhileTheSpareIsLate) {
  Machine machine;
  Segments segments(machine.disk->log_files(), machine.settings, [](const Status&) {});
  const uint64_t batch = 3 * kBlockBytes;
  // No task is run, so the spare is never ready.
  for (uint64_t position = 0; position < 100 * batch; position += batch) {
    ASSERT_LT(segments.place(position, batch).offset, machine.settings.max_segment_bytes);
  }
}

TEST(Segments, TheCurrentFileGrowsOnIfTheDiskRefusesANewOne) {
  Machine machine;
  Segments segments(machine.disk->log_files(), machine.settings, [](const Status&) {});
  const uint64_t batch = machine.settings.max_segment_bytes;
  const FileId current = segments.place(0, batch).file;
  const Segments::Place refused = segments.place(batch, batch);
  ASSERT_NE(refused.file, current);
  segments.take_back(refused);
  for (const uint64_t position : {batch, 2 * batch}) {
    const Segments::Place place = segments.place(position, batch);
    EXPECT_EQ(place.file, current);
    EXPECT_EQ(place.offset, position);
    EXPECT_EQ(place.growth_bytes, batch);
  }
}

// Appends numbered records, releases some, and crashes, again and again. Each restart must replay
// consecutive numbers, from the last release or before to the last durable record or beyond.
testing::AssertionResult survives_crashes(uint64_t seed, bool disk_fills = false) {
  Machine machine(seed);
  if (disk_fills) machine.drive.stores[kFirstGroup].checkpoint.node_bytes = 1;
  Random& random = machine.random;
  size_t needed = 0;
  size_t next = 0;
  for (int life = 0; life < 20; ++life) {
    std::deque<LogPosition> waiting;
    size_t durable = next;
    machine.disk->behaviour().sync_failure_chance = random.chance(0.2) ? 0.1 : 0;
    for (uint64_t steps = random.below(120); steps > 0; --steps) {
      if (random.chance(0.3)) {
        const std::string padding(random.below(random.chance(0.2) ? 20'000 : 100), ' ');
        waiting.push_back(machine.log->append(kGroup, std::to_string(next++) + padding));
        machine.log->flush();
      }
      if (disk_fills && random.chance(0.2)) {
        machine.disk->behaviour().capacity_bytes = random.below(2);
        machine.disk->behaviour().held_log_bytes = random.chance(0.2) ? 1 << 20 : 0;
        machine.log->retry();
      }
      machine.tasks.step();
      for (; !waiting.empty() && machine.log->is_durable(waiting.front()); waiting.pop_front()) {
        if (random.chance(0.1)) {
          machine.log->release_before(waiting.front());
          needed = durable;
        }
        ++durable;
      }
    }
    machine.kill();
    if (random.chance(0.7)) machine.drive.cut_power(random);
    if (const Status status = machine.restart(); !status.ok()) {
      return testing::AssertionFailure() << status.sentence;
    }
    next = machine.replayed.empty() ? needed : std::stoul(machine.replayed.front());
    if (next > needed) return testing::AssertionFailure() << "lost the head";
    for (const std::string& record : machine.replayed) {
      if (std::stoul(record) != next++) return testing::AssertionFailure() << "skipped a record";
    }
    if (next < durable) return testing::AssertionFailure() << "lost a durable record";
  }
  return testing::AssertionSuccess();
}

TEST(Log, CrashesLoseNothingDurableAndNeverLookLikeDamage) {
  for (uint64_t seed = 0; seed < 500; ++seed) ASSERT_TRUE(survives_crashes(seed)) << seed;
}

TEST(Log, NorDoCrashesOnADiskThatIsFullFromTimeToTime) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    ASSERT_TRUE(survives_crashes(seed, /*disk_fills=*/true)) << seed;
  }
}

#ifdef ROAMTREE_PLANTED_BUGS
TEST(Log, ASkippedSyncIsCaught) {
  planted_bug = Bug::kSkipSync;
  EXPECT_FALSE(survives_crashes(0));
  planted_bug = Bug::kNone;
}
#endif

}  // namespace
}  // namespace roamtree::store
