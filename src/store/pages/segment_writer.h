// Appends one commit's items to a page file, a segment at a time, and notes them in its map.
//
// It begins on a fresh page, and writes to no page that an earlier commit still uses. So a torn
// write cannot reach those.
#pragma once

#include <vector>

#include "store/pages/segment_map.h"

namespace roamtree::store::pages {

class SegmentWriter {
 public:
  // It carries on in the segment `head`. Then it uses those in `free`, from the back, and then new
  // ones at the file's end.
  SegmentWriter(const File& file, SegmentMap& map, size_t head, std::vector<size_t> free,
                Stamp stamp);

  Ref append(Kind kind, std::string_view bytes, NodeId node = kNoNode);
  // For an item whose checksum is known.
  Ref append_with(uint64_t known_checksum, Kind kind, std::string_view bytes);
  // The same in two steps, with no other call between, for an item that names its own place.
  Place make_place(size_t size);
  void fill(const Ref& ref, Kind kind, std::string_view bytes);
  // No later item shares a page with an earlier one.
  void end_page() { shared_at_ = shared_end_ = 0; }
  // Hands all items to the kernel, and returns the first failure so far. That may be kNoRoom.
  Status flush();

  size_t head() const { return head_; }
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  void begin_segment();

  const File& file_;
  SegmentMap& map_;
  std::vector<size_t> free_;
  const Stamp stamp_;
  size_t head_;
  // An image of that segment, of which the pages in [flushed_page_, next_page_) are yet to be
  // written.
  PageBuffer buffer_{kSegmentBytes};
  uint32_t flushed_page_;
  uint32_t next_page_;
  // The part of the image that is left for small items.
  size_t shared_at_ = 0;
  size_t shared_end_ = 0;
  uint64_t written_bytes_ = 0;
  Status status_;
};

}  // namespace roamtree::store::pages
