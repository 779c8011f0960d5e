// Keeps one full disk from becoming several.
//
// A server that cannot write is of no use. Servers hold much the same data, so they would fill up
// together, and then nothing could be read or deleted. Each therefore keeps a *reserve*
// (store::Space):
//
//  - It takes a snapshot only if that fits, and one large snapshot at a time, since each is built
//    beside the store that it replaces. A member that has had a vote may use two thirds of the
//    reserve to catch up, and so may one without which its group cannot commit. If the copy fits
//    only in place of the old one, that is given up first (control/replicas_in_the_way.h).
//  - Once one more segment of the log would bring it down to the reserve, room is *tight*. It then
//    keeps the log short, and deletes the files that the log can do without. So what the log holds
//    only for speed never keeps a server short of room.
//  - Once it is down to the reserve, it is *short* of room. It then checkpoints much sooner, so
//    that the stores reuse their space, takes back all that they do not use, and tells the other
//    voters of its groups.
//  - A leader refuses to let its group grow while every majority includes a voter that lacks room.
//    One such voter among three stops nothing, and is left to fill up and be replaced.
//  - Retry records take room too, even those of writes that change no row. They may use half the
//    reserve. The other half is *kept for deletes* (home/disk_admission.h).
//
// Another program may take the reserve too. Whatever then finds no room waits, and is tried again.
// The log carries on in room that it holds (store/direct_log_files.h). When little of that is left
// the server is *full*, and a leader that depends on it refuses every write. The rest is for what
// reads depend on: elections, the resolution of pinned keys, and the erasure of holds that have
// ended.
//
// The log may have a file system of its own. That one alone then decides whether the server is
// full, and either can make room tight. No data grows there, so the room that the log holds counts
// toward its reserve.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/clock.h"
#include "raft/raft.h"
#include "store/disk.h"

namespace roamtree::replica {

// One server's disk.
class DiskRoom {
 public:
  // The state of one incoming snapshot, which is counted for as long as this lives.
  struct Claim {
    Claim(DiskRoom& owner, uint64_t bytes, Instant until);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

    DiskRoom& room;
    uint64_t unwritten_bytes;
    // A copy that gets nowhere must not keep the others waiting.
    Instant has_turn_until;
  };

  // How often work that has found no room is tried again. A checkpoint costs far more than the
  // rest.
  static constexpr Duration kRetryInterval = 100ms;
  static constexpr Duration kCheckpointRetryInterval = 1s;

  DiskRoom(store::Disk& disk, uint64_t segment_bytes)
      : disk_(disk), segment_bytes_(segment_bytes) {}

  // Looks at the disk, if that is due. `dirty_bytes` have yet to be written to it.
  void measure(uint64_t dirty_bytes, uint64_t log_room_bytes, Instant now);
  bool is_tight() const;
  bool is_short() const { return is_short_ || is_full(); }
  bool is_kept_for_deletes() const { return is_kept_for_deletes_ || is_full(); }
  bool is_full() const;
  // What was free beyond the reserve, when the disk was last looked at.
  uint64_t spare_bytes() const {
    return space_.free_bytes - std::min(space_.free_bytes, space_.reserve_bytes());
  }
  // Whether the log can easily spare this much.
  bool lets_rewrite(uint64_t bytes) const;

  // Whether it would, if `freed_bytes` were deleted first.
  bool fits_copy(uint64_t bytes, bool may_use_reserve, uint64_t freed_bytes = 0) const;
  bool is_taking_a_copy(Instant now) const;

  // The chunks of all snapshots so far. A replica that waits for its turn reports this as its
  // progress, so that it is not taken for stalled.
  uint64_t chunks_stored = 0;

 private:
  // What the log can still write, in its own files and in new ones.
  uint64_t bytes_for_log() const { return log_space_.free_bytes + log_room_bytes_; }

  store::Disk& disk_;
  const uint64_t segment_bytes_;
  std::vector<const Claim*> claims_;
  store::Space space_;
  store::Space log_space_;
  uint64_t log_room_bytes_ = 0;
  bool is_short_ = false;
  bool is_log_short_ = false;
  bool is_kept_for_deletes_ = false;
  Instant measure_at_{};
};

// Which voters of one group have no room for it to grow.
class GroupRoom {
 public:
  // How often a voter repeats that it lacks room.
  static constexpr Duration kRepeatInterval = 200ms;

  void note_lack(PeerId voter, const raft::Raft& raft, Instant now);
  std::vector<PeerId> lacking(const raft::Raft& raft, Instant now) const;
  // On a leader: those voters, if the group cannot commit without them, and otherwise none.
  std::vector<PeerId> obstacles(const raft::Raft& raft, Instant now) const;

 private:
  std::map<PeerId, Instant> lacks_until_;
};

}  // namespace roamtree::replica
