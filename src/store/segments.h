// The shared log's segments: which file holds which blocks, and which file comes next.
//
// A sync into a file that already has its space costs no journal commit, so a spare file is always
// made ready ahead of need, from a released one if there is one. A batch lies in one file, and
// never waits for a spare: without one, the current file grows. Room is freed a file at a time, so
// one that has reached the greatest size grows no more, unless the disk refuses a new one. If it
// has no room for a spare, none is asked for again until `retry`.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "store/disk.h"
#include "store/lifetime.h"

namespace roamtree::store {

struct LogSettings {
  // Each new segment is twice the last, so an idle server starts at once and stays small.
  uint64_t first_segment_bytes = 256 << 10;
  uint64_t max_segment_bytes = 16 << 20;
  // Released segments kept for reuse. The log never takes more than it once needed, plus a spare.
  size_t max_free_segments = 32;
};

struct Segment {
  FileId file{};
  // The position in the log of the file's first byte.
  uint64_t start = 0;
  uint64_t file_bytes = 0;
  // Such a file is never reused or deleted, since nobody knows what it holds. Nor is it written to:
  // once the log had grown up to the bad block, a start would take that for a lost batch.
  bool has_unreadable_blocks = false;
};

class Segments {
 public:
  struct Place {
    FileId file;
    uint64_t offset;
    // By how much the write extends the file.
    uint64_t growth_bytes;
  };

  Segments(LogFiles& files, const LogSettings& settings, std::function<void(const Status&)> failed);

  // Takes over what recovery found. `live` is in the log's order.
  void adopt(const std::vector<Segment>& live, const std::vector<Segment>& free);
  // Where to write the batch at `position`, which is the log's end.
  Place place(uint64_t position, uint64_t bytes);
  // The disk had no room for the last batch that was placed, and nothing of it was written.
  void take_back(const Place& place);
  // Where some written bytes of the log are.
  struct Extent {
    FileId file;
    uint64_t offset;
    uint64_t bytes;
  };
  // Finds as many of the bytes from `position` on as lie in one file. They must not be released.
  Extent find(uint64_t position, uint64_t bytes) const;
  bool lacks_room() const { return lacks_room_; }
  void retry();
  // How much can be written from `position` on, in files that have their room already.
  uint64_t room_bytes(uint64_t position) const;
  // Frees the segments that lie wholly below `position`.
  void release_before(uint64_t position);
  bool would_free_any(uint64_t position) const {
    return live_.size() > 1 && live_[1].start <= position;
  }
  // Deletes free segments until there are no more than `most`. Those nearest to the greatest size
  // are kept.
  void trim_free(size_t most);

 private:
  void note_refused(FileId file);
  void add_free(const Segment& segment);
  Done<Status> reporter();
  void prepare_spare();
  Segment new_segment();

  LogFiles& files_;
  LogSettings settings_;
  std::function<void(const Status&)> failed_;

  std::deque<Segment> live_;
  std::vector<Segment> free_;
  // Files with unreadable blocks that the log no longer needs.
  std::vector<FileId> to_set_aside_;
  std::optional<Segment> spare_;
  bool preparing_ = false;
  bool lacks_room_ = false;
  // The disk has refused a new file since the current one was begun.
  bool was_file_refused_ = false;
  uint64_t next_bytes_;
  FileId next_file_{};
  Lifetime lifetime_;
};

}  // namespace roamtree::store
