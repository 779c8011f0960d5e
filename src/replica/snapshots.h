// One replica's snapshots in flight: any number going out, and at most one coming in.
#pragma once

#include <map>
#include <optional>

#include "raft/raft.h"
#include "replica/snapshot_receiver.h"
#include "replica/snapshot_sender.h"

namespace roamtree::replica {

class Snapshots {
 public:
  Snapshots(Context& context, GroupId group, store::NodeStore& store, raft::Raft& raft,
            ErrorHandler on_error);

  // Begins to send the store's checkpoint, which includes the entry at `index`.
  void send(PeerId to, LogIndex index, Instant now);
  void receive(PeerId from, pb::ReplicaMessage& message, Instant now);
  // Returns when to call it again.
  Instant flush(Instant now);
  // The store has a later checkpoint, whose nodes take `stored_bytes`.
  void checkpointed(uint64_t stored_bytes, uint64_t node_count);

  uint64_t disk_bytes() const { return disk_bytes_; }
  // Whether the last offer was declined for lack of room, and is still needed.
  bool lacks_room() const { return is_useful(declined_index_); }

  bool is_idle() const { return senders_.empty() && !receiver_; }
  // Ends the transfers that have been silent for a while, rather than wait for them to go on.
  void drop_stalled(Instant now);
  // If the peer has accepted a snapshot: the entry up to which what it has received will bring it.
  std::optional<LogIndex> delivered_to(PeerId peer) const;
  // How much of a snapshot the peer last said was on its disk. A former leader may be sending it.
  uint64_t chunks_stored_by(PeerId peer) const;
  // The index after which entries are needed by peers that are receiving a snapshot, or have just
  // received one.
  std::optional<LogIndex> oldest_needed(Instant now) const;

  // Whether a whole snapshot has arrived, and is still ahead of this replica.
  bool can_install() const;
  // If so: its machine's state, or "" if that is damaged.
  const std::string& received_state() const { return receiver_->state(); }
  // Until `done`, the store may hold either state: do not read it, and do not write to it. Call
  // `installed` or `stop_receiving` once the outcome has been dealt with.
  void install(Instant now, store::Done<store::Result<store::Checkpoint>> done);
  void installed();
  void stop_receiving();
  bool is_installing() const { return installing_; }
  // Gives Raft some more of the entries that came with an installed snapshot. Call it before
  // `flush`, in each turn in which the replica has room for them.
  void replay(Instant now);

 private:
  bool is_useful(LogIndex index) const;
  Instant flush_senders(Instant now);
  void flush_receiver(Instant now);
  void give_up_receiving();
  void consider(PeerId from, const pb::SnapshotOffer& offer, Instant now);
  bool may_begin(PeerId from, const pb::SnapshotOffer& offer, Instant now);

  Context& context_;
  const GroupId group_;
  store::NodeStore& store_;
  raft::Raft& raft_;
  ErrorHandler on_error_;

  std::map<PeerId, SnapshotSender> senders_;
  std::map<PeerId, uint64_t> stored_by_;
  Instant just_sent_until_{};
  std::optional<SnapshotReceiver> receiver_;
  bool installing_ = false;
  // About how much of a disk a copy of the store would take.
  uint64_t disk_bytes_ = 0;
  LogIndex declined_index_{};
  Instant warn_of_no_room_at_{};
};

}  // namespace roamtree::replica
