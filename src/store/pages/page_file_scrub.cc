// PageFile::scrub. It reads in the file's order and in large pieces, so a pass takes about as long
// as the disk needs to read the file. It reads past the page cache, whose copy may be sound while
// the disk's is not, and which holds the nodes that traffic needs.
#include <fcntl.h>

#include <algorithm>

#include "store/pages/page_file.h"
#include "store/workers.h"

namespace roamtree::store::pages {
namespace {

// The kernel sends the parts of one such read to the disk together.
constexpr size_t kSegmentsPerRead = 8;

}  // namespace

// Segments that are filled after the pass has left them are left to the next one.
Result<ScrubStep> PageFile::scrub_as(const Path& name, size_t bytes) {
  if (Status failure = last_version().status; !failure.ok()) return failure;
  const Result<File> opened = File::open(name, O_RDONLY | O_DIRECT);
  // Such a failure says nothing about the file's bytes, and the step can wait.
  if (!opened.ok()) return ScrubStep{.obstacle = opened.status.sentence};

  const SegmentMap& segments = version_->segments;
  if (scrub_from_ == 0) scrub_until_ = segments.size();
  size_t end = scrub_from_;
  for (size_t taken = 0; end < scrub_until_ && taken < std::max<size_t>(bytes, 1); end++) {
    if (!segments[end].is_free()) taken += segments[end].written_bytes();
  }
  ScrubStep step;
  const Status status = with_retries([&] {
    step = {.ends_pass = end == scrub_until_};
    const Status frame = scrub_from_ == 0 ? check_frame(opened.value) : Status{};
    return frame.ok() ? check_segments(opened.value, scrub_from_, end, step) : frame;
  });
  if (status.may_pass) return ScrubStep{.obstacle = status.sentence};
  if (!status.ok()) return fail(status);
  scrub_from_ = step.ends_pass ? 0 : end;
  return step;
}

Status PageFile::check_segments(const File& file, size_t begin, size_t end, ScrubStep& step) const {
  const SegmentMap& segments = version_->segments;
  PageBuffer buffer(std::min(kSegmentsPerRead, end - begin) * kSegmentBytes);
  for (size_t first = begin; first < end; first++) {
    if (segments[first].is_free()) continue;
    size_t last = std::min(first + kSegmentsPerRead, end) - 1;
    while (segments[last].is_free()) last--;
    const uint64_t offset = offset_of_segment(first);
    const std::string_view pages = buffer.read(
        file, offset, offset_of_segment(last) + segments[last].written_bytes() - offset);
    step.bytes_read += pages.size();
    for (size_t number = first; number <= last; number++) {
      const Segment& segment = segments[number];
      if (segment.is_free()) continue;
      const uint64_t own = offset_of_segment(number);
      if (!segment.visit_live(pages.substr(own - offset, segment.written_bytes()), own,
                              [](const Item&, const Ref&) {})) {
        return damaged("a node is not what was last written");
      }
      step.bytes_checked += segment.live_bytes;
      give_way();
    }
    first = last;
  }
  return {};
}

}  // namespace roamtree::store::pages
