// A history: what clients sent and got back, and no claim about what servers did. Its form in a
// file is in docs/formats/history.md.
//
// All times come from one clock. A call precedes another only if it ends strictly before the other
// starts. A history must hold every write to the keys that it mentions; the order of calls is free.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/keys.h"
#include "roamtree/client.h"

namespace roamtree::check {

enum class Kind {
  kGet,
  kInsert,
  kPut,
  kDelete,
  kLoad,
  kScan,
  kAtomic,
  kAdd,
  kTouch,
  kClaim,
  kTake,
  kCount,
  kDeleteRange,
};

// What an add does to a number.
struct Increment {
  int64_t delta = 0;
  int64_t min = std::numeric_limits<int64_t>::min();
  int64_t max = std::numeric_limits<int64_t>::max();

  // Empty if the sum overflows or passes a bound.
  std::optional<int64_t> applied_to(int64_t number) const;
  bool operator==(const Increment&) const = default;
};

// Empty unless `value` is a signed 64-bit decimal number.
std::optional<int64_t> number_in(std::string_view value);

// One step of an atomic batch.
struct CallStep {
  enum Kind { kInsert, kPut, kDelete, kAdd, kTouch, kExpect, kExpectPresent, kExpectAbsent, kGet };

  Kind kind = kGet;
  std::string key;
  // For insert, put and expect.
  std::string value;
  // For insert, put, add and touch.
  std::optional<std::chrono::milliseconds> ttl;
  Increment increment;

  bool has_value() const { return kind == kInsert || kind == kPut || kind == kExpect; }
  bool operator==(const CallStep&) const = default;
};

// The keys that are `prefix` followed by each number from `first` to `last`, which are of one
// width.
struct CallSpan {
  std::string prefix;
  std::string first;
  std::string last;
  // The numbers are big-endian bytes, and not decimal digits.
  bool binary = false;

  // In order. Empty if the span is malformed, or has more keys than a claim may name.
  std::vector<std::string> keys() const;
  auto operator<=>(const CallSpan&) const = default;
};

// The parts of a result that only operations of several steps have.
struct Findings {
  // After kDone, what each step of a batch gave: a get's value, or an add's sum.
  std::vector<std::optional<std::string>> by_step;
  // After kNo, the step that failed, counted from 1. Zero for a claim that found no run.
  size_t failed_step = 0;
  // What a count counted.
  uint64_t count = 0;

  bool operator==(const Findings&) const = default;
};

// A server has carried out a write, as far as that concerns these keys.
struct Effect {
  KeyRange keys;
  Instant at;
};

// One call of the client library.
struct Call {
  uint64_t client = 0;
  Kind kind = Kind::kGet;
  Instant start;
  // A call that never returned keeps this and the outcome kUnknown.
  Instant end = kNever;

  // For get, insert, put, delete, add and touch.
  std::string key;
  // For insert, put and claim.
  std::string value;
  std::optional<std::string> if_value;
  bool if_present = false;
  bool return_previous = false;
  // What it writes or touches may vanish, but not within this long of the start.
  std::optional<std::chrono::milliseconds> ttl;
  // The caller's own request ID, in any spelling; empty if it gave none.
  std::string request_id;
  // For load.
  std::vector<Row> rows;
  // For scan. Its bounds are also those of take, count and delete-range, and its limit is take's.
  ScanOptions scan;
  // For add.
  Increment increment;
  // For atomic, and for the steps that go with a claim.
  std::vector<CallStep> steps;
  // For claim.
  std::vector<CallSpan> spans;
  size_t run_length = 0;
  bool leave_no_single = false;
  bool apart = false;
  // No file has this. A claim apart of one span was sent as an atomic that begins with an
  // insert-any, which promises no less.
  bool is_insert_any = false;
  // A get or scan made after everything else, to see what lasted. If a history has any, they must
  // between them read every key that had a write acknowledged.
  bool final = false;

  // Its value is also an add's sum, and its rows are also those that were taken or claimed.
  Result result{.outcome = Outcome::kUnknown};
  Findings findings;
  // Only a hint (hints.h), which no file has: what the servers made of this call's write.
  std::optional<std::vector<Effect>> effects;
};

// Whether the call is of a kind that may name several keys at once, or compute what it writes. The
// keys of such calls are checked together.
inline bool is_joint(const Call& call) { return call.kind >= Kind::kAtomic; }
bool has_key(const Call& call);
bool has_range(const Call& call);
bool is_read(const Call& call);
// The steps of an atomic or a claim, or those that an add or a touch amounts to.
std::vector<CallStep> steps_of(const Call& call);

// From `start` to `end`, `client` could reach only a minority of each group, and every lease that
// this minority held had run out.
struct Isolation {
  uint64_t client = 0;
  Instant start;
  Instant end;
};

struct History {
  // If false, every key starts absent. If true, a key may also start with any value that no call in
  // the history writes to it.
  bool preloaded = false;
  std::vector<Call> calls;
  std::vector<Isolation> isolations;
  // From here on the servers' wall clocks were not right, so a hold may have ended early.
  Instant clocks_wrong_from = kNever;
};

// As spelled in files, in the order of the enumerations.
inline constexpr std::array<std::string_view, 13> kKindNames = {
    "get", "insert", "put",   "delete", "load",  "scan",        "atomic",
    "add", "touch",  "claim", "take",   "count", "delete-range"};
inline constexpr std::array<std::string_view, 9> kStepNames = {
    "insert", "put", "delete", "add", "touch", "expect", "expect-present", "expect-absent", "get"};
inline constexpr std::array<std::string_view, 5> kOutcomeNames = {"done", "no", "bad_input",
                                                                  "refused", "unknown"};

// One line for a person to read.
std::string describe(const Call& call);
std::string describe(Instant time);

}  // namespace roamtree::check
