// A group's stream of changes: what has happened to the rows that somebody has subscribed to.
// client/change_reader.h tells how it is read.
//
// Every replica derives the same stream from the entries that it applies, so a reader can go on at
// any new home. It is kept in memory, within a bound (change_log.h), so no writer waits for a
// reader.
//
// Subscriptions are replicated state, and name no reader. Their lifetime needs no clock: now and
// then the home logs a *review*, which ends those that have not been renewed since the last one.
// Homes also log how long they have waited for the next, so that a new one need not begin afresh.
//
// Invariants:
//
//  1. Each change to a subscribed key is in the stream, or else a kGap over that key is, before any
//     later change of it. A subscription that ends leaves such a gap, and so does a rescue.
//  2. A slice carries the subscriptions to its keys. The source's stream says where they went,
//     after their last change there, and the target remembers where in its own stream they came.
//  3. A cursor tells its reader nothing of the records before it but their size. Those may be of
//     keys that it has no right to, and a plain hash would let it test guesses at their values. So
//     a reader gets each digest only hashed with a secret, which the group logs with level 7.
//  4. Keys that arrive leave a gap too. So a cursor at which the group had some keys is not found
//     once it has gone back to before it got them.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/features.h"
#include "base/key_ranges.h"
#include "group/change_log.h"
#include "group/owned_branches.h"
#include "proto/group.pb.h"
#include "tree/edit.h"
#include "walk/change_list.h"

namespace roamtree::group {

// What readers call a move.
inline uint64_t name_for_readers(const pb::MoveOutcome& outcome) {
  return outcome.adoption_id() != 0 ? outcome.adoption_id() : outcome.number();
}

class ChangeStream final : public tree::RowObserver {
 public:
  ChangeStream(tree::NodeSource& nodes, const OwnedBranches& branches, const FeatureLevel& level)
      : nodes_(nodes), branches_(branches), level_(level) {}

  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  bool has_subscriptions() const { return !subscribed_.empty(); }
  // Each is true only if it holds for every key of the range.
  bool is_subscribed(const KeyRange& range) const;
  bool is_renewed(const KeyRange& range) const;
  uint64_t waited_for_review_ms() const { return waited_ms_; }
  // The offset at which this replica began, after a start or a snapshot. Other members may have
  // what lies before it. Zero once this one has dropped a record, since they would have too.
  uint64_t missed_until() const { return log_.first_offset() == restored_at_ ? restored_at_ : 0; }
  // The offset after the last gap that stands for more changes than the log could hold, or zero.
  uint64_t overflowed_until() const { return overflowed_until_; }
  const ChangeLog& log() const { return log_; }
  void drop_oldest() { log_.drop_oldest(); }
  void drop_oldest_attachment() { log_.drop_oldest_attachment(); }
  // The form in which a reader gets a cursor of the log.
  Cursor for_reader(Cursor cursor) const;
  // The reverse, if this replica has that cursor. Safe on any input.
  std::optional<Cursor> from_reader(Cursor cursor) const;
  // Where the group adopted a slice with subscriptions, if this replica still knows.
  std::optional<Cursor> find_adoption(GroupId source, uint64_t move) const;
  void export_to(pb::Slice& slice) const;

  // A command's records are gathered between these two, since it may find a node missing and be
  // applied again. While nothing is subscribed to, a write needs neither.
  struct Command {
    // Empty for a command that is not a write.
    std::optional<pb::Write::Kind> kind;
    uint64_t label = 0;
    uint64_t now_ms = 0;
  };
  void begin(const Command& command);
  void commit();
  // For a command whose changes were decided in another group.
  void relabel(uint64_t label) { command_.label = label; }

  // For a command that changes a row several times. It lists all its changes here, and its edit's
  // are then ignored.
  void note_in_turn(std::span<const walk::Change> changes);

  void note(const tree::RowChange& change, const tree::Node* leaf) override;
  void note_erasure(tree::NodeSource& nodes, const tree::Branch& branch,
                    const KeyRange& range) override;

  // These are for commands that can no longer fail.
  // Call this before `note_adoption`.
  void note_arrival(const KeyRange& range);
  void take_secret(std::string_view secret);
  void subscribe(const pb::Command::Subscribe& command);
  void note_adoption(GroupId source, const pb::Slice& slice, uint64_t move, uint64_t label);
  void note_moved_away(const KeyRange& range, GroupId target, uint64_t move);
  void end_subscriptions();

 private:
  struct Adoption {
    GroupId source;
    uint64_t move;
    Cursor cursor;
  };

  bool is_any_subscribed(const KeyRange& range) const;
  void add(const walk::Change& change);
  // Logs some of the retimes with which the list begins as one record. Returns how many it took.
  size_t attach_retimes(std::string_view& records);
  void log_dated_gap(const KeyRange& range);
  void renew(const KeyRanges& ranges);
  void keep_only(KeyRanges kept);

  tree::NodeSource& nodes_;
  const OwnedBranches& branches_;
  const FeatureLevel& level_;
  // Cursors up to that offset keep the form in which tokens already have them.
  std::string secret_;
  uint64_t keyed_after_ = 0;
  KeyRanges subscribed_;
  // Those that have been asked for since the last review.
  KeyRanges renewed_;
  uint64_t waited_ms_ = 0;
  ChangeLog log_;
  uint64_t restored_at_ = 0;
  uint64_t overflowed_until_ = 0;
  std::deque<Adoption> adoptions_;

  Command command_;
  bool has_listed_changes_ = false;
  std::string gathered_;
  std::vector<uint32_t> gathered_sizes_;
};

// Adds a range to a set of subscriptions. If that grows too large, its nearest ranges are joined.
void add_subscription(KeyRanges& set, const KeyRanges& added, FeatureLevel level);

}  // namespace roamtree::group
