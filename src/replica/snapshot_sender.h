// Streams a copy of a group's checkpoint to one peer, and with it the entries that are committed
// meanwhile, over a network that may lose, repeat and reorder.
//
// Each chunk takes the entries that are waiting first, and fills the rest of its room with nodes.
// So the sender need not keep its log for as long as the copy takes. Nodes get a share of the
// chunks however many entries wait, so a copy of any size ends, if need be by slowing the group's
// writes (replica/write_throttle.h). If the sender's log is compacted beyond the entries that have
// been sent, the transfer ends. So it does if the group shrinks so far that a new copy would be
// done much sooner.
//
// The sender reads nothing until the peer has accepted, and holds at most a window of chunks. It
// pauses while the link has a backlog. Nodes also wait for the server's rate limit, but entries
// never wait behind them. Nor does a copy without which its group cannot commit. A chunk is sent
// again only when a later probe has been answered, so a link that is merely slow carries nothing
// twice.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "raft/raft.h"
#include "replica/context.h"
#include "replica/error_handler.h"
#include "store/node_store.h"

namespace roamtree::replica {

class SnapshotSender {
 public:
  // `offer` describes the store's checkpoint. The constructor draws the transfer's ID.
  SnapshotSender(Context& context, GroupId group, store::NodeStore& store, const raft::Raft& raft,
                 pb::SnapshotOffer offer, PeerId to, ErrorHandler on_error);
  SnapshotSender(const SnapshotSender&) = delete;
  SnapshotSender& operator=(const SnapshotSender&) = delete;
  ~SnapshotSender();

  void receive(const pb::SnapshotAck& ack, Instant now);
  // Sends what it may. Returns when to call it again, unless the disk or the peer answers first.
  Instant flush(Instant now);
  // The store has a later checkpoint, whose nodes take `stored_bytes`.
  void checkpointed(uint64_t stored_bytes);

  bool is_accepted() const { return reader_ != nullptr; }
  // What the peer has received will bring it up to this entry. It needs the later ones from here.
  LogIndex delivered_through() const { return delivered_through_; }
  bool is_stalled(Instant now) const { return now >= heard_at_ + settings_.timeout; }
  bool has_ended() const { return ended_; }
  void end() { ended_ = true; }

 private:
  // Nodes that have been read from the store, and are waiting for the rate limit.
  struct Nodes {
    std::string bytes;
    SnapshotRate::Reservation reservation;
  };

  struct PendingChunk {
    pb::SnapshotChunk message;
    LogIndex entries_through{};
    // The number of the first probe that follows it, once it has been sent.
    uint64_t next_probe = 0;
  };

  void open_store(Instant now);
  bool succeeded(const store::Status& status);
  void resend_if_lost(const pb::SnapshotAck& ack);
  Instant nodes_due() const;
  size_t waiting_entry_bytes() const;
  void fill_window(Instant now);
  // Adds a chunk that holds the waiting entries, and no nodes.
  pb::SnapshotChunk& add_chunk();
  void read_nodes(size_t max_bytes, Instant now);
  bool is_needed_for_a_quorum() const;
  Instant send_chunks(Instant now);
  void ask_again(Instant now);

  Context& context_;
  const SnapshotSettings& settings_;
  const GroupId group_;
  store::NodeStore& store_;
  const raft::Raft& raft_;
  pb::SnapshotOffer offer_;
  const PeerId to_;
  ErrorHandler on_error_;

  std::unique_ptr<store::CopyReader> reader_;
  // About how much of the copy's nodes the reader has yet to return.
  uint64_t unread_bytes_ = 0;
  bool reading_ = false;
  Instant waits_for_disk_since_ = kNever;
  bool read_all_ = false;
  // The last entry in the copy or in a chunk. Empty until the store has said what it copies.
  std::optional<LogIndex> packed_through_;
  LogIndex delivered_through_;

  // The chunks from number `received_` on.
  std::deque<PendingChunk> chunks_;
  uint64_t stored_ = 0;
  uint64_t received_ = 0;
  uint64_t next_to_send_ = 0;
  std::optional<Nodes> nodes_;
  // How many chunks have been filled with entries since the last that had nodes.
  int chunks_without_nodes_ = 0;

  uint64_t probes_ = 0;
  Instant heard_at_;
  // When the group could last have done without this copy.
  Instant dispensable_at_;
  // When the group last committed an entry, or had none to commit; and how far it had got.
  Instant kept_up_at_;
  LogIndex committed_{};
  Instant ask_again_at_{};
  bool ended_ = false;
};

}  // namespace roamtree::replica
