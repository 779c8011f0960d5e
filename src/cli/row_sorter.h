// Puts any number of rows in order, in bounded memory, and divides them into lanes (lanes.h).
//
// It is an external merge sort. Rows that fill its memory are sorted on another thread, and written
// to a spool as one *run*. The runs are then merged, many at a time, until one is left. A merge
// gives back the disk of what it has read, so the spool holds little more than one copy of the
// rows. Rows with one key are all kept, in the order in which they came.
#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <span>
#include <vector>

#include "cli/lanes.h"
#include "cli/spool.h"

namespace roamtree::cli {

struct SorterSettings {
  // Two runs are in memory at once.
  size_t run_bytes = 12 << 20;
  // A merge holds a block of each run. So one is enough for about 3 GB, and two for 1.5 TB.
  size_t runs_per_merge = 384;
  size_t block_bytes = 32 << 10;
};

class RowSorter {
 public:
  explicit RowSorter(const SorterSettings& settings = {}) : settings_(settings) {}
  RowSorter(const RowSorter&) = delete;

  // Once it is full, another row makes it use the disk. Throws a Failure if that has no room.
  void add(const Row& row);
  bool is_full() const { return held_bytes_ >= settings_.run_bytes; }
  bool came_in_order() const { return came_in_order_; }
  // Call it once, after the last row. The lanes may outlive the sorter.
  std::vector<Lane> finish();

 private:
  // The places in the spool of a run's first block, and of what follows its last.
  struct Run {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  class RunReader;
  class RunWriter;

  void spill();
  void await_spill();
  // Returns the new run, divided where `lane_bytes` have been written.
  std::vector<Run> merge(std::span<const Run> runs, uint64_t lane_bytes, ProgressLine& progress);
  std::vector<Lane> lanes_in_memory();

  const SorterSettings settings_;
  Rows held_;
  size_t held_bytes_ = 0;
  std::string last_key_;
  bool came_in_order_ = true;
  std::shared_ptr<BlockSpool> spool_;
  std::vector<Run> runs_;
  // While it is valid, only its thread uses the spool.
  std::future<Run> spilling_;
};

}  // namespace roamtree::cli
