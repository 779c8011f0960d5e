// Lookups and scans at a holder of mirrors: whether each is answered here, and if so, its answer.
//
// `take` puts a read to the policy (policy.cc), once for each leaf that the read is likely to
// touch. The read stays only if it can be expected to end here, and then waits for one round of
// checks (checks.h), at however many homes. `answer` runs it with the code that a home uses.
// Whatever is left of a scan where the confirmed leaves end is shipped, so no scan waits for checks
// twice.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/random.h"
#include "net/answer_section.h"
#include "routing/routes.h"
#include "walk/checks.h"
#include "walk/shipper.h"
#include "walk/sweep.h"

namespace roamtree::walk {

class MirrorReader {
 public:
  using Needs = absl::InlinedVector<Checks::Need, 4>;

  // A server's reader has no `caller`. A scan is sent `scan_window_bytes`, and then waits to be
  // asked for more.
  MirrorReader(uint32_t scan_window_bytes, Ranges& ranges, Checks& checks,
               const routing::Routes& routes, Shipper& shipper, net::Transport& transport,
               Random& random, Caller* caller, WalkerCounters& counters)
      : scan_window_bytes_(scan_window_bytes),
        ranges_(ranges),
        checks_(checks),
        routes_(routes),
        shipper_(shipper),
        transport_(transport),
        random_(random),
        caller_(caller),
        counters_(counters) {}

  // Takes the continuation, unless the choice is to ship it.
  Choice take(pb::Continuation& read);
  // The same choice for a flat read, which need not be put to it unless `may_fetch_any`. If the
  // read is not to be shipped, it must join the checks for `needs`.
  Move plan(Policy policy, const net::FlatCall& read, GroupId group, Range* range, Needs& needs);
  bool may_fetch_any(Policy policy) const;
  // For `plan`, which is given the range at the read's position, or null.
  Ranges& ranges() { return ranges_; }
  // Answers one of those reads whole, or returns false. The answer is valid until the next.
  bool answer(const Checks::Read& checked, const net::FlatCall& read, net::FlatAnswer& answer);
  // At a relay, draws whether an answer should carry an offer, which a flat one cannot.
  bool is_offer_due(Policy policy);
  // Returns false if the read must be shipped after all, from wherever it has got to.
  bool answer(Checks::Read& read);
  // Takes note of the offer in a reply, which may be on its way to another process.
  void take_offer(pb::Reply& reply);

 private:
  Choice choose_at(Policy policy, Position at, GroupId group, Range* range, Needs& needs,
                   const tree::Node*& leaf, uint32_t weight = 1);
  Choice plan_scan(Policy policy, Sweep scan, size_t sent_bytes, const tree::Node* leaf,
                   Needs& needs);
  const tree::Node* confirmed_leaf(const Checks::Read& read, Position at);
  net::HoldTimes times_of(uint64_t expiry_ms, Position at);
  bool fill_in(Checks::Read& read, const tree::Node* leaf, pb::Reply& reply);
  void offer_own_mirror(const pb::Continuation& read, pb::Reply& reply);
  void explain(pb::Continuation& read, pb::Step::Move move, Choice& choice);

  const uint32_t scan_window_bytes_;
  Ranges& ranges_;
  Checks& checks_;
  const routing::Routes& routes_;
  Shipper& shipper_;
  net::Transport& transport_;
  Random& random_;
  Caller* const caller_;
  WalkerCounters& counters_;

  // Reused, so that a client's answer to itself allocates little.
  pb::Reply own_reply_;
  std::string own_rows_;
  std::string explanation_;
};

}  // namespace roamtree::walk
