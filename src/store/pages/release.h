// Gives a page file's unused room back to the file system, so that deleted data frees its disk.
//
// A *pass* punches holes, a bounded step at a time: first over the free segments, and then, if too
// much is still unused, over the dead pages of the others. That needs no room, moves no data and
// changes no format, and a crash may undo any part of it. So on a disk that is short of room, a
// page file takes no more than its live pages.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "store/pages/segment_map.h"

namespace roamtree::store::pages {

class Release {
 public:
  void note_commit(uint64_t written_bytes);
  // What a commit wrote before it found no room is unused, and may be all that another store lacks.
  void note_lack_of_room();

  // Whether all that is unused in the segment has been given back.
  bool has_released(size_t number, const Segment& segment) const;
  bool is_under_way() const { return next_segment_.has_value(); }
  // Whether to begin a pass. Call it every NodeStore::kReleaseInterval, unless one is under way.
  // The file may keep `tolerated_bytes`, beside what its commits need.
  bool is_due(const File& file, const SegmentMap& segments, uint64_t tolerated_bytes);
  // Begins a pass, or carries it on. `is_pinned` says which segments must be left alone.
  void step(const File& file, const SegmentMap& segments, const std::vector<bool>& is_pinned,
            uint64_t tolerated_bytes);

 private:
  bool has_excess(const File& file, const SegmentMap& segments, uint64_t tolerated_bytes);

  // What the last two commits wrote, and how many calls have come since.
  std::array<uint64_t, 2> written_bytes_{};
  int idle_calls_ = 0;
  // What was still unused after the last pass, which the file system did not take.
  uint64_t kept_bytes_ = 0;
  // Free segments may have taken room again, though the map does not show it.
  bool has_stray_writes_ = false;
  // Where the present pass has got to, and whether anything has kept it from being complete.
  std::optional<size_t> next_segment_;
  bool takes_dead_pages_ = false;
  bool is_incomplete_ = false;
  // By segment: a mark of its contents when its room was last given back.
  std::vector<uint64_t> released_as_;
};

}  // namespace roamtree::store::pages
