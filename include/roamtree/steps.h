// The steps of Client::atomic. Included by roamtree/client.h.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <utility>

#include "roamtree/rows.h"

namespace roamtree {

// The limits on one call: on its steps, on their keys and values together, and on the keys and
// values of its result.
inline constexpr size_t kMaxSteps = 1000;
inline constexpr size_t kMaxStepBytes = 1 << 20;
inline constexpr size_t kMaxResultBytes = 1 << 20;

// From 1 ms to kMaxTtl. Empty for a permanent key.
using Ttl = std::optional<std::chrono::milliseconds>;

// The least and the greatest that a sum may be.
struct Bounds {
  int64_t min = std::numeric_limits<int64_t>::min();
  int64_t max = std::numeric_limits<int64_t>::max();

  bool operator==(const Bounds&) const = default;
};

// The keys that are `prefix` followed by each number from `first` to `last`, both included. A
// number takes `width` bytes, with zeros before it: {"row-a/", 1, 20, 2} is "row-a/01" to
// "row-a/20".
struct Span {
  std::string prefix;
  uint64_t first = 0;
  uint64_t last = 0;
  uint32_t width = 0;
  // The numbers are binary, most significant byte first, and not decimal.
  bool big_endian = false;

  bool operator==(const Span&) const = default;
};

// The most keys in the span of an insert_any.
inline constexpr uint32_t kMaxAnyKeys = 256;

// A step sees what those before it have done. If one fails, none has any effect.
struct AtomicStep {
  // These numbers are stored, and never change.
  enum class Kind : uint8_t {
    kInsert = 0,
    kPut = 1,
    kErase = 2,
    kAdd = 3,
    kTouch = 4,
    kExpect = 5,
    kExpectPresent = 6,
    kExpectAbsent = 7,
    kGet = 8,
    // These need feature level 10.
    kPutKeepingTtl = 9,
    kExpectExpiry = 10,
    kInsertAny = 11,
  };

  // Fails if the key is present.
  static AtomicStep insert(std::string key, std::string value, Ttl ttl = {}) {
    return {Kind::kInsert, std::move(key), std::move(value), ttl, 0, {}};
  }
  // Inserts the first `count` absent keys of the span, and returns a row for each. Fails if fewer
  // are absent. Toward the limits on a call, it counts as one insert for each key of the span.
  static AtomicStep insert_any(Span span, uint32_t count, std::string value, Ttl ttl = {}) {
    return {Kind::kInsertAny, {}, std::move(value), ttl, 0, {}, std::move(span), count};
  }
  static AtomicStep put(std::string key, std::string value, Ttl ttl = {}) {
    return {Kind::kPut, std::move(key), std::move(value), ttl, 0, {}};
  }
  // Succeeds if the key is absent too.
  static AtomicStep erase(std::string key) { return {Kind::kErase, std::move(key), {}, {}, 0, {}}; }
  // As Client::add. Fails if the sum is out of bounds.
  static AtomicStep add(std::string key, int64_t delta, Bounds bounds = {}, Ttl ttl = {}) {
    return {Kind::kAdd, std::move(key), {}, ttl, delta, bounds};
  }
  // Changes only when the key expires. Fails if it is absent.
  static AtomicStep touch(std::string key, Ttl ttl) {
    return {Kind::kTouch, std::move(key), {}, ttl, 0, {}};
  }
  // Fails unless the key holds exactly this.
  static AtomicStep expect(std::string key, std::string value) {
    return {Kind::kExpect, std::move(key), std::move(value), {}, 0, {}};
  }
  static AtomicStep expect_present(std::string key) {
    return {Kind::kExpectPresent, std::move(key), {}, {}, 0, {}};
  }
  static AtomicStep expect_absent(std::string key) {
    return {Kind::kExpectAbsent, std::move(key), {}, {}, 0, {}};
  }
  static AtomicStep get(std::string key) { return {Kind::kGet, std::move(key), {}, {}, 0, {}}; }
  // Like put, but a key that is present keeps its expiry time.
  static AtomicStep put_keeping_ttl(std::string key, std::string value) {
    return {Kind::kPutKeepingTtl, std::move(key), std::move(value), {}, 0, {}};
  }
  // Fails unless the key is present and expires exactly then, or is permanent if no time is given.
  // The step keeps the time in `delta`, as milliseconds since 1970.
  static AtomicStep expect_expiry(std::string key, std::optional<WallTime> expires_at) {
    const int64_t time_ms = expires_at.value_or(WallTime{}).time_since_epoch().count();
    return {Kind::kExpectExpiry, std::move(key), {}, {}, time_ms, {}};
  }

  Kind kind = Kind::kGet;
  std::string key;
  // A step ignores those of the following that its function above does not take.
  std::string value;
  Ttl ttl;
  int64_t delta = 0;
  Bounds bounds;
  Span span{};
  uint32_t count = 0;

  bool operator==(const AtomicStep&) const = default;
};

}  // namespace roamtree
