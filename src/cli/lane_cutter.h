// Cuts rows that are already in order into lanes (lanes.h).
//
// The input is read once, from its start, and only as lanes are wanted. Each lane waits in a file
// of its own in $TMPDIR. So if the input turns out to be unsound, exactly its first rows are
// stored: none was sent from further on.
//
// Without room there, a lane has only one chunk, which stays in memory. The load is then slower,
// since neighbouring chunks are mostly in one group.
#pragma once

#include <cstdint>
#include <future>
#include <optional>

#include "cli/lanes.h"

namespace roamtree::cli {

class LaneCutter {
 public:
  // `next_row` is called on another thread, which reads one lane ahead. `all_bytes` is about the
  // size of the input.
  LaneCutter(RowSource next_row, uint64_t all_bytes);
  LaneCutter(const LaneCutter&) = delete;

  // A LaneSource. It also gives null where the rows of one key go on in the next lane, since those
  // must wait until the earlier ones are stored.
  Lane next();
  bool is_at_end() const { return is_at_end_; }
  // At the end: why the input stopped early, if it did.
  const std::optional<Failure>& unsound_input() const { return unsound_input_; }

 private:
  Lane cut();

  const RowSource next_row_;
  const uint64_t lane_bytes_;
  const bool may_spool_;
  bool is_at_end_ = false;
  bool must_wait_ = false;

  // While `cutting_` is valid, only its thread uses these. The row is the first that no lane has.
  std::optional<Row> ahead_;
  bool has_divided_a_key_ = false;
  std::optional<Failure> unsound_input_;
  std::future<Lane> cutting_;
};

// Stores the rows. Returns the input's Failure if it stopped early; the loader has then stored all
// the rows before some point, and no others.
std::optional<Failure> store_in_order(LaneLoader& loader, RowSource next_row, uint64_t all_bytes);

}  // namespace roamtree::cli
