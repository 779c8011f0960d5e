// The traversal that clients and servers both run.
//
// A continuation starts in the top branch, which says what group owns its key, and ends at a leaf
// of that group's. At each node the walker asks: is this process its home? Does it hold a copy that
// will do? If neither, the policy chooses between fetching the node and shipping the continuation.
//
// A continuation is in one place at a time: the walker answers it, holds it or sends it on, and
// never two of these. That is why an attempt that was rejected can never take effect.
#pragma once

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"
#include "routing/routes.h"
#include "walk/checks.h"
#include "walk/continuation.h"
#include "walk/fetches.h"
#include "walk/history.h"
#include "walk/node_cache.h"
#include "walk/policy.h"
#include "walk/roles.h"
#include "walk/shared_reads.h"
#include "walk/shipper.h"

namespace roamtree::walk {

struct WalkerSettings {
  size_t cache_bytes = 32 << 20;
  // About 130 bytes each.
  size_t max_routes = 100'000;
  // Continuations that may wait for fetches at once, and the memory that they may take.
  size_t max_waiting = 100'000;
  size_t max_waiting_bytes = 32 << 20;
  // A server has an older copy checked before it hands it out.
  Duration handout_life = 1s;
  Thresholds thresholds;
  CheckSettings checks;
  SharedReadSettings shared_reads;
};

class Walker {
 public:
  // A client's walker has a caller, and a server's has a local homes.
  Walker(const WalkerSettings& settings, const Clock& clock, Random& random,
         net::Transport& transport, routing::Directory& directory, Caller* caller,
         LocalHomes* local_homes);

  // Takes the continuation as far as it can go now. It may be moved from.
  void walk(pb::Continuation& continuation);
  // The same, for one that another process has shipped to this server.
  void arrive(pb::Continuation& continuation);
  // For one that came to a group that does not own its key.
  void back_up(pb::Continuation& continuation);

  // A reply on its way to the continuation's caller, to be filled in before another is begun.
  pb::Reply& answer(const pb::Continuation& continuation) { return shipper_.answer(continuation); }
  void refuse(const pb::Continuation& continuation, pb::Reply::Status status) {
    shipper_.refuse(continuation, status);
  }
  // A reply from another process, for this one or to be passed on.
  void receive(pb::Reply& reply);

  // Ends leases, and tells their home so.
  void let_go(PeerId home, const pb::Recall& recall);

  void link_closed(LinkId link);
  // Call last before the transport's flush.
  Instant turn();

  // Fetches, in the background, the top leaf that covers a key.
  void refresh_routes_at(Position at);
  routing::Relays& relays() { return shipper_.relays(); }
  History& history() { return history_; }
  routing::Routes& routes() { return routes_; }
  const WalkerCounters& counters() const { return counters_; }

 private:
  void cross_top(pb::Continuation& continuation);
  void enter_branch(pb::Continuation& continuation);
  void hand_out(pb::Continuation& continuation);
  void use_leaf(pb::Continuation& continuation, Copy* copy, Choice choice, Instant now);
  void read_copy(const pb::Continuation& continuation, const tree::Node& leaf);
  void give_copy(const pb::Continuation& continuation, const tree::Node& node);

  Wanted below_lowest_copy(TreeLevel from, Position at);
  void fetch(const Wanted& wanted, pb::Continuation& continuation, std::string_view why);
  uint64_t send_fetch(const Wanted& wanted, const pb::Continuation& first);
  void fetched(Fetch fetch, const tree::NodeRef& node);
  void resume(pb::Continuation& continuation, const Fetch& fetch, const tree::Node& node);
  void fetch_failed(Fetch fetch, pb::Reply::Status status);

  void send_checks();
  void checked(std::unique_ptr<Check> check, const pb::Findings& findings);
  void send_on(const Check& check, const Check::Read& read);
  uint64_t await(Fetch fetch, uint32_t callers_timeout_ms, pb::Continuation& request);

  void take_corrections(const pb::Reply& reply);
  tree::NodeRef learn(const pb::Reply& reply);
  void keep(const tree::NodeRef& node);

  const WalkerSettings settings_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;
  Caller* const caller_;
  LocalHomes* const local_homes_;

  WalkerCounters counters_;
  routing::Routes routes_;
  NodeCache cache_;
  History history_;
  Checks checks_{settings_.checks, cache_, history_, counters_};
  Fetches fetches_;
  Shipper shipper_{clock_,  random_,      transport_, directory_,
                   caller_, local_homes_, fetches_,   counters_};
  SharedReads shared_reads_{
      settings_.shared_reads, clock_, random_, transport_, shipper_, counters_};
  Instant next_sweep_{};
  Shipper::Replies delivering_;
};

}  // namespace roamtree::walk
