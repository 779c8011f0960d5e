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

std::string stopped_after(uint64_t rows) {
  return fmt::format("The load stopped after row {}, and some later rows may be stored too", rows);
}

}  // namespace

std::vector<Row> read_chunk(const RowSource& next_row) {
  std::vector<Row> rows;
  for (size_t bytes = 0; bytes < kChunkBytes && rows.size() < kChunkRows;) {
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

void LaneLoader::store(std::vector<Lane> lanes, bool keep_order) {
  lanes_.clear();
  for (Lane& lane : lanes) lanes_.push_back({std::move(lane)});
  stopped_from_ = lanes_.size();
  for (send_more(); !window_.is_idle(); send_more()) {
    window_.await_any();
    progress_.show(all_rows_ ? fmt::format("Stored {} of {} rows", answered_rows_, *all_rows_)
                             : fmt::format("Stored {} rows", answered_rows_));
  }
  if (!failed_call_ && !unsound_input_) {
    first_rows_ = answered_rows_;
    return;
  }
  for (size_t lane = 0; keep_order && lane < lanes_.size(); lane++) {
    first_rows_ += lanes_[lane].answered_rows;
    if (!lanes_[lane].has_ended) break;
  }
  if (unsound_input_) throw stopped_by(*unsound_input_);
  if (!may_have_stored_) throw Failure(failed_call_->outcome, failed_call_->message);
  throw Failure(Outcome::kUnknown,
                stopped_after(first_rows_) +
                    "; run it again once `roamtree status` shows the cluster serving.");
}

Failure LaneLoader::stopped_by(const Failure& cause) const {
  if (!may_have_stored_) return cause;
  return {Outcome::kUnknown, fmt::format("{}: {}", stopped_after(first_rows_), cause.what())};
}

// The earliest lanes go first, so that few are open at once in a small cluster.
void LaneLoader::send_more() {
  for (size_t lane = 0; lane < stopped_from_ && window_.has_room(); lane++) {
    if (lanes_[lane].is_under_way || lanes_[lane].has_ended) continue;
    try {
      send_next_chunk(lane);
    } catch (const Failure& failure) {
      unsound_input_ = failure;
      stopped_from_ = lane;
    }
  }
}

void LaneLoader::send_next_chunk(size_t lane) {
  const auto chunk = std::make_shared<Chunk>(lanes_[lane].next_chunk());
  const size_t rows = chunk->rows.size();
  if (rows == 0) {
    lanes_[lane].has_ended = true;
    lanes_[lane].next_chunk = nullptr;
    return;
  }
  lanes_[lane].is_under_way = true;
  window_.start(
      [chunk, mode = mode_](client::Engine& engine, Client::Callback done) {
        if (mode == LoadMode::kOverwrite) {
          return engine.load(std::move(chunk->rows), {}, std::move(done));
        }
        engine.load_absent(std::move(chunk->rows), std::move(chunk->next_key), std::move(done));
      },
      [this, lane, rows](Result result) { take_answer(lane, rows, std::move(result)); });
}

void LaneLoader::take_answer(size_t lane, size_t rows, Result result) {
  lanes_[lane].is_under_way = false;
  may_have_stored_ |= result.ok() || result.outcome == Outcome::kUnknown;
  if (!result.ok()) {
    if (!failed_call_) failed_call_ = std::move(result);
    stopped_from_ = 0;
    return;
  }
  const uint64_t kept = std::stoull(result.value.value_or("0"));
  lanes_[lane].answered_rows += rows;
  answered_rows_ += rows;
  stored_.rows += rows - result.ended_rows - kept;
  stored_.ended_rows += result.ended_rows;
  stored_.kept_keys += kept;
}

}  // namespace roamtree::cli
