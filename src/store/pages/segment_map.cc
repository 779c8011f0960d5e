#include "store/pages/segment_map.h"

#include "base/check.h"
#include "store/bytes.h"

namespace roamtree::store::pages {
namespace {

constexpr size_t words_for(size_t items) { return (items + 63) / 64; }

bool take_segment(std::string_view& from, Segment& segment) {
  if (!store::take(from, segment.items)) return false;
  if (segment.items == 0) return true;
  segment.live.resize(words_for(segment.items));
  return store::take(from, segment.end_page) && segment.end_page <= kSegmentPages &&
         store::take(from, segment.stamp) && store::take(from, segment.live_bytes) &&
         store::take(from, segment.sum) &&
         std::ranges::all_of(segment.live, [&](uint64_t& word) { return store::take(from, word); });
}

}  // namespace

bool Segment::visit_live(std::string_view pages, uint64_t offset,
                         absl::FunctionRef<void(const Item&, const Ref&)> visit) const {
  uint64_t found_sum = 0;
  visit_items(pages, offset, stamp, [&](const Item& item) {
    if (!is_live(item.place.ordinal())) return;
    const Ref ref = item.ref();
    found_sum += ref.summand();
    visit(item, ref);
  });
  return found_sum == sum;
}

std::optional<SegmentMap> SegmentMap::take(std::string_view& from) {
  uint32_t count = 0;
  if (!store::take(from, count) || count > from.size()) return std::nullopt;
  SegmentMap map;
  map.segments_.resize(count);
  for (Segment& segment : map.segments_) {
    if (!take_segment(from, segment)) return std::nullopt;
    map.live_bytes_ += segment.live_bytes;
  }
  return map;
}

void SegmentMap::put(std::string& to, size_t head) const {
  store::put(to, static_cast<uint32_t>(segments_.size()));
  for (size_t number = 0; number < segments_.size(); number++) {
    const Segment& segment = segments_[number];
    const uint16_t items = segment.is_free() && number != head ? 0 : segment.items;
    store::put(to, items);
    if (items == 0) continue;
    store::put(to, segment.end_page);
    store::put(to, segment.stamp);
    store::put(to, segment.live_bytes);
    store::put(to, segment.sum);
    for (const uint64_t word : segment.live) store::put(to, word);
  }
}

const Segment& SegmentMap::operator[](size_t number) const {
  static const Segment kUnwritten;
  return number < segments_.size() ? segments_[number] : kUnwritten;
}

uint64_t SegmentMap::end_offset() const {
  for (size_t number = segments_.size(); number-- > 0;) {
    const Segment& segment = segments_[number];
    if (!segment.is_free()) return offset_of_segment(number) + segment.written_bytes();
  }
  return 0;
}

void SegmentMap::reset(size_t number) {
  RT_CHECK((*this)[number].is_free());
  if (number < segments_.size()) segments_[number] = {};
}

void SegmentMap::add(const Ref& ref, Stamp stamp) {
  const Place place = ref.place;
  if (place.segment() >= segments_.size()) segments_.resize(place.segment() + 1);
  Segment& segment = segments_[place.segment()];
  if (segment.items == 0) segment.stamp = stamp;
  segment.items = std::max<uint16_t>(segment.items, place.ordinal() + 1);
  segment.end_page = std::max<uint16_t>(segment.end_page, place.end_page());
  segment.live.resize(words_for(segment.items));
  segment.live[place.ordinal() / 64] |= uint64_t{1} << (place.ordinal() % 64);
  segment.sum += ref.summand();
  segment.live_bytes += room_for(place.size());
  live_bytes_ += room_for(place.size());
}

void SegmentMap::remove(const Ref& ref) {
  const Place place = ref.place;
  RT_CHECK((*this)[place.segment()].is_live(place.ordinal()));
  Segment& segment = segments_[place.segment()];
  segment.live[place.ordinal() / 64] &= ~(uint64_t{1} << (place.ordinal() % 64));
  segment.sum -= ref.summand();
  segment.live_bytes -= room_for(place.size());
  live_bytes_ -= room_for(place.size());
}

}  // namespace roamtree::store::pages
