#include "replica/snapshot_sender.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// Nothing announces that a link has drained, so it is looked at this often.
constexpr Duration kBacklogPause = 2ms;
// Time in which nothing was sent counts towards the rate up to here, so that a late turn can catch
// up without a long burst.
constexpr Duration kMaxCredit = 5ms;

}  // namespace

SnapshotSender::SnapshotSender(Context& context, GroupId group, store::NodeStore& store,
                               pb::SnapshotOffer offer, PeerId to, Trouble trouble)
    : context_(context),
      settings_(context.settings.snapshot),
      group_(group),
      store_(store),
      offer_(std::move(offer)),
      to_(to),
      trouble_(std::move(trouble)),
      heard_at_(context.clock.now()) {
  offer_.set_transfer(context.random.next());
}

void SnapshotSender::receive(const pb::SnapshotAck& ack, Instant now) {
  if (ack.transfer() != offer_.transfer() || ended_) return;
  heard_at_ = now;
  ended_ = ack.ended();
  if (ended_) return;
  if (!is_accepted()) {
    reading_ = true;
    reader_ =
        store_.read_copy([this](const auto& opened) { reading_ = !succeeded(opened.status); });
  }
  for (; received_ < ack.received() && !chunks_.empty(); ++received_) {
    chunks_.pop_front();
    ask_again_at_ = now + settings_.resend_after;
  }
  next_to_send_ = std::max(next_to_send_, received_);
  stored_ = std::clamp(ack.stored(), stored_, received_);
}

Instant SnapshotSender::flush(Instant now) {
  if (now >= heard_at_ + settings_.patience) ended_ = true;
  if (ended_) return kNever;
  read_ahead();
  if (now >= ask_again_at_) {
    ask_again();
    ask_again_at_ = now + settings_.resend_after;
  }
  const Instant next_chunk_at = send_chunks(now);
  return std::min(next_chunk_at, ask_again_at_);
}

bool SnapshotSender::succeeded(const store::Status& status) {
  if (status.ok()) return true;
  ended_ = true;
  if (status.code != store::Status::kAbandoned) trouble_(status);
  return false;
}

void SnapshotSender::read_ahead() {
  const bool has_room = received_ + chunks_.size() < stored_ + settings_.window_chunks;
  if (!is_accepted() || reading_ || read_all_ || !has_room) return;
  reading_ = true;
  reader_->next(settings_.chunk_bytes, [this](store::Result<store::Chunk> chunk) {
    if (!succeeded(chunk.status)) return;
    reading_ = false;
    read_all_ = chunk.value.last;
    chunks_.push_back(std::move(chunk.value));
    read_ahead();
  });
}

Instant SnapshotSender::send_chunks(Instant now) {
  Instant& paid_until = context_.snapshots_paid_until;
  while (next_to_send_ < received_ + chunks_.size()) {
    if (paid_until > now) return paid_until;
    if (RT_REACHED_IF("bound: a link's backlog before a snapshot",
                      context_.mailroom.backlog(to_) > settings_.max_backlog_bytes))
      return now + kBacklogPause;
    if (next_to_send_ == received_) ask_again_at_ = now + settings_.resend_after;

    const store::Chunk& chunk = chunks_[next_to_send_ - received_];
    pb::SnapshotChunk& message = *context_.message_to(to_, group_).mutable_snapshot_chunk();
    message.set_transfer(offer_.transfer());
    message.set_sequence(next_to_send_++);
    message.set_bytes(chunk.bytes);
    message.set_last(chunk.last);
    const Duration cost = Duration(1s) * chunk.bytes.size() / settings_.bytes_per_s;
    paid_until = std::max(paid_until, now - kMaxCredit) + cost;
  }
  return kNever;
}

// The small message keeps both sides patient while chunks wait for a disk or for their turn.
void SnapshotSender::ask_again() {
  pb::ReplicaMessage& message = context_.message_to(to_, group_);
  if (!is_accepted()) {
    *message.mutable_snapshot_offer() = offer_;
    return;
  }
  message.mutable_snapshot_chunk()->set_transfer(offer_.transfer());
  if (next_to_send_ > received_) RT_REACHED("replica: a snapshot's chunks were sent again");
  next_to_send_ = received_;
}

}  // namespace roamtree::replica
