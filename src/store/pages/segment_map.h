// Which items of a page file are *live*, that is, part of its checkpoint.
//
// Each segment has a bit for every item that was written to it, and a sum over the live ones'
// checksums. So a segment can be checked, cleaned or salvaged by itself, without the node table,
// and a whole file can be checked in the order in which it lies on the disk.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "store/pages/item.h"

namespace roamtree::store::pages {

struct Segment {
  bool is_free() const { return live_bytes == 0; }
  bool is_live(uint32_t ordinal) const {
    return ordinal < items && (live[ordinal / 64] >> (ordinal % 64) & 1) != 0;
  }
  size_t written_bytes() const { return end_page * kPageBytes; }
  size_t dead_bytes() const {
    return written_bytes() - std::min<size_t>(written_bytes(), live_bytes);
  }

  // Visits the live items among `pages`, which are the written bytes of the segment at `offset`.
  // Returns whether those were exactly the items that were written. Until then, trust none of them.
  bool visit_live(std::string_view pages, uint64_t offset,
                  absl::FunctionRef<void(const Item&, const Ref&)> visit) const;

  uint64_t sum = 0;
  Stamp stamp{};
  // The room that the live items take.
  uint32_t live_bytes = 0;
  // How many items have been written, and up to which page.
  uint16_t items = 0;
  uint16_t end_page = 0;
  absl::InlinedVector<uint64_t, 1> live;
};

class SegmentMap {
 public:
  // Removes an encoded map from the front of `from`.
  static std::optional<SegmentMap> take(std::string_view& from);
  // Nothing is kept of a free segment, unless it is the one that is being filled.
  void put(std::string& to, size_t head) const;

  size_t size() const { return segments_.size(); }
  // Those beyond the last are free.
  const Segment& operator[](size_t number) const;
  uint64_t live_bytes() const { return live_bytes_; }
  // The file must be at least this long.
  uint64_t end_offset() const;

  // Forgets a free segment's earlier use.
  void reset(size_t number);
  // `stamp` counts only for a segment's first item. The order of these calls does not matter.
  void add(const Ref& ref, Stamp stamp);
  void remove(const Ref& ref);

 private:
  std::vector<Segment> segments_;
  uint64_t live_bytes_ = 0;
};

}  // namespace roamtree::store::pages
