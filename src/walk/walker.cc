#include "walk/walker.h"

#include "base/probes.h"
#include "base/work.h"

namespace roamtree::walk {
namespace {

// Many continuations may share a fetch, so a lost fetch is given up after this long, whatever the
// timeout of the first.
constexpr uint32_t kLongestFetchMs = 2000;
// How often the walker looks for fetches that are overdue.
constexpr Duration kSweepInterval = 20ms;
// A corrected route often has stale neighbours, so about one correction in this many has the
// route's top leaf fetched again.
constexpr double kCorrectionsPerRefresh = 8;

constexpr TreeLevel kTopLeaves{.top = true, .level = 0};

bool is_leased(const Copy& copy, Instant now) {
  if (planted(Bug::kSkipVersionCheck)) return true;
  return planted(Bug::kIgnoreLeaseEnd) ? copy.leased_until != Instant{} : now < copy.leased_until;
}

// Rebuilds what a check has kept of a read, which is enough to refuse it. The caller can restate
// the rest.
pb::Continuation stub_of(const Check& check, const Check::Read& read) {
  pb::Continuation continuation;
  continuation.set_call(read.call);
  continuation.set_policy(check.policy);
  continuation.set_timeout_ms(check.timeout_ms);
  if (read.trace) *continuation.mutable_trace() = *read.trace;
  return continuation;
}

}  // namespace

Walker::Walker(const WalkerSettings& settings, const Clock& clock, Random& random,
               net::Transport& transport, routing::Directory& directory, Caller* caller,
               LocalHomes* local_homes)
    : settings_(settings),
      clock_(clock),
      random_(random),
      transport_(transport),
      directory_(directory),
      caller_(caller),
      local_homes_(local_homes),
      cache_(settings.cache_bytes) {}

void Walker::walk(pb::Continuation& continuation) {
  // Even the root's home crosses the top branch by its routes, as any server does, unless the
  // policy keeps no copies.
  const bool uses_routes = is_in_top(continuation) && !continuation.fetch().top() &&
                           policy_of(continuation) != Policy::kShip;
  if (local_homes_ != nullptr && !uses_routes && local_homes_->take(continuation)) return;
  if (continuation.fetch().top()) return serve_top_node(continuation);
  if (is_in_top(continuation)) return cross_top(continuation);
  enter_branch(continuation);
}

void Walker::arrive(pb::Continuation& continuation) {
  if (continuation.relay_to() != 0 &&
      (shared_reads_.take(continuation) || shipper_.relay(continuation))) {
    return;
  }
  if (local_homes_->take(continuation)) return;
  // The sender mistook this server for the home, so the reply must correct it.
  if (!continuation.fetch().top() || continuation.fetch().from_home()) {
    continuation.set_detoured(true);
  }
  walk(continuation);
}

void Walker::back_up(pb::Continuation& continuation) {
  RT_REACHED("walk: a stale route was exposed");
  counters_.back_ups++;
  continuation.set_group(raw(kTopGroup));
  continuation.set_detoured(true);
  walk(continuation);
}

void Walker::cross_top(pb::Continuation& continuation) {
  const Choice choice = choose(policy_of(continuation), {.in_top = true});
  if (choice.move == Move::kShip) return shipper_.ship(continuation, choice.why);

  const Position at = position_of(continuation);
  const std::optional<routing::Owner> owner = routes_.find(at);
  if (!owner || owner->epoch <= continuation.epoch()) {
    return fetch(below_lowest_copy(kTopLeaves, at), continuation, choice.why);
  }
  trace(continuation, transport_.self(), pb::Step::COPY, 0, "it names the key's group");
  continuation.set_group(raw(owner->group));
  continuation.set_epoch(owner->epoch);
  walk(continuation);
}

void Walker::enter_branch(pb::Continuation& continuation) {
  if (local_homes_ != nullptr) return shipper_.ship(continuation, "this server is not the home");
  if (continuation.has_fetch() || continuation.has_check() || continuation.has_inspect() ||
      is_load(continuation)) {
    return shipper_.ship(continuation, "only the home can do this");
  }

  const Position at = position_of(continuation);
  const Instant now = clock_.now();
  Copy* copy = cache_.find(kLeaves, at);
  Access access{.is_write = continuation.has_write(), .holds_copy = copy != nullptr};
  if (const LeafHistory* leaf = access.is_write ? nullptr : history_.note_read(at, now)) {
    access.own_reads_per_s = leaf->own_reads_per_s(now);
    access.writes_per_s = leaf->writes_per_s;
    access.reads_per_check = access.own_reads_per_s * history_.round_trip_s();
  }
  const Choice choice = choose(policy_of(continuation), access, settings_.thresholds);
  if (choice.move != Move::kShip) return use_leaf(continuation, copy, choice, now);
  if (access.holds_copy && !access.is_write) cache_.erase(kLeaves, at);
  shipper_.ship(continuation, choice.why);
}

void Walker::use_leaf(pb::Continuation& continuation, Copy* copy, Choice choice, Instant now) {
  // Only kFetch descends node by node. The other policies ask the home for the leaf by key, and
  // skip the nodes above it.
  if (copy == nullptr && policy_of(continuation) == Policy::kFetch) {
    return fetch(below_lowest_copy(kLeaves, position_of(continuation)), continuation, choice.why);
  }
  const tree::Node* held = copy == nullptr ? nullptr : copy->node.get();
  if (continuation.has_write()) {
    set_version(*continuation.mutable_write()->mutable_leaf(), *held);
    return shipper_.ship(continuation, "the write commits against the copy's version");
  }
  if (held != nullptr && is_leased(*copy, now)) {
    RT_REACHED("lease: a read needed no message");
    counters_.leased_reads++;
    copy->leased_reads++;
    trace(continuation, transport_.self(), pb::Step::COPY, 0, "its home has leased it");
    return read_copy(continuation, *held);
  }
  if (checks_.waiting() >= settings_.max_waiting) {
    RT_REACHED("bound: reads waiting for checks");
    return shipper_.ship(continuation, "too many reads are waiting for checks");
  }
  trace(continuation, transport_.self(), held ? pb::Step::CHECK : pb::Step::FETCH, 0, choice.why);
  if (!checks_.join(continuation, held, choice.move == Move::kLease)) {
    shipper_.ship(continuation, "enough leaves are being fetched from that home already");
  }
}

// Any server serves its copies of the top branch, so that few requests reach the root's home.
void Walker::serve_top_node(pb::Continuation& continuation) {
  if (local_homes_ == nullptr || continuation.fetch().from_home()) {
    return shipper_.ship(continuation, "");
  }
  const Position at = position_of(continuation);
  const TreeLevel tree_level{.top = true, .level = continuation.fetch().level()};
  const Copy* copy = tree_level.level == kRootLevel ? cache_.find_highest(tree_level, at)
                                                    : cache_.find(tree_level, at);
  if (copy != nullptr && clock_.now() - copy->checked < settings_.top_copy_max_age) {
    return give_copy(continuation, *copy->node);
  }
  fetch(below_lowest_copy(tree_level, at), continuation, "");
}

void Walker::read_copy(const pb::Continuation& continuation, const tree::Node& leaf) {
  const auto leaf_at = [&](Position at) { return leaf.covers(at) ? &leaf : nullptr; };
  caller_->read(continuation.call(), leaf_at,
                continuation.has_trace() ? &continuation.trace() : nullptr);
}

void Walker::give_copy(const pb::Continuation& continuation, const tree::Node& node) {
  if (transport_.is_full()) return refuse(continuation, pb::Reply::OVERLOADED);
  pb::Reply& reply = answer(continuation);
  if (!is_version(continuation.fetch().held(), node)) reply.mutable_node()->assign(node.bytes());
}

// Returns the highest node of which there is no copy, on the way down to the level `from`.
WantedNode Walker::below_lowest_copy(TreeLevel from, Position at) {
  const Copy* copy = cache_.find_lowest({from.top, from.level + 1}, at);
  if (copy == nullptr) {
    // The top branch has one root. Below it, a route tells whose root this is.
    const std::string_view low = from.top ? std::string_view() : routes_.start_of(at);
    return {.tree_level = {from.top, kRootLevel}, .range = {.low = std::string(low)}};
  }
  const tree::Node& parent = *copy->node;
  return {{from.top, parent.level() - 1}, parent.child_for(at).range, TreeLevel::of(parent)};
}

void Walker::fetch(const WantedNode& wanted, pb::Continuation& continuation, std::string_view why) {
  if (fetches_.waiting() >= settings_.max_waiting ||
      fetches_.waiting_bytes() >= settings_.max_waiting_bytes) {
    RT_REACHED("bound: operations waiting for fetches");
    // A client's calls then wait their turn in its lanes. Refused, they would compete at random.
    if (caller_ != nullptr) return shipper_.ship(continuation, "too many are waiting for fetches");
    return refuse(continuation, pb::Reply::OVERLOADED);
  }
  Fetch* fetch = fetches_.find_shared(wanted);
  if (fetch == nullptr) fetch = fetches_.find(send_fetch(wanted, continuation));
  const auto move = fetch->held ? pb::Step::CHECK : pb::Step::FETCH;
  trace(continuation, transport_.self(), move, wanted.tree_level.level, why);
  fetches_.wait(*fetch, continuation);
}

uint64_t Walker::send_fetch(const WantedNode& wanted, const pb::Continuation& first) {
  Fetch fetch{.wanted = wanted, .key = first.key(), .before = first.before()};
  pb::Continuation request;
  request.set_key(first.key());
  request.set_before(first.before());
  request.set_policy(first.policy());
  if (!wanted.tree_level.top) {
    request.set_group(first.group());
    request.set_epoch(first.epoch());
  }
  request.mutable_fetch()->set_top(wanted.tree_level.top);
  request.mutable_fetch()->set_level(wanted.tree_level.level);
  request.mutable_fetch()->set_from_home(local_homes_ != nullptr);
  if (const Copy* copy = cache_.find(wanted.tree_level, position_of(first))) {
    fetch.held = copy->node;
    set_version(*request.mutable_fetch()->mutable_held(), *copy->node);
  }
  if (fetch.held) counters_.version_checks++;
  return await(std::move(fetch), first.timeout_ms(), request);
}

void Walker::send_checks() {
  pb::Continuation request;
  while (checks_.waiting() > 0) {
    std::unique_ptr<Check> check = checks_.take_due(clock_.now(), request);
    if (check == nullptr) return;
    const uint32_t timeout_ms = check->timeout_ms;
    await({.check = std::move(check)}, timeout_ms, request);
  }
}

// Records the fetch and sends its request. A fetch times out before its caller's attempt does, so
// that the caller hears of the failure.
uint64_t Walker::await(Fetch fetch, uint32_t callers_timeout_ms, pb::Continuation& request) {
  request.set_timeout_ms(std::min(callers_timeout_ms - callers_timeout_ms / 4, kLongestFetchMs));
  fetch.deadline = clock_.now() + std::chrono::milliseconds(request.timeout_ms());
  const uint64_t call = fetches_.add(std::move(fetch));
  request.set_call(call);
  walk(request);
  return call;
}

void Walker::checked(std::unique_ptr<Check> check, const pb::Findings& findings) {
  checks_.settle(*check, findings, clock_.now());
  for (const Check::Read& read : check->reads) {
    const tree::Node* own = check->leaves[read.leaf].node.get();
    // A scan may go on through the check's other leaves.
    const auto leaf_at = [&](Position at) { return own->covers(at) ? own : check->leaf_at(at); };
    if (own == nullptr || !caller_->read(read.call, leaf_at, read.trace.get())) {
      reroute(*check, read);
    }
  }
  checks_.finish(std::move(check));
}

// Sends a read on its way again, because its key has been split off the checked leaf, or because
// the home did not confirm that leaf.
void Walker::reroute(const Check& check, const Check::Read& read) {
  pb::Continuation continuation = stub_of(check, read);
  if (!caller_->restate(read.call, continuation)) return;
  const std::optional<routing::Owner> owner = routes_.find(position_of(continuation));
  if (check.leaves[read.leaf].node || !owner) return walk(continuation);
  RT_REACHED("walk: a home could not vouch for a leaf");
  continuation.set_group(raw(owner->group));
  continuation.set_epoch(owner->epoch);
  shipper_.ship(continuation, "the home could not vouch for a copy");
}

void Walker::release_leases(PeerId home, const pb::Recall& recall) {
  checks_.end_leases(recall);
  *transport_.to(home).add_recalls() = recall;
}

void Walker::fetched(Fetch fetch, const tree::NodeRef& node) {
  const WantedNode& wanted = fetch.wanted;
  const Position at{fetch.key, fetch.before};
  if (!node || !node->covers(at) || node->level() > wanted.tree_level.level) {
    return fetch_failed(std::move(fetch), pb::Reply::UNAVAILABLE);
  }
  if (node == fetch.held) keep(node);
  if (wanted.parent && (node->low() != wanted.range.low || node->high() != wanted.range.high)) {
    RT_REACHED("walk: a child's fences exposed a stale parent");
    cache_.erase(*wanted.parent, at);
  }
  for (pb::Continuation& continuation : fetch.waiting) resume(continuation, fetch, *node);
}

void Walker::resume(pb::Continuation& continuation, const Fetch& fetch, const tree::Node& node) {
  const Position at = position_of(continuation);
  if (!node.covers(at)) return walk(continuation);
  if (continuation.fetch().top() && node.level() <= continuation.fetch().level()) {
    return give_copy(continuation, node);
  }
  if (fetch.wanted.tree_level == kLeaves && !continuation.has_write()) {
    return read_copy(continuation, node);
  }
  if (TreeLevel::of(node) == kTopLeaves) {
    const std::optional<routing::Owner> owner = routes_.find(at);
    // The top branch has yet to hear of the move that this continuation ran into.
    if (!owner || owner->epoch <= continuation.epoch()) {
      return refuse(continuation, pb::Reply::UNAVAILABLE);
    }
  }
  walk(continuation);
}

void Walker::fetch_failed(Fetch fetch, pb::Reply::Status status) {
  if (fetch.check) {
    for (const Check::Read& read : fetch.check->reads) refuse(stub_of(*fetch.check, read), status);
    return checks_.finish(std::move(fetch.check));
  }
  for (pb::Continuation& continuation : fetch.waiting) {
    // While group 0 is away, an old copy of the top branch is better than none.
    const TreeLevel tree_level{.top = true, .level = continuation.fetch().level()};
    const Copy* copy = continuation.fetch().top()
                           ? cache_.find_highest(tree_level, position_of(continuation))
                           : nullptr;
    if (copy != nullptr) {
      give_copy(continuation, *copy->node);
    } else if (caller_ != nullptr && status == pb::Reply::OVERLOADED) {
      // Nothing slows a client's fetches down, but a shipped call waits its turn in a lane.
      shipper_.ship(continuation, "the server is too busy to send a copy");
    } else {
      refuse(continuation, status);
    }
  }
}

void Walker::receive(pb::Reply& reply) {
  note_work(reply.has_findings() ? Work::kCheckMessage : Work::kReplyIn);
  if (!reply.path().empty()) {
    take_corrections(reply);
    if (reply.has_hot_leaf() && reply.path_size() == 1) {
      shared_reads_.note_hot(reply.hot_leaf());
      reply.clear_hot_leaf();
    }
    return shipper_.pass_back(reply);
  }
  if (shared_reads_.receive(reply)) return take_corrections(reply);
  const tree::NodeRef node = learn(reply);
  if ((reply.call() & Fetches::kCallBit) == 0) {
    if (caller_ != nullptr) caller_->deliver(reply);
    return;
  }
  std::optional<Fetch> fetch = fetches_.take(reply.call());
  if (!fetch) return;
  if (reply.status() == pb::Reply::DONE) {
    if (fetch->check) return checked(std::move(fetch->check), reply.findings());
    const tree::NodeRef current = reply.node().empty() ? fetch->held : node;
    return fetched(std::move(*fetch), current);
  }
  const bool overloaded = reply.status() == pb::Reply::OVERLOADED;
  if (!overloaded) directory_.pass_over(fetch->group, fetch->server);
  fetch_failed(std::move(*fetch), overloaded ? pb::Reply::OVERLOADED : pb::Reply::UNAVAILABLE);
}

void Walker::take_corrections(const pb::Reply& reply) {
  if (reply.has_leader()) {
    const pb::Leader& leader = reply.leader();
    directory_.note_leader(GroupId{leader.group()}, PeerId{leader.server()}, leader.term());
  }
  if (reply.has_route() && routes_.learn(reply.route()) &&
      random_.chance(1 / kCorrectionsPerRefresh)) {
    refresh_routes_at(Position{reply.route().low()});
  }
}

// Learns whatever a reply says about the tree, and returns the node that it carries, if any.
tree::NodeRef Walker::learn(const pb::Reply& reply) {
  take_corrections(reply);
  if (reply.has_advice()) {
    const pb::Advice& advice = reply.advice();
    history_.advise(advice.low(), advice.high(), advice.writes_per_s(), clock_.now());
  }
  if (const GroupId group{reply.crowded_group()}; group != kTopGroup) {
    relays().note_crowded(group, clock_.now());
  }
  if (reply.busy_relay()) relays().note_busy_relay(clock_.now());
  if (reply.node().empty()) return {};
  counters_.fetches++;
  tree::NodeRef node = tree::Node::parse(reply.node());
  if (node) keep(node);
  return node;
}

void Walker::refresh_routes_at(Position at) {
  pb::Continuation placeholder;
  placeholder.mutable_key()->assign(at.key);
  placeholder.set_before(at.before);
  placeholder.set_timeout_ms(1000);
  WantedNode wanted = below_lowest_copy(kTopLeaves, at);
  wanted.tree_level = kTopLeaves;
  if (fetches_.find_shared(wanted) == nullptr) send_fetch(wanted, placeholder);
}

void Walker::keep(const tree::NodeRef& node) {
  if (TreeLevel::of(*node) == kTopLeaves) routes_.learn(*node);
  cache_.insert({.node = node, .checked = clock_.now()});
}

void Walker::link_closed(LinkId link) {
  if (fetches_.expire_on_link(link)) next_sweep_ = Instant{};
}

Instant Walker::turn() {
  const Instant now = clock_.now();
  if (now >= next_sweep_) {
    next_sweep_ = now + kSweepInterval;
    routes_.trim(settings_.max_routes);
    for (const uint64_t call : fetches_.overdue(now)) {
      Fetch fetch = *fetches_.take(call);
      directory_.suspect(fetch.server);
      fetch_failed(std::move(fetch), pb::Reply::UNAVAILABLE);
    }
  }
  for (send_checks(); shipper_.take_own_replies(delivering_); send_checks()) {
    for (pb::Reply& reply : delivering_) receive(reply);
    delivering_.Clear();
  }
  fetches_.end_turn();
  return std::min(
      {checks_.next_due(), shared_reads_.turn(now), fetches_.empty() ? kNever : next_sweep_});
}

}  // namespace roamtree::walk
