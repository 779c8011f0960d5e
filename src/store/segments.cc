#include "store/segments.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probes.h"

namespace roamtree::store {
namespace {

bool reaches(const Segment& segment, uint64_t end) {
  return !segment.has_unreadable_blocks && end - segment.start <= segment.file_bytes;
}

}  // namespace

Segments::Segments(LogFiles& files, const LogSettings& settings,
                   std::function<void(const Status&)> failed)
    : files_(files),
      settings_(settings),
      failed_(std::move(failed)),
      next_bytes_(settings.first_segment_bytes) {
  RT_CHECK(0 < settings.first_segment_bytes &&
           settings.first_segment_bytes <= settings.max_segment_bytes);
}

void Segments::adopt(const std::vector<Segment>& live, const std::vector<Segment>& free) {
  live_.assign(live.begin(), live.end());
  for (const Segment& segment : free) add_free(segment);
  for (const auto* segments : {&live, &free}) {
    for (const Segment& segment : *segments) {
      next_file_ = std::max(next_file_, FileId{raw(segment.file) + 1});
      next_bytes_ = std::max(next_bytes_, segment.file_bytes);
    }
  }
}

Segments::Place Segments::place(uint64_t position, uint64_t bytes) {
  const auto tail_reaches = [&](uint64_t end) {
    return !live_.empty() && reaches(live_.back(), end);
  };
  const auto may_grow = [&] {
    return !spare_ &&
           (was_file_refused_ || position - live_.back().start < settings_.max_segment_bytes);
  };
  if (!tail_reaches(position) || (!tail_reaches(position + bytes) && !may_grow())) {
    live_.push_back(spare_ ? *std::exchange(spare_, std::nullopt) : new_segment());
    live_.back().start = position;
    was_file_refused_ = false;
  }
  Segment& tail = live_.back();
  const uint64_t offset = position - tail.start;
  const Place place{tail.file, offset, std::max(tail.file_bytes, offset + bytes) - tail.file_bytes};
  tail.file_bytes += place.growth_bytes;
  if (place.offset + bytes > tail.file_bytes / 2) prepare_spare();
  return place;
}

void Segments::take_back(const Place& place) {
  Segment& tail = live_.back();
  tail.file_bytes -= place.growth_bytes;
  if (tail.file_bytes == 0 && live_.size() > 1 && reaches(live_[live_.size() - 2], tail.start)) {
    note_refused(tail.file);
    live_.pop_back();
  }
}

// It may exist, empty. Any other free file is tried first.
void Segments::note_refused(FileId file) {
  was_file_refused_ = true;
  free_.insert(free_.begin(), {.file = file});
}

Segments::Extent Segments::find(uint64_t position, uint64_t bytes) const {
  const auto next = std::ranges::upper_bound(live_, position, {}, &Segment::start);
  if (next != live_.end()) bytes = std::min(bytes, next->start - position);
  // The log began with a hole, whose file is gone.
  if (next == live_.begin()) return {next_file_, 0, bytes};
  return {std::prev(next)->file, position - std::prev(next)->start, bytes};
}

void Segments::retry() {
  if (std::exchange(lacks_room_, false)) prepare_spare();
}

uint64_t Segments::room_bytes(uint64_t position) const {
  uint64_t bytes = files_.held_bytes() + (spare_ ? spare_->file_bytes : 0);
  for (const Segment& segment : free_) bytes += segment.file_bytes;
  if (live_.empty()) return bytes;
  return bytes + std::max(position, live_.back().start + live_.back().file_bytes) - position;
}

void Segments::release_before(uint64_t position) {
  for (; would_free_any(position); live_.pop_front()) add_free(live_.front());
  // A batch is durable by now, so the log itself says whatever these files showed to be lost.
  for (const FileId file : std::exchange(to_set_aside_, {})) files_.set_aside(file, reporter());
  trim_free(settings_.max_free_segments);
}

void Segments::trim_free(size_t most) {
  const auto misfit = [&](const Segment& segment) {
    const auto [less, more] = std::minmax(segment.file_bytes, settings_.max_segment_bytes);
    return more - less;
  };
  while (free_.size() > most) {
    RT_REACHED("bound: free log segments");
    const auto worst = std::ranges::max_element(free_, {}, misfit);
    files_.remove(worst->file, reporter());
    free_.erase(worst);
  }
}

void Segments::add_free(const Segment& segment) {
  if (segment.has_unreadable_blocks) return to_set_aside_.push_back(segment.file);
  free_.push_back(segment);
}

Done<Status> Segments::reporter() {
  return lifetime_.guard([this](const Status& status) {
    if (!status.ok()) failed_(status);
  });
}

void Segments::prepare_spare() {
  if (spare_ || preparing_ || lacks_room_) return;
  Segment segment;
  if (free_.empty()) {
    segment = new_segment();
  } else {
    RT_REACHED("store: a log segment is recycled");
    segment = free_.back();
    free_.pop_back();
  }
  if (segment.file_bytes >= settings_.first_segment_bytes) {
    spare_ = segment;
    return;
  }

  const uint64_t wanted = std::min(next_bytes_, settings_.max_segment_bytes);
  next_bytes_ = 2 * wanted;
  preparing_ = true;
  auto reserved = [this, file = segment.file](const Result<uint64_t>& size) {
    lacks_room_ = size.status.code == Status::kNoRoom;
    if (!size.ok() && !lacks_room_) return failed_(size.status);
    preparing_ = false;
    if (size.ok()) {
      spare_ = {.file = file, .file_bytes = size.value};
    } else {
      note_refused(file);
    }
  };
  files_.reserve(segment.file, (wanted + kBlockBytes - 1) / kBlockBytes * kBlockBytes,
                 lifetime_.guard(std::move(reserved)));
}

Segment Segments::new_segment() {
  return {.file = std::exchange(next_file_, FileId{raw(next_file_) + 1})};
}

}  // namespace roamtree::store
