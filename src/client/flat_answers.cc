// How flat calls end, or become objects. flat_calls.cc has how they start and leave.
#include "client/flat_calls.h"

#include <algorithm>
#include <cstring>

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

std::unique_ptr<Call> object_of(const net::FlatCall& call, FlatSlot& slot) {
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
                       .return_previous = call.return_previous};
  if (call.ttl_ms != 0) options.ttl = std::chrono::milliseconds(call.ttl_ms);
  if (!call.caller_id.empty() && !slot.makes_request_id) options.request_id = request_id_of(call);
  std::unique_ptr<Call> write = write_call(call.write_kind(), std::move(key), std::move(value),
                                           std::move(options), std::move(slot.done));
  if (slot.makes_request_id && slot.section != nullptr) write->set_request_id(request_id_of(call));
  return write;
}

}  // namespace

net::FlatCall FlatCalls::call_in(const FlatSlot& slot) const {
  const std::string_view bytes = slot.section != nullptr ? slot.section->calls.bytes : unlaunched_;
  net::FlatCall call;
  RT_CHECK(net::CallReader(bytes.substr(slot.offset)).next(call));
  return call;
}

PendingCall& FlatCalls::inflate(FlatSlot& slot) {
  const net::FlatCall call = call_in(slot);
  Section* section = slot.section;
  const walk::Heading heading = slot.heading;
  PendingCall& pending = engine_.pending_calls_.inflate(slot, object_of(call, slot));
  pending.started_at = section != nullptr ? section->to.at : engine_.clock_.now();
  pending.deadline = pending.started_at + pending.timeout;
  if (section == nullptr) {
    RT_REACHED("client: a flat call became an object before it left");
    return pending;
  }
  RT_REACHED("client: a flat call became an object after it had left");
  pending.kind = heading;
  resume_attempt(pending, *section, call);
  sections_.note_ended(*section, 1);
  return pending;
}

// Leaves the call as Engine::attempt and Engine::may_ship would have left it.
void FlatCalls::resume_attempt(PendingCall& pending, const Section& section,
                               const net::FlatCall& call) {
  pending.name_by(section.drawn);
  pending.first_attempt = ++pending.attempt;
  pending.awaited_since = section.to.at;
  pending.attempt_timeout = section.attempt_timeout;
  engine_.pending_calls_.set_timer(
      pending, std::min(section.to.at + section.attempt_timeout, pending.deadline));
  if (section.checked != nullptr) return;
  pending.sent_to = section.to;
  pending.sent_to->is_write = call.is_write();
  if (!call.is_write()) return;
  pending.nonce = call.nonce;
  if (call.caller_id.empty()) Sessions::adopt(pending.write, section.first_number, call.sequence);
  pending.write.note_sent(section.to.group, {pending.attempt, section.to.link});
}

void FlatCalls::inflate_all_in(Section& section) {
  section.open++;
  net::FlatCall call;
  for (net::CallReader reader(section.calls.bytes); reader.next(call);) {
    if (FlatSlot* slot = engine_.pending_calls_.find_flat(call.call)) inflate(*slot);
  }
  sections_.note_ended(section, 1);
}

void FlatCalls::inflate_if(absl::FunctionRef<bool(const PendingCall::Destination&)> is_concerned) {
  for (Section* section : sections_.all_open()) {
    if (is_concerned(section->to)) inflate_all_in(*section);
  }
}

void FlatCalls::inflate_due(Instant now) {
  for (Section* section : sections_.take_due(now)) inflate_all_in(*section);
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
  if (slot == nullptr || !is_result || header.era < engine_.transport_.era()) [[unlikely]] {
    settle(run);
    return take_as_reply(header, answer);
  }
  if (slot->section != run.section) {
    settle(run);
    run.section = slot->section;
  }
  run.is_congested |= header.congested != 0;
  run.counts[raw(slot->heading)]++;
  engine_.callback_guard_.run([&] {
    // The callback may start calls, which moves the slots.
    const FlatSlot ended = engine_.pending_calls_.remove(*slot);
    ended.done(result_of(ended, answer));
  });
}

Result FlatCalls::result_of(const FlatSlot& slot, const net::FlatAnswer& answer) {
  Result result;
  if (answer.status == pb::Reply::NO) result.outcome = Outcome::kNo;
  if (slot.heading == walk::Heading::kScan) {
    RowUnpacker::append(answer.value.value_or(""), tree::kAllRows, result.rows);
    return result;
  }
  if (answer.value) result.value.emplace(*answer.value);
  if (answer.hold.expiry_ms != tree::kNoExpiry) {
    result.expires_at = expires_at(answer.hold.expiry_ms);
    result.ttl = engine_.time_left(answer.hold, slot.section->to.at);
  }
  if (slot.makes_request_id) result.request_id = request_id_of(call_in(slot));
  return result;
}

void FlatCalls::settle(Run& run) {
  if (run.section == nullptr) return;
  const auto [section, is_congested, counts] = std::exchange(run, {});
  const Duration took = engine_.time_of_ending() - section->to.at;
  for (size_t heading = 0; heading < counts.size(); heading++) {
    engine_.report_.note_results(static_cast<walk::Heading>(heading), took, counts[heading]);
  }
  const uint32_t writes = counts[raw(walk::Heading::kWrite)];
  const uint32_t reads = counts[raw(walk::Heading::kLookup)] + counts[raw(walk::Heading::kScan)];
  PendingCall::Destination to = section->to;
  for (const auto& [is_write, count] : {std::pair(false, reads), std::pair(true, writes)}) {
    if (count == 0 || section->checked != nullptr) continue;
    to.is_write = is_write;
    const bool is_marked = engine_.note_answer(to, to.at, pb::Reply::DONE) || is_congested;
    engine_.windows_.leave_answered({to.group, is_write}, to.at, is_marked, engine_.heard_at_,
                                    count);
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
