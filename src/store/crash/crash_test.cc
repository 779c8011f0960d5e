// Cuts the power under the real log, node stores and identity file, after every step that they
// take.
//
// A workload runs once under a Recorder, which yields an image of the files for each step. For each
// image, unsynced changes are lost in several ways, the result is written out as real files, and
// the real code must start on them and find all that had been acknowledged.
#include <gtest/gtest.h>

#include "store/crash/recorder.h"
#include "store/crash/workload.h"
#include "store/log_block.h"
#include "store/pages/version.h"

namespace roamtree::store {
namespace {

constexpr GroupId kOne{1};
constexpr GroupId kTwo{2};
// The server has to create both.
constexpr const char* kDataDirectory = "parent/data";

constexpr DiskImage::Survival kNothing{0, 0};
constexpr DiskImage::Survival kNamesAlone{1, 0};
constexpr DiskImage::Survival kSectorsAlone{0, 1};
constexpr DiskImage::Survival kHalf{0.5, 0.5};
constexpr DiskImage::Survival kNearlyAll{0.9, 0.9};

struct Moment {
  DiskImage image;
  Promises promises;
};

void use_everything(Workload& server) {
  server.save_identity();
  server.create_store(kOne);
  server.create_store(kTwo);
  for (size_t round = 0; round < 4; ++round) {
    for (const size_t bytes : {100, 9000, 5000, 13'000}) server.append(bytes);
    if (round > 0) server.release_log();
    server.checkpoint(kOne);
  }
  server.save_identity();
  server.checkpoint(kTwo);
  server.copy_store(kOne, kTwo);
  server.checkpoint(kTwo);
  server.destroy_store(kOne);
  server.create_store(kOne);
  server.destroy_store(kTwo);
}

void only_start(Workload& /*server*/) {}

void write_a_little(Workload& server) {
  server.append(100);
  server.create_store(kTwo);
  server.checkpoint(kTwo);
  server.save_identity();
}

class Crashes : public testing::Test {
 protected:
  explicit Crashes(Format format) : format_(format) {}

  // Starts on what was there at a moment, as after a kill, and returns every moment that follows.
  std::vector<Moment> record(const Moment& from, void (*work)(Workload&)) {
    std::vector<Moment> moments;
    Promises promises = from.promises;
    std::filesystem::remove_all(root_);
    Recorder recorder(
        from.image, root_,
        [&](const DiskImage& image) {
          moments.push_back({image, promises});
        },
        ignores_sync);
    {
      Workload server(rig_, format_, promises,
                      [&](auto change) { recorder.between_steps(change); });
      server.start(root_ / kDataDirectory);
      work(server);
    }
    return moments;
  }

  Moment cut_power(const Moment& moment, DiskImage::Survival survival) {
    return {moment.image.after_power_cut(survival, random), moment.promises};
  }

  void check_power_cut(const Moment& moment, DiskImage::Survival survival) {
    Moment after = cut_power(moment, survival);
    std::filesystem::remove_all(root_);
    after.image.write_to(root_);
    Workload(rig_, format_, after.promises, [](auto change) {
      change();
    }).start(root_ / kDataDirectory);
  }

  void check_every_step(const std::vector<Moment>& moments,
                        const std::vector<DiskImage::Survival>& survivals) {
    for (const Moment& moment : moments) {
      for (const DiskImage::Survival survival : survivals) check_power_cut(moment, survival);
    }
  }

  Random random{1};
  Recorder::SyncFilter ignores_sync = [](const Path& /*path*/) { return false; };

 private:
  RealTestDisk rig_{{}, std::filesystem::exists("/dev/shm") ? "/dev/shm/" : testing::TempDir()};
  const Path root_ = rig_.path / "disk";
  const Format format_;
};

class CrashTest : public Crashes, public testing::WithParamInterface<Format> {
 protected:
  CrashTest() : Crashes(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Crash, CrashTest, testing::Values(Format::kPages, Format::kLmdb));

class CrashInPages : public Crashes {
 protected:
  CrashInPages() : Crashes(Format::kPages) {}
};

class CrashInLmdb : public Crashes {
 protected:
  CrashInLmdb() : Crashes(Format::kLmdb) {}
};

TEST_P(CrashTest, APowerCutAtAnyStepLosesNothingThatWasAcknowledged) {
  const std::vector<Moment> moments = record({}, use_everything);
  check_every_step(moments, {kNothing, kNamesAlone, kSectorsAlone, kHalf, kHalf, kNearlyAll});
}

// A killed process leaves unsynced changes behind, and the next one sees them as if they were safe.
TEST_P(CrashTest, WhatIsFoundAfterAKillAtAnyStepSurvivesAPowerCut) {
  for (const Moment& killed : record({}, use_everything)) {
    check_power_cut(record(killed, only_start).back(), kNothing);
    check_power_cut(record(killed, write_a_little).back(), kNothing);
  }
}

TEST_P(CrashTest, WhatIsWrittenAfterAPowerCutAtAnyStepSurvivesAnother) {
  for (const Moment& moment : record({}, use_everything)) {
    const std::vector<Moment> later = record(cut_power(moment, kNearlyAll), write_a_little);
    check_power_cut(later.back(), kNothing);
    check_power_cut(random.pick(later), kHalf);
  }
}

// The next batch goes to the same place, and its padding alone could make the torn block whole.
TEST_P(CrashTest, ATornBlockThatWasDroppedStaysGone) {
  Moment moment = record({}, [](Workload& server) {
                    for (int batch = 0; batch < 2; ++batch) server.append(100);
                  }).back();
  // The second batch is in the first segment, or in the next if that was ready in time.
  DiskImage::InodeNumber segment = 0;
  size_t end = 0;
  for (DiskImage::InodeNumber number = 0; number < moment.image.inodes.size(); ++number) {
    if (moment.image.inodes[number].is_directory()) continue;
    const std::string_view bytes = *moment.image.inodes[number].bytes.back();
    for (size_t offset = 0; offset + kBlockBytes <= bytes.size(); offset += kBlockBytes) {
      const std::optional<BlockHeader> header = decode_block(bytes.substr(offset, kBlockBytes));
      if (!header || header->position != kBlockBytes) continue;
      segment = number;
      end = offset + kBlockBytes;
    }
  }
  ASSERT_NE(end, 0);
  const auto set_padding = [&](char byte) {
    std::string bytes = *moment.image.inodes[segment].bytes.back();
    if (bytes.size() >= end) bytes[end - 1] = byte;
    moment.image.inodes[segment].bytes = {std::make_shared<const std::string>(bytes)};
  };
  set_padding('?');
  moment.promises.log.pop_back();
  moment.promises.log_durable--;
  moment = record(moment, only_start).back();
  set_padding('\0');
  check_power_cut(moment, kNothing);
}

TEST_P(CrashTest, WhatWasCutOffBeyondAHoleInTheLogStaysGone) {
  Moment rotted = record({}, [](Workload& server) {
                    for (int batch = 0; batch < 12; ++batch) server.append(100);
                  }).back();
  DiskImage::InodeNumber segment = 0;
  for (const Path& name : Path(kDataDirectory) / "log/0.segment") {
    segment = rotted.image.inodes[segment].names.back().at(name);
  }
  std::string bytes = *rotted.image.inodes[segment].bytes.back();
  bytes.replace(0, kBlockBytes, kBlockBytes, '?');
  rotted.image.inodes[segment].bytes = {std::make_shared<const std::string>(bytes)};
  rotted.promises.log_has_rotted = true;
  rotted.promises.log_durable = 0;

  check_power_cut(record(rotted, write_a_little).back(), kNothing);
}

// Names survive all together or not at all, since a move between directories is taken to be atomic.
TEST_P(CrashTest, AStoreThatIsBeingQuarantinedIsNeverLost) {
  const std::vector<Moment> moments = record({}, [](Workload& server) {
    server.create_store(kOne);
    server.checkpoint(kOne);
    server.quarantine_store(kOne);
    server.create_store(kOne);
  });
  check_every_step(moments, {kNothing, kNamesAlone, kSectorsAlone});
  for (const Moment& killed : moments) check_every_step(record(killed, only_start), {kNothing});
}

TEST_P(CrashTest, NorIsItPartedFromItsNoteOnTheWayToOrphans) {
  const std::vector<Moment> moments = record({}, [](Workload& server) {
    server.create_store(kOne);
    server.checkpoint(kOne);
    server.quarantine_store(kOne);
    server.leave_to_operator(kOne);
  });
  check_every_step(moments, {kNothing, kNamesAlone, kSectorsAlone});
  for (const Moment& killed : moments) check_every_step(record(killed, only_start), {kNothing});
}

// A page file then fills several segments, cleans them, and writes over them.
TEST_F(CrashInPages, NeitherCleaningNorGivingRoomBackLosesAnything) {
  const std::vector<Moment> moments = record({}, [](Workload& server) {
    server.create_store(kOne);
    for (int round = 0; round < 12; ++round) server.checkpoint_some_of_many(kOne);
    server.tidy(kOne, Format::kPages, /*is_short=*/true);
    server.checkpoint_some_of_many(kOne);
  });
  check_every_step(moments, {kNothing, kSectorsAlone, kHalf, kNearlyAll});
}

TEST_F(CrashInLmdb, AConversionLosesNothingAtAnyStep) {
  const std::vector<Moment> moments = record({}, [](Workload& server) {
    server.create_store(kOne);
    server.checkpoint(kOne);
    server.tidy(kOne, Format::kPages, /*is_short=*/false);
    server.checkpoint(kOne);
  });
  const auto has_page_file = [](const DiskImage::Inode& inode) {
    return !inode.is_directory() && pages::Meta::is_marked(*inode.bytes.front());
  };
  ASSERT_TRUE(std::ranges::any_of(moments.back().image.inodes, has_page_file));
  check_every_step(moments, {kNothing, kNamesAlone, kSectorsAlone, kHalf, kHalf, kNearlyAll});
  for (const Moment& killed : moments) {
    check_power_cut(record(killed, write_a_little).back(), kNothing);
  }
}

// The test itself: it must fail if the syncs of any one kind of file or directory do nothing.
class MissingSync : public Crashes,
                    public testing::WithParamInterface<std::tuple<Format, std::string>> {
 protected:
  MissingSync() : Crashes(std::get<Format>(GetParam())) {}
};

TEST_P(MissingSync, IsNoticed) {
  ignores_sync = [](const Path& path) {
    return path.string().ends_with(std::get<std::string>(GetParam()));
  };
  EXPECT_THROW(check_every_step(record({}, use_everything), {kNothing}), BrokenPromise);
}

INSTANTIATE_TEST_SUITE_P(Crash, MissingSync,
                         testing::Combine(testing::Values(Format::kPages, Format::kLmdb),
                                          testing::Values("/disk", "/parent", "/data", "/log",
                                                          "/nodes", "/identity.draft", ".segment",
                                                          "/1.draft", "/1.lmdb")));

}  // namespace
}  // namespace roamtree::store
