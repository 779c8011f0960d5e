// What some steps (roamtree/steps.h) would do to a group's rows, and what they would return.
// Evaluating changes nothing in the group.
//
// A step depends only on its own key, and on the earlier steps on that key. So the steps of one
// write may be divided among groups by key, and each part evaluated alone. Only a candidate
// (walk/steps.h) also depends on the earlier ones of its series. If that is divided, each part has
// its own first candidate, which says how many keys are still wanted.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "group/intents.h"
#include "group/owned_branches.h"
#include "proto/atomic.pb.h"
#include "walk/steps.h"

namespace roamtree::group {

enum class Verdict {
  kPassed,
  kFailed,
  // A key is pinned, or is not served here. The write must have no effect, and be tried again.
  kHeldUp,
  kNodeMissing,
};

class Evaluation {
 public:
  // One key of the steps.
  struct Key {
    std::string_view key;
    // One of these is set. The second is for a key of another group.
    OwnedBranch* owned = nullptr;
    const pb::FetchedRow* fetched = nullptr;
    const tree::Node* leaf = nullptr;
    // Its lower bound in that.
    size_t index = 0;
    bool is_written = false;
    // Whether its leaf has a row for it, and whether that has expired. An expired row counts as
    // absent, so it must be erased even if a step fails: no later read may find it.
    bool has_row = false;
    bool has_expired_row = false;
    // What the steps have made of it.
    std::optional<std::string_view> value;
    uint64_t expiry_ms = tree::kNoExpiry;
    tree::Origin origin = tree::Origin::kUnknown;
    bool is_new_hold = false;
    pb::Pin::Change change = pb::Pin::NONE;
  };

  Evaluation(tree::NodeSource& nodes, const Intents& intents) : nodes_(nodes), intents_(intents) {}

  // `leaf_hint` is as in LoggedWrite, and `index_hint` is a guess at the first key's place there.
  void clear(NodeId leaf_hint, size_t index_hint = SIZE_MAX);
  // Until the next `clear`, the pins of this intent hold no step up.
  void ignore_pins_of(uint64_t intent) { own_intent_ = intent; }
  // `index` is the step's place in its write, and `owned` holds its key. The step's bytes must live
  // until the next `clear`.
  void add(uint32_t index, const walk::StepView& step, OwnedBranch& owned);
  void add(uint32_t index, const walk::StepView& step, const pb::FetchedRow& fetched);
  // Adds a `get` of the step's key, which counts as written if the step would write it.
  void add_fetch(uint32_t index, const walk::StepView& step, OwnedBranch& owned);
  // Runs the steps, at the group's time, and adds their outputs or a failure to `results`. New
  // holds begin at `holds_from_ms`.
  Verdict run(uint64_t now_ms, uint64_t holds_from_ms, FeatureLevel level,
              pb::StepResults& results);
  // Their values are valid until the group's nodes next change.
  const std::vector<Key>& keys() const { return keys_; }

 private:
  using Cause = pb::StepResults::Failure::Cause;
  struct Step {
    uint32_t index = 0;
    walk::StepView view;
    size_t key = 0;
  };

  // Where the key is in `keys_`, or is about to be added.
  size_t place_of(std::string_view key);
  Key& add_step(uint32_t index, const walk::StepView& step);
  Verdict read_rows(uint64_t now_ms);
  // These return why the step failed, if it did.
  std::optional<Cause> run_step(const walk::StepView& step, uint64_t holds_from_ms, Key& key);
  std::optional<Cause> run_add(const walk::StepView& step, uint64_t holds_from_ms, Key& key);
  // Returns whether it inserts its key.
  bool run_candidate(const walk::StepView& step, uint64_t holds_from_ms, Key& key);

  tree::NodeSource& nodes_;
  const Intents& intents_;

  NodeId leaf_hint_ = kNoNode;
  size_t index_hint_ = SIZE_MAX;
  uint64_t own_intent_ = 0;
  // How many more keys the present series is to insert.
  uint32_t wanted_ = 0;
  std::vector<Step> steps_;
  std::vector<Key> keys_;
  // Empty while the keys are few.
  absl::flat_hash_map<std::string_view, size_t> places_;
  // The sums that `add` steps have made.
  std::deque<std::string> sums_;
};

// Whether the step's result holds a row, if its key has one.
inline bool has_output(walk::StepKind kind) {
  return kind == walk::StepKind::kAdd || kind == walk::StepKind::kGet;
}

}  // namespace roamtree::group
