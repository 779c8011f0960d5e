// Leaf leases: a home's promise that a range of keys will not change for a moment, so that a caller
// who holds a copy of the leaf can read it with no message. This is the home's side; the holder's
// is in walk/checks.h. They are not the leader's lease of Raft, but they rest on it.
//
//   1. Grant. A caller asks for a lease when it checks its copy. The home (home/copies.h) grants
//      one only if no write, move or erasure is under way in the leaf's range, and answers with a
//      length of time. Nothing is logged.
//   2. Use. The holder counts that time from when it sent its check, which was before the home
//      began to count. The length is also cut by the margin for drifting clocks. So a lease ends
//      for its holder before it ends for the home.
//   3. Recall. Before keys are written, erased or sealed, and before the home hands over its
//      leadership, the home sends a recall to each holder, and waits.
//   4. Release. The holder ends its leases in the range, and sends the recall back. The range is
//      free once every holder has done that, or its lease has run out.
//
// Invariants:
//
//   - While any holder may use a lease, no change to its keys is logged.
//   - A lease ends no later than the leader's own, so the next home need not know of it. A
//     hand-over ends the leader's lease early, which is why it recalls them all first.
//   - A lease covers keys and not a node, so leaves may split and merge under it.
//   - No lease is granted on a range that is being recalled, so readers cannot starve a write.
//   - A recall may overtake the grant that it is meant to end. So a holder drops a grant if any
//     recall arrived while its check was on the way.
//   - A recall carries its term and a number, so a late answer to one cannot end a later lease.
//
// A recall is sent once. If it is lost, or the holder is dead or cut off, the write waits for the
// lease to run out, and that holder is granted none for a while. If the home fails, its leases have
// run out before another leader can be elected.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/clock.h"
#include "base/decaying_rate.h"
#include "base/keys.h"
#include "net/transport.h"

namespace roamtree::home {

// The memory that the tables spend on one holder of one range, or on one banned holder.
inline constexpr size_t kLeaseBytes = 80;

struct LeaseSettings {
  // The longest lease. This is also how long a dead holder can delay a write.
  Duration length = 200ms;
  // A home that takes more writes grants none. Each write would wait for the slowest holder, and
  // recalls would cost more messages than checks do.
  float max_writes_per_s = 100;
  // The memory for one home's leases. Each holder of a range counts kLeaseBytes and the range's two
  // keys, which a recall would send to it. That allows about 16,000 leases if keys are short.
  size_t max_bytes = 2 << 20;
  // How long a holder that ignored a recall is granted no lease, and how long a home that wants to
  // hand over grants none to anybody.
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
  // Returns how long the holder may use the lease, counted from when it asked, or zero if it is
  // refused. No write, move or erasure may be under way in the range.
  Duration grant(PeerId holder, const KeyRange& range, Instant latest_end, Instant now);

  bool empty() const { return ranges_.empty(); }
  // Recalls the leases that overlap the range, and returns whether none is left.
  bool recall(const KeyRange& range, Instant now);
  // Recalls every lease, and returns whether none is left. Grants no more for a while.
  bool drain(Instant now);
  // A holder has sent a recall back.
  void release(PeerId holder, const pb::Recall& recall);
  Instant turn(Instant now);

 private:
  struct Range {
    std::string high;
    // When each holder's lease ends.
    absl::btree_map<PeerId, Instant> holders;
    // The number of the range's recall, or zero if it has not been recalled.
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

  // The leased ranges, which are disjoint, by their low ends.
  absl::btree_map<std::string, Range> ranges_;
  size_t bytes_ = 0;
  uint64_t recalls_ = 0;
  Rate writes_;
  Instant closed_until_{};
  absl::btree_map<PeerId, Instant> banned_until_;
  Instant sweep_at_{};
};

}  // namespace roamtree::home
