// A home's side of the mirrors that clients and relays keep of its ranges. The holder's side, and
// the whole protocol, are in walk/checks.h.
//
// The holder chooses whether to mirror a range (walk/policy.cc), because only it knows its own
// reads. But it must first be told that there is a range, how often that changes, and the home's
// prices. So when a holder comes back to a leaf that it has read lately, the reply may carry an
// *offer*.
//
// A check is answered with an update for each range: the changes since the holder's version, and
// any leaves that it asks for, all as of one instant. A check is a read, so the home must be able
// to serve. A range that is sealed, is no longer the group's, or is not in memory is left out.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/decaying_rate.h"
#include "home/change_feeds.h"
#include "home/leadership.h"
#include "home/responder.h"
#include "home/time/expirer.h"

namespace roamtree::home {

class MirrorService {
 public:
  MirrorService(const FeedSettings& settings, const Leadership& leadership, Responder& responder,
                const Expirer& expirer, net::Transport& transport, Random& random,
                Counters& counters)
      : settings_(settings),
        leadership_(leadership),
        responder_(responder),
        expirer_(expirer),
        transport_(transport),
        random_(random),
        counters_(counters),
        feeds_(settings, random) {}

  // Notes a shipped read, and adds an offer to its reply if the holder might use one.
  void note_read(const pb::Continuation& read, const group::OwnedBranch& owned,
                 const tree::Node& leaf, pb::Reply& reply, Instant now);
  // These two decide that. The first notes the read, and tells whether its holder has lately read
  // the leaf before. The second is asked only then.
  bool repeats(Policy policy, PeerId holder, const tree::Node& leaf);
  bool chooses_to_offer(Policy policy) {
    return policy == Policy::kRepeat || random_.chance(settings_.offer_chance);
  }
  // For a read that has been through them while it was flat. Empty takes that back.
  void decide_next_offer(std::optional<bool> offers) { next_offer_ = offers; }
  void check(const pb::Continuation& check, Instant now);
  void turn(Instant now) { feeds_.close_idle(now); }

  // Every change that the group applies must be appended.
  ChangeFeeds& feeds() { return feeds_; }

 private:
  // The answer to one check, while it is being written.
  struct Answer {
    pb::Reply& reply;
    bool takes_pins = false;
    absl::flat_hash_map<uint64_t, pb::Update*> by_feed;
    absl::flat_hash_set<NodeId> leaves;
    size_t bytes = 0;
  };

  Feed* feed_at(Position at, const group::OwnedBranch& owned, Instant now);
  void describe(const Feed& feed, float spared_reads_per_s, pb::Offer& offer) const;
  void answer_item(const pb::Check::Item& item, Answer& answer, Instant now);

  const FeedSettings& settings_;
  const Leadership& leadership_;
  Responder& responder_;
  const Expirer& expirer_;
  net::Transport& transport_;
  Random& random_;
  Counters& counters_;

  ChangeFeeds feeds_;
  // Hashes of who has lately read which leaf. A newer one takes the place of an older.
  std::vector<uint32_t> readings_;
  std::optional<bool> next_offer_;
  Rate spared_reads_;
};

}  // namespace roamtree::home
