#include "cli/lane_cutter.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "backup/patch.h"
#include "cli/spool.h"
#include "client/call.h"
#include "tree/rows.h"

namespace roamtree::cli {
namespace {

// With the window's width, this bounds the room that lanes take in $TMPDIR.
constexpr uint64_t kMostLaneBytes = 8 << 20;

// The packed chunks of one lane. The last is in memory, and the others are in a spool.
class PackedLane {
 public:
  void add(std::string packed, std::string next_key) {
    last_ = std::move(packed);
    next_keys_.push_back(std::move(next_key));
  }

  // Moves the last chunk to the spool, so that another can be added. False if that has no room.
  bool spool_last() {
    try {
      if (!spool_) spool_.emplace();
      spool_->append(last_);
      return true;
    } catch (const Failure&) {
      return false;
    }
  }

  Chunk take() {
    if (next_keys_.empty()) return {};
    Chunk chunk{.next_key = std::move(next_keys_.front())};
    next_keys_.pop_front();
    std::string packed;
    if (spool_ && place_ < spool_->end()) {
      spool_->read(place_, packed);
    } else {
      packed.swap(last_);
    }
    for (tree::RowReader rows(packed); const auto row = rows.next();) {
      chunk.rows.push_back(backup::copy_of(*row));
    }
    return chunk;
  }

 private:
  std::optional<BlockSpool> spool_;
  uint64_t place_ = 0;
  std::string last_;
  std::deque<std::string> next_keys_;
};

}  // namespace

LaneCutter::LaneCutter(RowSource next_row, uint64_t all_bytes)
    : next_row_(std::move(next_row)),
      lane_bytes_(std::min(lane_bytes_for(all_bytes), kMostLaneBytes)),
      may_spool_(has_room_to_spool(std::min(all_bytes, lane_bytes_ * CallWindow::kGreatestWidth))) {
}

Lane LaneCutter::next() {
  if (is_at_end_ || std::exchange(must_wait_, false)) return nullptr;
  Lane lane = cutting_.valid() ? cutting_.get() : cut();
  is_at_end_ = !ahead_;
  must_wait_ = has_divided_a_key_;
  if (!is_at_end_) {
    cutting_ = std::async(std::launch::async | std::launch::deferred, &LaneCutter::cut, this);
  }
  return lane;
}

// A chunk is added only once the row after it has been read, since it must name that row's key.
Lane LaneCutter::cut() {
  const auto lane = std::make_shared<PackedLane>();
  try {
    if (!ahead_) ahead_ = next_row_();
    for (uint64_t bytes = 0; ahead_;) {
      std::string packed;
      tree::RowWriter writer(packed);
      const auto ends_lane = [&] { return bytes >= lane_bytes_ && !has_divided_a_key_; };
      const uint64_t bytes_before = bytes;
      do {
        writer.add({ahead_->key, ahead_->value, client::expiry_ms(ahead_->expires_at)});
        bytes += ahead_->key.size() + ahead_->value.size();
        ahead_ = next_row_();
        has_divided_a_key_ = ahead_ && ahead_->key == writer.last_key();
      } while (ahead_ && !ends_lane() && !is_full_chunk(writer.count(), bytes - bytes_before));
      lane->add(std::move(packed), ahead_ ? ahead_->key : "");
      if (!ahead_ || ends_lane() || !may_spool_ || !lane->spool_last()) break;
    }
  } catch (const Failure& failure) {
    unsound_input_ = failure;
    ahead_.reset();
  }
  return [lane] { return lane->take(); };
}

std::optional<Failure> store_in_order(LaneLoader& loader, RowSource next_row, uint64_t all_bytes) {
  LaneCutter cutter(std::move(next_row), all_bytes);
  while (!cutter.is_at_end()) loader.store([&] { return cutter.next(); });
  return cutter.unsound_input();
}

}  // namespace roamtree::cli
