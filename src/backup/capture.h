// Copies a range of the live index as it was at one instant, and perhaps at later ones.
//
//  1. Scan. A ChangeReader gives the rows of many parts of the range at once, and then every change
//     to each part. Both become patches (patch.h).
//  2. Mark. When all the rows have come, the capture takes a mark (home/marks/mark_coordinator.h).
//     All that it has read so far is in that mark. From now on it holds changes back.
//  3. Instant. When the reader has given every change with the mark's label or a lower one, those
//     become patches too. All the patches so far then make up the index at the mark.
//
// To follow the index, it repeats 2 and 3. If some keys fall behind the stream, they are scanned
// again, and the mark is given up, since their new rows may be later. So is a mark for which too
// much has been held back. Each instant says whether the cluster has lost the one before.
//
// A capture belongs to its engine's thread, and does no I/O, so the simulator runs the same code.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "backup/change_buffer.h"
#include "client/instant_attempt.h"
#include "group/date_set.h"

namespace roamtree::backup {

// The used dates of a backup have at most this many intervals.
inline constexpr size_t kMaxDateIntervals = 32;

class Capture final : private client::ChangeReader::Listener {
 public:
  struct Progress {
    uint64_t scanned_rows = 0;
    uint64_t changes = 0;
    // How often some keys have fallen behind.
    uint64_t setbacks = 0;
    // How many marks have been asked for, and which of those made the last instant.
    uint64_t attempts = 0;
    uint64_t attempt_of_instant = 0;
  };

  // `from` is a new place, or that of an instant's token. Its later patches must then be applied
  // before any from here. With a `period`, instants follow each other at about that interval.
  Capture(client::Engine& engine, client::StreamPlace from, std::optional<Duration> period);

  // The blocks that have been made since the last call, in order. None is a header. Their memory
  // has no bound, so call this every few milliseconds while the engine runs.
  std::vector<pb::BackupBlock> take_blocks() { return std::exchange(blocks_, {}); }
  // The latest call since then that has failed. The capture goes on trying.
  std::optional<Result> take_failure() { return std::exchange(failure_, std::nullopt); }
  const Progress& progress() const { return progress_; }
  bool is_scanning() const { return !reader_.is_in_force(); }

 private:
  // One try at an instant. Its calls hold weak pointers to it.
  struct Attempt {
    Attempt(client::Engine& engine, client::ChangeReader& reader, std::function<void()> wake)
        : instant(engine, reader, std::move(wake)) {}

    client::InstantAttempt instant;
    group::DateSet used_dates;
    size_t awaited_dates = 0;
  };

  void began(const KeyRanges& keys, uint64_t last_mark, std::string_view packed_rows) override;
  void changed(std::span<const walk::Change> changes) override;
  void fell_behind(const KeyRanges& keys) override;
  void progressed() override;
  void failed(const Result& result) override { failure_ = result; }

  void take_mark();
  void find_used_dates();
  void reach_instant();
  void store_changes(uint64_t mark);
  void store(pb::Patch patch) { *blocks_.emplace_back().mutable_patch() = std::move(patch); }

  client::Engine& engine_;
  const std::optional<Duration> period_;
  ChangeBuffer changes_;
  // What was left in that after the last patches were made.
  size_t held_bytes_ = 0;
  std::shared_ptr<Attempt> attempt_;
  Instant next_attempt_at_{};
  std::vector<pb::BackupBlock> blocks_;
  std::optional<Result> failure_;
  Progress progress_;
  client::ChangeReader reader_;
};

}  // namespace roamtree::backup
