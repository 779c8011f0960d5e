// Puts one sender's chunks in order, and into a new store beside the group's own. Snapshots
// decides whether to begin, and the Replica when to install the result.
#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "replica/context.h"
#include "replica/trouble.h"
#include "store/node_store.h"

namespace roamtree::replica {

class SnapshotReceiver {
 public:
  // Tells a sender that its transfer is over, or will not begin.
  static void send_ended(Context& context, GroupId group, PeerId to, uint64_t transfer);

  SnapshotReceiver(Context& context, GroupId group, store::NodeStore& store, PeerId from,
                   const pb::SnapshotOffer& offer, Trouble trouble);

  bool is(PeerId from, uint64_t transfer) const { return from == from_ && transfer == transfer_; }
  // Takes the chunk's bytes.
  void receive(pb::SnapshotChunk& chunk, Instant now);
  void acknowledge_again() { owes_ack_ = true; }
  void flush();
  void send_ended() { send_ended(context_, group_, from_, transfer_); }

  // The snapshot includes at least this entry.
  LogIndex index() const { return index_; }
  bool is_complete() const { return received_last_ && stored_ == received_; }
  bool has_failed(Instant now) const { return failed_ || now >= gives_up_at_; }
  void install(store::Done<store::Result<store::Checkpoint>> done);

 private:
  void store(store::Chunk chunk);

  Context& context_;
  const GroupId group_;
  const PeerId from_;
  const uint64_t transfer_;
  const LogIndex index_;
  Trouble trouble_;

  std::unique_ptr<store::CopyWriter> writer_;
  // By number: those that overtook an earlier one.
  std::map<uint64_t, store::Chunk> early_;
  uint64_t received_ = 0;
  uint64_t stored_ = 0;
  bool received_last_ = false;
  bool owes_ack_ = true;
  bool failed_ = false;
  Instant gives_up_at_;
};

}  // namespace roamtree::replica
