// The replicated state machine: a group's state, and what each logged command does to it.
//
// This is where a write takes effect. The home (the group's leader) only proposes a write. Once
// Raft has committed the entry, every replica passes it to Group::apply, which hands a write to its
// WriteApplier (write_applier.h).
//
// The order of the log is therefore the order of the writes. The home replies to the client from
// the ApplyResult that its own replica returns.
//
// Applying is deterministic and does no I/O: replicas that have applied the same commands hold the
// same bytes. Whatever the home checked before it proposed a command is checked again here, because
// the state may have changed in between. A command that needs a node which is not in memory changes
// nothing, and is applied again once the node has loaded.
#pragma once

#include <optional>
#include <string>

#include "base/era.h"
#include "base/features.h"
#include "group/change_stream.h"
#include "group/given_ends.h"
#include "group/group_time.h"
#include "group/hold_shift.h"
#include "group/logged_write.h"
#include "group/marks.h"
#include "group/move_clock.h"
#include "group/owned_branches.h"
#include "group/retry_records.h"
#include "group/untouched_slices.h"
#include "group/write_applier.h"
#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

// What applying one command produced. `apply_result` has a meaning only for a write.
struct Effect {
  tree::Changes changes;
  ApplyResult apply_result;
};

class Group {
 public:
  // `saved` is from save(), or empty for a new group.
  Group(GroupId id, tree::NodeSource& nodes, std::string_view saved);
  std::string save() const;

  // Reads a log entry that is not a batch. Whatever was parsed from a packet can be parsed here.
  [[nodiscard]] static bool parse(std::string_view entry, pb::Command& command);
  // False for a command from a newer program, which must not be applied or skipped.
  static bool knows(const pb::Command& command);
  // Applies one committed command. The caller must commit the changed nodes. Returns nothing, and
  // changes nothing, if a node is not in memory.
  std::optional<Effect> apply(const pb::Command& command);
  // The same for one write of a batch with this time. `effect` is overwritten, and reuses its
  // memory.
  [[nodiscard]] bool apply(const LoggedWrite& write, uint64_t time_ms, Effect& effect);
  // While this is on, each `apply` that succeeds leaves a list of its changes to users' rows
  // (tree/row_changes.h). Mirrors depend on that list being whole. It leaves out only the rows that
  // come and go with a branch.
  void list_changed_rows(bool on) { lists_changed_rows_ = on; }
  // Nothing if the changes were too many to list.
  std::optional<std::string_view> changed_rows() const {
    if (tree::is_full(changed_rows_)) return std::nullopt;
    return changed_rows_;
  }
  // Frees some of the stream's memory, which is no part of the state. It must hold some.
  void drop_oldest_changes() { stream_.drop_oldest(); }
  void drop_oldest_attachment() { stream_.drop_oldest_attachment(); }
  // Where a load stops depends on the shape of the tree. So one that is replayed on another tree
  // must not stop, or it could leave out rows that its caller was told had been stored.
  void never_stop_loads() { stops_loads_ = false; }
  // For a salvage: applies `redo` in place of the command's write, which is known to have run.
  std::optional<Effect> redo(const pb::Command& command, const Redo& redo);
  // Whether the write would be answered from its request ID alone, as far as is known without
  // waiting for a node.
  bool would_answer_unrun(const LoggedWrite& write) const {
    return applier_.would_answer_unrun(write);
  }
  // Whether those of the packed steps whose keys the group serves would fail at this time.
  bool would_fail(std::string_view steps, uint64_t now_ms) const {
    return applier_.would_fail(steps, now_ms);
  }
  // What a write that travels would do at this time. The group must serve its key.
  VisitPlan plan_visit(const LoggedWrite& write, uint64_t now_ms) const {
    return applier_.plan_visit(write, now_ms);
  }
  bool seems_to_stop_here(const LoggedWrite& claim, uint64_t now_ms) const {
    return applier_.seems_to_stop_here(claim, now_ms);
  }
  // For a salvage that has lost retry records: no ID that may have been run is run again.
  void bar_used_dates() { time_.bar_all_used(); }
  // Begins to load the nodes that a write will need.
  void prefetch(const LoggedWrite& write) const { applier_.prefetch(write); }

  GroupId id() const { return id_; }
  FeatureLevel level() const { return level_; }
  // Until its first home has logged a configuration, a group holds nothing.
  bool has_begun() const { return config_.node_bytes() != 0; }
  // The group holds no keys, and will never take any again (balance/retirement.h).
  bool is_closed() const { return is_closed_; }
  const OwnedBranches& owned_branches() const { return owned_branches_; }
  const MoveClock& move_clock() const { return move_clock_; }
  const Intents& intents() const { return intents_; }
  const Marks& marks() const { return marks_; }
  const Sessions& sessions() const { return retry_records_.sessions(); }
  const RetryRecords& retry_records() const { return retry_records_; }
  const IdGenerations& request_id_table() const { return retry_records_.request_id_table(); }
  Usage session_usage() const { return retry_records_.session_usage(); }
  Usage new_session_usage() const { return retry_records_.new_session_usage(); }
  Usage request_id_table_usage() const { return retry_records_.request_id_table_usage(); }
  const GroupTime& time() const { return time_; }
  const ChangeStream& stream() const { return stream_; }
  // Whether any branch has a row with a time to live, though it be sealed.
  bool has_holds() const;
  const HoldShift& hold_shift() const { return hold_shift_; }
  const GivenEnds& given_ends() const { return given_ends_; }
  // For how long after its date a request ID is honoured. This is never longer than in any group
  // that a key came from, since that group may have purged older records.
  uint64_t retention_ms() const { return config_.retention_ms(); }
  uint32_t node_bytes() const { return config_.node_bytes(); }
  // Whether a purge at `now_ms` would drop any retry records.
  bool has_old_records(uint64_t now_ms) const;
  // Whether to log a Command::PurgeAhead, if the operator says that the group's time is right.
  bool may_be_filled_by_records_ahead() const;
  // The earliest expiry time among the rows that are not sealed.
  uint64_t earliest_expiry_ms() const { return earliest_expiry_ms_; }

  uint64_t rows() const { return rows_; }
  // As in tree::Edit, for all that this object has applied.
  uint64_t thinned_bytes() const { return thinned_bytes_; }
  uint64_t pages() const { return owned_branches_.total().pages; }
  uint64_t node_count() const {
    return owned_branches_.total().nodes + request_id_table().total().nodes;
  }
  size_t branch_count() const { return owned_branches_.all().size(); }
  // The cluster's directory, which only group 0 holds. Its version is zero until one has been
  // logged.
  const pb::Directory& directory() const { return directory_; }
  const pb::Restores& unfinished_restores() const { return unfinished_restores_; }
  const RestoreFences& fences() const { return fences_; }
  const pb::RescueState& rescue() const { return rescue_; }
  // Whether no branch may come or go until a rescue's settlement.
  bool is_frozen() const { return rescue_.frozen() || rescue_.went_back(); }
  bool may_hold_others_keys() const { return rescue_.revived() || rescue_.went_back(); }
  // A rescue's settlement has ended such a move.
  bool is_from_before_rescue(uint64_t move) const { return era_of(move) < Era{rescue_.era()}; }
  // Whether this group does not know that it sent that move.
  bool has_forgotten(GroupId target, uint64_t move) const {
    return move > owned_branches_.partner(target).last_sent && !is_from_before_rescue(move);
  }
  const UntouchedSlices& untouched_slices() const { return untouched_slices_; }
  // Whether this step of a rescue comes next, so that applying it would change anything.
  bool awaits(const pb::Rescue& step) const;

 private:
  // Runs a command of this time, given as a function of the edit, and gathers its changes.
  // `kind` is empty unless it is a write.
  template <typename Run>
  bool transact(uint64_t time_ms, std::optional<pb::Write::Kind> kind, tree::Changes& changes,
                Run run);
  // One method for each kind of command. Each returns false if a node is missing, and changes the
  // group only once that can no longer happen. A command that is refused or ignored returns true.
  bool run(const pb::Command& command, tree::Edit& edit, ApplyResult& apply_result);
  bool write(const LoggedWrite& logged, tree::Edit& edit, ApplyResult& apply_result);
  bool begin(const pb::Config& config, tree::Edit& edit);
  bool raise_level(FeatureLevel level);
  bool keep_time(const pb::Command::KeepTime& command, tree::Edit& edit);
  bool set_time_back(uint64_t now_ms, tree::Edit& edit);
  bool leap(const pb::Command::Leap& leap);
  bool reset_time(uint64_t now_ms, uint64_t stood_still_ms, tree::Edit& edit);
  bool seal(const pb::Command::Seal& seal, tree::Edit& edit);
  bool adopt(const pb::Command::Adopt& adoption, tree::Edit& edit);
  bool end_move(const pb::Command::EndMove& end, tree::Edit& edit);
  bool purge(tree::Edit& edit);
  bool expire(const pb::Command::Expire& expire, tree::Edit& edit);
  bool repack(const pb::Command::Repack& run, tree::Edit& edit);
  bool record_route(const pb::Route& route, tree::Edit& edit);
  bool take_rescue_step(const pb::Rescue& step, tree::Edit& edit);
  bool refill(const pb::OrphanRows& piece, tree::Edit& edit);
  bool settle(const pb::Settlement& settlement, tree::Edit& edit);
  void open_joint_commit(const pb::JointDecision& decision);
  bool may_be_marked() const { return !is_frozen() && !hold_shift_.is_under_way(); }

  const GroupId id_;
  tree::NodeSource& nodes_;
  FeatureLevel level_ = kFirstFeatureLevel;
  pb::Config config_;
  GroupTime time_{config_};
  HoldShift hold_shift_;
  tree::Counters counters_;
  uint64_t rows_ = 0;
  OwnedBranches owned_branches_;
  MoveClock move_clock_;
  // Derived from the owned branches, and cached so that the home need not search them in every
  // turn.
  uint64_t earliest_expiry_ms_ = tree::kNoExpiry;
  GivenEnds given_ends_{nodes_, owned_branches_, time_, level_};
  RetryRecords retry_records_{config_, level_};
  WriteOutcomes outcomes_;
  Intents intents_;
  Marks marks_;
  pb::Directory directory_;
  pb::RescueState rescue_;
  pb::Restores unfinished_restores_;
  RestoreFences fences_;
  bool is_closed_ = false;
  ChangeStream stream_{nodes_, owned_branches_, level_};
  // These are not part of the state.
  UntouchedSlices untouched_slices_;
  WriteApplier applier_{{.nodes = nodes_,
                         .level = level_,
                         .time = time_,
                         .hold_shift = hold_shift_,
                         .given_ends = given_ends_,
                         .rows = rows_,
                         .owned_branches = owned_branches_,
                         .earliest_expiry_ms = earliest_expiry_ms_,
                         .retry_records = retry_records_,
                         .intents = intents_,
                         .marks = marks_,
                         .unfinished_restores = unfinished_restores_,
                         .fences = fences_,
                         .stream = stream_,
                         .untouched_slices = untouched_slices_}};
  bool lists_changed_rows_ = false;
  bool stops_loads_ = true;
  uint64_t thinned_bytes_ = 0;
  std::string changed_rows_;
};

}  // namespace roamtree::group
