// Applies one write that has steps: as the group that decides it, or as one that holds an intent
// for it (home/atomic/coordinator.h).
//
// A run has three stages, since a missing node must leave the group as it was. One of `decide`,
// `prepare` and `resolve` works out what is to happen, and changes nothing. `stage` changes the
// rows in an edit. `commit` cannot fail, and changes the branches and the intents.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "group/evaluation.h"
#include "group/given_ends.h"
#include "group/logged_write.h"
#include "group/marks.h"
#include "group/row_edits.h"
#include "walk/change_list.h"

namespace roamtree::group {

class StepRun {
 public:
  StepRun(tree::NodeSource& nodes, OwnedBranches& branches, Intents& intents, GivenEnds& given_ends,
          const Marks& marks, const FeatureLevel& level)
      : nodes_(nodes),
        branches_(branches),
        intents_(intents),
        given_ends_(given_ends),
        marks_(marks),
        level_(level),
        evaluation_(nodes, intents),
        trial_(nodes, intents) {}

  // Runs those of the packed steps that the write's decision, if it has one, has not had run
  // elsewhere. If all pass, the run changes their rows and commits the decision's intents. The
  // group must serve the write's key. `now_ms` is the group's time.
  Verdict decide(const LoggedWrite& write, std::string_view steps, uint64_t now_ms);
  // Whether those of the steps whose keys are served here would fail, if they were run now.
  bool would_fail(std::string_view steps, uint64_t now_ms) const;
  // What all the steps came to, after `decide` has passed or failed.
  const pb::StepResults& results() const { return results_; }
  // When their new holds begin.
  uint64_t holds_from_ms() const { return holds_from_ms_; }
  // As in its decision. Unless this is zero the write is refused, and has no result.
  uint64_t unbarred_date_ms() const { return decision_.unbarred_date_ms(); }

  // Makes a run that changes nothing.
  void clear();
  // Has the run also erase a range in which no key is pinned.
  void erase_range(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms) {
    edits_.add_range(owned, range, now_ms);
  }

  // The same for a take, which changes nothing else. False if a leaf is missing.
  [[nodiscard]] bool erase_rows(OwnedBranch& owned, const KeyRange& range, uint64_t now_ms) {
    return edits_.add_rows_of(owned, range, now_ms, nodes_);
  }

  // For a PREPARE: if the steps on keys that are served here pass, the run pins those keys. A
  // second run must give way unless the intent that it replaces still pins all its keys here.
  Verdict prepare(const LoggedWrite& write, const pb::Prepare& request, uint64_t now_ms);
  // The time by which it has judged holds.
  uint64_t as_of_ms() const { return as_of_ms_; }
  // For a RESOLVE: the run ends some intents on those of their keys that are served here.
  Verdict resolve(const LoggedWrite& write);
  // The label of the changes that it makes (marks.h).
  uint64_t resolved_label() const { return resolved_label_; }
  // The dates of the request IDs whose writes it completes, if their PREPARE did not tell them.
  const auto& resolved_dates_ms() const { return resolution_.dates_ms(); }
  // Every change that it makes to fetched rows, of which `stage` makes only each row's last.
  const std::vector<walk::Change>& changes_in_turn() const { return changes_in_turn_; }
  // The answer to either.
  const pb::PartResult& part_result() const { return part_result_; }

  // False if the run would add to the intents, and they are full.
  bool has_room() const {
    return (new_pins_.empty() && new_commit_.intents().empty()) || intents_.has_room();
  }
  [[nodiscard]] bool stage(tree::Edit& edit, FeatureLevel level) {
    return edits_.stage(edit, level);
  }
  // Returns whether any branch has a new root.
  bool commit();

 private:
  struct ResolvedPin {
    // Its key, and its intent.
    std::pair<std::string_view, uint64_t> name;
    uint64_t holds_from_ms = 0;
    int64_t behind_ms = 0;

    auto operator<=>(const ResolvedPin&) const = default;
  };

  void begin(const LoggedWrite& write);
  bool add_local_steps(std::string_view steps);
  bool has_small_result(std::string_view steps);
  // Whether only some candidates of a series are served here.
  bool divides_a_series(std::string_view steps) const;
  bool find_joint_commit();
  bool list_fetched_changes(const LoggedWrite& write);
  void erase_expired_rows();
  void write_rows();
  void record_commit(std::string_view deciding_key, std::string_view steps, uint64_t holds_from_ms);
  const tree::Node* leaf_of(std::string_view key, const OwnedBranch& owned);
  bool commit_pin(const pb::Pin& pin, const ResolvedPin& resolved, OwnedBranch& owned);
  bool commit_fetched(const pb::FetchedRow& fetched, OwnedBranch& owned);

  tree::NodeSource& nodes_;
  OwnedBranches& branches_;
  Intents& intents_;
  GivenEnds& given_ends_;
  const Marks& marks_;
  const FeatureLevel& level_;

  // All of these are reused from one run to the next.
  Evaluation evaluation_;
  mutable Evaluation trial_;
  RowEdits edits_;
  pb::Decision decision_;
  pb::StepResults results_;
  uint64_t holds_from_ms_ = 0;
  pb::PartResult part_result_;
  uint64_t as_of_ms_ = 0;
  // For each step, the part of the decision that it is in, or kLocal. Later steps are local.
  std::vector<int> part_of_step_;
  // For each key of a PREPARE, how many of its further attempts have begun by that key's step.
  std::vector<int> sharer_of_key_;
  std::vector<std::unique_ptr<pb::Pin>> new_pins_;
  // Unless this is zero, each of those replaces a pin of this intent.
  uint64_t replaced_intent_ = 0;
  // There is none unless it lists an intent.
  pb::CommitRecord new_commit_;
  // For each part of the decision, its place in that record, or kUnlisted.
  std::vector<int> place_of_part_;
  // The record of the joint attempt of which the write is a member, and what it adds to that.
  const pb::CommitRecord* joint_commit_ = nullptr;
  std::vector<FetchedChange> fetched_changes_;
  std::optional<uint64_t> member_date_ms_;
  pb::Resolution resolution_;
  std::vector<ResolvedPin> resolved_pins_;
  // That of the last of those to be committed, or the one that the write hints at.
  const tree::Node* last_leaf_ = nullptr;
  std::vector<walk::Change> changes_in_turn_;
  // The values of the fetched rows, which the edit may move.
  std::deque<std::string> first_values_;
  // The new holds whose ends are not those that the deciding group gave.
  std::vector<EndSpans::Span> moved_ends_;
  uint64_t resolved_label_ = 0;
};

}  // namespace roamtree::group
