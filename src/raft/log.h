// The entries since the last compaction, in memory, and how much of them the disk has.
//
// base <= commit <= last, and base <= synced <= written <= last, except that compaction may carry
// base past synced. Terms never fall along the log. A committed entry is never replaced.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "raft/effects.h"

namespace roamtree::raft {

// Empty unless the data of a membership entry is well formed.
std::optional<Membership> parse_membership(std::string_view data);

class Log {
 public:
  Log(const SnapshotInfo& snapshot, Index first_index, std::vector<Entry> entries,
      const EntryId& committed = {});

  // The last entry that was compacted away.
  LogPosition base() const { return base_; }
  Index last_index() const { return base_.index + slots_.size(); }
  LogPosition last() const { return position(last_index()); }
  bool empty() const { return last_index() == Index{0}; }
  const Entry& at(Index index) const { return slot(index).entry; }
  // For an index in [base, last].
  LogPosition position(Index index) const {
    return index == base_.index ? base_ : LogPosition{at(index).term, index};
  }
  bool contains(LogPosition wanted) const;
  // The next three tell the histories of a fork apart (raft/term_history.h).
  EntryId id_of(Index index) const { return terms_.at(index).value_or(EntryId{}); }
  bool holds(const EntryId& entry) const { return contains(entry.position) && !lacks(entry); }
  // Whether the entry is known to be neither in this log, nor among those compacted away.
  bool lacks(const EntryId& entry) const {
    return entry.position.index > last_index() || terms_.contradicts(entry);
  }
  TermHistory terms() const { return terms_.through(last()); }
  // The last place where this log could agree with one that holds `theirs`: at no higher index and
  // of no higher term. Empty if that is before the base.
  std::optional<LogPosition> last_possible_match(LogPosition theirs) const;
  // Roughly the memory of the entries in (after, through]. Compacted ones count nothing.
  size_t bytes_between(Index after, Index through) const;

  const Membership& membership() const { return memberships_.back().membership; }
  // The position of the latest membership's entry, or the base if that has been compacted away.
  LogPosition membership_since() const {
    return position(std::max(memberships_.back().since, base_.index));
  }
  bool membership_is_committed() const { return memberships_.back().since <= commit_; }
  // Both are for a committed index.
  const Membership& membership_at(Index index) const;
  SnapshotInfo snapshot_info(Index index) const;

  Index commit() const { return commit_; }
  void commit_through(Index index);
  // The last entry that this process, or an earlier one with this disk, knew to be committed.
  EntryId known_committed() const { return id_of(std::max(commit_, commit_before_start_)); }

  Index append(Entry entry);
  // A leader may add to the entry that it has just appended, until the entry is closed. That must
  // happen before the entry is sent or written, since an index and a term name one entry for good.
  void leave_last_open() { is_last_open_ = true; }
  bool is_open(Index index) const { return is_last_open_ && index == last_index(); }
  void extend_last(std::string_view data);
  void close_last();
  void truncate_from(Index index);
  void compact(Index through);
  void install(const SnapshotInfo& snapshot);

  bool has_unwritten() const { return reset_ || written_ < last_index(); }
  // Fills in the range of entries for a write that already has its ID, and notes them as written.
  void fill_write(Write& write);
  void on_synced(WriteId id);
  // The disk holds this log, or a checkpoint of it, up to here.
  Index synced() const { return synced_; }
  bool is_synced_as_far_as(LogPosition target) const;
  size_t unsynced_bytes() const { return bytes_between(synced_, last_index()); }

 private:
  struct Slot {
    Entry entry;
    // A running total, so that the size of any stretch is one subtraction.
    size_t bytes_through;
  };
  struct MembershipSince {
    Index since;
    Membership membership;
  };
  struct PendingWrite {
    WriteId id;
    Index last;
  };

  const Slot& slot(Index index) const {
    RT_CHECK(base_.index < index && index <= last_index());
    return slots_[index - base_.index - 1];
  }
  size_t bytes_through(Index index) const;
  void start_from(const SnapshotInfo& snapshot);
  void load(Index first_index, std::vector<Entry> entries);

  LogPosition base_;
  size_t bytes_through_base_ = 0;
  std::deque<Slot> slots_;
  // Never empty: the first is the one in force at the base.
  std::vector<MembershipSince> memberships_;
  TermHistory terms_;
  Index commit_{};
  Index commit_before_start_{};
  bool is_last_open_ = false;

  Index written_{};
  Index synced_{};
  // The stored entries do not continue the base, and must go.
  bool reset_ = false;
  std::deque<PendingWrite> pending_;
};

}  // namespace roamtree::raft
