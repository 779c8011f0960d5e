// Spans, in which a claim looks for a run of absent keys. A span's keys are its prefix followed by
// each number from its first to its last, all at one width, so they ascend with their numbers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/keys.h"
#include "proto/travel.pb.h"

namespace roamtree::walk {

// A clause on what is wrong with the span, which can follow its name, or "". The other functions
// need a span with nothing wrong.
std::string span_error(const pb::Span& span);

inline uint32_t size_of(const pb::Span& span) {
  return static_cast<uint32_t>(span.last() - span.first()) + 1;
}

// The key that is `offset` after the span's first. The first form reuses the memory of `key`.
void spell_key(const pb::Span& span, uint32_t offset, std::string& key);
// The same, for a `key` that holds an earlier key of the span.
void advance_key(const pb::Span& span, uint32_t offset, std::string& key);
std::string key_of(const pb::Span& span, uint32_t offset);

// The least range that holds the span. It may hold other keys too.
KeyRange range_of(const pb::Span& span);
bool has_key(const pb::Span& span, std::string_view key);

}  // namespace roamtree::walk
