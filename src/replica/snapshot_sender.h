// Streams a copy of a group's checkpoint to one peer, over a network that may lose, repeat and
// reorder. It reads nothing until the peer has accepted, holds at most a window of chunks, and
// yields to the server's bound on the rate and to a link's backlog.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "replica/context.h"
#include "replica/trouble.h"
#include "store/node_store.h"

namespace roamtree::replica {

class SnapshotSender {
 public:
  // `offer` describes the store's checkpoint. The transfer is named here.
  SnapshotSender(Context& context, GroupId group, store::NodeStore& store, pb::SnapshotOffer offer,
                 PeerId to, Trouble trouble);

  void receive(const pb::SnapshotAck& ack, Instant now);
  // Sends what it may. Returns when to call it again, unless the disk or the peer answers first.
  Instant flush(Instant now);

  bool is_accepted() const { return reader_ != nullptr; }
  bool has_ended() const { return ended_; }

 private:
  bool succeeded(const store::Status& status);
  void read_ahead();
  Instant send_chunks(Instant now);
  void ask_again();

  Context& context_;
  const SnapshotSettings& settings_;
  const GroupId group_;
  store::NodeStore& store_;
  pb::SnapshotOffer offer_;
  const PeerId to_;
  Trouble trouble_;

  std::unique_ptr<store::CopyReader> reader_;
  bool reading_ = false;
  bool read_all_ = false;
  // The chunks from number `received_` on.
  std::deque<store::Chunk> chunks_;
  uint64_t stored_ = 0;
  uint64_t received_ = 0;
  uint64_t next_to_send_ = 0;

  Instant heard_at_;
  Instant ask_again_at_{};
  bool ended_ = false;
};

}  // namespace roamtree::replica
