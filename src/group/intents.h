// A group's share of the writes that span groups (home/atomic/coordinator.h): the intents that it
// holds for others, and the commits that it has decided.
//
// An *intent* is the steps that one such write has on this group's keys, already checked, and
// waiting for the write to be decided. It is stored as one *pin* on each key, present or absent, so
// that a cut may divide it. A pin is exclusive if a step writes the key, and otherwise shared. A
// *commit record* is filed under the deciding key. The pins of a joint attempt
// (home/atomic/joint_attempts.h) hold no change, so its record and its resolutions do.
//
// Both are replicated state, and move with their keys. They last some milliseconds, so they are
// kept in memory, within a bound.
//
// Invariants:
//
//  1. A key has either one exclusive pin, or any number of shared ones.
//  2. Only the resolution of its exclusive pin changes a pinned row. Not even an expired one is
//     erased. A shift of the group's holds moves the ends of rows and of pins alike.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/keys.h"
#include "group/logged_write.h"
#include "proto/atomic.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

// What somebody wants to do with a key. Only an exclusive pin blocks a read.
enum class Access { kRead, kWrite };

struct FetchedChange {
  const pb::FetchedRow* row = nullptr;
  pb::FetchedRow::Change change;
};

// Null unless the record is that of a joint attempt which has fetched the key.
const pb::FetchedRow* find_fetched(const pb::CommitRecord& commit, std::string_view key);

class Intents final : public tree::KeptRows {
 public:
  // A pin's *arrival* is the value of `arrivals` just after it was added, or zero if it came from a
  // checkpoint or with a slice. That is not replicated.
  using PinVisitor = absl::FunctionRef<void(const pb::Pin& pin, uint64_t arrival)>;
  // A key, and the name of an intent or of an attempt.
  using Name = std::pair<std::string_view, uint64_t>;

  bool has_pins() const { return !exclusive_.empty() || !shared_.empty(); }
  bool empty() const { return !has_pins() && commits_.empty(); }
  size_t pin_count() const { return exclusive_.size() + shared_.size(); }
  size_t commit_count() const { return commits_.size(); }
  uint64_t arrivals() const { return arrivals_; }
  // Rises whenever pins may have gone. That is not replicated either.
  uint64_t unpinnings() const { return unpinnings_; }
  // Whether new intents and commits may be added. Those that end are never refused.
  bool has_room() const;

  // Pins.

  bool blocks(std::string_view key, Access access) const;
  // The same, not counting the pin of this intent.
  bool blocks_despite(uint64_t intent, std::string_view key, Access access) const;
  // The same for any key in [low, high), counting only the pins that arrived by `last_arrival`.
  bool blocks(std::string_view low, std::string_view high, Access access,
              uint64_t last_arrival = UINT64_MAX) const;
  // The least key in the range that has a pin of either kind.
  std::optional<std::string_view> first_pinned(const KeyRange& range) const;
  // For a write that has no steps.
  bool blocks(const LoggedWrite& write) const;
  bool keeps(std::string_view key) const override { return blocks(key, Access::kWrite); }
  // Visits the pins that block this access to [low, high): the exclusive ones first, and each kind
  // in the order of their keys.
  void visit_pins(std::string_view low, std::string_view high, Access access,
                  PinVisitor visit) const;
  // Null if the intent has no pin on the key.
  const pb::Pin* find_pin(std::string_view key, uint64_t intent) const;
  // An empty pin, which may have the memory of one that has been removed.
  std::unique_ptr<pb::Pin> make_pin();
  // No pin may block the new one.
  void add(std::unique_ptr<pb::Pin> pin) { insert(std::move(pin), ++arrivals_); }
  // The new pin takes over the arrival of the one that the intent has on its key.
  void replace_pin(uint64_t intent, std::unique_ptr<pb::Pin> pin);
  void remove_pin(std::string_view key, uint64_t intent);
  // Moves the ends of the holds that the pins would write (hold_shift.h).
  void shift_holds(absl::FunctionRef<void(pb::Pin&)> shift);

  // Commit records.

  // Null if there is none. The record is valid until the next call.
  const pb::CommitRecord* find_commit(std::string_view deciding_key, uint64_t attempt) const;
  // Null unless it is that of a joint attempt. The record is valid until it is removed.
  const pb::CommitRecord* find_joint_commit(std::string_view deciding_key, uint64_t attempt) const;
  // In order. Their keys are valid until the records are removed.
  std::vector<Name> commits_where(absl::FunctionRef<bool(const Name&)> is_wanted) const;
  void add(const pb::CommitRecord& commit);
  // Adds a member's changes to the rows of a joint attempt's record, which must be in this table.
  // `date_ms` is that of its caller's request ID, or zero.
  void add_to_commit(const pb::CommitRecord& commit, std::span<FetchedChange> changes,
                     uint64_t date_ms);
  void remove_commit(std::string_view deciding_key, uint64_t attempt);

  // Checkpoints and moves.

  void export_to(pb::IntentTable& table, const KeyRange& keys) const;
  // Whether what these keys have is little enough to travel in one slice.
  bool fit_in_slice(const KeyRange& keys) const;
  void import_from(const pb::IntentTable& table);
  void forget(const KeyRange& keys);

 private:
  // Clang 16 miscompiles the maps below if these members have default values.
  struct Pinned {
    std::unique_ptr<pb::Pin> pin;
    uint64_t arrival;
    size_t bytes;
  };
  // Only a home ever reads most records, and that once. So they are kept serialized.
  struct Commit {
    // The deciding key, and then the record unless it is a joint attempt's.
    std::vector<char> packed;
    std::unique_ptr<pb::CommitRecord> joint;
    size_t bytes;
  };
  struct HashOfAttempt {
    size_t operator()(const Name& name) const { return absl::HashOf(name.second); }
  };
  // In both kinds of map, the bytes of a name's key belong to its entry.
  using Pins = absl::btree_map<Name, Pinned>;

  void insert(std::unique_ptr<pb::Pin> pin, uint64_t arrival);
  // False if there was no such pin.
  bool remove(Pins& pins, Name name);
  size_t bucket_of(std::string_view key) const;
  std::vector<Name> commits_in(const KeyRange& keys) const;

  Pins exclusive_;
  Pins shared_;
  std::vector<std::unique_ptr<pb::Pin>> spare_pins_;
  absl::flat_hash_map<Name, Commit, HashOfAttempt> commits_;
  mutable pb::CommitRecord found_commit_;
  // By a hash of the key: how many pins there are. Most searches need look no further.
  std::array<uint32_t, 1024> pin_counts_{};
  // About the memory that they take. The figure is the same on every replica.
  size_t bytes_ = 0;
  uint64_t arrivals_ = 0;
  uint64_t unpinnings_ = 0;
};

// Whether a table that has come from another server, for these keys, is safe to import.
bool is_well_formed(const pb::IntentTable& table, const KeyRange& keys);

}  // namespace roamtree::group
