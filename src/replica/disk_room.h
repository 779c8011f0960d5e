// Keeps one full disk from becoming several.
//
// A server that cannot write stops. Servers hold much the same data, so they would stop together,
// and then nothing could be read or deleted. Each therefore keeps a *reserve* (store::Space):
//
//  - It takes a snapshot only if that fits, and one large snapshot at a time, since each is built
//    beside the store that it replaces. A replica that the server has already may use half the
//    reserve to catch up, and so may one without which its group cannot commit.
//  - Once it is down to the reserve, it is *short* of room. It then checkpoints much sooner, so
//    that the log and the stores reuse their space, and tells the other voters of its groups.
//  - A leader refuses to let its group grow while every majority includes a voter that lacks room.
//    One such voter among three stops nothing, and is left to fill up and be replaced.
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

  explicit DiskRoom(store::Disk& disk) : disk_(disk) {}

  // Looks at the disk, if that is due. `dirty_bytes` have yet to be written to it.
  void measure(uint64_t dirty_bytes, Instant now);
  bool is_short() const { return is_short_; }
  // Whether a store may take more data, if it has `unused_bytes` beyond what it is sure to need.
  bool lets_grow(uint64_t unused_bytes) const;

  bool fits_copy(uint64_t bytes, bool may_use_reserve) const;
  bool is_taking_a_copy(Instant now) const;

  // The chunks of all snapshots so far. A replica that waits for its turn reports this as its
  // progress, so that it is not taken for stalled.
  uint64_t chunks_stored = 0;

 private:
  store::Disk& disk_;
  std::vector<const Claim*> claims_;
  store::Space space_;
  bool is_short_ = false;
  Instant measure_at_{};
};

// Which voters of one group have no room for it to grow.
class GroupRoom {
 public:
  // How often a voter repeats that it lacks room.
  static constexpr Duration kRepeatInterval = 200ms;

  void note_lack(PeerId voter, const raft::Raft& raft, Instant now);
  // On a leader: those voters, if the group cannot commit without them, and otherwise none.
  std::vector<PeerId> obstacles(const raft::Raft& raft, Instant now) const;

 private:
  std::map<PeerId, Instant> lacks_until_;
};

}  // namespace roamtree::replica
