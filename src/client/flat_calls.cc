// How flat calls start and leave. They wait in flat_waiting.cc, and end in flat_answers.cc.
#include "client/flat_calls.h"

#include <algorithm>

#include "base/bound.h"
#include "base/write_observer.h"
#include "client/engine.h"
#include "walk/distance.h"
#include "walk/flat_calls.h"

namespace roamtree::client {
namespace {

using net::CallHeader;
using net::FlatCall;

// Their slots then take 128 MiB. While this many calls are pending, new ones are objects.
const Bound kMostFlatCalls{"flat calls of a client", 1 << 20, /*least=*/0};
// More than a busy client starts in a turn. A larger buffer is not kept.
constexpr size_t kMostUnlaunchedBytesKept = 1 << 20;
// A section's buffer has usually left the processor's cache since it was last filled.
constexpr size_t kBytesPrefetched = 192;
// A section states the shortest of its calls' timeouts, and the others may be this much longer.
constexpr int kMostPatienceRatio = 2;

std::string_view bytes_of(const RequestId& id) {
  return {reinterpret_cast<const char*>(id.bytes.data()), id.bytes.size()};
}

uint16_t stated_ms(Duration timeout) {
  const auto whole = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  return std::min<int64_t>(whole.count(), CallHeader::kLongestMs);
}

uint16_t sum_of_demands(uint32_t one, uint32_t other) {
  return std::min<uint32_t>(one + other, UINT16_MAX);
}

bool are_alike(Duration least_patience, Duration most_patience) {
  return most_patience <= least_patience * kMostPatienceRatio;
}

// Makes `header` stand for the calls of `other` too, if one header can.
bool merge(CallHeader& header, const CallHeader& other) {
  const auto [least_ms, most_ms] = std::minmax({header.timeout_ms, other.timeout_ms});
  if (header.group != other.group || header.peer != other.peer || header.era != other.era ||
      header.policy != other.policy || header.has_session != other.has_session ||
      header.session != other.session || !are_alike(least_ms * 1ms, most_ms * 1ms)) {
    return false;
  }
  header.epoch = std::min(header.epoch, other.epoch);
  header.timeout_ms = least_ms;
  header.age_ms = std::min(header.age_ms, other.age_ms);
  header.demand = sum_of_demands(header.demand, other.demand);
  header.acknowledged = std::min(header.acknowledged, other.acknowledged);
  return true;
}

}  // namespace

// The ship policy sends its calls to the top branch, and the fetch policy descends node by node.
bool FlatCalls::are_possible() const {
  const Policy policy = engine_.settings_.options.policy;
  return engine_.directory_.get().feature_level() >= raw(kFlatCalls) && !engine_.is_closing_ &&
         policy != Policy::kShip && policy != Policy::kFetch;
}

bool FlatCalls::start_lookup(std::string_view key, Timeout timeout, Client::Callback& done) {
  return is_key(key) && start({.key = key}, timeout, done) != nullptr;
}

bool FlatCalls::start_stamped_lookup(std::string_view key, Timeout timeout,
                                     Client::Callback& done) {
  return engine_.directory_.get().feature_level() >= raw(kStamps) && is_key(key) &&
         start({.limit = 1, .key = key}, timeout, done) != nullptr;
}

bool FlatCalls::start_scan(const ScanOptions& options, Client::Callback& done) {
  if (!are_scan_bounds(options.from, options.to) || !is_below(options.from, options.to) ||
      options.limit > FlatCall::kMostSize) {
    return false;
  }
  const FlatCall call{
      .kind = options.reverse ? FlatCall::Kind::kReverseScan : FlatCall::Kind::kScan,
      .limit = static_cast<uint16_t>(options.limit),
      .key = options.reverse ? options.to : options.from,
      .value = options.reverse ? options.from : options.to};
  return start(call, options.timeout, done) != nullptr;
}

bool FlatCalls::start_write(pb::Write::Kind kind, std::string_view key, std::string_view value,
                            WriteOptions& options, Client::Callback& done) {
  if (!engine_.settings_.may_write || value.size() >= routing::kTooLargeToRelay ||
      !write_error(kind, key, value, options).empty()) {
    return false;
  }
  static constexpr RequestId kYetToBeMade;
  const bool makes_id = options.make_request_id && !options.request_id;
  FlatCall call{.kind = FlatCall::kind_of(kind),
                .if_present = options.if_present,
                .return_previous = options.return_previous,
                .key = key,
                .value = value,
                .if_value = options.if_value,
                .ttl_ms = options.ttl ? static_cast<uint64_t>(options.ttl->count()) : 0};
  if (makes_id) call.caller_id = bytes_of(kYetToBeMade);
  if (options.request_id) call.caller_id = bytes_of(*options.request_id);
  FlatSlot* slot = start(call, options.timeout, done);
  if (slot == nullptr) return false;
  slot->makes_request_id = makes_id;
  if (options.should_give_up) {
    slot->is_polled = true;
    engine_.pending_calls_.note_of(*slot).should_give_up = std::move(options.should_give_up);
    engine_.polled_.push_back(engine_.pending_calls_.serial_of(slot->on_wire));
  }
  return true;
}

FlatSlot* FlatCalls::start(FlatCall call, Timeout timeout, Client::Callback& done) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  if (!are_possible() || kMostFlatCalls.is_reached_by(pending_calls.size())) return nullptr;
  FlatSlot& slot = pending_calls.add_flat(std::exchange(engine_.next_label_, {}));
  if (write_observer != nullptr)
    write_observer->note_call({&engine_, pending_calls.serial_of(slot.on_wire)});
  slot.done = std::move(done);
  slot.timeout = engine_.timeout_of(timeout);
  slot.heading = call.is_write()  ? walk::Heading::kWrite
                 : call.is_scan() ? walk::Heading::kScan
                                  : walk::Heading::kLookup;
  slot.offset = unlaunched_.size();
  call.call = slot.on_wire;
  net::append_call(unlaunched_, call);
  return &slot;
}

void FlatCalls::launch(size_t bytes) {
  if (bytes == 0) return;
  PendingCalls& pending_calls = engine_.pending_calls_;
  flow::Timing timing(engine_.transport_.meter(), flow::Work::kForward, 0);
  engine_.clock_.begin_batch();
  const Instant now = engine_.clock_.now();
  begin_launch();
  net::CallReader reader(std::string_view(unlaunched_).substr(0, bytes));
  while (!reader.rest().empty()) timing.add_count(launch_next(reader, now));
  end_launch();
  engine_.clock_.end_batch();

  unlaunched_.erase(0, bytes);
  FlatCall call;
  for (net::CallReader later(unlaunched_); later.next(call);) {
    if (FlatSlot* slot = pending_calls.find_unlaunched(call.call)) slot->offset -= bytes;
  }
  if (unlaunched_.capacity() > kMostUnlaunchedBytesKept) unlaunched_.shrink_to_fit();
}

void FlatCalls::begin_launch() {
  may_fetch_ = engine_.settings_.walker.copies_leaves &&
               engine_.walker_.mirror_reader().may_fetch_any(engine_.settings_.options.policy);
  engine_.discovery_.keep_fresh();
}

void FlatCalls::end_launch() {
  if (filling_.empty()) return;
  for (Section* section : filling_) {
    if (section != nullptr) post(*section);
  }
  filling_.clear();
  places_.erase(places_.begin(), places_.end());
}

// Launches as many calls as can be routed at once, and returns their number.
size_t FlatCalls::launch_next(net::CallReader& reader, Instant now) {
  std::array<Position, routing::Routes::kMostFoundAtOnce> places;
  net::CallReader ahead = reader;
  FlatCall call;
  size_t count = 0;
  while (count < places.size() && ahead.next(call)) places[count++] = call.position();
  routing::Routes::Owners owners;
  engine_.walker_.routes().find_all(std::span(places).first(count), owners);
  walk::Ranges::Found ranges{};
  if (may_fetch_)
    engine_.walker_.mirror_reader().ranges().find_all(std::span(places).first(count), ranges);

  PendingCalls& pending_calls = engine_.pending_calls_;
  const bool is_possible = are_possible();
  for (size_t index = 0; index < count; index++) {
    RT_CHECK(reader.next(call));
    if (FlatSlot* slot = pending_calls.find_unlaunched(call.call)) {
      if (is_possible && owners[index] &&
          launch(*slot, call, reader.last(), {*owners[index], ranges[index]}, now)) {
        continue;
      }
      inflate(*slot);
    }
    engine_.launching_.push_back(pending_calls.serial_of(call.call));
  }
  return count;
}

// The call is new, or held. Returns false if it cannot go the usual way.
bool FlatCalls::launch(FlatSlot& slot, FlatCall& call, std::string_view bytes,
                       const Whereabouts& where, Instant now) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  Section* const held = slot.section;
  const bool is_new = held == nullptr;
  const Duration left = is_new ? slot.timeout : pending_calls.time_left(slot, now);
  if (left <= 0ns || engine_.abandoned_writes_.may_hold_up(call)) return false;
  const bool is_write = call.is_write();
  const uint64_t serial = pending_calls.serial_of(slot.on_wire);
  if (is_new) {
    call.call = PendingCall::first_on_wire(slot.on_wire, engine_.drawn_);
    call.nonce = PendingCall::nonce_of(serial, engine_.drawn_);
  }

  Section* section = may_fetch_ && !is_write ? section_in_mirrors(call, where, left, now) : nullptr;
  RequestId made_id;
  if (section == nullptr) {
    section = section_for(where.owner, walk::Move::kShip, left, now);
    if (section == nullptr) return false;
    Windows::Window*& window = section->windows[is_write ? 1 : 0];
    if (window == nullptr) window = &engine_.windows_.window_of({where.owner.group, is_write});
    if (!engine_.windows_.has_room_for(*window, serial)) {
      slot.on_wire = call.call;
      if (is_new) hold(slot, call, bytes, now);
      queue(slot, *window, is_new, now);
      return true;
    }
    if (is_write && !may_leave(*section, slot, call, made_id)) return false;
    Windows::enter(*window, is_new);
  }

  slot.on_wire = call.call;
  append(*section, slot, call, bytes);
  section->calls.count_of(is_write)++;
  section->least_age = std::min(section->least_age, slot.timeout - left);
  if (!is_new) sections_.note_ended(*held, 1);
  return true;
}

void FlatCalls::append(Section& section, FlatSlot& slot, const FlatCall& call,
                       std::string_view bytes) {
  std::string& calls = section.calls.bytes;
  slot.section = &section;
  slot.offset = calls.size();
  net::append_renamed(calls, bytes, call);
  __builtin_prefetch(calls.data() + calls.size() + kBytesPrefetched, 1);
  section.open++;
}

// Fetch or ship. Returns null if the read is to be shipped.
Section* FlatCalls::section_in_mirrors(const FlatCall& read, const Whereabouts& where,
                                       Duration timeout, Instant now) {
  walk::Walker& walker = engine_.walker_;
  const Policy policy = engine_.settings_.options.policy;
  walk::MirrorReader::Needs needs;
  const walk::Move move =
      walker.mirror_reader().plan(policy, read, where.owner.group, where.range, needs);
  if (move == walk::Move::kShip) return nullptr;
  Section* section = section_for(where.owner, move, timeout, now);
  const uint32_t timeout_ms = stated_ms(section->most_patience);
  return walker.checks().join(*section->checked, needs, policy, timeout_ms) ? section : nullptr;
}

Section* FlatCalls::section_for(routing::Owner owner, walk::Move move, Duration timeout,
                                Instant now) {
  const auto [place, is_new] = places_.try_emplace({owner.group, move}, filling_.size());
  if (is_new) filling_.push_back(open_section(owner.group, move, now));
  Section*& section = filling_[place->second];
  while (section != nullptr) {
    const Duration patience = std::min(timeout, section->attempt_timeout);
    const Duration least = std::min(section->least_patience, patience);
    const Duration most = std::max(section->most_patience, patience);
    if (are_alike(least, most) && section->calls.bytes.size() < OutgoingCalls::kFullBytes) {
      section->least_patience = least;
      section->most_patience = most;
      section->calls.header.epoch = std::min(section->calls.header.epoch, owner.epoch);
      break;
    }
    post(*section);
    section = open_section(owner.group, move, now);
  }
  return section;
}

Section* FlatCalls::open_section(GroupId group, walk::Move move, Instant now) {
  std::optional<walk::Shipper::UsualWay> way;
  if (move == walk::Move::kShip) {
    way = engine_.walker_.shipper().usual_way_to(group);
    if (!way) return nullptr;
  }
  Section& section = sections_.add();
  // It counts as open until it is posted, or until its checks have ended.
  section.open = 1;
  section.to = {.group = group, .at = now};
  section.attempt_timeout = engine_.settings_.attempt_timeout;
  section.calls.header = {.epoch = UINT64_MAX,
                          .group = group,
                          .policy = static_cast<uint8_t>(engine_.settings_.options.policy)};
  section.least_patience = Duration::max();
  section.most_patience = {};
  section.least_age = Duration::max();
  section.windows = {};
  // The ring bounds the memory of these reads.
  section.checked = way ? nullptr : engine_.walker_.checks().begin_read(/*bytes=*/0);
  if (!way) {
    section.checked->flat_reads = &section;
    return &section;
  }
  section.to.server = section.calls.server = way->server;
  section.to.link = engine_.transport_.connect(way->server);
  section.to.home = way->home;
  section.to.is_relay = way->server != way->home;
  section.attempt_timeout += walk::time_between_servers(engine_.transport_, way->server);
  if (section.to.is_relay) {
    section.calls.header.way = CallHeader::Way::kToRelay;
    section.calls.header.peer = way->home;
  }
  return &section;
}

bool FlatCalls::may_leave(Section& section, const FlatSlot& slot, FlatCall& write,
                          RequestId& made_id) {
  const size_t bytes = write.value.size() + write.if_value.value_or("").size();
  return engine_.fence_ == 0 && !engine_.abandoned_writes_.are_too_many_at(section.to.group) &&
         engine_.take_room_for_write(bytes, section.to.server) &&
         identify(section, slot, write, made_id);
}

// Gives a write its request ID. False if the cluster's time is in question.
bool FlatCalls::identify(Section& section, const FlatSlot& slot, FlatCall& call,
                         RequestId& made_id) {
  Discovery& discovery = engine_.discovery_;
  CallHeader& header = section.calls.header;
  if (slot.makes_request_id) {
    if (!discovery.is_sure_of_time()) return false;
    made_id = make_request_id(discovery.cluster_time(), engine_.random_, engine_.drawn_);
    call.caller_id = bytes_of(made_id);
  } else if (call.caller_id.empty()) {
    OpenWrite& first = section.first_number;
    if (!first.uses_session) {
      const auto destination = [&] { return std::optional(section.to.group); };
      if (discovery.is_time_disputed() ||
          !engine_.sessions_.number(first, destination, section.to.at)) {
        return false;
      }
      first.sent_to = section.to.group;
      header.has_session = 1;
      header.session = first.session->id;
      header.acknowledged = first.session->acknowledged();
    }
    call.sequence = first.session->next_sequence++;
    call.created_ms = to_unix_ms(first.created);
  }
  if (write_observer != nullptr) {
    const uint64_t serial = engine_.pending_calls_.serial_of(slot.on_wire);
    const uint64_t session = call.caller_id.empty() ? header.session : 0;
    write_observer->note_attempt({&engine_, serial},
                                 {call.caller_id, session, call.sequence, call.nonce});
  }
  return true;
}

void FlatCalls::post(Section& section) {
  OutgoingCalls& calls = section.calls;
  if (!calls.bytes.empty()) {
    calls.header.timeout_ms = stated_ms(section.least_patience);
    calls.header.age_ms =
        std::min<uint32_t>(least_age_ms(section.least_age), CallHeader::kLongestMs);
    sections_.set_timer(section, section.to.at + section.least_patience);
  }
  if (section.checked != nullptr) {
    calls.reads = 0;
    return engine_.walker_.checks().end_joining(*section.checked);
  }
  if (!calls.bytes.empty()) {
    for (const bool is_write : {false, true}) {
      const uint32_t count = calls.count_of(is_write);
      if (count == 0) continue;
      const uint32_t demand = engine_.windows_.take_demand(*section.window_of(is_write), count);
      calls.header.demand = sum_of_demands(calls.header.demand, demand);
    }
    engine_.walker_.shipper().note_shipped(calls.server, calls.header, calls.reads, calls.writes);
    engine_.transport_.tracer().sample(calls.header, calls.bytes, calls.reads + calls.writes,
                                       section.to.at - section.least_age);
    post(calls);
  }
  sections_.note_ended(section, 1);
}

void FlatCalls::post(OutgoingCalls& calls) {
  const uint32_t count = std::exchange(calls.reads, 0) + std::exchange(calls.writes, 0);
  engine_.transport_.post_section(calls.server, flow::Urgency::kBatched, calls.header, calls.bytes,
                                  count);
}

bool FlatCalls::post(const pb::Continuation& attempt, PeerId server) {
  CallHeader header;
  FlatCall call;
  const PendingCall* pending = engine_.pending_calls_.find_on_wire(attempt.call());
  if (engine_.directory_.get().feature_level() < raw(kFlatCalls) || pending == nullptr)
    return false;
  net::Tracer& tracer = engine_.transport_.tracer();
  const bool is_traced = tracer.is_due() || attempt.has_trace();
  if (is_traced) tracer.begin(attempt.call(), attempt.has_write(), pending->started_at);
  if (pending->attempt < pending->whole_from || pending->is_long_scan ||
      !walk::flatten(attempt, header, call)) {
    return false;
  }
  if (attempts_.bytes.empty() || attempts_.bytes.size() >= OutgoingCalls::kFullBytes ||
      attempts_.server != server || !merge(attempts_.header, header)) {
    flush();
    attempts_.server = server;
    attempts_.header = header;
  }
  RT_REACHED("client: an object's attempt left in a section");
  if (is_traced) attempts_.header.trace = 1;
  net::append_call(attempts_.bytes, call);
  attempts_.count_of(call.is_write())++;
  return true;
}

void FlatCalls::flush() {
  if (attempts_.bytes.empty()) return;
  post(attempts_);
  attempts_.bytes.clear();
}

}  // namespace roamtree::client
