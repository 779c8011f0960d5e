// The questions that a process has put to witnesses (walk/witnesses.h), and how promptly each
// server answers them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/random.h"
#include "net/transport.h"

namespace roamtree::walk {

// A packet's questions are answered for this many groups in all.
inline constexpr int kMostGroupsWitnessed = 256;
// Between two processes, in each direction.
inline constexpr int kMostOpenQuestions = 256;

class WitnessQuestions {
 public:
  struct Question {
    // Empty until it has been sent.
    std::optional<uint64_t> nonce;
    // The question left in this flush of the transport, or in a later one.
    uint64_t flush = 0;
    Instant asked_at;
    absl::InlinedVector<GroupId, 6> groups;
  };

  WitnessQuestions(Random& random, net::Transport& transport)
      : random_(random), transport_(transport) {}

  // Nonces are made from this, so that no other process, and no copy of this one, has the same.
  void set_salt(uint64_t salt) { salt_ = salt; }

  // Adds the group to the question that the server gets from the next `send`.
  void ask(PeerId server, GroupId group, Instant now);
  void send();
  // The question that this answers, if it is open. Those before it are given up.
  std::optional<Question> close(PeerId server, const pb::WitnessAnswer& answer, Instant now);

  // How long the server usually takes to answer. Empty unless it can be relied on: it has answered
  // before, is near, and is not late now.
  std::optional<Duration> delay_of(PeerId server, Instant now) const;
  // How long to wait for a server that usually takes this long, before asking another.
  static Duration patience(Duration delay);
  // Now and then asks a server that cannot be relied on, to learn whether that has changed.
  void probe(PeerId server, GroupId group, Instant now);

 private:
  struct Server {
    std::vector<Question> open;
    Duration delay = Duration::max();
    int times_wanted = 0;
    Instant probe_at{};
  };

  Random& random_;
  net::Transport& transport_;
  uint64_t salt_ = 0;
  absl::flat_hash_map<PeerId, Server> servers_;
  std::vector<PeerId> unsent_;
};

}  // namespace roamtree::walk
