#include "replica/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"
#include "replica/checkpoint.h"

namespace roamtree::replica {
namespace {

// Nothing announces that a link has drained, so it is looked at this often.
constexpr Duration kBacklogPause = 2ms;
// Time in which nothing was sent counts towards the rate up to here, so that a late turn can catch
// up without a long burst.
constexpr Duration kMaxCredit = 5ms;

}  // namespace

SnapshotSender::SnapshotSender(Context& context, GroupId group, store::NodeStore& store,
                               const raft::Raft& raft, pb::SnapshotOffer offer, PeerId to,
                               Trouble trouble)
    : context_(context),
      settings_(context.settings.snapshot),
      group_(group),
      store_(store),
      raft_(raft),
      offer_(std::move(offer)),
      to_(to),
      trouble_(std::move(trouble)),
      delivered_through_(LogIndex{offer_.index()}),
      heard_at_(context.clock.now()) {
  offer_.set_transfer(context.random.next());
}

void SnapshotSender::receive(const pb::SnapshotAck& ack, Instant now) {
  if (ack.transfer() != offer_.transfer() || ended_) return;
  heard_at_ = now;
  ended_ = ack.ended();
  if (ended_) return;
  if (!is_accepted()) {
    peer_takes_entries_ = ack.takes_entries();
    open_store();
  }
  for (; received_ < ack.received() && !chunks_.empty(); ++received_) {
    delivered_through_ = chunks_.front().entries_through;
    chunks_.pop_front();
    ask_again_at_ = now + settings_.resend_after;
  }
  next_to_send_ = std::max(next_to_send_, received_);
  stored_ = std::clamp(ack.stored(), stored_, received_);
  resend_if_lost(ack);
}

void SnapshotSender::open_store() {
  reader_ = store_.read_copy([this](const store::Result<store::Checkpoint>& opened) {
    const auto checkpoint = opened.ok() ? Checkpoint::parse(opened.value) : opened.status;
    if (succeeded(checkpoint.status)) packed_through_ = checkpoint.value.raft.last.index;
  });
}

void SnapshotSender::resend_if_lost(const pb::SnapshotAck& ack) {
  if (next_to_send_ == received_ || ack.received() != received_) return;
  // An older program does not say which probe it answers.
  const uint64_t answered = ack.has_probe() ? ack.probe() : probes_;
  if (answered < chunks_.front().next_probe) return;
  RT_REACHED("replica: a snapshot's chunks were sent again");
  next_to_send_ = received_;
}

Instant SnapshotSender::flush(Instant now) {
  if (now >= heard_at_ + settings_.max_silence) ended_ = true;
  if (!ended_ && packed_through_ && *packed_through_ + 1 < raft_.first_index()) {
    RT_REACHED("replica: a group's writes outran its snapshot");
    succeeded({store::Status::kAbandoned, "Entries were written faster than they could be sent."});
  }
  if (ended_) return kNever;
  read_ahead(now);
  if (now >= ask_again_at_) {
    ask_again(now);
    ask_again_at_ = now + settings_.resend_after;
  }
  const Instant next_nodes_at = may_read_at_ > now ? may_read_at_ : kNever;
  return std::min({send_chunks(now), next_nodes_at, ask_again_at_});
}

bool SnapshotSender::succeeded(const store::Status& status) {
  if (status.ok()) return true;
  ended_ = true;
  if (status.code == store::Status::kAbandoned) {
    spdlog::warn("{} Group {} will begin its snapshot for {} again.", status.sentence, raw(group_),
                 context_.mailroom.address_of(to_));
  } else {
    trouble_(status);
  }
  return false;
}

// After the last node only full chunks are sent, so that the receiver can come to the end of them.
void SnapshotSender::read_ahead(Instant now) {
  if (!packed_through_) return;
  while (!reading_ && received_ + chunks_.size() < stored_ + settings_.window_chunks) {
    const size_t entry_bytes = peer_takes_entries_ ? raft_.bytes_after(*packed_through_) -
                                                         raft_.bytes_after(raft_.commit_index())
                                                   : 0;
    if (read_all_ && entry_bytes < settings_.chunk_bytes) return;
    const bool with_nodes = entry_bytes < settings_.chunk_bytes && now >= may_read_at_;
    if (entry_bytes == 0 && !with_nodes) return;
    make_chunk(entry_bytes, with_nodes);
  }
}

// `entry_bytes` of committed entries are waiting.
void SnapshotSender::make_chunk(size_t entry_bytes, bool with_nodes) {
  PendingChunk chunk;
  chunk.message.set_transfer(offer_.transfer());
  chunk.message.set_sequence(received_ + chunks_.size());
  chunk.message.set_bytes("");
  if (entry_bytes > 0) {
    chunk.message.set_term(raw(raft_.term()));
    packed_through_ = raft_.pack_committed(*packed_through_, settings_.chunk_bytes,
                                           *chunk.message.mutable_entries());
  }
  chunk.entries_through = *packed_through_;
  if (!with_nodes) return chunks_.push_back(std::move(chunk));

  reading_ = true;
  reader_->next(settings_.chunk_bytes - entry_bytes,
                [this, chunk = std::move(chunk)](store::Result<store::Chunk> nodes) mutable {
                  if (!succeeded(nodes.status)) return;
                  reading_ = false;
                  read_all_ = nodes.value.last;
                  pay_for(nodes.value.bytes.size());
                  chunk.message.set_bytes(std::move(nodes.value.bytes));
                  chunk.message.set_last(read_all_);
                  chunks_.push_back(std::move(chunk));
                });
}

Instant SnapshotSender::send_chunks(Instant now) {
  for (; next_to_send_ < received_ + chunks_.size(); ++next_to_send_) {
    if (RT_REACHED_IF("bound: a link's backlog before a snapshot",
                      context_.mailroom.backlog(to_) > settings_.max_backlog_bytes)) {
      return now + kBacklogPause;
    }
    PendingChunk& chunk = chunks_[next_to_send_ - received_];
    if (next_to_send_ == received_) ask_again_at_ = now + settings_.resend_after;
    chunk.next_probe = probes_ + 1;
    *context_.message_to(to_, group_).mutable_snapshot_chunk() = chunk.message;
  }
  return kNever;
}

// A server's senders pay into one account in turn, so they share its rate and none is starved.
void SnapshotSender::pay_for(size_t node_bytes) {
  Instant& paid_until = context_.snapshots_paid_until;
  paid_until = std::max(paid_until, context_.clock.now() - kMaxCredit) +
               Duration(1s) * node_bytes / settings_.bytes_per_s;
  may_read_at_ = paid_until;
}

// A probe also keeps both sides patient while chunks wait for a disk or for their turn.
void SnapshotSender::ask_again(Instant now) {
  pb::ReplicaMessage& message = context_.message_to(to_, group_);
  if (!is_accepted()) {
    *message.mutable_snapshot_offer() = offer_;
    return;
  }
  pb::SnapshotChunk& probe = *message.mutable_snapshot_chunk();
  probe.set_transfer(offer_.transfer());
  probe.set_probe(++probes_);
  probe.set_stalled(is_stalled(now));
}

}  // namespace roamtree::replica
