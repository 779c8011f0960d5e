#include "walk/travel.h"

#include <xxhash.h>

#include <algorithm>
#include <climits>

#include "base/serialize.h"
#include "roamtree/client.h"
#include "tree/encoding.h"
#include "walk/continuation.h"
#include "walk/spans.h"
#include "walk/steps.h"

namespace roamtree::walk {
namespace {

// A value, a page of spans and a place take less. This bounds the memory that they take, parsed.
// The tags of the shortest spans double a page, which the earlier limit did not allow for.
size_t most_travel_bytes(FeatureLevel level) {
  return level >= kRoomForClaims ? 40 << 10 : 32 << 10;
}

bool is_well_formed_claim(const pb::Travel& travel, std::string_view steps, FeatureLevel level) {
  const pb::Place& place = travel.place();
  if (travel.count() == 0 || travel.count() > kMaxClaimKeys) return false;
  if (travel.value().size() > kMaxValueBytes || !place.key().empty()) return false;
  if (travel.ttl_ms() > static_cast<uint64_t>(kMaxTtl.count())) return false;
  if (!are_well_formed_steps(steps, level)) return false;
  const uint32_t found = place.found_spans_size();
  if (place.found_spans_size() != place.found_offsets_size() || found >= travel.count()) {
    return false;
  }
  if (size_t{travel.first_span()} + travel.spans().size() > kMaxSpans) return false;
  uint64_t keys = 0;
  for (const pb::Span& span : travel.spans()) {
    if (!span_error(span).empty()) return false;
    keys += size_of(span);
    const size_t bytes_beside = kStepsBesideRun * (span.prefix().size() + span.width());
    if (run_bytes(travel, span) + bytes_beside > most_step_bytes(level)) return false;
  }
  const pb::Span* span = span_at(travel, place.span());
  return keys <= kMaxSpanKeys && span != nullptr && place.offset() < size_of(*span);
}

bool has_cleared_parts_in_order(const pb::Place& place) {
  std::string_view end = place.key();
  for (const pb::Place::Range& part : place.cleared()) {
    if (end.empty() || part.low() <= end || !is_below(part.low(), part.high())) return false;
    if (std::max(part.low().size(), part.high().size()) > kMaxKeyBytes + 1) return false;
    end = part.high();
  }
  return true;
}

bool is_well_formed_range(pb::Write::Kind kind, const pb::Travel& travel) {
  const bool has_limit = travel.count() > 0 && travel.count() <= kMaxTakeRows;
  return travel.spans().empty() && travel.ttl_ms() == 0 &&
         travel.bound().size() <= kMaxKeyBytes + 1 &&
         (kind == pb::Write::DELETE_RANGE ? has_cleared_parts_in_order(travel.place())
                                          : has_limit && travel.place().cleared().empty());
}

}  // namespace

std::optional<pb::Travel> parse_travel(pb::Write::Kind kind, std::string_view key,
                                       std::string_view value, FeatureLevel level) {
  pb::Travel travel;
  std::string_view bytes;
  if (!tree::take_sized(value, most_travel_bytes(level), bytes) ||
      !travel.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  const bool is_sound = kind == pb::Write::CLAIM
                            ? is_well_formed_claim(travel, value, level)
                            : is_well_formed_range(kind, travel) && value.empty();
  if (!is_sound || travel.place().passed_spans().size() > kMaxSpans / CHAR_BIT) return std::nullopt;
  if (!is_key(key) || key != key_at(travel, travel.place())) return std::nullopt;
  return travel;
}

std::string travel_value(const pb::Travel& travel, std::string_view steps) {
  const std::string bytes = serialize(travel);
  std::string value(tree::kMaxVarintBytes, '\0');
  value.resize(tree::put_varint(value.data(), bytes.size()) - value.data());
  return value.append(bytes).append(steps);
}

uint64_t least_ttl_ms(const pb::Travel& travel, std::string_view steps) {
  return tree::earlier_expiry(travel.ttl_ms(), least_ttl_ms(steps));
}

size_t run_bytes(const pb::Travel& travel, const pb::Span& span) {
  const size_t key_bytes = span.prefix().size() + span.width();
  return travel.count() * (key_bytes + travel.value().size());
}

void append_insert(const pb::Travel& travel, std::string_view key, std::string& steps) {
  append_step({StepKind::kInsert, key, travel.value(), travel.ttl_ms()}, steps);
}

bool append_inserts(const pb::Travel& travel, const pb::Place& claimed, std::string& steps) {
  std::string key;
  for (uint32_t index = 0; index < travel.count(); index++) {
    const auto [span_index, offset] = claimed_key(claimed, index);
    const pb::Span* span = span_at(travel, span_index);
    if (span == nullptr) return false;
    spell_key(*span, offset, key);
    append_insert(travel, key, steps);
  }
  return true;
}

std::pair<uint32_t, uint32_t> claimed_key(const pb::Place& claimed, uint32_t index) {
  const int at = static_cast<int>(index);
  if (at < std::min(claimed.found_spans_size(), claimed.found_offsets_size())) {
    return {claimed.found_spans(at), claimed.found_offsets(at)};
  }
  return {claimed.span(), claimed.offset() + index};
}

const pb::Span* span_at(const pb::Travel& travel, uint32_t index) {
  const int64_t on_page = int64_t{index} - travel.first_span();
  if (on_page < 0 || on_page >= travel.spans_size()) return nullptr;
  return &travel.spans(static_cast<int>(on_page));
}

bool has_passed(const pb::Place& place, uint32_t span) {
  const std::string& bits = place.passed_spans();
  return span / CHAR_BIT < bits.size() && (bits[span / CHAR_BIT] >> span % CHAR_BIT & 1) != 0;
}

void note_passed(pb::Place& place, uint32_t span) {
  std::string& bits = *place.mutable_passed_spans();
  bits.resize(std::max<size_t>(bits.size(), span / CHAR_BIT + 1));
  bits[span / CHAR_BIT] = static_cast<char>(bits[span / CHAR_BIT] | 1 << span % CHAR_BIT);
}

std::string first_key_from(std::string_view bound) {
  if (bound.empty()) return successor_of("");
  if (bound.size() <= kMaxKeyBytes) return std::string(bound);
  return end_of_prefix(std::string(bound.substr(0, kMaxKeyBytes)));
}

std::string key_at(const pb::Travel& travel, const pb::Place& place) {
  if (travel.spans().empty()) return is_below(place.key(), travel.bound()) ? place.key() : "";
  const pb::Span* span = span_at(travel, place.span());
  return span != nullptr && place.offset() < size_of(*span) ? key_of(*span, place.offset()) : "";
}

KeyRanges keys_ahead(const pb::Travel& travel) {
  if (travel.spans().empty()) {
    KeyRanges cleared;
    for (const auto& part : travel.place().cleared()) cleared.push_back({part.low(), part.high()});
    return difference_of({{travel.place().key(), travel.bound()}}, cleared);
  }
  std::vector<KeyRange> spans;
  for (uint32_t index = travel.place().span(); span_at(travel, index) != nullptr; index++) {
    spans.push_back(range_of(*span_at(travel, index)));
  }
  std::ranges::sort(spans, {}, &KeyRange::low);
  KeyRanges keys;
  for (KeyRange& span : spans) {
    if (keys.empty() || keys.back().high < span.low) {
      keys.push_back(std::move(span));
    } else if (keys.back().high < span.high) {
      keys.back().high = std::move(span.high);
    }
  }
  return keys;
}

void go_onward(pb::Continuation& continuation) {
  continuation.set_onward(std::min(continuation.onward(), kMostOnwardVisits) - 1);
  continuation.clear_demand();
  return_to_top(continuation);
}

// The ID's date is in its first half, and stays.
void vary_caller_id(uint64_t digest, uint32_t visits, pb::Write& write) {
  if (!write.has_caller_id() || visits == 0) return;
  std::array<char, sizeof digest + sizeof visits> visit{};
  tree::put_fixed(tree::put_fixed(visit.data(), digest), visits);
  char* half = write.mutable_caller_id()->data() + sizeof(RequestId) - sizeof(uint64_t);
  tree::put_fixed(half, tree::load<uint64_t>(half) ^ XXH3_64bits(visit.data(), visit.size()));
}

void go_to(const pb::Place& next, pb::Travel& travel) {
  *travel.mutable_place() = next;
  if (span_at(travel, next.span()) == nullptr) return;
  travel.mutable_spans()->DeleteSubrange(0, static_cast<int>(next.span() - travel.first_span()));
  travel.set_first_span(next.span());
}

bool go_to_next(const std::string& result, pb::Continuation& continuation) {
  pb::Visit visit;
  if (!visit.ParseFromString(result) || !visit.has_next() || visit.next().at_border()) return false;
  pb::Write& write = *continuation.mutable_write();
  std::optional<pb::Travel> travel = parse_travel(write.kind(), continuation.key(), write.value());
  if (!travel || key_at(*travel, visit.next()).empty()) return false;
  vary_caller_id(travel->digest(), travel->place().visits(), write);
  vary_caller_id(travel->digest(), visit.next().visits(), write);
  go_to(visit.next(), *travel);
  write.set_value(travel_value(*travel, steps_of(continuation)));
  continuation.set_key(key_at(*travel, visit.next()));
  return true;
}

}  // namespace roamtree::walk
