#include "store/pages/release.h"

#include <algorithm>
#include <bitset>

#include "store/node_store.h"
#include "store/workers.h"

namespace roamtree::store::pages {
namespace {

constexpr uint64_t kLeastUnusedBytes = 128 << 10;
// A store that is written to has a checkpoint more often than this.
constexpr int kCallsUntilIdle = 40s / NodeStore::kReleaseInterval;
// Each hole is a change to the file system's journal, which the log's syncs share.
constexpr size_t kMostHolesPerStep = 1024;
constexpr size_t kMostSegmentsPerStep = 256;

using Pages = std::bitset<kSegmentPages>;

uint64_t unused_bytes(const File& file, const SegmentMap& segments) {
  const uint64_t stored = file.stored_bytes();
  return stored - std::min(stored, segments.live_bytes());
}

uint64_t mark_of(const Segment& segment) { return segment.sum + raw(segment.stamp) + 1; }

// If the segment is not sound, all its pages count as live. A read or the scrub will report that.
Pages live_pages(const File& file, size_t number, const Segment& segment, PageBuffer& buffer) {
  Pages live;
  if (segment.is_free()) return live;
  const uint64_t offset = offset_of_segment(number);
  const auto mark = [&](const Item& item, const Ref& /*ref*/) {
    for (uint32_t page = item.place.begin_page(); page < item.place.end_page(); page++) {
      live.set(page);
    }
  };
  return segment.visit_live(buffer.read(file, offset, segment.written_bytes()), offset, mark)
             ? live
             : live.set();
}

// Returns the number of holes.
size_t punch_around(const Pages& live, const File& file, size_t number) {
  size_t holes = 0;
  for (size_t page = first_page_of(number); page < kSegmentPages; page++) {
    const size_t first = page;
    while (page < kSegmentPages && !live[page]) page++;
    if (page == first) continue;
    file.punch_hole(offset_of_segment(number) + first * kPageBytes, (page - first) * kPageBytes);
    holes++;
    give_way();
  }
  return holes;
}

}  // namespace

void Release::note_commit(uint64_t written_bytes) {
  written_bytes_ = {written_bytes_.back(), written_bytes};
  idle_calls_ = 0;
  is_incomplete_ = true;
}

void Release::note_lack_of_room() {
  written_bytes_ = {};
  kept_bytes_ = 0;
  has_stray_writes_ = true;
}

bool Release::has_released(size_t number, const Segment& segment) const {
  return number < released_as_.size() && released_as_[number] == mark_of(segment);
}

// A busy store reuses the room that its last two commits freed.
bool Release::has_excess(const File& file, const SegmentMap& segments, uint64_t tolerated_bytes) {
  const uint64_t unused = unused_bytes(file, segments);
  kept_bytes_ = std::min(kept_bytes_, unused);
  return unused - kept_bytes_ >
         tolerated_bytes + kLeastUnusedBytes + written_bytes_.front() + written_bytes_.back();
}

bool Release::is_due(const File& file, const SegmentMap& segments, uint64_t tolerated_bytes) {
  if (++idle_calls_ >= kCallsUntilIdle) {
    idle_calls_ = kCallsUntilIdle;
    written_bytes_ = {};
  }
  return has_excess(file, segments, tolerated_bytes);
}

void Release::step(const File& file, const SegmentMap& segments, const std::vector<bool>& is_pinned,
                   uint64_t tolerated_bytes) {
  if (!next_segment_) {
    next_segment_ = 0;
    takes_dead_pages_ = is_incomplete_ = false;
  }
  // A commit that found no room may have written beyond the map's end.
  const size_t end = (file.readable_bytes() + kSegmentBytes - 1) / kSegmentBytes;
  released_as_.resize(std::max(released_as_.size(), end));
  if (std::exchange(has_stray_writes_, false)) {
    for (size_t number = 0; number < end; number++) {
      if (segments[number].is_free()) released_as_[number] = 0;
    }
  }
  PageBuffer buffer(kSegmentBytes);
  for (size_t holes = 0, done = 0; holes < kMostHolesPerStep && done < kMostSegmentsPerStep;) {
    const size_t number = (*next_segment_)++;
    if (number >= end) {
      if (!takes_dead_pages_ && has_excess(file, segments, tolerated_bytes)) {
        takes_dead_pages_ = true;
        next_segment_ = 0;
        continue;
      }
      if (takes_dead_pages_ && !is_incomplete_) kept_bytes_ = unused_bytes(file, segments);
      next_segment_.reset();
      return;
    }
    const Segment& segment = segments[number];
    const bool is_full = segment.live_bytes + kPageBytes > kSegmentBytes;
    if (is_full || has_released(number, segment) || (!segment.is_free() && !takes_dead_pages_)) {
      continue;
    }
    if (number < is_pinned.size() && is_pinned[number]) {
      is_incomplete_ = true;
      continue;
    }
    holes += punch_around(live_pages(file, number, segment, buffer), file, number);
    released_as_[number] = mark_of(segment);
    done++;
  }
}

}  // namespace roamtree::store::pages
