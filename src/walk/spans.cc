#include "walk/spans.h"

#include <fmt/format.h>

#include <algorithm>

#include "roamtree/client.h"

namespace roamtree::walk {
namespace {

uint64_t base_of(const pb::Span& span) { return span.big_endian() ? 256 : 10; }

bool fits_width(const pb::Span& span) {
  uint64_t rest = span.last();
  for (uint32_t digit = 0; digit < span.width() && rest != 0; digit++) rest /= base_of(span);
  return rest == 0 && span.width() > 0;
}

}  // namespace

std::string span_error(const pb::Span& span) {
  if (span.first() > span.last()) return "ends before it begins; put the lower number first";
  if (!fits_width(span)) return "has a number that does not fit its width; use a greater width";
  if (const size_t bytes = span.prefix().size() + span.width(); bytes > kMaxKeyBytes) {
    return fmt::format("has keys of {} bytes; use keys of at most {} bytes", bytes, kMaxKeyBytes);
  }
  if (span.last() - span.first() >= kMaxSpanKeys) {
    return fmt::format("has too many keys; use at most {} in all the spans", kMaxSpanKeys);
  }
  return "";
}

void spell_key(const pb::Span& span, uint32_t offset, std::string& key) {
  key.assign(span.prefix()).append(span.width(), span.big_endian() ? '\0' : '0');
  advance_key(span, offset, key);
}

void advance_key(const pb::Span& span, uint32_t offset, std::string& key) {
  auto digit = key.rbegin();
  if (span.big_endian()) {
    for (uint64_t rest = span.first() + offset; rest != 0; rest >>= 8) {
      *digit++ = static_cast<char>(rest);
    }
    return;
  }
  for (uint64_t rest = span.first() + offset; rest != 0; rest /= 10) {
    *digit++ = static_cast<char>('0' + rest % 10);
  }
}

std::string key_of(const pb::Span& span, uint32_t offset) {
  std::string key;
  spell_key(span, offset, key);
  return key;
}

KeyRange range_of(const pb::Span& span) {
  return {key_of(span, 0), successor_of(key_of(span, size_of(span) - 1))};
}

bool has_key(const pb::Span& span, std::string_view key) {
  if (key.size() != span.prefix().size() + span.width() || !key.starts_with(span.prefix())) {
    return false;
  }
  const auto is_digit = [](char byte) { return byte >= '0' && byte <= '9'; };
  return range_of(span).contains(key) &&
         (span.big_endian() || std::ranges::all_of(key.substr(span.prefix().size()), is_digit));
}

}  // namespace roamtree::walk
