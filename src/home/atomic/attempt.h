// What a home remembers of one attempt at a write that spans groups (coordinator.h).
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "home/atomic/half_ended.h"
#include "home/atomic/part_holds.h"
#include "home/marks/mark_gate.h"

namespace roamtree::home {

// Some steps of a write: their places in it, which rise, and the steps themselves, packed.
struct Part {
  // Adds the step that the reader has just read.
  void add(uint32_t index, const walk::StepReader& reader);

  absl::InlinedVector<uint32_t, 6> indexes;
  std::string steps;
  // As in pb::Prepare.
  uint64_t replaced_intent = 0;
  uint64_t as_of_ms = 0;
  // How far that may be ahead of its group's time, which must reach it before the steps are run.
  uint64_t ahead_ms = 0;
};

struct Intent {
  uint64_t name = 0;
  Part part;
  PartTime time;
  Instant answered_at;
  pb::HoldsMet met;
  // As in pb::Decision::Part. Empty unless the decision is to list it.
  std::optional<int64_t> behind_ms;
};

// How an attempt gets its keys. From kTried on, each is slower than the last, and surer.
enum class Way {
  // Below the feature level kJointAttempts.
  kWaitDie,
  kTried,
  kFarKeysInOrder,
  kAllKeysInOrder,
};

// What the attempts at one write have learned.
struct Lessons {
  Way way = Way::kTried;
  bool may_fetch = true;
  int revocations = 0;
};

struct Attempt {
  // The last two are the second way of part_holds.h.
  enum class Stage { kFirstRun, kPinningOwnKeys, kSecondRun };

  // Whether applying its decision will read and change rows of the deciding group.
  bool runs_own_steps() const {
    return stage == Stage::kFirstRun && !decision.results().has_failure();
  }
  bool has_ended_stage() const { return give_up_at != kNever; }
  // A series of candidates that is divided goes on from where the results so far have left it.
  Part steps_where(absl::FunctionRef<bool(uint32_t index, std::string_view key)> is_wanted) const;
  Part steps_at(std::span<const uint32_t> indexes) const;
  Part unpinned_steps() const;
  // Adds a part's results to the decision, with the places that its steps have in the whole write.
  void take_results(const Part& part, pb::PartResult& result, FeatureLevel level);
  // Serializes the decision with its parts. `scratch` only lends its memory.
  void write_decision(pb::Decision& scratch, std::string& written) const;
  // How long a part is given, before any allowance for slow disks.
  uint32_t timeout_ms() const;
  // As in pb::Prepare.
  uint64_t date_ms() const;

  pb::Continuation write;
  pb::Attempt name;
  Lessons lessons;
  uint64_t request = 0;
  size_t bytes = 0;
  Instant began_at;
  // The group's time then.
  uint64_t began_ms = 0;
  Stage stage = Stage::kFirstRun;
  // Taken after its stage had ended, if it needs to know the time.
  std::optional<raft::ReadTicket> asked_time;
  // When the first hold that its parts have found may end.
  Instant holds_end_at = kNever;
  // How many parts have been sent, and how many of those are yet to answer.
  int sent = 0;
  int awaited = 0;
  // The keys that it is yet to take in their order, and whether its routes have just proved wrong.
  std::vector<std::string> unasked_keys;
  bool asks_for_one_key = false;
  // The second runs that must wait for those before them. They lack their steps.
  std::vector<Part> unasked_runs;
  // The keys that it leaves to a joint attempt, and how often that has found its own keys pinned.
  std::set<std::string, std::less<>> fetched_keys;
  int setbacks = 0;
  // Its caller has been refused, so it must not be decided unless that caller comes again.
  bool is_parked = false;
  // It lacks its parts, which are among the intents. The others are yet to be replaced.
  pb::Decision decision;
  std::vector<Intent> intents;
  size_t output_bytes = 0;
  // Until when it may wait at its home, once its parts have answered.
  Instant give_up_at = kNever;
  // Taken once it has all its intents, so that a mark has those if it has the decision.
  MarkGate::Ticket ticket;
  bool is_logged = false;
  bool met_congestion = false;
};

// A part is given as long as its call has lasted, up to this, since a caller that is refused allows
// its next attempt no more time.
inline constexpr uint32_t kLongestPartMs = 2000;

// For each intent, the time of its group at this instant, or zero if it has told none.
std::vector<uint64_t> times_of(std::span<const Intent> intents, Instant now);
// Appends those of the intents that have met any hold.
void add_views(std::span<const Intent> intents, const Leadership& deciding, Instant now,
               std::vector<PartView>& views);

}  // namespace roamtree::home
