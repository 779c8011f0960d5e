#include "net/encoder.h"

#include "net/fields.h"

namespace roamtree::net {
namespace {

uint8_t* put_bytes(uint8_t* to, int number, std::string_view bytes) {
  to = begin_field(to, number, bytes.size());
  std::memcpy(to, bytes.data(), bytes.size());
  return to + bytes.size();
}

uint8_t* put_path(uint8_t* to, int number, const google::protobuf::RepeatedField<uint64_t>& path) {
  if (path.empty()) return to;
  to = begin_field(to, number, path.size() * sizeof(uint64_t));
  for (const uint64_t id : path) to = Wire::WriteFixed64NoTagToArray(id, to);
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::SessionId& id) {
  if (id.session() != 0)
    to = Wire::WriteFixed64ToArray(pb::SessionId::kSessionFieldNumber, id.session(), to);
  if (id.sequence() != 0)
    to = Wire::WriteUInt64ToArray(pb::SessionId::kSequenceFieldNumber, id.sequence(), to);
  if (id.acknowledged() != 0)
    to = Wire::WriteUInt64ToArray(pb::SessionId::kAcknowledgedFieldNumber, id.acknowledged(), to);
  if (id.created_ms() != 0)
    to = Wire::WriteUInt64ToArray(pb::SessionId::kCreatedMsFieldNumber, id.created_ms(), to);
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::Write& write) {
  if (write.kind() != 0)
    to = Wire::WriteUInt64ToArray(pb::Write::kKindFieldNumber, write.kind(), to);
  if (!write.value().empty()) to = put_bytes(to, pb::Write::kValueFieldNumber, write.value());
  if (write.has_if_value()) to = put_bytes(to, pb::Write::kIfValueFieldNumber, write.if_value());
  if (write.has_session_id())
    to = put_common_fields(
        begin_field(to, pb::Write::kSessionIdFieldNumber, write.session_id().GetCachedSize()),
        write.session_id());
  if (write.has_caller_id()) to = put_bytes(to, pb::Write::kCallerIdFieldNumber, write.caller_id());
  if (write.ttl_ms() != 0)
    to = Wire::WriteUInt64ToArray(pb::Write::kTtlMsFieldNumber, write.ttl_ms(), to);
  if (write.may_lose_unlogged())
    to = Wire::WriteBoolToArray(pb::Write::kMayLoseUnloggedFieldNumber, true, to);
  if (write.nonce() != 0)
    to = Wire::WriteFixed64ToArray(pb::Write::kNonceFieldNumber, write.nonce(), to);
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::Scan& scan) {
  if (!scan.bound().empty()) to = put_bytes(to, pb::Scan::kBoundFieldNumber, scan.bound());
  if (scan.limit() != 0)
    to = Wire::WriteUInt64ToArray(pb::Scan::kLimitFieldNumber, scan.limit(), to);
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::Continuation& continuation) {
  if (continuation.call() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kCallFieldNumber, continuation.call(), to);
  if (!continuation.key().empty())
    to = put_bytes(to, pb::Continuation::kKeyFieldNumber, continuation.key());
  if (continuation.before())
    to = Wire::WriteBoolToArray(pb::Continuation::kBeforeFieldNumber, true, to);
  if (continuation.has_write())
    to = put_common_fields(
        begin_field(to, pb::Continuation::kWriteFieldNumber, continuation.write().GetCachedSize()),
        continuation.write());
  if (continuation.has_scan())
    to = put_common_fields(
        begin_field(to, pb::Continuation::kScanFieldNumber, continuation.scan().GetCachedSize()),
        continuation.scan());
  if (continuation.group() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kGroupFieldNumber, continuation.group(), to);
  if (continuation.epoch() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kEpochFieldNumber, continuation.epoch(), to);
  if (continuation.policy() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kPolicyFieldNumber, continuation.policy(), to);
  if (continuation.timeout_ms() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kTimeoutMsFieldNumber,
                                  continuation.timeout_ms(), to);
  to = put_path(to, pb::Continuation::kPathFieldNumber, continuation.path());
  if (continuation.relay_to() != 0)
    to = Wire::WriteFixed64ToArray(pb::Continuation::kRelayToFieldNumber, continuation.relay_to(),
                                   to);
  if (continuation.relayed())
    to = Wire::WriteBoolToArray(pb::Continuation::kRelayedFieldNumber, true, to);
  if (continuation.has_demand())
    to = Wire::WriteUInt64ToArray(pb::Continuation::kDemandFieldNumber, continuation.demand(), to);
  if (continuation.era() != 0)
    to = Wire::WriteUInt64ToArray(pb::Continuation::kEraFieldNumber, continuation.era(), to);
  if (continuation.has_priority())
    to = Wire::WriteUInt64ToArray(pb::Continuation::kPriorityFieldNumber, continuation.priority(),
                                  to);
  if (continuation.owner() != 0)
    to = Wire::WriteFixed32ToArray(pb::Continuation::kOwnerFieldNumber, continuation.owner(), to);
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::Chunk& chunk) {
  if (!chunk.low().empty()) to = put_bytes(to, pb::Chunk::kLowFieldNumber, chunk.low());
  if (!chunk.high().empty()) to = put_bytes(to, pb::Chunk::kHighFieldNumber, chunk.high());
  if (!chunk.rows().empty()) to = put_bytes(to, pb::Chunk::kRowsFieldNumber, chunk.rows());
  return to;
}

uint8_t* put_common_fields(uint8_t* to, const pb::Reply& reply) {
  if (reply.call() != 0)
    to = Wire::WriteUInt64ToArray(pb::Reply::kCallFieldNumber, reply.call(), to);
  if (reply.status() != 0)
    to = Wire::WriteUInt64ToArray(pb::Reply::kStatusFieldNumber, reply.status(), to);
  if (reply.has_value()) to = put_bytes(to, pb::Reply::kValueFieldNumber, reply.value());
  if (reply.has_chunk())
    to = put_common_fields(
        begin_field(to, pb::Reply::kChunkFieldNumber, reply.chunk().GetCachedSize()),
        reply.chunk());
  to = put_path(to, pb::Reply::kPathFieldNumber, reply.path());
  if (reply.congested()) to = Wire::WriteBoolToArray(pb::Reply::kCongestedFieldNumber, true, to);
  if (reply.expiry_ms() != 0)
    to = Wire::WriteUInt64ToArray(pb::Reply::kExpiryMsFieldNumber, reply.expiry_ms(), to);
  if (reply.rows_time_ms() != 0)
    to = Wire::WriteUInt64ToArray(pb::Reply::kRowsTimeMsFieldNumber, reply.rows_time_ms(), to);
  if (reply.relayed()) to = Wire::WriteBoolToArray(pb::Reply::kRelayedFieldNumber, true, to);
  if (reply.era() != 0) to = Wire::WriteUInt64ToArray(pb::Reply::kEraFieldNumber, reply.era(), to);
  return to;
}

[[gnu::flatten]] void put_all_fields(uint8_t* to, const auto& message) {
  if (put_common_fields(to, message) != to + message.GetCachedSize())
    message.SerializeWithCachedSizesToArray(to);
}

}  // namespace

void encode(const pb::Continuation& continuation, uint8_t* to) { put_all_fields(to, continuation); }
void encode(const pb::Reply& reply, uint8_t* to) { put_all_fields(to, reply); }

}  // namespace roamtree::net
