#include "walk/flat_calls.h"

#include <algorithm>

namespace roamtree::walk {
namespace {

using net::CallHeader;
using net::FlatCall;

void inflate_write(const CallHeader& header, const FlatCall& call, pb::Write& write) {
  write.set_kind(call.write_kind());
  write.mutable_value()->assign(call.value);
  if (call.if_value) write.mutable_if_value()->assign(*call.if_value);
  write.set_ttl_ms(call.ttl_ms);
  write.set_if_present(call.if_present);
  write.set_return_previous(call.return_previous);
  write.set_nonce(call.nonce);
  if (!call.caller_id.empty()) {
    write.mutable_caller_id()->assign(call.caller_id);
  } else if (header.has_session != 0) {
    pb::SessionId& id = *write.mutable_session_id();
    id.set_session(header.session);
    id.set_sequence(call.sequence);
    id.set_acknowledged(header.acknowledged);
    id.set_created_ms(call.created_ms);
  }
}

bool flatten_write(const pb::Write& write, CallHeader& header, FlatCall& call) {
  if (write.kind() < pb::Write::PUT || write.kind() > pb::Write::DELETE || write.has_leaf() ||
      write.fence() != 0 || write.if_value().size() > FlatCall::kMostSize) {
    return false;
  }
  call.kind = FlatCall::kind_of(write.kind());
  call.value = write.value();
  if (write.has_if_value()) call.if_value = write.if_value();
  call.ttl_ms = write.ttl_ms();
  call.if_present = write.if_present();
  call.return_previous = write.return_previous();
  call.nonce = write.nonce();
  call.caller_id = write.caller_id();
  const pb::SessionId& id = write.session_id();
  header.has_session = write.has_session_id() ? 1 : 0;
  header.session = id.session();
  header.acknowledged = id.acknowledged();
  call.sequence = id.sequence();
  call.created_ms = id.created_ms();
  return write.has_session_id() || call.caller_id.size() == FlatCall::kCallerIdBytes;
}

uint16_t clamped_to_16_bits(uint32_t number) {
  return static_cast<uint16_t>(std::min<uint32_t>(number, UINT16_MAX));
}

}  // namespace

void inflate(const net::CallSection& section, const FlatCall& call,
             pb::Continuation& continuation) {
  const CallHeader& header = section.header;
  continuation.Clear();
  continuation.set_call(call.call);
  continuation.mutable_key()->assign(call.key);
  continuation.set_before(call.position().before);
  if (call.is_write()) inflate_write(header, call, *continuation.mutable_write());
  if (call.is_scan()) {
    continuation.mutable_scan()->mutable_bound()->assign(call.bound());
    continuation.mutable_scan()->set_limit(call.limit);
  }
  continuation.set_group(raw(header.group));
  continuation.set_epoch(header.epoch);
  continuation.set_era(raw(header.era));
  continuation.set_policy(header.policy);
  continuation.set_timeout_ms(header.timeout_ms);
  continuation.set_age_ms(header.age_ms);
  continuation.set_demand(0);
  continuation.set_owner(header.owner);
  if (header.owner != 0) continuation.set_priority(section.owners_priority);
  if (header.way == CallHeader::Way::kToRelay) continuation.set_relay_to(raw(header.peer));
  continuation.set_relayed(section.is_relayed());
  if (section.is_relayed()) continuation.add_path(raw(header.peer));
  continuation.add_path(raw(section.sender));
}

void inflate(const net::AnswerHeader& header, const net::FlatAnswer& answer, pb::Reply& reply) {
  reply.Clear();
  reply.set_call(answer.call);
  reply.set_status(answer.status);
  if (answer.value) reply.mutable_value()->assign(*answer.value);
  reply.set_expiry_ms(answer.hold.expiry_ms);
  reply.set_rows_time_ms(answer.hold.rows_time_ms);
  reply.set_earlier_rows_time_ms(answer.hold.earlier_rows_time_ms);
  reply.set_shifted_ms(answer.hold.shifted_ms);
  reply.set_era(raw(header.era));
  reply.set_congested(header.congested != 0);
}

bool flatten(const pb::Continuation& continuation, CallHeader& header, FlatCall& call) {
  if (is_in_top(continuation) || continuation.has_trace() || continuation.detoured() ||
      continuation.relayed() || !continuation.path().empty()) {
    return false;
  }
  const PeerId home{continuation.relay_to()};
  header = {.peer = home,
            .epoch = continuation.epoch(),
            .group = GroupId{continuation.group()},
            .era = Era{continuation.era()},
            .timeout_ms = clamped_to_16_bits(continuation.timeout_ms()),
            .age_ms = clamped_to_16_bits(continuation.age_ms()),
            .demand = clamped_to_16_bits(continuation.has_demand() ? continuation.demand() : 1),
            .way = home == kNobody ? CallHeader::Way::kDirect : CallHeader::Way::kToRelay,
            .policy = static_cast<uint8_t>(continuation.policy())};
  call = {.call = continuation.call(), .key = continuation.key()};
  if (continuation.has_scan()) {
    const pb::Scan& scan = continuation.scan();
    if (scan.limit() > FlatCall::kMostSize || scan.sent_bytes() != 0) return false;
    call.kind = continuation.before() ? FlatCall::Kind::kReverseScan : FlatCall::Kind::kScan;
    call.value = scan.bound();
    call.limit = static_cast<uint16_t>(scan.limit());
  } else if (continuation.before() ||
             !(continuation.has_write() ? flatten_write(continuation.write(), header, call)
                                        : is_lookup(continuation))) {
    return false;
  }
  return call.key.size() <= FlatCall::kMostSize && call.value.size() <= FlatCall::kMostSize;
}

}  // namespace roamtree::walk
