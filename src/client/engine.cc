#include "client/engine.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "client/request_id.h"

namespace roamtree::client {
namespace {

// The first unanswered attempts span an election, whose winner should be found at once. Patience
// doubles with each one after those, up to so many times the first.
constexpr int kBriskSilences = 5;
constexpr int kMostDoublings = 2;
// A chunk of a load is thousands of rows, and may queue behind many others.
constexpr int kLoadPatience = 5;
// A call that has gone unanswered, or been turned away so often, looks again at which group owns
// its key.
constexpr int kRefusalsPerRouteCheck = 6;
// A cluster that is merely busy says something more often than this.
constexpr Duration kDeadSilence = 1s;
// It would take hundreds of thousands of writes this small to fill a link.
constexpr size_t kSmallWriteBytes = 256;
// A read under a lease ends at once, and its callback may start another. Meanwhile nothing is sent
// and no recall is heard, so a turn follows only so many.
const Bound kMostRoundsPerTurn{"rounds in a client's turn", 64, /*least=*/1};

// The pace that servers ask for is averaged over about this many packets, and bounded.
constexpr int kPacesAveraged = 32;
constexpr Duration kLongestPace = 10ms;

walk::WalkerSettings walker_settings(const EngineSettings& settings) {
  walk::WalkerSettings walker = settings.walker;
  walker.cache_bytes = settings.options.cache_bytes;
  return walker;
}

}  // namespace

Engine::Engine(EngineSettings settings, Network& network, const Clock& clock, Random& random)
    : settings_(std::move(settings)),
      clock_(clock),
      random_(random),
      mailroom_(network, clock, PeerId{random.nonzero()}),
      directory_(mailroom_),
      contact_(settings_.options.cluster, clock, random, mailroom_, directory_),
      walker_(walker_settings(settings_), clock, random, mailroom_, directory_, this, nullptr),
      sessions_(random, contact_) {}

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

void Engine::scan(ScanOptions options, Callback done) {
  const Timeout timeout = options.timeout;
  start(scan_call(std::move(options), std::move(done)), timeout);
}

void Engine::load(std::vector<Row> rows, Timeout timeout, Callback done) {
  start(load_call(std::move(rows), settings_.load_chunk_bytes, std::move(done)), timeout);
}

void Engine::explain_get(std::string key, ReadOptions options,
                         std::function<void(Explanation)> done) {
  start(explain_call(std::move(key), mailroom_, std::move(done)), options.timeout);
}

void Engine::inspect(std::string from, ReadOptions options,
                     std::function<void(Result, pb::Inspection)> done) {
  start(inspect_call(std::move(from), std::move(done)), options.timeout);
}

void Engine::abandon_calls() {
  while (flights_.size() > 0) {
    for (const uint64_t serial : flights_.serials()) give_up(*flights_.find(serial));
  }
}

ClientCounters Engine::counters() const {
  const net::Traffic& traffic = mailroom_.traffic();
  return {.packets_sent = traffic.packets_sent,
          .packets_received = traffic.packets_received,
          .bytes_sent = traffic.bytes_sent,
          .bytes_received = traffic.bytes_received,
          .ships = walker_.counters().ships,
          .fetches = walker_.counters().fetches,
          .version_checks = walker_.counters().version_checks,
          .patches = walker_.counters().patches,
          .leased_reads = walker_.counters().leased_reads,
          .retries = retries_};
}

void Engine::receive(LinkId from, std::string_view bytes) {
  pb::Packet* packet = mailroom_.open(from, bytes);
  if (packet == nullptr) return link_closed(from, true);
  directory_.heard_from(PeerId{packet->sender()});
  if (packet->leaving()) directory_.suspect(PeerId{packet->sender()});
  heard_at_ = clock_.now();
  walker_.relays().note_lag(PeerId{packet->sender()}, packet->lag_us() * 1us, heard_at_);
  const Duration asked =
      std::min<Duration>(std::chrono::microseconds(packet->pace_us()), kLongestPace);
  pace_ += (asked - pace_) / kPacesAveraged;
  for (pb::Reply& reply : *packet->mutable_replies()) {
    if (reply.has_outage()) outages_.add(reply.outage(), heard_at_);
    walker_.receive(reply);
  }
  for (const pb::Recall& recall : packet->recalls()) {
    walker_.let_go(PeerId{packet->sender()}, recall);
  }
  for (pb::ControlMessage& message : *packet->mutable_control()) {
    if (!message.has_directory_answer()) continue;
    const bool was_known = directory_.known();
    contact_.receive(*message.mutable_directory_answer());
    if (!was_known && directory_.known()) starting_ = flights_.serials();
  }
}

void Engine::link_closed(LinkId link, bool ever_connected) {
  mailroom_.link_closed(link);
  walker_.link_closed(link);
  for (const uint64_t serial : flights_.serials()) {
    Flight& flight = *flights_.find(serial);
    if (!ever_connected) flight.write.rule_out(&OpenWrite::Doubt::link, link);
    if (!flight.sent_to || flight.sent_to->link != link) continue;
    directory_.suspect(flight.sent_to->server);
    back_off(flight);
  }
}

Instant Engine::turn() {
  const Instant now = clock_.now();
  const WallTime wall = clock_.wall();
  if (sleep_detector_.has_slept(now, wall)) take_new_identity();
  while (Flight* flight = flights_.due(now)) timer_fired(*flight);
  // A turn that comes a little early for the pace is better than the next, a whole turn late.
  const Instant start_at = started_at_ + pace_ * 3 / 4;
  const bool starts = now >= start_at && !starting_.empty();
  if (starts) started_at_ = now;
  Instant wake = kNever;
  size_t rounds = 0;
  do {
    call_from_queues();
    if (starts) launch_waiting();
    wake = walker_.turn();
  } while (starts && !starting_.empty() && !kMostRoundsPerTurn.is_reached_by(++rounds));

  if (!starting_.empty()) wake = std::min(wake, start_at);
  wake = std::min(wake, contact_.turn());
  if (lanes_.has_room_for_queued()) wake = now;
  report_.send_if_due(mailroom_, now);
  wake = std::min(wake, mailroom_.flush());
  large_bytes_this_turn_ = 0;
  wake = std::min(wake, flights_.next_due());
  sleep_detector_.note_turn(now, wall, flights_.size() > 0 ? std::max(wake, now) : now);
  return wake;
}

void Engine::take_new_identity() {
  RT_REACHED("client: a new identity was drawn after a sleep");
  random_ = Random(random_.next() ^ settings_.entropy());
  mailroom_.set_self(PeerId{random_.nonzero()});
  sessions_.skip_numbers();
}

void Engine::start(std::unique_ptr<Call> call, Timeout timeout) {
  Flight& flight = flights_.add(std::move(call));
  flight.timeout = std::min<Duration>(timeout.value_or(settings_.options.timeout), 24h * 365);
  flight.deadline = clock_.now() + flight.timeout;
  starting_.push_back(flight.serial);
}

void Engine::launch_waiting() {
  for (const uint64_t serial : std::exchange(starting_, {})) {
    if (Flight* flight = flights_.find(serial)) launch(*flight);
  }
}

void Engine::launch(Flight& flight) {
  if (!settings_.objection.empty()) return finish(flight, Outcome::kBadInput, settings_.objection);
  if (std::string objection = flight.call->objection(); !objection.empty()) {
    return finish(flight, Outcome::kBadInput, std::move(objection));
  }
  if (flight.call->is_vacuous()) return finish(flight, Outcome::kDone, "");
  if (!directory_.known()) return flights_.set_timer(flight, flight.deadline);
  contact_.keep_fresh();
  begin_request(flight);
}

void Engine::begin_request(Flight& flight) {
  sessions_.close(flight.write);
  flight.silences = 0;
  flight.refusals = 0;
  flight.first_attempt = flight.attempt + 1;
  attempt(flight);
}

void Engine::attempt(Flight& flight) {
  if (++flight.attempt > flight.first_attempt && !flight.queued) retries_++;
  flight.queued = false;
  leave_lane(flight);
  flight.backing_off = false;
  if (flight.call->wants_request_id() && flight.may_be_redated()) {
    if (!contact_.is_sure_of_time()) return back_off(flight);
    flight.call->set_request_id(
        make_request_id(flight.write.home_time.value_or(contact_.cluster_time()), random_));
  }
  continuation_.Clear();
  flight.call->describe(continuation_);
  flight.kind = CallReport::kind_of(continuation_);
  if (!settings_.may_write && continuation_.has_write()) {
    return finish(flight, Outcome::kBadInput,
                  "These credentials are read-only; use some with the role read-write.");
  }
  continuation_.set_call(flight.on_wire());
  continuation_.set_policy(raw(settings_.options.policy));
  const Instant now = clock_.now();
  const auto destination = [&] {
    const std::optional<walk::Owner> owner = walker_.routes().find(Position{continuation_.key()});
    return owner ? std::optional(owner->group) : std::nullopt;
  };
  if (continuation_.has_write() && !continuation_.write().has_caller_id() &&
      !sessions_.identify(flight.write, destination, now, *continuation_.mutable_write())) {
    return back_off(flight);
  }

  Duration patience =
      settings_.patience * (1 << std::clamp(flight.silences - kBriskSilences, 0, kMostDoublings));
  if (walk::is_load(continuation_)) patience *= kLoadPatience;
  patience = std::clamp(flight.deadline - now, Duration(0), patience);
  continuation_.set_patience_ms(std::chrono::ceil<std::chrono::milliseconds>(patience).count());
  flights_.set_timer(flight, now + patience);
  // Only the key's home corrects a route, and a wrong route may never lead there.
  const bool doubts_route =
      flight.silences > 0 || (flight.refusals + 1) % kRefusalsPerRouteCheck == 0;
  if (doubts_route && !flight.overloaded && settings_.options.policy != Policy::kShip) {
    walker_.refresh_routes_at(walk::position_of(continuation_));
  }
  walker_.walk(continuation_);
}

bool Engine::may_ship(const pb::Continuation& continuation, PeerId server) {
  Flight* flight = flights_.find_on_wire(continuation.call());
  if (flight == nullptr || flight->attempt_of(continuation.call()) != flight->attempt) return false;
  // A scan that is partly read from copies may be shipped twice in one attempt.
  leave_lane(*flight);
  const GroupId group{continuation.group()};
  const Instant now = clock_.now();
  if (!lanes_.enter(group, {flight->serial, flight->attempt}, now)) {
    flight->queued = true;
    sessions_.release_if_unused(flight->write);
    flights_.set_timer(*flight, flight->deadline);
    return false;
  }
  flight->sent_to = {group, server, mailroom_.connect(server), now, continuation.has_write()};
  if (!continuation.has_write()) return true;

  const size_t bytes = continuation.write().value().size() + continuation.write().if_value().size();
  if (bytes > kSmallWriteBytes) {
    if (large_bytes_this_turn_ + mailroom_.backlog(server) > settings_.max_unsent_bytes) {
      RT_REACHED("bound: a client's unsent bytes");
      flight->overloaded = true;
      back_off(*flight);
      return false;
    }
    large_bytes_this_turn_ += bytes;
  }
  flight->write.note_sent(group, {flight->attempt, flight->sent_to->link});
  return true;
}

bool Engine::is_retry(uint64_t call) {
  const Flight* flight = flights_.find_on_wire(call);
  return flight == nullptr || flight->silences > 0 || (flight->refusals > 0 && !flight->overloaded);
}

void Engine::deliver(pb::Reply& reply) {
  Flight* flight = flights_.find_on_wire(reply.call());
  if (flight == nullptr || flight->attempt_of(reply.call()) < flight->first_attempt) return;
  if (flight->sent_to && reply.status() != pb::Reply::UNAVAILABLE) {
    const bool congested = reply.congested() || reply.status() == pb::Reply::OVERLOADED;
    if (reply.relayed() && reply.call() == flight->on_wire() && !flight->sent_to->is_write) {
      lanes_.note_relayed_read(heard_at_ - flight->sent_to->at, heard_at_);
    }
    lanes_.answered(flight->sent_to->group, congested, heard_at_);
  }
  switch (reply.status()) {
    case pb::Reply::DONE:
    case pb::Reply::NO:
      return answered(*flight, reply);
    case pb::Reply::MALFORMED:
      return finish(*flight, Outcome::kBadInput,
                    "The server could not read the request; use a client of its version.");
    case pb::Reply::ID_REUSED:
      return finish(*flight, Outcome::kBadInput,
                    "That request ID was used for a different write to this key; use a new one.");
    case pb::Reply::ID_TOO_OLD:
      if (reply.acknowledged() && reply.call() == flight->on_wire() && flight->write.session) {
        flight->write.session->is_shared = true;
      }
      if (flight->write.is_undated()) return take_home_time(*flight, reply);
      // The library's own ID gets a new date once every attempt has been turned away.
      if (flight->has_own_id()) return turned_away(*flight, reply);
      return fail(*flight, Outcome::kUnknown,
                  "The request ID is too old to recognise; read the key to see what it holds.");
    default:
      return turned_away(*flight, reply);
  }
}

void Engine::take_home_time(Flight& flight, const pb::Reply& reply) {
  sessions_.take_home_time(flight.write, reply);
  if (is_too_late(flight, clock_.now())) return back_off(flight);
  attempt(flight);
}

void Engine::answered(Flight& flight, pb::Reply& reply) {
  if (reply.has_advice()) walker_.history().note_round_trip(heard_at_ - flight.began_at());
  const Call::Next next = flight.call->take(reply);
  if (next == Call::Next::kNothing) return;
  if (next == Call::Next::kFinish) {
    return finish(flight, reply.status() == pb::Reply::DONE ? Outcome::kDone : Outcome::kNo, "");
  }
  const Instant now = clock_.now();
  flight.deadline = now + flight.timeout;
  if (next == Call::Next::kRequest) return begin_request(flight);
  // The scan has gone on to a home that this client did not choose.
  leave_lane(flight);
  flights_.set_timer(flight, std::min(now + settings_.patience, flight.deadline));
}

bool Engine::read(uint64_t call, walk::LeafAt leaf_at, const pb::Trace* trace) {
  Flight* flight = flights_.find_on_wire(call);
  if (flight == nullptr || flight->attempt_of(call) < flight->first_attempt) return true;
  const Call::Next next = flight->call->read(leaf_at, trace);
  if (next == Call::Next::kNothing) return false;
  if (next == Call::Next::kRequest) {
    // Not at once: the walker is busy, and over leased leaves the calls would nest without end.
    flight->deadline = clock_.now() + flight->timeout;
    starting_.push_back(flight->serial);
  } else {
    finish(*flight, next == Call::Next::kFinish ? Outcome::kDone : Outcome::kNo, "");
  }
  return true;
}

bool Engine::restate(uint64_t call, pb::Continuation& continuation) {
  const Flight* flight = flights_.find_on_wire(call);
  if (flight == nullptr || flight->attempt_of(call) != flight->attempt) return false;
  flight->call->describe(continuation);
  return true;
}

void Engine::turned_away(Flight& flight, const pb::Reply& reply) {
  const uint64_t which = flight.attempt_of(reply.call());
  if (reply.status() != pb::Reply::IN_DOUBT)
    flight.write.rule_out(&OpenWrite::Doubt::attempt, which);
  if (which != flight.attempt) return;

  flight.overloaded = reply.status() == pb::Reply::OVERLOADED;
  if (reply.status() == pb::Reply::LEAF_CHANGED && clock_.now() < flight.deadline) {
    return attempt(flight);
  }
  // The group's time is not the cluster's, or has a date barred (home/group_time.h).
  if (reply.time_ms() != 0 && flight.may_be_redated()) {
    contact_.refresh();
    return take_home_time(flight, reply);
  }
  if (reply.status() == pb::Reply::ID_FROM_FUTURE && !flight.may_be_redated() &&
      flight.write.in_doubt.empty()) {
    return finish(flight, Outcome::kBadInput,
                  "The request ID is dated in the future; check the clock that made it.");
  }
  if (!flight.overloaded) {
    if (flight.sent_to) directory_.pass_over(flight.sent_to->group, flight.sent_to->server);
    contact_.refresh();
  }
  back_off(flight);
}

void Engine::call_from_queues() {
  const Instant now = clock_.now();
  while (const std::optional<Lanes::Ticket> ticket = lanes_.next(now)) {
    Flight* flight = flights_.find(ticket->serial);
    if (flight == nullptr || !flight->queued || flight->attempt != ticket->attempt) continue;
    if (!ticket->hopeless) {
      if (!is_too_late(*flight, now)) attempt(*flight);
    } else if (flight->write.in_doubt.empty() && !flight->call->is_bulk()) {
      flight->overloaded = true;
      give_up(*flight);
    } else {
      flight->overloaded = true;
      back_off(*flight);
    }
  }
}

void Engine::leave_lane(Flight& flight) {
  if (flight.sent_to) lanes_.leave(flight.sent_to->group);
  flight.sent_to.reset();
}

// An attempt with no time left for its answer could turn a clean refusal into "unknown".
bool Engine::is_too_late(const Flight& flight, Instant at) const {
  return flight.deadline - at < std::min(settings_.patience, flight.timeout / 4);
}

void Engine::back_off(Flight& flight) {
  const Duration longest = std::min(settings_.min_backoff * (1 << std::min(flight.refusals++, 16)),
                                    settings_.max_backoff);
  const Instant again = clock_.now() + random_.between(longest / 2, longest);
  leave_lane(flight);
  sessions_.release_if_unused(flight.write);
  flight.backing_off = true;
  flights_.set_timer(flight, is_too_late(flight, again) ? flight.deadline : again);
}

void Engine::timer_fired(Flight& flight) {
  if (clock_.now() >= flight.deadline) return give_up(flight);
  if (!flight.backing_off) {
    RT_REACHED("client: an attempt went unanswered");
    flight.silences++;
    if (flight.sent_to) {
      // One that answers others is passed over only when it has failed this call twice.
      const PeerId server = flight.sent_to->server;
      if (mailroom_.silence_of(server) > settings_.patience / 2) {
        directory_.suspect(server);
      } else if (flight.silences > 1) {
        directory_.pass_over(flight.sent_to->group, server);
      }
    }
    contact_.refresh();
  }
  attempt(flight);
}

void Engine::give_up(Flight& flight) {
  if (!flight.write.in_doubt.empty()) {
    return fail(flight, Outcome::kUnknown,
                "No answer came in time, so the write may or may not have taken effect.");
  }
  if (!directory_.known()) return finish(flight, Outcome::kRefused, contact_.trouble());
  // The client's own queues also fill when nobody is there to empty them.
  const bool hears_cluster = clock_.now() - heard_at_ < kDeadSilence;
  fail(flight, Outcome::kRefused,
       flight.overloaded && hears_cluster
           ? "The cluster is overloaded; try again later."
           : "The key's home is unavailable; see `roamtree status`, and try again.");
}

void Engine::fail(Flight& flight, Outcome outcome, std::string message) {
  if (const std::string outage = outages_.describe_for(*flight.call, flight.began_at());
      !outage.empty()) {
    message += ' ' + outage;
  }
  finish(flight, outcome, std::move(message));
}

void Engine::finish(Flight& flight, Outcome outcome, std::string message) {
  report_.note(flight.kind, outcome, clock_.now() - flight.began_at());
  leave_lane(flight);
  sessions_.close(flight.write);
  flight.call->count_down(contact_);
  flights_.remove(flight)->finish(outcome, std::move(message));
}

}  // namespace roamtree::client
