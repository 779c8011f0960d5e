// The log that all of a server's groups share (docs/formats/log.md).
//
// Records become durable in the order of their appends, a batch at a time: one batch is on its way
// to the disk while the next one gathers. After any crash or damage, what is replayed is a run of
// whole batches with none missing in between, and it begins no later than the last release.
//
// A batch for which the disk has no room stays in flight, as on a disk that hangs, until a `retry`
// finds some.
//
// If another program cuts files short, the records in them are *lost*. Nothing more counts as
// durable until the caller has appended them again and released the old ones, and that is on the
// disk.
//
// Every call is made on the loop's thread, and only `recover` blocks.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "store/disk.h"
#include "store/lifetime.h"
#include "store/segments.h"

namespace roamtree::store {

// The byte offset in the log at which a batch begins; all its records share that position.
// Positions may be reused after a restart, so they must not be stored.
enum class LogPosition : uint64_t {};

class Log {
 public:
  using Replay = std::function<void(GroupId, LogPosition, std::string_view record)>;
  using Visit = std::function<void(GroupId, std::string_view record)>;
  // Called when `durable` has advanced, or once with kFatal, after which it never advances again.
  using Synced = std::function<void(const Status&)>;

  Log(Disk& disk, const LogSettings& settings, Synced synced);

  // Replays what is on the disk, which is then all durable. Call this once, before anything else.
  //
  // A torn last batch was never reported durable, and is dropped quietly. kDamaged means that
  // batches once reported durable are lost, leaving a hole. The batches before the hole have been
  // replayed, and the log is ready for use as if it were an old copy. After kFatal the log cannot
  // be used.
  //
  // Whole batches beyond the hole are no longer part of the log. `beyond_hole` is shown their
  // records, in order. Then `salvage` appends those that are to be kept. These go out as one batch,
  // and until that is durable, every start finds the same hole and the same records beyond it.
  Status recover(const Replay& replay, const Visit& beyond_hole = nullptr,
                 const std::function<void()>& salvage = nullptr);

  // `notice` is called just before each later batch goes to the disk, when `last_checksum` already
  // covers that batch.
  void before_each_write(std::function<void()> notice) { before_write_ = std::move(notice); }

  // Copies the record into the gathering batch.
  LogPosition append(GroupId group, std::string_view record);
  // The same for the one record that must always be in the log, in place of the last such. It is
  // appended again whenever it is about to be released.
  void append_and_keep(GroupId group, std::string record);
  // Sends what has gathered to the disk, or has it sent as soon as the batch in flight is done.
  // Call it once a turn.
  void flush();
  bool is_gathering() const { return !gathering_.empty() || is_release_awaited_; }
  bool is_writing() const { return in_flight_bytes_ > 0; }
  // While this is true, call `retry` from time to time.
  bool lacks_room() const { return is_batch_refused_ || segments_.lacks_room(); }
  void retry();
  // Deletes most of the files that are kept for reuse, since something else needs their room. If a
  // release would free more, the next `flush` sends it, even with no record. Call this once a turn
  // for as long as the room is needed.
  void give_room_back();
  // How much more can be appended if the file system gives the log nothing more.
  uint64_t room_bytes() const { return segments_.room_bytes(raw(gathering_at_)); }

  // The position of the next append.
  LogPosition end() const { return gathering_at_; }
  // Every record with a position *below* this is durable.
  LogPosition durable() const { return durable_; }
  bool is_durable(LogPosition record) const { return record < durable_; }
  // Records below this position may have been lost.
  LogPosition lost_before() const { return lost_before_; }
  // Each names the whole history of the log: as far as it is durable, and with the batch in flight.
  uint64_t durable_checksum() const { return durable_checksum_; }
  uint64_t last_checksum() const { return last_checksum_; }

  // No group needs records below `oldest`, a position that this log gave out, so their space can be
  // reused. They may still be replayed. Whatever replaces them must be durable, or appended
  // already: the release is written only after that has become durable.
  void release_before(LogPosition oldest);
  LogPosition released() const { return released_; }
  // The last release that a durable batch states. A start would replay from here.
  LogPosition durably_released() const { return durably_released_; }

  struct Checked {
    LogPosition end{};
    bool is_intact = false;
  };
  // Reads some blocks back from the disk, and checks those that are still needed. `from` is at
  // least `durably_released`, and below `durable`.
  void check(LogPosition from, Done<Checked> done);

  // Disk space taken from the last release to the end. A batch takes at least kBlockBytes.
  uint64_t size_bytes() const { return bytes_since(released_); }
  uint64_t bytes_since(LogPosition position) const { return raw(gathering_at_) - raw(position); }
  // The bytes that have been appended and are not yet durable. The caller bounds them by refusing
  // work.
  uint64_t backlog_bytes() const { return gathering_.size() + in_flight_bytes_; }

 private:
  struct KeptRecord {
    GroupId group;
    std::string bytes;
    LogPosition position;
    // Nothing has been appended since.
    bool is_last = true;
  };

  bool must_state_release() const;
  void write_batch();
  void send_batch(std::string blocks);
  void batch_written(const Status& status);
  void fail(const Status& status);

  LogFiles& files_;
  Synced synced_;
  std::function<void()> before_write_;
  Segments segments_;

  std::optional<KeptRecord> kept_;
  std::string gathering_;
  LogPosition gathering_at_{};
  LogPosition durable_{};
  LogPosition lost_before_{};
  LogPosition released_{};
  // The part of `released_` that depends on no record which is still gathering.
  LogPosition safely_released_{};
  LogPosition durably_released_{};
  uint64_t durable_checksum_ = 0;
  uint64_t last_checksum_ = 0;
  uint64_t in_flight_bytes_ = 0;
  // The release that the batch in flight states.
  LogPosition in_flight_release_{};
  // A copy of that batch, if it must extend its file.
  std::string in_flight_blocks_;
  bool is_batch_refused_ = false;
  bool is_release_awaited_ = false;
  bool flush_wanted_ = false;
  bool failed_ = false;
  bool has_written_ = false;
  Lifetime lifetime_;
};

}  // namespace roamtree::store
