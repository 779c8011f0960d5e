// Lets a home answer a read as it arrives, and keeps the encoded reply from its caller until a
// majority has confirmed the home. A read that waited instead would have to be copied and queued.
//
// The order does not matter to safety. If a majority was in this term after the call began, every
// write that was acknowledged before the call had been applied here when the read arrived.
//
// The replies to one packet form a *batch*, which is confirmed in one of two ways:
//
//  - If the packet's sender is asking witnesses, the batch is sent at once, with what they must
//  say,
//    and the sender keeps it until they have (walk/witnesses.h).
//  - Otherwise it stays here until the home's own round has ended (raft/read_index.h). If the term
//    ends first, or the majority falls silent, each reply becomes a refusal.
//
// A home that was paused with its clocks may show a hold that has ended
// (home/time/member_clocks.h). So a provisional reply rests only on holds that last beyond the
// latest time that the home knows of, and is good only if the confirming clocks are less than a
// read's grace beyond that time.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "home/counters.h"
#include "home/leadership.h"
#include "home/time/expirer.h"

namespace roamtree::home {

// What the homes of one server share. They own it jointly, since they may outlive Homes.
class ProvisionalMemory {
 public:
  std::string take_buffer();
  void give_back(std::string buffer);

  // Of the replies that they keep.
  size_t bytes = 0;

 private:
  std::vector<std::string> spares_;
  size_t spare_bytes_ = 0;
};

class ProvisionalAnswers {
 public:
  ProvisionalAnswers(const Settings& settings, Leadership& leadership, const Expirer& expirer,
                     net::Transport& transport, Counters& counters,
                     std::shared_ptr<ProvisionalMemory> memory)
      : settings_(settings),
        leadership_(leadership),
        expirer_(expirer),
        transport_(transport),
        counters_(counters),
        memory_(std::move(memory)) {}
  ProvisionalAnswers(const ProvisionalAnswers&) = delete;
  ProvisionalAnswers& operator=(const ProvisionalAnswers&) = delete;
  ~ProvisionalAnswers();

  // Begins to answer reads whose replies go to `sender`. `flush` is from the Witnessed that names
  // this group in their packet, or zero. Returns where to append the replies, until `end`; or null
  // if too many are being kept.
  std::string* begin(PeerId sender, uint64_t flush);
  void end();
  bool has_begun() const { return open_ != nullptr; }
  // Whether a reply that is being made may rest on a hold that ends at this time. If not, the call,
  // which began `age_ms` ago, must wait for a majority first.
  bool may_rest_on(uint64_t expiry_ms, uint32_t age_ms) {
    return expiry_ms == tree::kNoExpiry || may_rest_on_hold(expiry_ms, age_ms);
  }

  // Sends what may be sent. Returns when it should next be called.
  Instant turn(Instant now);
  void refuse_all();

 private:
  struct Batch {
    PeerId recipient = kNobody;
    uint64_t flush = 0;
    // The latest time that the home knew of, when it first showed a hold. Zero if it showed none.
    uint64_t judged_at_ms = 0;
    raft::ReadTicket ticket{};
    std::string replies;
    // How much of them `memory_` counts.
    size_t bytes = 0;
  };

  bool may_rest_on_hold(uint64_t expiry_ms, uint32_t age_ms);
  uint64_t grace_ms() const { return settings_.expiry.grace / 1ms; }
  bool send_to_be_witnessed(Batch& batch, const raft::Witnesses& witnesses);
  void release_confirmed();
  void send(Batch& batch);
  void refuse(Batch& batch, pb::Reply::Status status);
  void recycle(Batch& batch);

  const Settings& settings_;
  Leadership& leadership_;
  const Expirer& expirer_;
  net::Transport& transport_;
  Counters& counters_;
  const std::shared_ptr<ProvisionalMemory> memory_;

  // This turn's batches. Only the last may be open.
  std::vector<Batch> fresh_;
  Batch* open_ = nullptr;
  // Those that wait for the home's round, in the order of their tickets.
  std::deque<Batch> kept_;
};

}  // namespace roamtree::home
