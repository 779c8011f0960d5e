// Keeps a server from erasing rows that have moved to a group which no longer has them.
//
// A copy that is behind may hold keys that its group has given away since. That its own group is
// sound says nothing of those: their new owner may have gone back to old disks, or been lost, and
// this is then their last copy. Such rows would go in these ways, and each asks here first:
//
//   - The replica applies the end of the move, as it catches up after a start.
//   - It installs a snapshot that lacks the keys.
//   - It is deleted, since it has moved away or is in the way of a new copy.
//   - It is in quarantine, and is deleted since it has been replaced.
//
// Invariant: the rows go only once they are *accounted for*, which is when the home of some group
// has said that it holds their keys at their epoch or a later one (control/key_census.h); or once
// they are durable in `orphans`, where a rescue looks for the keys that no group holds.
//
// Homes may be silent for any time, and a replica must catch up meanwhile. So after a short wait
// the rows are copied to `orphans`: those of one move alone, and otherwise the whole replica. If
// they are accounted for after all while this process runs, it deletes that orphan again.
//
// On a disk with no room for the copy, a snapshot or a deletion goes on waiting. The end of a move
// must not: a home answers only once it has applied its log, so after a restart homes would wait
// for each other, or for themselves. The copy is then *deferred*. It is kept in memory, and the
// replica applies the entry, but its store stays as it is until the rows are accounted for or in
// `orphans`. So the disk still has them, and the next start comes to the same entry.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "control/key_census.h"
#include "replica/copy_guard.h"

namespace roamtree::control {

class LastCopies final : public replica::CopyGuard {
 public:
  LastCopies(const Clock& clock, Random& random, store::Quarantine& quarantine,
             net::Transport& transport, replica::Host& host, const routing::Directory& directory);

  void tick();
  void receive(const pb::RescueAnswer& answer);

  bool may_apply(replica::Replica& replica, std::string_view command) override;
  bool may_checkpoint(const replica::Replica& replica) const override;
  bool may_replace(const replica::Replica& replica, std::string_view saved) override;
  std::optional<store::Quarantine::Fate> fate_of(store::QuarantineId id) override;
  // Ask again in each tick.
  bool may_delete(const replica::Replica& replica) { return may_replace(replica, ""); }
  // For a rescue that has found no owner for the keys: sets aside the replicas that still hold some
  // at that epoch or later. Returns whether all such rows are in `orphans`.
  bool has_set_aside(const pb::Route& keys, Era rescue);
  // A sentence on why the last attempt to write an orphan failed, or "".
  const std::string& obstacle() const { return obstacle_; }

 private:
  // A replica that has asked about keys which were not accounted for.
  struct Wait {
    Instant began;
    Instant asked_at;
    // Until then, `may_replace` would find nothing new.
    Instant look_at{};
  };
  // One that this process has written, or is writing.
  struct Orphan {
    store::QuarantineId id;
    // What it is kept for.
    Holdings holdings;
    bool is_of_one_move = false;
    bool is_durable = false;
  };
  // The rows of one move, and what is needed to write them as an orphan.
  struct MovedRows {
    GroupId group;
    Holdings holdings;
    uint64_t bytes = 0;
    std::string note;
    store::Changes contents;
  };
  struct QuarantinedCopy {
    // Empty until the copy has been read.
    std::optional<Holdings> unaccounted;
    Instant look_at{};
  };

  // Returns for how long the group's replica has been asking.
  Duration note_wait(GroupId group);
  void wake_replicas();
  bool is_in_orphans(GroupId group, const Holdings& holdings, bool of_one_move) const;
  bool is_writing(GroupId group) const;
  bool may_write(GroupId group, uint64_t bytes);
  bool may_defer(uint64_t bytes) const;
  bool has_deferred(GroupId group) const;
  void settle_deferred();
  void note_obstacle(GroupId group, const std::string& sentence);
  void copy_replica(const replica::Replica& replica, Holdings unaccounted);
  void write(MovedRows rows);
  void write(Orphan orphan, std::string note, std::optional<store::Changes> contents);
  void remove_needless_orphans();

  const Clock& clock_;
  Random& random_;
  store::Quarantine& quarantine_;
  const net::Transport& transport_;
  replica::Host& host_;
  KeyCensus census_;
  std::map<GroupId, Wait> waits_;
  std::list<Orphan> orphans_;
  std::list<MovedRows> deferred_;
  // By their serial numbers.
  std::map<uint64_t, QuarantinedCopy> quarantined_;
  std::string obstacle_;
  Instant retry_at_ = Instant::min();
  store::Lifetime lifetime_;
};

}  // namespace roamtree::control
