// Stores many rows, in all the groups at once. `load` and `restore` both stand on this.
//
// The rows are put in order, and divided into *lanes*: runs of neighbouring keys. A lane has one
// chunk under way at a time, and a window (call_window.h) says how many lanes may. No key is in two
// lanes, so of two rows with one key the later wins.
//
// An empty range begins in one group. That hands each lane on to a lighter group as its rows come
// (home/move/load_spreader.h), so no row is moved afterwards.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/call_window.h"
#include "cli/failure.h"
#include "cli/terminal.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// Gives one row at each call, and nothing at the end. Throws a Failure if its input is unsound.
using RowSource = std::function<std::optional<Row>()>;

// The rows of one write.
struct Chunk {
  std::vector<Row> rows;
  // For LoadMode::kIfAbsent: the key at which the next chunk begins, or "" after the last of all.
  std::string next_key;
};
// Gives a chunk with no rows at the end. Throws a Failure if its copy cannot be read.
using Lane = std::function<Chunk()>;
// Gives the lanes in the order of their keys, and then null.
using LaneSource = std::function<Lane()>;

bool is_full_chunk(size_t rows, size_t bytes);
// Takes as many rows as suit one write.
std::vector<Row> read_chunk(const RowSource& next_row);
// How many bytes of the input each lane should have.
uint64_t lane_bytes_for(uint64_t all_bytes);

struct Stored {
  uint64_t rows = 0;
  // These were skipped, since their expiry times had passed.
  uint64_t ended_rows = 0;
  // These keys held other values than the input's, and were left alone.
  uint64_t kept_keys = 0;
};

enum class LoadMode {
  kOverwrite,
  // A key that holds something keeps it. The groups note which keys are done
  // (group/restore_fences.h).
  kIfAbsent,
};

class LaneLoader {
 public:
  // `all_rows` is only for the line of progress.
  LaneLoader(Client& client, LoadMode mode, std::optional<uint64_t> all_rows = std::nullopt)
      : window_(client), mode_(mode), all_rows_(all_rows) {}

  // Stores the input's next rows, and returns when they all are. `keep_order` says whether the
  // lanes in turn give them in the input's own order. A Failure says how many of the input's first
  // rows are certainly stored, and is a refusal only if none can be. No call is then under way.
  void store(const LaneSource& next_lane, bool keep_order = true);
  uint64_t answered_rows() const { return answered_rows_; }
  const Stored& stored() const { return stored_; }

 private:
  struct LaneState {
    Lane next_chunk;
    uint64_t answered_rows = 0;
    bool is_under_way = false;
    bool has_ended = false;
  };

  void send_more();
  void send_next_chunk(LaneState& lane);
  void take_answer(LaneState& lane, size_t rows, Result result);
  bool has_failed() const { return failed_call_ || unreadable_lane_; }
  [[noreturn]] void fail(uint64_t first_rows) const;

  CallWindow window_;
  const LoadMode mode_;
  const std::optional<uint64_t> all_rows_;
  ProgressLine progress_;

  // From the first that has not ended.
  std::deque<LaneState> lanes_;
  std::optional<Failure> unreadable_lane_;
  std::optional<Result> failed_call_;

  Stored stored_;
  uint64_t answered_rows_ = 0;
  bool may_have_stored_ = false;
};

}  // namespace roamtree::cli
