// The part of a history whose keys must be checked together, because operations of several steps
// name them. Each access does something to each of its keys, all at one instant of an interval.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "check/history.h"

namespace roamtree::check {

// An index into JointHistory::keys.
using KeyId = uint32_t;

// A row's value, as far as it matters.
struct Content {
  enum Form : uint8_t {
    kNoRow,
    // A value that is told from all others by `text`.
    kText,
    // A number, spelled as an add would spell it, under a key that some add names.
    kNumber,
    // Stands for every value that no access asks for.
    kUnasked,
    // Whatever the key held before the history began, and the same once it is known to be present.
    kAny,
    kAnyPresent,
  };

  Form form = kNoRow;
  // Whether an add accepts it, as `number`.
  bool is_number = true;
  // Numbered from 1, over all keys.
  uint32_t text = 0;
  int64_t number = 0;

  static Content of_number(int64_t number) { return {kNumber, true, 0, number}; }
  bool is_open() const { return form >= kAny; }
  bool operator==(const Content&) const = default;
};

// The state of one key.
struct Cell {
  Content content;
  // From then on the row may vanish at any moment.
  Instant expiry = kNever;

  bool operator==(const Cell&) const = default;
};

struct Action {
  enum Kind : uint8_t {
    // The key holds `content`; or something; or something else.
    kNeed,
    kNeedPresent,
    kNeedOther,
    // It then holds `content`, until `expiry`.
    kSet,
    // `expiry` applies only if this creates the row.
    kAdd,
    kTouch,
    // The actions before this one were only tried.
    kUndo,
  };

  Kind kind = kNeed;
  Content content;
  Instant expiry = kNever;
  Increment increment;

  bool writes() const { return kind == kSet || kind == kAdd || kind == kTouch; }
};

// What an access does to one key.
struct Part {
  KeyId key = 0;
  absl::InlinedVector<Action, 1> actions;

  bool writes() const;
  // Whether it writes without looking at what the key holds.
  bool overwrites() const { return actions.front().kind == Action::kSet && writes(); }
  // The text that it needs to find, and the one that it leaves. Zero for none.
  uint32_t text_needed() const;
  uint32_t text_left() const;
  // The number that it needs to find, if that is known.
  std::optional<int64_t> number_needed() const;
};

struct JointAccess {
  Instant start;
  // kNever for a write that may take effect at any time after its start, or not at all.
  Instant end;
  // No two have the same key.
  absl::InlinedVector<Part, 1> parts;
  // Unless zero, the access is not at one instant. Its parts only read, and this many of them must
  // each hold at some instant of their own. That is how a count and a passed-over run are checked.
  uint32_t sightings = 0;
  // As in Request.
  uint32_t first_call = 0;
  uint32_t call = 0;
  bool retried = false;
  // For naming a violation: whether the call wrote several keys, and the call whose result showed
  // that this one, of unknown outcome, took effect.
  bool is_batch = false;
  std::optional<uint32_t> seen_by;
  // Only a hint, for an optional access: it is unlikely to take effect after this.
  Instant stale_from = kNever;

  bool is_read() const;
  bool is_optional() const { return end == kNever; }
};

// The name of each key that is none of the index's. Such a key counts optional accesses, of which
// only so many may take effect, and always starts absent.
inline constexpr std::string_view kBudgetKey;

struct JointHistory {
  std::vector<JointAccess> accesses;
  std::vector<std::string_view> keys;
  // What each key holds at first.
  Cell initial;
  // By Content::text: whether an open content may turn out to be that.
  std::vector<bool> may_be_initial = {false};

  // What `part` leaves if it finds `cell`. Empty if it cannot happen there.
  std::optional<Cell> after(const Part& part, const Cell& cell) const;
};

// Forgets all that the accesses do to other keys. If the result has no order, nor has the whole.
JointHistory only_keys(const JointHistory& history, std::span<const KeyId> keys);

// If a text has one possible source, that write happened, and before anybody saw the text. This
// settles every unknown batch of which some value was read.
void settle_sole_writers(JointHistory& history);

// Replaces the texts that no access asks for by kUnasked, so that their writes are interchangeable.
void merge_unseen_values(JointHistory& history);

}  // namespace roamtree::check
