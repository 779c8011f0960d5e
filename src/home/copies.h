// A home's dealings with those who copy its leaves, or might: advice, and findings on their checks.
//
// The home sees all the writes and a caller sees its own reads, so the choice (walk/policy.cc) is
// made by the caller, from what is said here.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "home/expirer.h"
#include "home/leadership.h"
#include "home/leaf_rates.h"
#include "home/leases.h"
#include "home/patches.h"
#include "home/responder.h"
#include "home/settings.h"

namespace roamtree::home {

class Copies {
 public:
  Copies(const CopySettings& settings, const Leadership& leadership, Responder& responder,
         Leases& leases, Expirer& expirer, const balance::Load& load, Counters& counters)
      : settings_(settings),
        leadership_(leadership),
        responder_(responder),
        leases_(leases),
        expirer_(expirer),
        load_(load),
        counters_(counters),
        patches_(settings.old_version_bytes) {}

  void note_write(const tree::Node& leaf, Instant now);
  // Adds to the reply to a shipped read whatever its caller's policy has a use for.
  void note_read(const pb::Continuation& read, const tree::Node& leaf, pb::Reply& reply,
                 Instant now);

  // A check is a read: the caller has seen that this home may serve. False, with nothing sent, if
  // it must wait for its first leaf. `is_quiet` says that no write or move is under way in a range.
  using IsQuiet = absl::FunctionRef<bool(const KeyRange&)>;
  bool check(const pb::Continuation& check, const group::OwnedBranch& owned, IsQuiet is_quiet,
             Instant now);

 private:
  const tree::Node* find_leaf(Position at);
  void compare(const pb::Continuation& check, const pb::Check::Leaf& asked, const tree::Node& leaf,
               pb::Finding& finding);
  Duration lease(const pb::Continuation& check, const tree::Node& leaf, IsQuiet is_quiet,
                 Instant now);
  std::optional<float> count_shipped_read(const pb::Continuation& read, const tree::Node& leaf,
                                          Instant now);
  std::optional<float> count_copied_reads(const pb::Continuation& check, const tree::Node& leaf,
                                          uint32_t reads, Instant now);
  std::optional<float> advice(float reads_per_s, float writes_per_s, bool may_share_checks) const;
  bool is_hot(float reads_per_s) const;
  bool is_worth_sharing(const tree::Node& leaf, Instant now);
  bool repeats(const pb::Continuation& read, const tree::Node& leaf);

  const CopySettings& settings_;
  const Leadership& leadership_;
  Responder& responder_;
  Leases& leases_;
  Expirer& expirer_;
  const balance::Load& load_;
  Counters& counters_;

  LeafRates leaf_rates_;
  Patches patches_;
  // For the repeat policy: hashes of who has read which version. Empty until somebody uses it.
  std::vector<uint64_t> readings_;
};

}  // namespace roamtree::home
