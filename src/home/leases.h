// A home's promises that ranges of keys will not change for a moment.
//
// A lease ends no later than the home's own, so the next home need not know of it. It covers keys,
// not a node, so leaves may split and merge under it. Before keys are written or sealed, or the
// home hands over, their leases are recalled: each holder says that it has let go, or its time runs
// out. No lease is granted on a range that is being recalled.
//
// Whoever grants must first see that no write or move is under way in the range.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/clock.h"
#include "base/decaying_rate.h"
#include "base/keys.h"
#include "net/transport.h"

namespace roamtree::home {

// What the tables spend on one holder of one range, or on one ban.
inline constexpr size_t kLeaseBytes = 80;

struct LeaseSettings {
  // Also how long a dead holder can hold up a write.
  Duration length = 200ms;
  // A home that takes more writes grants none. Each write would wait for the slowest holder, and
  // recalls would cost more messages than checks do.
  float max_writes_per_s = 100;
  // For one home's leases. Each holder of a range counts kLeaseBytes and the range's two keys,
  // which a recall would send to it. That is about 16,000 leases if keys are short.
  size_t max_bytes = 2 << 20;
  // How long a holder that ignored a recall goes without, and how long a home that wants to hand
  // over grants none.
  Duration ban = 1s;
};

class Leases {
 public:
  // A holder's clock may run slow by the share `drift_margin`.
  Leases(const LeaseSettings& settings, double drift_margin, net::Transport& transport,
         GroupId group, uint64_t term)
      : settings_(settings),
        drift_margin_(drift_margin),
        transport_(transport),
        group_(group),
        term_(term) {}

  void note_write(Instant now) { writes_.add(now); }
  bool may_grant(Instant now) const;
  // How long the holder may count on it, from when it asked. Zero if it is refused.
  Duration grant(PeerId holder, const KeyRange& range, Instant latest_end, Instant now);

  bool empty() const { return ranges_.empty(); }
  // Recalls the leases that overlap the range, and returns whether none is left.
  bool recall(const KeyRange& range, Instant now);
  // The same for all of them, and grants no more for a while.
  bool drain(Instant now);
  // A holder has sent a recall back.
  void release(PeerId holder, const pb::Recall& recall);
  Instant turn(Instant now);

 private:
  struct Range {
    std::string high;
    // With the end of each one's lease.
    absl::btree_map<PeerId, Instant> holders;
    // The number of its recall; zero until then.
    uint64_t recall = 0;
    size_t bytes_per_holder = 0;
  };

  void send_recalls(const std::string& low, Range& range);
  void expire(Range& range, Instant now);

  const LeaseSettings settings_;
  const double drift_margin_;
  net::Transport& transport_;
  const GroupId group_;
  const uint64_t term_;

  // Disjoint, by their low ends.
  absl::btree_map<std::string, Range> ranges_;
  size_t bytes_ = 0;
  uint64_t recalls_ = 0;
  Rate writes_;
  Instant closed_until_{};
  absl::btree_map<PeerId, Instant> banned_until_;
  Instant sweep_at_{};
};

}  // namespace roamtree::home
