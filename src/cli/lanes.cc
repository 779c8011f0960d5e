#include "cli/lanes.h"

#include <algorithm>
#include <memory>

#include "client/engine.h"

namespace roamtree::cli {
namespace {

// What the library sends in one write. A chunk of short rows is bounded by their number, since each
// takes memory here and time at its home.
constexpr size_t kChunkBytes = 128 << 10;
constexpr size_t kChunkRows = 4096;
// A group takes this much of a load before it hands the load on.
constexpr uint64_t kLeastLaneBytes = 1 << 20;

}  // namespace

bool is_full_chunk(size_t rows, size_t bytes) { return bytes >= kChunkBytes || rows >= kChunkRows; }

std::vector<Row> read_chunk(const RowSource& next_row) {
  std::vector<Row> rows;
  for (size_t bytes = 0; !is_full_chunk(rows.size(), bytes);) {
    std::optional<Row> row = next_row();
    if (!row) break;
    bytes += row->key.size() + row->value.size();
    rows.push_back(std::move(*row));
  }
  return rows;
}

uint64_t lane_bytes_for(uint64_t all_bytes) {
  return std::max(all_bytes / CallWindow::kGreatestWidth, kLeastLaneBytes);
}

void LaneLoader::store(const LaneSource& next_lane, bool keep_order) {
  const uint64_t rows_before = answered_rows_;
  uint64_t rows_of_first_lanes = 0;
  for (bool has_more = true;; send_more()) {
    for (; !lanes_.empty() && lanes_.front().has_ended; lanes_.pop_front()) {
      rows_of_first_lanes += lanes_.front().answered_rows;
    }
    if (has_more && !has_failed() && window_.has_room()) {
      // A lane takes time to make, so the others get their turns between any two.
      Lane lane = next_lane();
      has_more = lane != nullptr;
      if (has_more) lanes_.push_back({std::move(lane)});
      window_.take_ended();
    } else if (window_.is_idle()) {
      break;
    } else {
      window_.await_any();
    }
    progress_.show(all_rows_ ? fmt::format("Stored {} of {} rows", answered_rows_, *all_rows_)
                             : fmt::format("Stored {} rows", answered_rows_));
  }
  if (!has_failed()) return;
  fail(rows_before + (keep_order ? rows_of_first_lanes + lanes_.front().answered_rows : 0));
}

void LaneLoader::fail(uint64_t first_rows) const {
  if (!may_have_stored_) {
    throw unreadable_lane_ ? *unreadable_lane_
                           : Failure(failed_call_->outcome, failed_call_->message);
  }
  const std::string stopped = fmt::format(
      "The load stopped after row {}, and some later rows may be stored too", first_rows);
  if (unreadable_lane_) throw Failure(Outcome::kUnknown, stopped + ": " + unreadable_lane_->what());
  throw Failure(Outcome::kUnknown,
                stopped + "; run it again once `roamtree status` shows the cluster serving.");
}

// The earliest lanes go first, so that few are open at once in a small cluster.
void LaneLoader::send_more() {
  for (LaneState& lane : lanes_) {
    if (has_failed() || !window_.has_room()) return;
    if (lane.is_under_way || lane.has_ended) continue;
    try {
      send_next_chunk(lane);
    } catch (const Failure& failure) {
      unreadable_lane_ = failure;
    }
  }
}

void LaneLoader::send_next_chunk(LaneState& lane) {
  const auto chunk = std::make_shared<Chunk>(lane.next_chunk());
  const size_t rows = chunk->rows.size();
  if (rows == 0) {
    lane.has_ended = true;
    lane.next_chunk = nullptr;
    return;
  }
  lane.is_under_way = true;
  window_.start(
      [chunk, mode = mode_](client::Engine& engine, Client::Callback done) {
        if (mode == LoadMode::kOverwrite) {
          return engine.load(std::move(chunk->rows), {}, std::move(done));
        }
        engine.load_absent(std::move(chunk->rows), std::move(chunk->next_key), std::move(done));
      },
      [this, &lane, rows](Result result) { take_answer(lane, rows, std::move(result)); });
}

void LaneLoader::take_answer(LaneState& lane, size_t rows, Result result) {
  lane.is_under_way = false;
  may_have_stored_ |= result.ok() || result.outcome == Outcome::kUnknown;
  if (!result.ok()) {
    if (!failed_call_) failed_call_ = std::move(result);
    return;
  }
  const uint64_t kept = std::stoull(result.value.value_or("0"));
  lane.answered_rows += rows;
  answered_rows_ += rows;
  stored_.rows += rows - result.ended_rows - kept;
  stored_.ended_rows += result.ended_rows;
  stored_.kept_keys += kept;
}

}  // namespace roamtree::cli
