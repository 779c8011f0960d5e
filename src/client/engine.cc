#include "client/engine.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/work.h"
#include "client/atomic_call.h"
#include "client/request_id.h"
#include "client/travel_calls.h"
#include "net/fork_gate.h"
#include "walk/distance.h"
#include "walk/operation.h"

namespace roamtree::client {
namespace {

// The first few unanswered attempts span an election, whose winner should be found at once. After
// those, the timeout doubles with each unanswered attempt, at most kMostDoublings times.
constexpr int kTimeoutsBeforeDoubling = 5;
constexpr int kMostDoublings = 2;
// A chunk of a load is thousands of rows, and may queue behind many others.
constexpr int kLoadTimeoutFactor = 5;
// A link that drops packets may stand still for this long, while TCP sends one again.
constexpr Duration kLongestResend = 1500ms;
// A call that is refused for overload goes round its relay once in this many attempts.
constexpr int kOverloadsPerDirectAttempt = 4;
// A call fetches its route again after any unanswered attempt, and once in this many refusals.
constexpr int kRefusalsPerRouteCheck = 6;
// Of the writes that have fetched one version of a leaf only one wins, and nothing gives a loser
// its turn. So after this many conflicts a write names no version.
constexpr int kMostConflicts = 3;
// Under the ship policy every call passes through the leader of group 0, which may be gone, or cut
// off from the home. So once calls fail, they go straight to their homes for this long.
constexpr Duration kTopSkipLength = 5s;
// A cluster that is merely busy is never silent for this long.
constexpr Duration kLongestBusySilence = 1s;
// As long as the default timeout, so that only a more patient write is ended early.
constexpr Duration kLongestWaitForOldId = 10s;
// It would take hundreds of thousands of writes this small to fill a link.
constexpr size_t kSmallWriteBytes = 256;
// A call with bad input ends at once, and its callback may start another. Meanwhile nothing is sent
// or heard, so a turn runs at most this many rounds of such calls.
const Bound kMostRoundsPerTurn{"rounds in a client's turn", 64, /*least=*/1};

walk::WalkerSettings walker_settings(const EngineSettings& settings) {
  walk::WalkerSettings walker = settings.walker;
  walker.cache_bytes = settings.options.cache_bytes;
  return walker;
}

// The least that a call's age can be, though this machine's clock runs an eighth too fast.
uint32_t least_age_ms(Duration age) { return std::min<int64_t>(age / 1ms * 7 / 8, UINT32_MAX); }

}  // namespace

Engine::Engine(EngineSettings settings, Network& network, const Clock& clock, Random& random)
    : settings_(std::move(settings)),
      clock_(clock),
      random_(random),
      transport_(network, clock, PeerId{random.nonzero()}),
      directory_(transport_),
      discovery_(settings_.options.cluster, clock, random, transport_, directory_),
      walker_(walker_settings(settings_), clock, random, transport_, directory_, this, nullptr),
      sessions_(random, discovery_) {
  transport_.set_cluster(settings_.cluster_id);
  transport_.note_era(settings_.era);
}

Engine::~Engine() = default;

void Engine::get(std::string key, ReadOptions options, Callback done) {
  start(lookup_call(std::move(key), std::move(done)), options.timeout);
}

void Engine::insert(std::string key, std::string value, WriteOptions options, Callback done) {
  write(pb::Write::INSERT, std::move(key), std::move(value), std::move(options), std::move(done));
}

void Engine::put(std::string key, std::string value, WriteOptions options, Callback done) {
  write(pb::Write::PUT, std::move(key), std::move(value), std::move(options), std::move(done));
}

void Engine::erase(std::string key, WriteOptions options, Callback done) {
  write(pb::Write::DELETE, std::move(key), "", std::move(options), std::move(done));
}

void Engine::write(pb::Write::Kind kind, std::string key, std::string value, WriteOptions options,
                   Callback done) {
  const Timeout timeout = options.timeout;
  start(write_call(kind, std::move(key), std::move(value), std::move(options), std::move(done)),
        timeout);
}

void Engine::atomic(std::vector<AtomicStep> steps, AtomicOptions options, Callback done) {
  start(atomic_call(std::move(steps), options, std::move(done)), options.timeout);
}

void Engine::add(std::string key, int64_t delta, AddOptions options, Callback done) {
  start(add_call(std::move(key), delta, options, std::move(done)), options.timeout);
}

void Engine::touch(std::string key, Ttl ttl, TouchOptions options, Callback done) {
  const Timeout timeout = options.timeout;
  start(touch_call(std::move(key), ttl, std::move(options), std::move(done)), timeout);
}

void Engine::scan(ScanOptions options, Callback done) {
  const Timeout timeout = options.timeout;
  start(scan_call(std::move(options), std::move(done)), timeout);
}

void Engine::load(std::vector<Row> rows, Timeout timeout, Callback done) {
  start(
      load_call(std::move(rows), settings_.load_chunk_bytes, /*if_absent=*/false, std::move(done)),
      timeout);
}

void Engine::load_absent(std::vector<Row> rows, Callback done) {
  start(load_call(std::move(rows), settings_.load_chunk_bytes, /*if_absent=*/true, std::move(done)),
        {});
}

void Engine::claim(std::vector<Span> spans, uint32_t count, std::string value, ClaimOptions options,
                   Callback done) {
  const Timeout timeout = options.timeout;
  start(claim_call(std::move(spans), count, std::move(value), std::move(options), std::move(done)),
        timeout);
}

void Engine::take(std::string from, std::string to, TakeOptions options, Callback done) {
  start(take_call(std::move(from), std::move(to), options, std::move(done)), options.timeout);
}

void Engine::count(std::string from, std::string to, ReadOptions options, Callback done) {
  start(count_call(std::move(from), std::move(to), std::move(done)), options.timeout);
}

void Engine::erase_range(std::string from, std::string to, EraseRangeOptions options,
                         Callback done) {
  start(erase_range_call(std::move(from), std::move(to), options, std::move(done)),
        options.timeout);
}

void Engine::explain_get(std::string key, ReadOptions options,
                         std::function<void(Explanation)> done) {
  start(explain_call(std::move(key), transport_, std::move(done)), options.timeout);
}

void Engine::ping(Timeout timeout, Callback done) {
  const Instant now = clock_.now();
  const Duration allowed = timeout.value_or(settings_.options.timeout);
  pings_.add(now + std::min(allowed, kNever - now), std::move(done));
}

void Engine::inspect(std::string from, ReadOptions options,
                     std::function<void(Result, pb::Inspection)> done) {
  start(inspect_call(std::move(from), std::move(done)), options.timeout);
}

void Engine::find_used_dates(Callback done) { start(used_dates_call(std::move(done)), {}); }

void Engine::bar_dates(std::string dates, Callback done) {
  start(bar_dates_call(std::move(dates), std::move(done)), {});
}

void Engine::abandon_calls() {
  pings_.finish_due(kNever);
  while (pending_calls_.size() > 0) {
    for (const uint64_t serial : pending_calls_.serials()) give_up(*pending_calls_.find(serial));
  }
}

void Engine::pass_on_contacts(EngineSettings& successor) const {
  successor.cluster_id = transport_.cluster();
  successor.era = transport_.era();
  std::vector<std::string>& addresses = successor.options.cluster;
  const auto add = [&](const std::string& address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  for (const pb::Directory::Server& server : directory_.get().servers()) add(server.address());
  if (!directory_.known()) std::ranges::for_each(settings_.options.cluster, add);
}

ClientCounters Engine::counters() const {
  const net::Traffic& traffic = transport_.traffic();
  return {.packets_sent = traffic.packets_sent,
          .packets_received = traffic.packets_received,
          .bytes_sent = traffic.bytes_sent,
          .bytes_received = traffic.bytes_received,
          .ships = walker_.counters().ships,
          .fetches = walker_.counters().fetches,
          .version_checks = walker_.counters().version_checks,
          .mirrored_reads = walker_.counters().mirrored_reads,
          .mirrored_changes = walker_.counters().mirrored_changes,
          .retries = retries_};
}

void Engine::receive(LinkId from, std::string_view bytes) {
  const flow::Working working(transport_.meter());
  pb::Packet* packet = transport_.open(from, bytes, working.began());
  if (packet == nullptr) return link_closed(from, true);
  directory_.heard_from(PeerId{packet->sender()});
  if (packet->leaving()) directory_.suspect(PeerId{packet->sender()});
  heard_at_ = working.began();
  if (packet->has_signal()) walker_.relays().note_signal(PeerId{packet->sender()}, heard_at_);
  const bool is_of_earlier_era = Era{packet->era()} < transport_.era();
  if (is_of_earlier_era) earlier_era_heard_at_ = heard_at_;
  hearing_ = PeerId{packet->sender()};
  const bool is_intact = transport_.for_each_reply([&](pb::Reply& reply) {
    if (reply.has_outage()) outages_.add(reply.outage(), heard_at_);
    walker_.receive(reply);
  });
  hearing_ = kNobody;
  if (!is_intact) return link_closed(from, true);
  for (pb::ControlMessage& message : *packet->mutable_control()) {
    for (const pb::Route& route : message.route_answer().routes()) walker_.routes().learn(route);
    const bool was_known = directory_.known();
    // A server that was given up must not lead the client back to its own directory.
    if (!message.has_directory_answer() || (was_known && is_of_earlier_era)) continue;
    discovery_.receive(*message.mutable_directory_answer(), PeerId{packet->sender()});
    if (was_known || !directory_.known()) continue;
    // Until now the client did not know that the packet was from its own cluster.
    transport_.note_era(Era{packet->era()});
    starting_ = pending_calls_.serials();
  }
}

void Engine::link_closed(LinkId link, bool ever_connected) {
  transport_.link_closed(link);
  walker_.link_closed(link);
  for (const uint64_t serial : pending_calls_.serials()) {
    PendingCall& pending = *pending_calls_.find(serial);
    if (!ever_connected) pending.write.rule_out(&OpenWrite::Doubt::link, link);
    if (!pending.sent_to || pending.sent_to->link != link) continue;
    directory_.suspect(pending.sent_to->server);
    back_off(pending);
  }
  absl::erase_if(orphans_, [&](const auto& entry) {
    const PendingCall::Destination& to = entry.second.to;
    if (to.link != link) return false;
    directory_.suspect(to.server);
    windows_.leave({to.group, to.is_write});
    return true;
  });
}

Instant Engine::turn() {
  std::optional<flow::Working> working(transport_.meter());
  const Instant now = working->began();
  const WallTime wall = clock_.wall();
  if (std::exchange(has_copy_, false) || sleep_detector_.has_slept(now, wall)) take_new_identity();
  if (now >= orphans_due_) expire_orphans(now);
  while (PendingCall* pending = pending_calls_.due(now)) timer_fired(*pending);
  pings_.finish_due(now);
  Instant wake = kNever;
  size_t rounds = 0;
  do {
    attempt_queued_calls();
    launch_waiting();
    wake = walker_.turn();
    while (std::unique_ptr<Call> call = abandoned_writes_.next_cancellation()) {
      start(std::move(call), AbandonedWrites::kTimeout);
    }
  } while (!starting_.empty() && !kMostRoundsPerTurn.is_reached_by(++rounds));

  if (!starting_.empty()) wake = now;
  wake = std::min(wake, pings_.turn());
  wake = std::min(wake, discovery_.turn());
  wake = std::min(wake, locator_.turn());
  if (windows_.has_room_for_queued()) wake = now;
  report_.send_if_due(transport_, now);
  working.reset();
  // No answer is on its way, so callers that wait for theirs have nothing more to add.
  transport_.hurry_if_holding(pending_calls_.size());
  wake = std::min(wake, transport_.flush());
  large_bytes_this_turn_ = 0;
  wake = std::min({wake, pending_calls_.next_due(), orphans_due_, abandoned_writes_.next_due()});
  sleep_detector_.note_turn(now, wall, pending_calls_.size() > 0 ? std::max(wake, now) : now);
  return wake;
}

void Engine::take_new_identity() {
  RT_REACHED("client: a new identity was drawn");
  random_ = Random(random_.next() ^ settings_.entropy());
  transport_.set_self(PeerId{random_.nonzero()});
}

void Engine::draw_names() {
  const uint64_t entropy = settings_.entropy();
  drawn_ = XXH3_64bits_withSeed(&entropy, sizeof entropy, drawn_);
  sessions_.skip_numbers(drawn_);
  walker_.renumber_fetches(drawn_);
}

void Engine::start(std::unique_ptr<Call> call, Timeout timeout) {
  note_work(Work::kCall);
  PendingCall& pending = pending_calls_.add(std::move(call));
  pending.timeout = std::min<Duration>(timeout.value_or(settings_.options.timeout), 24h * 365);
  pending.started_at = clock_.now();
  pending.deadline = pending.started_at + pending.timeout;
  starting_.push_back(pending.serial);
}

void Engine::launch_waiting() {
  if (!starting_.empty()) draw_names();
  for (const uint64_t serial : std::exchange(starting_, {})) {
    if (PendingCall* pending = pending_calls_.find(serial)) launch(*pending);
  }
}

void Engine::launch(PendingCall& pending) {
  if (!settings_.input_error.empty())
    return finish(pending, Outcome::kBadInput, settings_.input_error);
  if (std::string input_error = pending.call->input_error(); !input_error.empty()) {
    return finish(pending, Outcome::kBadInput, std::move(input_error));
  }
  if (directory_.known()) {
    pending.call->drop_ended_rows(discovery_.cluster_time(),
                                  directory_.get().feature_level() >= raw(kCarefulLoads));
  }
  if (pending.call->is_empty()) return finish(pending, Outcome::kDone, "");
  if (!directory_.known()) return pending_calls_.set_timer(pending, pending.deadline);
  discovery_.keep_fresh();
  pending.name_by(drawn_);
  if (directory_.get().feature_level() >= raw(kNonces)) {
    pending.nonce = std::max<uint64_t>(drawn_ + pending.serial, 1);
  }
  begin_request(pending);
}

void Engine::begin_request(PendingCall& pending) {
  sessions_.close(pending.write);
  pending.timeouts = 0;
  pending.refusals = 0;
  pending.first_attempt = pending.attempt + 1;
  attempt(pending);
}

// The attempt has only passed some homes, and has ended. Replies to the others still count.
void Engine::resume(PendingCall& pending, uint64_t answered_attempt) {
  pending.write.rule_out(&OpenWrite::Doubt::attempt, answered_attempt);
  pending.timeouts = 0;
  pending.refusals = 0;
  if (is_too_late(pending, clock_.now())) return back_off(pending);
  // The next attempt is then not counted as a retry.
  pending.queued = true;
  attempt(pending);
}

void Engine::attempt(PendingCall& pending) {
  if (++pending.attempt > pending.first_attempt && !pending.queued) retries_++;
  pending.queued = false;
  leave_window(pending);
  pending.backing_off = false;
  if (pending.call->should_give_up()) return give_up(pending);
  if (pending.write.in_doubt.empty()) pending.too_old_since = kNever;
  if (pending.call->wants_request_id() && pending.may_be_redated() &&
      (!pending.call->keeps_request_id() || pending.write.home_time)) {
    if (!discovery_.is_sure_of_time()) return back_off(pending);
    pending.call->set_request_id(make_request_id(
        pending.write.home_time.value_or(discovery_.cluster_time()), random_, drawn_));
  }
  continuation_.Clear();
  pending.call->describe(continuation_);
  const walk::Traits traits = walk::traits_of(continuation_);
  pending.kind = traits.heading;
  if (directory_.get().feature_level() < raw(traits.level) && pending.write.in_doubt.empty()) {
    return finish_below_level(pending, traits.level);
  }
  if (!settings_.may_write && traits.changes_state) {
    return finish(pending, Outcome::kBadInput,
                  "These credentials are read-only; use some with the role read-write.");
  }
  if (abandoned_writes_.holds_up(continuation_)) return back_off(pending);
  // A cancellation has the request ID and the nonce of another call.
  const bool is_new_write = traits.changes_state && continuation_.write().nonce() == 0;
  if (is_new_write) continuation_.mutable_write()->set_nonce(pending.nonce);
  // The fault may lie with any home on the way. Going to each in turn shows the client which.
  if (pending.timeouts + pending.refusals > 0 || pending.write.home_time) {
    continuation_.clear_onward();
  }
  continuation_.set_call(pending.on_wire());
  continuation_.set_policy(
      raw(pending.conflicts < kMostConflicts ? settings_.options.policy : Policy::kRoute));
  const Instant now = clock_.now();
  const auto destination = [&] {
    const std::optional<routing::Owner> owner =
        walker_.routes().find(Position{continuation_.key()});
    return owner ? std::optional(owner->group) : std::nullopt;
  };
  if (is_new_write && !continuation_.write().has_caller_id() &&
      !sessions_.identify(pending.write, destination, now, *continuation_.mutable_write())) {
    return back_off(pending);
  }

  Duration attempt_timeout =
      settings_.attempt_timeout *
      (1 << std::clamp(pending.timeouts - kTimeoutsBeforeDoubling, 0, kMostDoublings));
  if (walk::is_load(continuation_)) attempt_timeout *= kLoadTimeoutFactor;
  pending.awaited_since = now;
  pending.attempt_timeout = attempt_timeout;
  attempt_timeout = std::clamp(pending.deadline - now, Duration(0), attempt_timeout);
  continuation_.set_timeout_ms(
      std::chrono::ceil<std::chrono::milliseconds>(attempt_timeout).count());
  if (pending.attempt > 1) {
    continuation_.set_age_ms(least_age_ms(now - pending.started_at));
  }
  pending_calls_.set_timer(pending, now + attempt_timeout);
  // Only the key's home corrects a route, and a wrong route may never lead there.
  const bool ships = settings_.options.policy == Policy::kShip;
  const bool doubts_route =
      pending.timeouts > (ships ? 1 : 0) || (pending.refusals + 1) % kRefusalsPerRouteCheck == 0;
  if (doubts_route && !pending.overloaded) doubt_route_of(pending);
  if (now < skips_top_until_) skip_top();
  walker_.walk(continuation_);
}

// The call must have described itself in `continuation_`.
void Engine::doubt_route_of(const PendingCall& pending) {
  const Position at = walk::position_of(continuation_);
  if (settings_.options.policy != Policy::kShip) return walker_.doubt_route_at(at);
  // A refusal from beyond the top branch shows that the way through it is open.
  const bool has_crossed_top = pending.refusals > 0 && pending.timeouts == 0 && !pending.lacks_top;
  const Instant now = clock_.now();
  if (!has_crossed_top) skips_top_until_ = now + kTopSkipLength;
  if (now < skips_top_until_) locator_.want(at);
}

void Engine::skip_top() {
  const std::optional<routing::Owner> owner =
      walker_.routes().find(walk::position_of(continuation_));
  if (!owner) return;
  continuation_.set_group(raw(owner->group));
  continuation_.set_epoch(owner->epoch);
}

bool Engine::may_ship(pb::Continuation& continuation, PeerId server) {
  PendingCall* pending = pending_calls_.find_on_wire(continuation.call());
  if (pending == nullptr || pending->attempt_of(continuation.call()) != pending->attempt) {
    return false;
  }
  // A call that is backing off has given up this attempt, and a write perhaps its sequence number.
  if (pending->backing_off) return false;
  // A scan that is partly read from copies may be shipped twice in one attempt.
  leave_window(*pending);
  const GroupId group{continuation.group()};
  const Instant now = clock_.now();
  const Windows::Key window{group, walk::changes_state(continuation)};
  const Windows::Ticket ticket{.serial = pending->serial,
                               .attempt = pending->attempt,
                               .held_sequence = pending->write.held_sequence(),
                               .is_new = pending->attempt == pending->first_attempt,
                               .timeout = pending->timeout};
  const std::optional<uint32_t> demand = windows_.enter(window, ticket, now);
  if (!demand) {
    pending->queued = true;
    sessions_.release_if_unused(pending->write);
    pending_calls_.set_timer(*pending, pending->deadline);
    return false;
  }
  pending->sent_to = {group,
                      server,
                      transport_.connect(server),
                      now,
                      walk::changes_state(continuation),
                      continuation.relay_to() != 0};
  // An attempt that timed out sooner would be repeated, at a server that is not the home.
  if (const Duration far = walk::time_between_servers(transport_, server); far > 0ns) {
    pending->attempt_timeout += far;
    const Instant due = std::min(now + pending->attempt_timeout, pending->deadline);
    continuation.set_timeout_ms(
        std::chrono::ceil<std::chrono::milliseconds>(std::max(due - now, Duration{})).count());
    pending_calls_.set_timer(*pending, due);
  }
  if (*demand != 1) continuation.set_demand(*demand);
  if (!walk::changes_state(continuation)) return true;

  if (abandoned_writes_.are_too_many_for(continuation, group)) {
    back_off(*pending);
    return false;
  }
  const size_t bytes = continuation.write().value().size() + continuation.write().if_value().size();
  if (bytes > kSmallWriteBytes) {
    if (large_bytes_this_turn_ + transport_.backlog(server) > settings_.max_unsent_bytes) {
      RT_REACHED("bound: a client's unsent bytes");
      pending->overloaded = true;
      back_off(*pending);
      return false;
    }
    large_bytes_this_turn_ += bytes;
  }
  pending->write.note_sent(group, {pending->attempt, pending->sent_to->link});
  return true;
}

bool Engine::is_retry(uint64_t call) {
  const PendingCall* pending = pending_calls_.find_on_wire(call);
  if (pending == nullptr || pending->timeouts > 0) return true;
  // Overload is no reason to leave a relay, unless it is the relay's own, which only a try can
  // tell.
  return pending->refusals > 0 &&
         (!pending->overloaded || pending->refusals % kOverloadsPerDirectAttempt == 0);
}

void Engine::note_fetch_reply(Instant sent_at, const pb::Reply& reply) {
  if (hearing_ == kNobody) return;
  transit_.note_reply(hearing_, sent_at, reply.status() == pb::Reply::DONE, heard_at_);
}

bool Engine::may_be_in_transit(PeerId server, Instant sent_at) {
  return transit_.time_since_progress(server, sent_at, clock_.now()) <
         settings_.attempt_timeout * 3 / 4;
}

// Learns what a reply says of the load at its home, and on the way.
void Engine::note_reply(const PendingCall::Destination& to, Instant asked_at,
                        const pb::Reply& reply) {
  const bool is_result = reply.status() == pb::Reply::DONE || reply.status() == pb::Reply::NO;
  const bool is_late =
      hearing_ != kNobody &&
      transit_.note_reply(hearing_, asked_at, is_result && !to.is_write, heard_at_);
  if (reply.status() == pb::Reply::UNAVAILABLE) return;
  // A home marks its replies. A relay only passes those on, and speaks for itself in its signal.
  // A link marks nothing, so the client does that for it.
  const bool marked = reply.congested() || reply.status() == pb::Reply::OVERLOADED ||
                      (to.is_relay && transport_.signal_of(to.server).congested) || is_late ||
                      to.is_delayed;
  windows_.answered({to.group, to.is_write}, to.at, marked, heard_at_);
}

void Engine::deliver(pb::Reply& reply) {
  if (const auto orphan = orphans_.find(reply.call()); orphan != orphans_.end()) {
    const PendingCall::Destination& to = orphan->second.to;
    note_reply(to, to.at, reply);
    windows_.leave({to.group, to.is_write});
    orphans_.erase(orphan);
    return;
  }
  PendingCall* pending = pending_calls_.find_on_wire(reply.call());
  if (pending == nullptr && pending_calls_.is_foreign(reply.call())) has_copy_ = true;
  if (pending == nullptr || pending->attempt_of(reply.call()) < pending->first_attempt) return;
  if (pending->sent_to) {
    PendingCall::Destination& to = *pending->sent_to;
    const bool is_latest = reply.call() == pending->on_wire();
    to.is_answered |= is_latest;
    // An earlier attempt has timed out.
    note_reply(to, is_latest ? to.at : to.at - settings_.attempt_timeout, reply);
  }
  // The home may be a sound one that answered before the rescue, so a write stays in doubt.
  if (is_from_earlier_era(reply)) reply.set_status(pb::Reply::IN_DOUBT);
  switch (reply.status()) {
    case pb::Reply::DONE:
    case pb::Reply::NO:
      return answered(*pending, reply);
    case pb::Reply::MALFORMED:
      return finish(*pending, Outcome::kBadInput,
                    "The server could not read the request; use a client of its version.");
    case pb::Reply::ID_REUSED:
      return finish(*pending, Outcome::kBadInput,
                    "That request ID was used for a different write to this key; use a new one.");
    case pb::Reply::ID_TOO_OLD:
      if (reply.acknowledged() && reply.call() == pending->on_wire() && pending->write.session) {
        pending->write.session->is_shared = true;
      }
      if (pending->write.is_undated()) return take_home_time(*pending, reply);
      // The library's own ID gets a new date once every attempt has been rejected.
      if (pending->has_own_id() && !has_outlived_its_id(*pending, reply)) {
        return rejected(*pending, reply);
      }
      pending->write.rule_out(&OpenWrite::Doubt::attempt, pending->attempt_of(reply.call()));
      return fail(*pending, Outcome::kUnknown,
                  "The request ID is too old to recognise; read the key to see what it holds.");
    default:
      return rejected(*pending, reply);
  }
}

// Any server may refuse, and states no era when it does.
bool Engine::is_from_earlier_era(const pb::Reply& reply) const {
  return Era{reply.era()} < transport_.era() && reply.status() != pb::Reply::UNAVAILABLE &&
         reply.status() != pb::Reply::OVERLOADED && reply.status() != pb::Reply::MALFORMED;
}

// No retry can settle an attempt in doubt whose ID is too old. Only that attempt's own reply can.
bool Engine::has_outlived_its_id(PendingCall& pending, const pb::Reply& too_old) {
  pending.write.rule_out(&OpenWrite::Doubt::attempt, pending.attempt_of(too_old.call()));
  const Instant now = clock_.now();
  pending.too_old_since = std::min(pending.too_old_since, now);
  return !pending.write.in_doubt.empty() && now - pending.too_old_since >= kLongestWaitForOldId;
}

void Engine::take_home_time(PendingCall& pending, const pb::Reply& reply) {
  sessions_.take_home_time(pending.write, reply);
  if (is_too_late(pending, clock_.now())) return back_off(pending);
  attempt(pending);
}

std::chrono::milliseconds Engine::time_left(const PendingCall& pending,
                                            const pb::Reply& reply) const {
  const Instant asked_at =
      reply.call() == pending.on_wire() ? pending.awaited_since : pending.started_at;
  std::optional<WallTime> told = expires_at(reply.rows_time_ms());
  // This machine's clock is the third vote. If it sides with neither, too short is the safe side.
  const std::optional<WallTime> earlier = expires_at(reply.earlier_rows_time_ms());
  if (told && earlier) {
    const auto off_by = std::chrono::abs(clock_.wall() - *earlier);
    if (off_by < std::chrono::abs(clock_.wall() - *told) / 4) told = earlier;
  }
  const WallTime now =
      told ? discovery_.likely_time_after(*told, asked_at) : discovery_.likely_time();
  const auto most_shift_ms = static_cast<int64_t>(kLatestExpiryMs);
  const WallTime end =
      expires_at(reply.expiry_ms()).value_or(now) +
      std::chrono::milliseconds(std::clamp(reply.shifted_ms(), -most_shift_ms, most_shift_ms));
  return std::max(end, now) - now;
}

void Engine::answered(PendingCall& pending, pb::Reply& reply) {
  const Call::Next next = pending.call->take(reply);
  if (next == Call::Next::kNothing) return;
  if (next != Call::Next::kWait) orphan_attempt(pending, /*has_failed=*/false);
  if (next == Call::Next::kFinish) {
    if (reply.expiry_ms() != tree::kNoExpiry) pending.call->set_ttl(time_left(pending, reply));
    return finish(pending, reply.status() == pb::Reply::DONE ? Outcome::kDone : Outcome::kNo, "");
  }
  const Instant now = clock_.now();
  if (pending.call->renews_deadline()) pending.deadline = now + pending.timeout;
  if (next == Call::Next::kRequest) return begin_request(pending);
  if (next == Call::Next::kResume) return resume(pending, pending.attempt_of(reply.call()));
  // The scan has gone on to a home that this client did not choose.
  leave_window(pending);
  pending.awaited_since = now;
  pending_calls_.set_timer(pending, std::min(now + settings_.attempt_timeout, pending.deadline));
}

void Engine::rejected(PendingCall& pending, const pb::Reply& reply) {
  const uint64_t which = pending.attempt_of(reply.call());
  if (reply.status() != pb::Reply::IN_DOUBT) {
    pending.write.rule_out(&OpenWrite::Doubt::attempt, which);
  }
  if (which != pending.attempt) return;

  pending.overloaded = reply.status() == pb::Reply::OVERLOADED;
  pending.lacks_top = reply.lacks_top();
  if (reply.status() == pb::Reply::LEAF_CHANGED && clock_.now() < pending.deadline) {
    pending.conflicts++;
    return attempt(pending);
  }
  // A request ID is recorded on the group's disk, where there is far more room.
  if (reply.no_room_for_session() && pending.write.uses_session && pending.may_be_redated()) {
    pending.call->switch_to_request_id();
    sessions_.close(pending.write);
  }
  // The group refused the date of the ID, because the group's time is not the cluster's, or because
  // the group has barred that date (group/group_time.h).
  if (reply.time_ms() != 0 && pending.may_be_redated()) {
    discovery_.refresh();
    return take_home_time(pending, reply);
  }
  if (reply.status() == pb::Reply::ID_FROM_FUTURE && !pending.may_be_redated() &&
      pending.write.in_doubt.empty()) {
    return finish(pending, Outcome::kBadInput,
                  "The request ID is dated in the future; check the clock that made it.");
  }
  if (!pending.overloaded) {
    if (pending.sent_to) directory_.pass_over(pending.sent_to->group, pending.sent_to->server);
    discovery_.refresh();
  }
  back_off(pending);
}

void Engine::attempt_queued_calls() {
  const Instant now = clock_.now();
  while (const std::optional<Windows::Ticket> ticket = windows_.next(now)) {
    PendingCall* pending = pending_calls_.find(ticket->serial);
    if (pending == nullptr || !pending->queued || pending->attempt != ticket->attempt) continue;
    if (!ticket->refused) {
      if (!is_too_late(*pending, now)) attempt(*pending);
    } else if (pending->write.in_doubt.empty() && !pending->call->is_bulk()) {
      pending->overloaded = true;
      give_up(*pending);
    } else {
      pending->overloaded = true;
      back_off(*pending);
    }
  }
}

void Engine::leave_window(PendingCall& pending) {
  if (pending.sent_to) windows_.leave({pending.sent_to->group, pending.sent_to->is_write});
  pending.sent_to.reset();
}

// An attempt with no time left for its answer could turn a clean refusal into "unknown".
bool Engine::is_too_late(const PendingCall& pending, Instant at) const {
  return pending.deadline - at < std::min(settings_.attempt_timeout, pending.timeout / 4);
}

void Engine::back_off(PendingCall& pending) {
  const Duration longest = std::min(settings_.min_backoff * (1 << std::min(pending.refusals++, 16)),
                                    settings_.max_backoff);
  const Instant again = clock_.now() + random_.between(longest / 2, longest);
  leave_window(pending);
  sessions_.release_if_unused(pending.write);
  pending.backing_off = true;
  pending_calls_.set_timer(pending, is_too_late(pending, again) ? pending.deadline : again);
}

void Engine::timer_fired(PendingCall& pending) {
  if (clock_.now() >= pending.deadline) {
    doubt_hints(pending);
    orphan_attempt(pending, /*has_failed=*/true);
    return give_up(pending);
  }
  if (!pending.backing_off) {
    if (extend_if_in_transit(pending)) return;
    RT_REACHED("client: an attempt went unanswered");
    pending.timeouts++;
    // An earlier refusal for overload does not explain this silence.
    pending.overloaded = false;
    if (pending.sent_to) blame(*pending.sent_to, pending.timeouts > 1);
    discovery_.refresh();
  }
  attempt(pending);
}

bool Engine::extend_if_in_transit(PendingCall& pending) {
  const Instant now = clock_.now();
  const PeerId server = pending.sent_to ? pending.sent_to->server : kNobody;
  const Duration stood_for = transit_.time_since_progress(server, pending.awaited_since, now);
  Duration patience = pending.attempt_timeout;
  if (pending.call->has_long_answers() && transit_.is_mid_packet(server)) {
    patience = std::max(patience, std::min(kLongestResend, pending.timeout / 4));
  }
  if (stood_for >= patience) return false;
  RT_REACHED("client: an attempt waited for a narrow link");
  if (pending.sent_to) pending.sent_to->is_delayed = true;
  const Instant again = std::min(now - stood_for + patience, now + pending.attempt_timeout);
  pending_calls_.set_timer(pending, std::min(again, pending.deadline));
  return true;
}

// For an attempt that went unanswered. A server that answers other calls gets a second chance.
void Engine::blame(const PendingCall::Destination& to, bool has_failed_before) {
  if (transport_.silence_of(to.server) > settings_.attempt_timeout / 2) {
    directory_.suspect(to.server);
  } else if (has_failed_before) {
    directory_.pass_over(to.group, to.server);
  }
}

// A call that has run out of time may have had too few attempts to doubt its route. It does so now,
// for the calls that follow, unless it is known what it was waiting for.
void Engine::doubt_hints(const PendingCall& pending) {
  const bool is_delayed = pending.sent_to && pending.sent_to->is_delayed;
  if (pending.overloaded || pending.queued || is_delayed || !directory_.known()) return;
  discovery_.doubt();
  continuation_.Clear();
  pending.call->describe(continuation_);
  doubt_route_of(pending);
}

void Engine::orphan_attempt(PendingCall& pending, bool has_failed) {
  if (!pending.sent_to || pending.sent_to->is_answered) return;
  const Orphan orphan{*pending.sent_to, pending.attempt_timeout, has_failed};
  if (!orphans_.try_emplace(pending.on_wire(), orphan).second) return;
  orphans_due_ = std::min(orphans_due_, orphan.to.at + orphan.timeout);
  pending.sent_to.reset();
}

void Engine::expire_orphans(Instant now) {
  orphans_due_ = kNever;
  for (auto entry = orphans_.begin(); entry != orphans_.end();) {
    auto& [to, timeout, has_failed] = entry->second;
    Duration waited = now - to.at;
    if (waited >= timeout) {
      waited = transit_.time_since_progress(to.server, to.at, now);
      to.is_delayed = true;
    }
    if (waited < timeout) {
      // Every orphan is looked at each time, so that is not done for each one's own moment.
      orphans_due_ = std::min(orphans_due_, now + std::max(timeout - waited, timeout / 16));
      ++entry;
      continue;
    }
    RT_REACHED("client: an attempt that had outlived its call went unanswered");
    // Its call will make no second attempt.
    if (has_failed) blame(to, /*has_failed_before=*/true);
    windows_.leave({to.group, to.is_write});
    entry = orphans_.erase(entry);
  }
}

void Engine::give_up(PendingCall& pending) {
  if (!pending.write.in_doubt.empty()) {
    return fail(pending, Outcome::kUnknown,
                "No answer came in time, so the write may or may not have taken effect.");
  }
  if (!directory_.known()) return finish(pending, Outcome::kRefused, discovery_.failure_message());
  // The client's own queues also fill when the cluster is down, which must not be reported as
  // overload.
  const bool hears_cluster = clock_.now() - heard_at_ < kLongestBusySilence;
  fail(pending, Outcome::kRefused,
       pending.overloaded && hears_cluster
           ? "The cluster is overloaded; try again later."
           : "The key's home is unavailable; see `roamtree status`, and try again.");
}

void Engine::finish_below_level(PendingCall& pending, FeatureLevel level) {
  // The directory may be from a server that cannot save a higher level.
  discovery_.ask_every_server();
  // Or it may be from before an upgrade, which a client does not hear of while it is idle.
  if (!discovery_.has_heard_since(pending.began_at())) return back_off(pending);
  if (pending.call->is_optional()) return finish(pending, Outcome::kNo, "");
  finish(pending, Outcome::kRefused,
         fmt::format("This operation needs feature level {}; upgrade every server, and try again.",
                     raw(level)));
}

void Engine::fail(PendingCall& pending, Outcome outcome, std::string message) {
  if (const std::string outage = outages_.describe_for(*pending.call, pending.began_at());
      !outage.empty()) {
    message += ' ' + outage;
  }
  if (discovery_.finds_other_cluster()) message += ' ' + discovery_.failure_message();
  if (earlier_era_heard_at_ > pending.began_at()) {
    message +=
        " Some servers have data from before a rescue; if all were restored to that on purpose, "
        "restart this program.";
  }
  finish(pending, outcome, std::move(message));
}

void Engine::abandon_write(const PendingCall& pending) {
  if (pending.nonce == 0 || pending.write.in_doubt.empty()) return;
  pb::Continuation attempt;
  pending.call->describe(attempt);
  pb::Write& write = *attempt.mutable_write();
  write.set_nonce(pending.nonce);
  if (pending.write.uses_session) Sessions::restate(pending.write, *write.mutable_session_id());
  abandoned_writes_.add(attempt, pending.write.sent_to);
}

void Engine::finish(PendingCall& pending, Outcome outcome, std::string message) {
  if (outcome == Outcome::kUnknown) abandon_write(pending);
  report_.note(pending.kind, outcome, clock_.now() - pending.began_at());
  leave_window(pending);
  sessions_.close(pending.write);
  std::unique_ptr<Call> call = pending_calls_.remove(pending);
  // The callback is the user's code, and so is its destructor.
  const net::Idle idle;
  std::exchange(call, nullptr)->finish(outcome, std::move(message));
}

}  // namespace roamtree::client
