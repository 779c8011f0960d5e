#include "store/pages/segment_writer.h"

#include <cerrno>
#include <cstring>

#include "store/bytes.h"
#include "store/workers.h"

namespace roamtree::store::pages {

SegmentWriter::SegmentWriter(const File& file, SegmentMap& map, size_t head,
                             std::vector<size_t> free, Stamp stamp)
    : file_(file),
      map_(map),
      free_(std::move(free)),
      stamp_(stamp),
      head_(head),
      flushed_page_(std::max<uint32_t>(map[head].end_page, first_page_of(head))),
      next_page_(flushed_page_) {}

Ref SegmentWriter::append(Kind kind, std::string_view bytes, NodeId node) {
  return append_with(checksum(bytes, raw(node)), kind, bytes);
}

Ref SegmentWriter::append_with(uint64_t known_checksum, Kind kind, std::string_view bytes) {
  const Ref ref{make_place(bytes.size()), known_checksum};
  fill(ref, kind, bytes);
  return ref;
}

Place SegmentWriter::make_place(size_t size) {
  if (map_[head_].items == Place::kOrdinals) begin_segment();
  size_t at = shared_at_;
  if (shares_a_page(size) && shared_at_ + padded_bytes(size) <= shared_end_) {
    shared_at_ += padded_bytes(size);
  } else {
    if (next_page_ + tree::pages_for(size) > kSegmentPages) begin_segment();
    at = next_page_ * kPageBytes;
    next_page_ += tree::pages_for(size);
    const size_t end = next_page_ * kPageBytes;
    std::memset(buffer_.data() + at + size, 0, end - at - size);
    if (shares_a_page(size)) {
      shared_at_ = at + padded_bytes(size);
      shared_end_ = end;
    }
  }
  return {offset_of_segment(head_) + at, map_[head_].items, size};
}

void SegmentWriter::fill(const Ref& ref, Kind kind, std::string_view bytes) {
  map_.add(ref, stamp_);
  put_item(buffer_.data() + ref.place.offset() % kSegmentBytes,
           {kind, map_[head_].stamp, ref.place, bytes});
}

void SegmentWriter::begin_segment() {
  flush();
  if (free_.empty()) {
    head_ = map_.size();
  } else {
    head_ = free_.back();
    free_.pop_back();
  }
  map_.reset(head_);
  flushed_page_ = next_page_ = first_page_of(head_);
}

// The kernel is given no more than a segment at a time, so a sync of the log never waits for more.
Status SegmentWriter::flush() {
  end_page();
  const size_t begin = std::exchange(flushed_page_, next_page_) * kPageBytes;
  const size_t size = next_page_ * kPageBytes - begin;
  if (size == 0 || !status_.ok()) return status_;
  const uint64_t offset = offset_of_segment(head_) + begin;
  if (offset + size > Place::kMostFileBytes - kSegmentBytes) {
    return status_ = waiting_for_room(cannot("extend", file_.path(), EFBIG));
  }
  status_ = waiting_for_room(file_.write(offset, {buffer_.data() + begin, size}));
  if (status_.ok()) status_ = file_.write_out(offset, size);
  written_bytes_ += size;
  give_way();
  return status_;
}

}  // namespace roamtree::store::pages
