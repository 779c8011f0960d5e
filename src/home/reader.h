// Lookups, scans, counts, fetches and inspections, at the home of the branch that they have
// reached.
//
// Home has already checked that it may serve, and that the branch is not sealed. Each method
// returns false, with nothing sent, if the read must wait for a node to load, for expired rows to
// be erased, or for an intent to be resolved. For a flat read, it returns what is needed.
#pragma once

#include "home/flat_calls.h"
#include "home/leadership.h"
#include "home/mirror_service.h"
#include "home/provisional_answers.h"
#include "home/responder.h"
#include "home/time/expirer.h"
#include "tree/locate.h"
#include "walk/sweep.h"
#include "walk/walker.h"

namespace roamtree::home {

class Reader {
 public:
  Reader(const Leadership& leadership, Responder& responder, walk::Walker& walker,
         MirrorService& mirror_service, Expirer& expirer, ProvisionalAnswers& provisional,
         Wait& wait, const Clock& clock, Counters& counters, PeerId self,
         uint32_t scan_window_bytes)
      : leadership_(leadership),
        responder_(responder),
        walker_(walker),
        mirror_service_(mirror_service),
        expirer_(expirer),
        provisional_(provisional),
        wait_(wait),
        clock_(clock),
        counters_(counters),
        self_(self),
        scan_window_bytes_(scan_window_bytes) {}

  bool look_up(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  bool fetch(pb::Continuation& continuation, const group::OwnedBranch& owned);
  bool inspect(pb::Continuation& continuation, const group::OwnedBranch& owned);
  bool tell_used_dates(pb::Continuation& continuation, const group::OwnedBranch& owned);
  // If a scan has sent some rows and must then wait, this also returns false, with its cursor moved
  // on.
  bool scan(pb::Continuation& continuation, const group::OwnedBranch& owned, Instant now);
  bool count(pb::Continuation& continuation, const group::OwnedBranch& owned);
  // At the top branch's home: sends the continuation on to the group that owns its key.
  bool route(pb::Continuation& continuation, const group::OwnedBranch& top);

  // The place of a flat read must be known. A scan is answered only if it ends within a few leaves.
  Progress look_up(const net::FlatCall& call, uint32_t age_ms, tree::Place place,
                   net::AnswerWriter& answers);
  Progress scan(const net::FlatCall& call, uint32_t age_ms, const group::OwnedBranch& owned,
                tree::Place place, net::AnswerWriter& answers);

 private:
  Progress sweep_leaves(walk::Sweep sweep, uint32_t age_ms, const group::OwnedBranch& owned,
                        tree::Place place, std::string& packed);
  const tree::Node* if_loaded(const tree::Node* node);
  std::optional<tree::Row> shown(std::optional<tree::Row> row) const;
  const tree::Node* leaf_after(const tree::Node& leaf, const group::OwnedBranch& owned,
                               Position at) const;
  const tree::Node* descend(pb::Continuation& continuation, const group::OwnedBranch& owned,
                            uint32_t level = 0);
  const tree::Node* next_leaf(pb::Continuation& continuation, const group::OwnedBranch& owned,
                              const tree::Node& leaf);
  const tree::Node* if_readable(pb::Continuation& continuation, const tree::Node* node);
  bool waits_for_pins(pb::Continuation& read, const KeyRange& keys);
  bool lookup_waits_for_time(const tree::Node& leaf, const tree::Row& row, uint32_t age_ms);
  // `keys` are those that the scan passes over, if the group has pins.
  bool scan_waits_for_time(const tree::Node& leaf, const KeyRange& keys, uint32_t age_ms);
  void read_ahead(const pb::Continuation& continuation, const group::OwnedBranch& owned);

  const Leadership& leadership_;
  Responder& responder_;
  walk::Walker& walker_;
  MirrorService& mirror_service_;
  Expirer& expirer_;
  ProvisionalAnswers& provisional_;
  Wait& wait_;
  const Clock& clock_;
  Counters& counters_;
  const PeerId self_;
  const uint32_t scan_window_bytes_;
};

}  // namespace roamtree::home
