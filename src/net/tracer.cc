#include "net/tracer.h"

#include <algorithm>

#include "net/answer_section.h"
#include "net/fields.h"

namespace roamtree::net {
namespace {

// A trace that has not moved for this long has lost its call or its answer.
constexpr Duration kTraceLife = 10s;

// A packet's fields were written over several turns, and have mostly left the cache. Each one's
// length leads to the next, so a walk would wait for them one at a time (journal/cost-of-links.md).
[[gnu::always_inline]] inline void prefetch_fields(std::string_view fields) {
  constexpr size_t kLineBytes = 64;
  // More would push the first lines out again.
  constexpr size_t kMostBytes = 256 << 10;
  const size_t bytes = std::min(fields.size(), kMostBytes);
  for (size_t at = 0; at < bytes; at += kLineBytes) __builtin_prefetch(&fields[at]);
}

// The number of the call in an encoded continuation or reply.
uint64_t call_named_in(std::string_view message) {
  static_assert(int{pb::Continuation::kCallFieldNumber} == int{pb::Reply::kCallFieldNumber});
  for (FieldReader field(message); field.next();) {
    if (field.tag() == varint_tag(pb::Reply::kCallFieldNumber)) return field.value();
  }
  return 0;
}

Waits waits_in(const pb::CallWaits& trace) {
  Waits waits{};
  for (int wait = 0; wait < std::min<int>(trace.microseconds_size(), waits.size()); wait++) {
    waits[wait] = std::chrono::microseconds(trace.microseconds(wait));
  }
  return waits;
}

}  // namespace

uint32_t Tracer::pick_among(uint32_t count) {
  const uint32_t picked = std::min(to_pass_, count);
  to_pass_ = picked == count ? to_pass_ - count
                             : kAttemptsPerTrace - 1 - (count - 1 - picked) % kAttemptsPerTrace;
  return picked;
}

void Tracer::begin(uint64_t call, bool is_write, Instant began) {
  const Instant now = clock_.now();
  Trace* trace = add(call, now);
  if (trace == nullptr) return;
  *trace = {.stage = Stage::kClient, .since = began, .is_write = is_write};
  turn_to(Stage::kClientPacket, *trace, now);
}

void Tracer::sample(CallHeader& header, std::string_view calls, uint32_t count, Instant began) {
  const uint32_t picked = pick_among(count);
  if (picked == count) [[likely]] {
    return;
  }
  CallReader reader(calls);
  FlatCall call;
  for (uint32_t index = 0; index <= picked; index++) {
    if (!reader.next(call)) return;
  }
  header.trace = 1;
  begin(call.call, call.is_write(), began);
}

Tracer::Trace* Tracer::add(uint64_t call, Instant now) {
  if (now >= drop_lost_at_) {
    drop_lost_at_ = now + kTraceLife;
    absl::erase_if(traces_, [&](const auto& kept) { return now - kept.second.since > kTraceLife; });
  }
  if (traces_.size() >= kMostTraces) return nullptr;
  count_++;
  return &traces_[call];
}

void Tracer::note_if_traced(uint64_t call, Stage stage) {
  const auto found = traces_.find(call);
  if (found != traces_.end() && !found->second.is_away())
    turn_to(stage, found->second, clock_.now());
}

void Tracer::turn_to(Stage next, Trace& trace, Instant now) {
  const Duration took = std::max(now - trace.since, Duration{});
  trace.waits.of(trace.stage) += took;
  totals_.of(trace.stage) += took;
  trace.stage = next;
  trace.since = now;
}

void Tracer::receive(const pb::CallWaits& arrived, Instant now) {
  const Waits waits = waits_in(arrived);
  const auto found = traces_.find(arrived.call());
  if (found == traces_.end()) {
    Trace* trace = is_client_ ? nullptr : add(arrived.call(), now);
    if (trace != nullptr) *trace = {.waits = waits, .since = now};
    return;
  }
  Trace& trace = found->second;
  if (!trace.is_away()) return;
  // What others have accounted for since it left was not spent on the link.
  trace.since += std::max(waits.total() - trace.waits.total(), Duration{});
  trace.waits = waits;
  turn_to(Stage::kReturn, trace, now);
  if (!is_client_) return;
  if (finished_.size() == kMostTraces) finished_.pop_front();
  finished_.push_back({arrived.call(), trace.is_write, trace.waits});
  traces_.erase(found);
}

void Tracer::attach(std::string_view fields, pb::Packet& packet, Instant now) {
  if (traces_.empty()) return;
  attach_to_fields(fields, packet, now);
  for (const pb::ProvisionalReplies& provisional : packet.provisional()) {
    attach_to_fields(provisional.replies(), packet, now);
  }
}

void Tracer::attach_to_fields(std::string_view fields, pb::Packet& packet, Instant now) {
  CallSection section;
  AnswerHeader header;
  prefetch_fields(fields);
  for (FieldReader field(fields); field.next();) {
    if (field.tag() == bytes_tag(pb::Packet::kCallSectionsFieldNumber)) {
      if (!read_section(field.bytes(), section) || section.header.trace == 0) continue;
      FlatCall call;
      for (CallReader calls(section.calls); calls.next(call);) send(call.call, false, packet, now);
    } else if (field.tag() == bytes_tag(pb::Packet::kAnswerSectionsFieldNumber)) {
      std::string_view bytes = field.bytes();
      if (!take_flat(bytes, header) || header.trace == 0) continue;
      FlatAnswer answer;
      for (AnswerReader answers(bytes); answers.next(answer);) send(answer.call, true, packet, now);
    } else if (field.tag() == bytes_tag(pb::Packet::kContinuationsFieldNumber)) {
      send(call_named_in(field.bytes()), false, packet, now);
    } else if (field.tag() == bytes_tag(pb::Packet::kRepliesFieldNumber)) {
      send(call_named_in(field.bytes()), true, packet, now);
    }
  }
}

void Tracer::send(uint64_t call, bool is_answer, pb::Packet& packet, Instant now) {
  const auto found = traces_.find(call);
  if (found == traces_.end()) return;
  Trace& trace = found->second;
  if (!trace.is_away()) {
    if (trace.stage == Stage::kTurn)
      trace.stage = is_answer ? Stage::kAnswerPacket : Stage::kForward;
    turn_to(is_client_ ? Stage::kClientLink : Stage::kServerLink, trace, now);
    pb::CallWaits& leaving = *packet.add_traces();
    leaving.set_call(call);
    for (const Duration wait : trace.waits) {
      leaving.add_microseconds(std::min<int64_t>(wait / 1us, UINT32_MAX));
    }
  }
  if (is_answer) traces_.erase(found);
}

}  // namespace roamtree::net
