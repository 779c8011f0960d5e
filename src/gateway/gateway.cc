#include "gateway/gateway.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>

#include "net/exposure.h"
#include "net/warnings.h"

namespace roamtree::gateway {
namespace {

// A connection's tag in the poller is its ID, and those count up from one.
constexpr uint64_t kListenerTag = UINT64_MAX;
// Connections for which this leaves no time wait for the next turn.
constexpr Duration kUsersTimePerTurn = 10ms;
// About what the cluster spends on a row. By this the budget of rows is shared as time is.
constexpr Duration kTimePerRow = 10us;
// A stranger can have many connections, so all share a part of the turn.
constexpr Duration kStrangersTimePerTurn = 5ms;
// Strangers may have one part in this many of the memory for buffers.
constexpr size_t kStrangersShare = 8;
constexpr int kMostAcceptsPerTurn = 64;
// Under a flood, some connection is always unread.
constexpr int kMostTurnsToCatchUp = 20;
// The timeouts that a sweep enforces are a second or more.
constexpr Duration kSweepInterval = 500ms;
// The gateway wakes for each sweep, so it has been paused if a turn takes this long.
constexpr Duration kPause = kSweepInterval + kTimeForDeparted;
// A pause may have begun at any time in a sleep, so input that has no date of its own is taken to
// be as old as the poll before. Two sleeps must not make it look late.
constexpr Duration kLongestSleep = kLateAfter / 5;
// The time for clients to read their last replies, once the calls that were running at a stop have
// ended.
constexpr Duration kLastWords = 2s;
// Long enough to try many servers, and shorter than a health check usually waits.
constexpr Duration kPingTimeout = 2s;

// Every client acts with the gateway's own credentials. So beyond this machine, TLS is not enough:
// clients must also prove who they are.
std::optional<std::string> check_settings(const Settings& settings) {
  const bool has_tls = !settings.tls.empty();
  if (settings.client_certificates && !has_tls) return "--client-certificates needs --tls too.";
  const bool is_locked = has_tls && (settings.client_certificates || !settings.password.empty());
  if (is_locked || settings.insecure || !net::is_exposed(settings.listen)) return std::nullopt;
  return fmt::format(
      "Will not listen on {}, where other machines could read and write every key; "
      "use 127.0.0.1, give --tls with --password-file or --client-certificates, or "
      "give --insecure on a network that you trust.",
      settings.listen);
}

}  // namespace

Gateway::Gateway(Settings settings, ClientOptions cluster)
    : shared_state_(std::move(settings), Random::from_entropy()),
      read_buffer_(2 * kReadBytes + net::TlsSession::kRecordBytes),
      call_timeout_(cluster.timeout),
      sequencer_(call_timeout_, clock_, std::bind_front(&Gateway::start, this),
                 [this](Origin origin, Result result) {
                   hand_back({origin, std::move(result)});
                 }),
      transactor_(clock_, shared_state_.settings.prefixes.get(),
                  std::bind_front(&Gateway::make_part, this)),
      batches_(clock_, std::bind_front(&Gateway::make_part, this)),
      client_(std::move(cluster)) {}

std::optional<std::string> Gateway::listen() {
  if (auto problem = check_settings(shared_state_.settings)) return problem;
  auto tls = make_tls_context(shared_state_.settings);
  if (const auto* problem = std::get_if<std::string>(&tls)) return *problem;
  tls_ = std::get<TlsContext>(tls);
  if (tls_) handshakes_ = std::make_unique<net::HandshakeWorker>([this] { poller_.wake(); });
  auto listener = net::listen_on(shared_state_.settings.listen);
  if (const auto* problem = std::get_if<std::string>(&listener)) return *problem;
  listener_ = std::get<net::Descriptor>(std::move(listener));
  if (!poller_.watch(listener_, kListenerTag)) return "The kernel has no room for another socket.";
  return std::nullopt;
}

void Gateway::run() {
  while (listener_ || (!connections_.empty() && clock_.now() < abandon_at_)) {
    wait();
    // This poll may have ended before the pause, or for it, so only the next shows what has come.
    const bool has_just_woken = look_for_pause();
    if (tls_) clock_watch_.look(clock_.now());
    if (stopping_ && listener_) wind_down();
    if (may_accept_) {
      accept_waiting();
      // New connections are read in the same turn as the others, whose calls may have come later.
      take_events(0ns);
    }
    if (turns_to_catch_up_ == 0 || --turns_to_catch_up_ == 0) sequencer_.start_added();
    take_completions();
    transactor_.run();
    if (clock_.now() >= sweep_at_) {
      drop_overdue();
      take_snapshot();
    }
    serve_due();
    if (!has_just_woken && due_users_.empty() && due_strangers_.empty() && !may_accept_) {
      turns_to_catch_up_ = std::min(turns_to_catch_up_, 1);
    }
  }
}

void Gateway::stop() {
  stopping_ = true;
  poller_.wake();
}

Gateway::Snapshot Gateway::snapshot() {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

Result Gateway::ping() {
  if (stopping_) return {.outcome = Outcome::kRefused, .message = "It is stopping."};
  return client_.ping(ping_timeout());
}

Duration Gateway::ping_timeout() const { return std::min(call_timeout_, kPingTimeout); }

void Gateway::take_snapshot() {
  const std::scoped_lock lock(mutex_);
  snapshot_ = {.counters = shared_state_.counters,
               .rows_in_flight = shared_state_.rows.used,
               .buffered_bytes = buffered_bytes_};
}

void Gateway::wait() {
  sequencer_.release_held();
  sequencer_.refuse_overdue();
  std::unique_lock lock(mutex_);
  const bool sleeps = completions_.empty() && due_.empty() && due_users_.empty() &&
                      due_strangers_.empty() && !may_accept_ && !sequencer_.has_added() &&
                      !transactor_.has_work();
  asleep_ = sleeps;
  lock.unlock();
  const Instant began = clock_.now();
  const Instant wake_at =
      std::min({sweep_at_, logins_.next_due(), sequencer_.next_due(), sequencer_.next_timeout(),
                ending_.empty() ? kNever : ending_.front().first,
                connections_.empty() ? kNever : began + kLongestSleep});
  // The sequencer must hear of every hang-up, and one poll may not have room for all.
  size_t events = take_events(sleeps ? wake_at - began : 0ns);
  for (size_t taken = events; events == net::Poller::kMaxEvents && taken <= connections_.size();
       taken += events) {
    events = take_events(0ns);
  }
  polled_at_ = began;
  if (!may_accept_) none_waited_at_ = began;
  if (!handshakes_) return;
  for (const uint64_t id : handshakes_->take_done()) due_.push_back(id);
}

size_t Gateway::take_events(Duration timeout) {
  const std::span<const epoll_event> events = poller_.wait(timeout);
  for (const epoll_event& event : events) {
    const uint64_t tag = event.data.u64;
    may_accept_ |= tag == kListenerTag;
    if (const auto found = connections_.find(tag); found != connections_.end()) {
      found->second->note_event(event.events, polled_at_);
      note_departure(*found->second);
      due_.push_back(tag);
    }
  }
  return events.size();
}

bool Gateway::look_for_pause() {
  const Instant now = clock_.now();
  const Duration gap = now - std::exchange(awake_at_, now);
  if (gap >= kPause) {
    for (const auto& [id, each] : connections_) each->caller().presence.note_pause(now);
  }
  if (gap < kLateAfter || turns_to_catch_up_ > 0) return false;
  turns_to_catch_up_ = kMostTurnsToCatchUp;
  return true;
}

void Gateway::accept_waiting() {
  for (int accepts = 0; accepts < kMostAcceptsPerTurn; accepts++) {
    net::Endpoint from;
    net::Descriptor socket =
        net::accept_from(listener_, from, shared_state_.settings.client_timeout);
    // Accepting also stops if descriptors have run out. The next sweep tries again.
    may_accept_ = socket || errno == ECONNABORTED;
    if (!socket) return;
    std::string host = from.address().host;
    if (has_room_for(host) && make_room(socket, host)) {
      admit(std::move(socket), std::move(host));
      continue;
    }
    shared_state_.counters.connections_rejected++;
    // It is closed without a word. A client would take an error for the reply to its first command,
    // and to phpredis that can mean an absent key, or the end of a scan.
    if (net::may_warn()) {
      net::warnings().warn(
          "Rejected {} for lack of room; raise --max-connections, --max-per-host or ulimit -n.",
          host);
    }
  }
}

bool Gateway::has_room_for(const std::string& host) const {
  const auto found = connections_by_host_.find(host);
  const size_t from_host = found == connections_by_host_.end() ? 0 : found->second;
  const Settings& settings = shared_state_.settings;
  // Where there can be strangers, one host must leave descriptors for the others, as at a server.
  const bool has_lock = settings.client_certificates || !settings.password.empty();
  if (has_lock && from_host >= net::descriptor_limit() / 2) return false;
  return from_host < settings.max_connections_per_host;
}

// Returns whether there is room for one more connection in all, perhaps in a stranger's place.
bool Gateway::make_room(net::Descriptor& socket, const std::string& host) {
  const auto fits = [&] {
    return connections_.size() < shared_state_.settings.max_connections &&
           net::can_be_spared(socket, net::Use::kClient);
  };
  if (fits()) return true;
  if (!strangers_.outweigh(host)) return false;
  const uint64_t stranger = strangers_.first_to_go();
  drop(stranger);
  serve(stranger, clock_.now());
  // The lowest free descriptor may now be the stranger's.
  net::Descriptor copy(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  if (copy && copy.get() < socket.get()) socket = std::move(copy);
  return fits();
}

void Gateway::admit(net::Descriptor socket, std::string host) {
  const uint64_t id = ++shared_state_.counters.connections;
  if (!poller_.watch(socket, id)) return;
  connections_by_host_[host]++;
  const Instant now = clock_.now();
  const Arrival arrival = arrival_of(socket);
  Stream stream =
      tls_ ? Stream(std::move(socket), *tls_, *handshakes_, host, id) : Stream(std::move(socket));
  stream.note_event(0, none_waited_at_);
  Presence presence(arrival.connected_at(now, none_waited_at_), arrival.round_trip,
                    stream.acknowledgement_detector(),
                    [this, id] { connections_.at(id)->send_byte_ahead(); });
  if (arrival.age >= kPause) presence.note_pause(now);
  Caller caller{id,
                presence,
                stream.close_detector(),
                [this, id] { due_.push_back(id); },
                [this, id] { return connections_.at(id)->conversation().keys_to_write(); },
                [this, id] {
                  connections_.at(id)->conversation().note_place_awaited();
                  due_.push_back(id);
                }};
  connections_[id] = std::make_unique<Connection>(std::move(stream), std::move(host), shared_state_,
                                                  std::move(caller), sequencer_, now);
  count(id, *connections_[id], now);
  shared_state_.counters.connected = connections_.size();
}

void Gateway::note_departure(Connection& connection) {
  if (const auto departure = connection.departure()) {
    sequencer_.note_departure(connection.caller(), *departure);
  }
}

void Gateway::start(Origin origin, Call call, Timeout timeout) {
  // A watch waits, and an operation on a range may be of any length.
  const Instant started_at = call.kind == Call::Kind::kOther ? kNever : clock_.now();
  const auto done = [this, origin, started_at, rows = call.rows(),
                     is_write = call.is_write()](Result result) {
    hand_back({origin, std::move(result), nullptr, started_at, rows, is_write});
  };
  if (call.kind == Call::Kind::kTransaction) {
    return transactor_.start(std::move(call), connections_.at(origin.connection)->owner(),
                             timeout.value_or(call_timeout_), done);
  }
  if (call.kind == Call::Kind::kBatch) {
    return batches_.start(std::move(call), timeout.value_or(call_timeout_), done);
  }
  if (call.kind == Call::Kind::kPing) timeout = ping_timeout();
  make_call(client_, std::move(call), timeout, done);
}

void Gateway::make_part(Call call, Timeout timeout, Client::Callback done) {
  make_call(client_, std::move(call), timeout, [this, done = std::move(done)](Result result) {
    hand_back({.result = std::move(result), .then = done});
  });
}

// Runs on the library's thread.
void Gateway::hand_back(Completion completion) {
  std::unique_lock lock(mutex_);
  completions_.push_back(std::move(completion));
  const bool must_wake = std::exchange(asleep_, false);
  lock.unlock();
  if (must_wake) poller_.wake();
}

void Gateway::take_completions() {
  std::unique_lock lock(mutex_);
  asleep_ = false;
  std::vector<Completion> completions = std::exchange(completions_, {});
  lock.unlock();
  const Instant now = clock_.now();
  for (auto& [origin, result, then, started_at, rows, is_write] : completions) {
    if (then) {
      then(std::move(result));
      continue;
    }
    if (started_at != kNever) shared_state_.rows.note_answer(rows, is_write, started_at, now);
    if (!sequencer_.note_result(origin, result)) continue;
    const uint64_t id = origin.connection;
    Connection& connection = *connections_.at(id);
    connection.conversation().complete(origin.ticket, std::move(result));
    // Its reply takes memory from now on, however long the connection waits for time.
    if (connection.counted_bytes != connection.buffered_bytes()) count(id, connection, now);
    due_.push_back(id);
  }
  limit_memory();
}

void Gateway::serve_due() {
  const Instant now = clock_.now();
  for (; !ending_.empty() && ending_.front().first <= now; ending_.pop_front()) {
    due_.push_back(ending_.front().second);
  }
  share_budget();
  for (const uint64_t id : std::exchange(due_, {})) {
    const auto found = connections_.find(id);
    if (found == connections_.end()) continue;
    Connection& connection = *found->second;
    if (std::exchange(connection.waits_for_time, true)) continue;
    if (connection.is_stranger()) {
      due_strangers_.push({connection.host(), id}, net::FairQueue::Stage::kContinues);
    } else {
      due_users_.push({connection.owner(), id}, net::FairQueue::Stage::kContinues);
    }
  }
  serve_fairly(due_users_, kUsersTimePerTurn, now);
  serve_fairly(due_strangers_, kStrangersTimePerTurn, now);
  check_passwords(now);
}

void Gateway::share_budget() {
  const RowBudget& budget = shared_state_.rows;
  while (!queued_.empty() && !budget.is_spent()) {
    const auto [owner, id] = queued_.pop();
    Connection& connection = *connections_.at(id);
    connection.is_queued = false;
    const size_t used_before = budget.used;
    connection.use_budget();
    queued_.charge(owner, kTimePerRow * static_cast<int64_t>(budget.used - used_before));
    due_.push_back(id);
  }
}

void Gateway::check_passwords(Instant now) {
  logins_.run(now, [this](uint64_t id) {
    Connection& connection = *connections_.at(id);
    connection.waits_for_login = false;
    due_.push_back(id);
    const std::optional<WrongGuess> wrong = connection.conversation().log_in();
    if (!wrong) strangers_.erase(connection.host(), id);
    return wrong;
  });
}

void Gateway::serve_fairly(net::FairQueue& queue, Duration time, Instant now) {
  Instant began = clock_.now();
  for (const Instant until = began + time; !queue.empty() && began < until;) {
    const auto [owner, id] = queue.pop();
    const auto found = connections_.find(id);
    if (found == connections_.end()) continue;
    found->second->waits_for_time = false;
    serve(id, now);
    const Instant ended = clock_.now();
    queue.charge(owner, ended - std::exchange(began, ended));
  }
}

void Gateway::serve(uint64_t id, Instant now) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = *found->second;
  if (connection.serve(read_buffer_, now)) due_.push_back(id);
  if (connection.conversation().waits_for_budget() && !std::exchange(connection.is_queued, true)) {
    queued_.push({connection.owner(), id}, net::FairQueue::Stage::kContinues);
  }
  if (const auto at = connection.ends_at(); at && !std::exchange(connection.waits_to_end, true)) {
    ending_.emplace_back(*at, id);
  }
  count(id, connection, now);
  limit_memory();
  if (!connection.is_finished()) return;
  if (connection.is_queued) queued_.erase({connection.owner(), id});
  if (--connections_by_host_[connection.host()] == 0) connections_by_host_.erase(connection.host());
  connections_.erase(id);
  shared_state_.counters.connected = connections_.size();
}

// Brings the sums and queues up to date. Call it whenever the connection may have changed.
void Gateway::count(uint64_t id, Connection& connection, Instant now) {
  note_departure(connection);
  buffered_bytes_ -= std::exchange(connection.counted_bytes, connection.buffered_bytes());
  buffered_bytes_ += connection.counted_bytes;
  if (connection.is_stranger()) {
    strangers_.note(connection.host(), id, connection.counted_bytes);
  } else {
    strangers_.erase(connection.host(), id);
  }
  const bool waits = connection.conversation().waits_to_log_in();
  if (waits == std::exchange(connection.waits_for_login, waits)) return;
  if (waits) {
    logins_.push(connection.host(), id, now);
  } else {
    logins_.erase(connection.host(), id);
  }
}

void Gateway::limit_memory() {
  const size_t most_bytes = shared_state_.settings.max_buffered_bytes;
  while (strangers_.buffered_bytes() > most_bytes / kStrangersShare) drop(strangers_.first_to_go());
  while (buffered_bytes_ > most_bytes) drop_fullest();
}

void Gateway::drop(uint64_t id) {
  Connection& connection = *connections_.at(id);
  connection.drop();
  count(id, connection, clock_.now());
  due_.push_back(id);
}

// Closes the fullest connection of the owner that holds the most. The fullest of all would be an
// honest one, if a hoarder took care to leave a little on each of many.
void Gateway::drop_fullest() {
  absl::flat_hash_map<std::string_view, size_t> bytes_by_owner;
  for (const auto& [id, each] : connections_) bytes_by_owner[each->owner()] += each->counted_bytes;
  const auto& [id, fullest] = *std::ranges::max_element(connections_, {}, [&](const auto& entry) {
    return std::pair(bytes_by_owner[entry.second->owner()], entry.second->counted_bytes);
  });
  if (net::may_warn()) {
    net::warnings().warn(
        "Closed a connection from {} that held {} bytes, since all together hold too much; have "
        "clients read their replies sooner, or raise --max-buffer-mib.",
        fullest->host(), fullest->counted_bytes);
  }
  drop(id);
}

void Gateway::drop_overdue() {
  const Instant now = clock_.now();
  sweep_at_ = now + kSweepInterval;
  may_accept_ = static_cast<bool>(listener_);
  for (const auto& [id, connection] : connections_) {
    if (connection->enforce_timeouts(now, stopping_)) drop(id);
    if (connection->is_slow_reader()) due_.push_back(id);
  }
}

void Gateway::wind_down() {
  listener_ = {};
  may_accept_ = false;
  abandon_at_ = clock_.now() + call_timeout_ + kLastWords;
  for (const auto& [id, connection] : connections_) {
    connection->conversation().wind_down("the gateway is stopping");
    count(id, *connection, clock_.now());
    due_.push_back(id);
  }
}

}  // namespace roamtree::gateway
