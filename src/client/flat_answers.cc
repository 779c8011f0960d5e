// How flat calls end, or become objects. flat_calls.cc has how they start and leave.
#include "client/flat_calls.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"
#include "client/callback_run.h"
#include "client/engine.h"
#include "client/row_unpacker.h"
#include "walk/flat_calls.h"

namespace roamtree::client {
namespace {

RequestId request_id_of(const net::FlatCall& write) {
  RequestId id;
  std::memcpy(id.bytes.data(), write.caller_id.data(), id.bytes.size());
  return id;
}

std::unique_ptr<Call> object_of(const net::FlatCall& call, FlatSlot& slot, FlatNote& note) {
  std::string key(call.key);
  std::string value(call.value);
  if (call.is_scan()) {
    const bool reverse = call.position().before;
    if (reverse) std::swap(key, value);
    return scan_call({std::move(key), std::move(value), call.limit, reverse}, std::move(slot.done));
  }
  if (!call.is_write()) return lookup_call(std::move(key), std::move(slot.done));
  WriteOptions options{.if_value = std::optional<std::string>(call.if_value),
                       .make_request_id = slot.makes_request_id,
                       .if_present = call.if_present,
                       .return_previous = call.return_previous,
                       .should_give_up = std::move(note.should_give_up)};
  if (call.ttl_ms != 0) options.ttl = std::chrono::milliseconds(call.ttl_ms);
  if (!call.caller_id.empty() && !slot.makes_request_id) options.request_id = request_id_of(call);
  std::unique_ptr<Call> write = write_call(call.write_kind(), std::move(key), std::move(value),
                                           std::move(options), std::move(slot.done));
  const bool has_left = slot.section != nullptr && slot.section->is_shipped();
  if (slot.makes_request_id && has_left) write->set_request_id(request_id_of(call));
  return write;
}

}  // namespace

std::string_view FlatCalls::read_call_in(const FlatSlot& slot, net::FlatCall& call) const {
  const std::string_view bytes = slot.section != nullptr ? slot.section->calls.bytes : unlaunched_;
  net::CallReader reader(bytes.substr(slot.offset));
  RT_CHECK(reader.next(call));
  return reader.last();
}

PendingCall& FlatCalls::inflate(FlatSlot& slot) {
  net::FlatCall call;
  read_call_in(slot, call);
  Section* section = slot.section;
  const walk::Heading heading = slot.heading;
  FlatNote note{.started_at = section != nullptr ? section->to.at : engine_.clock_.now()};
  if (slot.has_waited) note = engine_.pending_calls_.note_of(slot);
  if (slot.is_polled) {
    note.should_give_up =
        std::exchange(engine_.pending_calls_.note_of(slot).should_give_up, nullptr);
  }
  PendingCall& pending = engine_.pending_calls_.inflate(slot, object_of(call, slot, note));
  pending.started_at = note.started_at;
  pending.deadline = pending.started_at + pending.timeout;
  if (section == nullptr) {
    RT_REACHED("client: a flat call became an object before it left");
    return pending;
  }
  pending.kind = heading;
  pending.name_as(call.call, note.refusals);
  pending.refusals = note.refusals;
  pending.overloaded = note.refusals > 0;
  if (call.is_write()) pending.nonce = call.nonce;
  if (section->is_holding) {
    RT_REACHED("client: a flat call became an object as it waited");
    // Its ticket is still good.
    pending.queued = true;
    engine_.pending_calls_.set_timer(pending, pending.deadline);
  } else {
    RT_REACHED("client: a flat call became an object after it had left");
    resume_attempt(pending, *section, call);
  }
  sections_.note_ended(*section, 1);
  return pending;
}

// Leaves the call as Engine::attempt and Engine::may_ship would have left it.
void FlatCalls::resume_attempt(PendingCall& pending, const Section& section,
                               const net::FlatCall& call) {
  pending.awaited_since = section.to.at;
  pending.attempt_timeout = section.attempt_timeout;
  engine_.pending_calls_.set_timer(
      pending, std::min(section.to.at + section.attempt_timeout, pending.deadline));
  if (section.checked != nullptr) return;
  pending.sent_to = section.to;
  pending.sent_to->is_write = call.is_write();
  if (!call.is_write()) return;
  if (call.caller_id.empty()) Sessions::adopt(pending.write, section.first_number, call.sequence);
  pending.write.note_sent(section.to.group, {pending.attempt, section.to.link});
}

void FlatCalls::for_each_slot_in(Section& section, absl::FunctionRef<void(FlatSlot&)> use) {
  section.open++;
  net::FlatCall call;
  for (net::CallReader reader(section.calls.bytes); reader.next(call);) {
    FlatSlot* slot = engine_.pending_calls_.find_flat(call.call);
    if (slot != nullptr && slot->section == &section) use(*slot);
  }
  sections_.note_ended(section, 1);
}

void FlatCalls::inflate_all_in(Section& section) {
  for_each_slot_in(section, [this](FlatSlot& slot) { inflate(slot); });
}

void FlatCalls::inflate_if(absl::FunctionRef<bool(const PendingCall::Destination&)> is_concerned) {
  for (Section* section : sections_.all_open()) {
    if (!section->is_holding && is_concerned(section->to)) inflate_all_in(*section);
  }
}

void FlatCalls::run_timers(Instant now) {
  for (Section* section : sections_.take_due(now)) {
    if (section->is_holding) {
      end_long_waits(*section, now);
    } else if (section->is_shipped() && now >= section->to.at + section->attempt_timeout) {
      extend_or_inflate(*section, now);
    } else {
      inflate_all_in(*section);
    }
  }
}

// Calls that are only slow stay flat, or a queue would make its own calls dearer.
void FlatCalls::extend_or_inflate(Section& section, Instant now) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  PendingCall::Destination& to = section.to;
  std::array<std::optional<Duration>, 2> extensions;
  for_each_slot_in(section, [&](FlatSlot& slot) {
    to.is_write = slot.heading == walk::Heading::kWrite;
    std::optional<Duration>& extension = extensions[to.is_write ? 1 : 0];
    if (!extension) extension = engine_.extension_for(to, to.at, section.attempt_timeout);
    const Instant end =
        end_of_flat_life(slot, slot.has_waited ? pending_calls.note_of(slot).started_at : to.at);
    if (*extension <= 0ns || now >= end) return void(inflate(slot));
    RT_REACHED("client: a flat call was given more time");
    sections_.set_timer(section, std::min({section.due, now + *extension, end}));
  });
}

bool FlatCalls::take_answers(std::string_view fields) {
  net::FlatAnswer answer;
  bool are_whole = true;
  bool has_any = false;
  const bool has_headers =
      net::for_each_answer_section(fields, [&](const net::AnswerSection& section) {
        net::AnswerReader reader(section.answers);
        while (reader.next(answer)) engine_.pending_calls_.prefetch_flat(answer.call);
        are_whole &= reader.rest().empty();
        has_any = true;
      });
  are_whole &= has_headers;
  if (!has_any) return are_whole;
  // Once for all the callbacks. What runs between them takes no lock.
  const net::Idle idle;
  const CallbackRun callbacks;
  Run run;
  net::for_each_answer_section(fields, [&](const net::AnswerSection& section) {
    for (net::AnswerReader reader(section.answers); reader.next(answer);) {
      take_answer(section.header, answer, run);
    }
  });
  settle(run);
  return are_whole;
}

void FlatCalls::read_mirrors(walk::CheckedRead& checked) {
  Section& section = *static_cast<Section*>(checked.flat_reads);
  walk::Walker& walker = engine_.walker_;
  const net::AnswerHeader header{.era = engine_.transport_.era()};
  const net::Idle idle;
  const CallbackRun callbacks;
  Run run;
  net::FlatCall read;
  net::FlatAnswer answer;
  for (net::CallReader reader(section.calls.bytes); reader.next(read);) {
    FlatSlot* slot = engine_.pending_calls_.find_flat(read.call);
    if (slot != nullptr && checked.status != pb::Reply::UNAVAILABLE &&
        walker.mirror_reader().answer(checked, read, answer)) {
      take_answer(header, answer, run);
      continue;
    }
    RT_REACHED("client: a flat read that had waited for checks went on as a continuation");
    const net::Busy busy;
    if (slot != nullptr) inflate(*slot);
    walk::inflate({.header = section.calls.header}, read, checked.continuation);
    checked.continuation.clear_path();
    checked.continuation.clear_demand();
    walker.run_checked(checked);
    checked.continuation.Clear();
  }
  settle(run);
  sections_.note_ended(section, 1);
}

void FlatCalls::take_answer(const net::AnswerHeader& header, const net::FlatAnswer& answer,
                            Run& run) {
  FlatSlot* slot = engine_.pending_calls_.find_flat(answer.call);
  const bool is_result = answer.status == pb::Reply::DONE || answer.status == pb::Reply::NO;
  if (slot == nullptr || !is_result || header.era < engine_.transport_.era() ||
      (slot->has_waited && slot->section->is_holding)) [[unlikely]] {
    if (slot != nullptr && answer.status == pb::Reply::OVERLOADED && may_repeat(*slot)) {
      join(run, *slot, /*is_refusal=*/true);
      return repeat(*slot);
    }
    settle(run);
    return take_as_reply(header, answer);
  }
  join(run, *slot, /*is_refusal=*/false);
  run.is_congested |= header.congested != 0;
  if (slot->has_waited) {
    const Instant started_at = engine_.pending_calls_.note_of(*slot).started_at;
    engine_.report_.note_results(slot->heading, engine_.time_of_ending() - started_at, 1);
  } else {
    run.timed[raw(slot->heading)]++;
  }
  engine_.callback_guard_.run([&] {
    // The callback may start calls, which moves the slots.
    const FlatSlot ended = engine_.pending_calls_.remove(*slot);
    ended.done(result_of(ended, answer));
  });
}

bool FlatCalls::take_refusal(FlatSlot& slot) {
  if (!may_repeat(slot)) return false;
  Run run;
  join(run, slot, /*is_refusal=*/true);
  repeat(slot);
  settle(run);
  return true;
}

void FlatCalls::join(Run& run, const FlatSlot& slot, bool is_refusal) {
  if (slot.section != run.section || is_refusal != run.are_refusals) {
    settle(run);
    run.section = slot.section;
    run.are_refusals = run.is_congested = is_refusal;
    prefetch<sizeof(Section)>(run.section);
  }
  (slot.heading == walk::Heading::kWrite ? run.writes : run.reads)++;
}

Result FlatCalls::result_of(const FlatSlot& slot, const net::FlatAnswer& answer) {
  Result result;
  if (answer.status == pb::Reply::NO) result.outcome = Outcome::kNo;
  if (slot.heading == walk::Heading::kScan) {
    RowUnpacker::append(answer.value.value_or(""), tree::kAllRows, result.rows);
    return result;
  }
  if (answer.value) result.value.emplace(*answer.value);
  result.count = answer.stamp;
  if (answer.hold.expiry_ms != tree::kNoExpiry) {
    result.expires_at = expires_at(answer.hold.expiry_ms);
    result.ttl = engine_.time_left(answer.hold, slot.section->to.at);
  }
  if (slot.makes_request_id) {
    net::FlatCall call;
    read_call_in(slot, call);
    result.request_id = request_id_of(call);
  }
  return result;
}

void FlatCalls::settle(Run& run) {
  if (run.section == nullptr) return;
  const auto [section, are_refusals, is_congested, reads, writes, timed] = std::exchange(run, {});
  const Duration took = engine_.time_of_ending() - section->to.at;
  for (size_t heading = 0; heading < timed.size(); heading++) {
    engine_.report_.note_results(static_cast<walk::Heading>(heading), took, timed[heading]);
  }
  if (section->is_shipped()) {
    PendingCall::Destination to = section->to;
    to.is_write = reads == 0;
    const pb::Reply::Status status = are_refusals ? pb::Reply::OVERLOADED : pb::Reply::DONE;
    const bool is_marked = engine_.note_answer(to, to.at, status) || is_congested;
    for (const auto& [is_write, count] : {std::pair(false, reads), std::pair(true, writes)}) {
      if (count == 0) continue;
      if (!are_refusals) section->window_of(is_write)->served_at = engine_.heard_at_;
      engine_.windows_.leave_answered(*section->window_of(is_write), to.at, is_marked,
                                      engine_.heard_at_, count);
    }
  }
  sections_.note_ended(*section, reads + writes);
}

void FlatCalls::take_as_reply(const net::AnswerHeader& header, const net::FlatAnswer& answer) {
  const net::Busy busy;
  walk::inflate(header, answer, reply_);
  if (FlatSlot* slot = engine_.pending_calls_.find_flat(answer.call)) inflate(*slot);
  const PendingCall* pending = engine_.pending_calls_.find_on_wire(answer.call);
  if (pending != nullptr && pending->kind == walk::Heading::kScan &&
      answer.status <= pb::Reply::NO) {
    if (pending->attempt_of(answer.call) < pending->whole_from) return;
    pb::Continuation& scan = engine_.continuation_;
    scan.Clear();
    pending->call->describe(scan);
    pb::Chunk& chunk = *reply_.mutable_chunk();
    chunk.set_low(scan.before() ? scan.scan().bound() : scan.key());
    chunk.set_high(scan.before() ? scan.key() : scan.scan().bound());
    chunk.mutable_rows()->swap(*reply_.mutable_value());
  }
  engine_.deliver(reply_);
}

}  // namespace roamtree::client
