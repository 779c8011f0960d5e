#include "store/log.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probes.h"
#include "store/bytes.h"
#include "store/log_block.h"
#include "store/log_recovery.h"

namespace roamtree::store {

Log::Log(Disk& disk, const LogSettings& settings, Synced synced)
    : files_(disk.log_files()),
      synced_(std::move(synced)),
      segments_(files_, settings, [this](const Status& status) { fail(status); }) {}

Status Log::recover(const Replay& replay, const Visit& beyond_hole,
                    const std::function<void()>& salvage) {
  Result<RecoveredLog> found = recover_log(files_, replay, beyond_hole);
  if (!found.ok()) {
    failed_ = true;
    return found.status;
  }
  released_ = safely_released_ = durably_released_ = LogPosition{found.value.released};
  durable_ = gathering_at_ = LogPosition{found.value.end};
  durable_checksum_ = last_checksum_ = found.value.last_checksum;
  segments_.adopt(found.value.live, found.value.free);
  if (!found.value.damaged) return {};

  RT_REACHED("store: the log has a hole");
  if (salvage) salvage();
  // Even if it is empty, this batch carries the log past the hole.
  write_batch();
  gathering_.shrink_to_fit();
  return {Status::kDamaged, "The log is damaged, and some of its records are lost."};
}

LogPosition Log::append(GroupId group, std::string_view record) {
  put(gathering_, group);
  put_sized(gathering_, record);
  if (kept_) kept_->is_last = false;
  return gathering_at_;
}

void Log::append_and_keep(GroupId group, std::string record) {
  const LogPosition position = append(group, record);
  kept_ = KeptRecord{group, std::move(record), position};
}

void Log::flush() {
  if (!is_gathering() || failed_) return;
  flush_wanted_ = true;
  if (in_flight_bytes_ == 0) write_batch();
}

void Log::release_before(LogPosition oldest) {
  RT_CHECK(oldest <= gathering_at_);
  if (kept_ && kept_->position < oldest) {
    // A log that holds nothing else would write it for ever.
    if (kept_->is_last && kept_->position >= lost_before_) {
      oldest = kept_->position;
    } else {
      append_and_keep(kept_->group, std::move(kept_->bytes));
    }
  }
  released_ = std::max(released_, oldest);
  if (gathering_.empty()) safely_released_ = released_;
  if (must_state_release() && !is_writing() && !failed_) write_batch();
}

// Everything waits for this, so an empty batch is sent if there is no other.
bool Log::must_state_release() const {
  return in_flight_release_ < lost_before_ && released_ >= lost_before_;
}

void Log::check(LogPosition from, Done<Checked> done) {
  // The checksums are computed on the loop's thread.
  constexpr uint64_t kMostBytes = 256 << 10;
  const Segments::Extent extent =
      segments_.find(raw(from), std::min(kMostBytes, raw(durable_) - raw(from)));
  auto judge = [this, begin = raw(from), end = raw(from) + extent.bytes,
                done = std::move(done)](const Result<std::string>& read) mutable {
    const auto is_intact = [&](uint64_t position) {
      const std::optional<BlockHeader> header =
          decode_block(std::string_view(read.value).substr(position - begin, kBlockBytes));
      return header && header->position == position;
    };
    // A file that was released meanwhile may have been reused.
    uint64_t position = std::max(begin, raw(durably_released_));
    while (position < end && read.ok() && is_intact(position)) position += kBlockBytes;
    done({LogPosition{end}, position >= end});
  };
  files_.read_back(extent.file, extent.offset, extent.bytes, lifetime_.guard(std::move(judge)));
}

void Log::write_batch() {
  const uint64_t position = raw(gathering_at_);
  // Recovery believes the release in any intact block, also of a torn batch. So a batch never
  // states one that depends on its own records.
  in_flight_release_ = std::exchange(safely_released_, released_);
  std::string blocks = encode_batch(gathering_, position, raw(in_flight_release_), last_checksum_);
  gathering_.clear();
  gathering_at_ = LogPosition{position + blocks.size()};
  in_flight_bytes_ = blocks.size();
  flush_wanted_ = is_release_awaited_ = false;
  if (before_write_) before_write_();
  send_batch(std::move(blocks));
}

void Log::send_batch(std::string blocks) {
  const Segments::Place place =
      segments_.place(raw(gathering_at_) - in_flight_bytes_, in_flight_bytes_);
  if (place.growth_bytes > 0) in_flight_blocks_ = blocks;
  auto written = [this, place](const Status& status) {
    if (status.code != Status::kNoRoom) return batch_written(status);
    // Somebody has cut the file short or removed it.
    if (place.growth_bytes == 0) return fail({Status::kFatal, status.sentence, status.may_pass});
    is_batch_refused_ = true;
    segments_.take_back(place);
  };
  files_.write(place.file, place.offset, std::move(blocks), !planted(Bug::kSkipSync),
               lifetime_.guard(std::move(written)));
}

void Log::retry() {
  if (failed_) return;
  segments_.retry();
  if (std::exchange(is_batch_refused_, false)) send_batch(std::exchange(in_flight_blocks_, {}));
}

void Log::give_room_back() {
  constexpr size_t kSegmentsKept = 1;
  // Until a batch is durable, a free file may be the only sign that something was lost.
  if (!has_written_ || failed_) return;
  segments_.trim_free(kSegmentsKept);
  if (!is_writing() && segments_.would_free_any(raw(safely_released_))) is_release_awaited_ = true;
}

void Log::batch_written(const Status& status) {
  std::string().swap(in_flight_blocks_);
  if (status.code == Status::kDamaged) {
    spdlog::warn("{} Their records are being written again; stop that program.", status.sentence);
    lost_before_ = gathering_at_;
  } else if (!status.ok()) {
    return fail(status);
  }
  if (failed_) return;
  if (in_flight_release_ >= lost_before_) durable_ = gathering_at_;
  durable_checksum_ = last_checksum_;
  durably_released_ = in_flight_release_;
  in_flight_bytes_ = 0;
  has_written_ = true;
  // Only now that the release is on the disk can recovery tell a reused segment from a lost one.
  segments_.release_before(raw(in_flight_release_));
  if (flush_wanted_ || must_state_release()) write_batch();
  synced_(status);
}

void Log::fail(const Status& status) {
  if (!std::exchange(failed_, true)) synced_(status);
}

}  // namespace roamtree::store
