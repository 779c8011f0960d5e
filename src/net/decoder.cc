#include "net/decoder.h"

#include <utility>

#include "net/fields.h"

namespace roamtree::net {
namespace {

// The parts of a longer continuation are not kept, or a short one would inherit their memory.
constexpr size_t kMostSpareBytes = 2 << 10;

bool merge_by_library(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFrom<google::protobuf::MessageLite::kMerge>(
      google::protobuf::StringPiece(bytes.data(), bytes.size()));
}

// std::string::assign allows for a source that overlaps the string, which takes longer.
void assign(std::string& text, std::string_view bytes) {
  text.clear();
  text.append(bytes);
}

}  // namespace

template <typename Message>
std::string_view Decoder::take_common_fields(std::string_view bytes, Message& message) {
  FieldReader field(bytes);
  while (field.next() && take(field, message)) {
  }
  return field.rest();
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field, pb::SessionId& id) {
  switch (field.tag()) {
    case fixed64_tag(pb::SessionId::kSessionFieldNumber):
      id.set_session(field.value());
      return true;
    case varint_tag(pb::SessionId::kSequenceFieldNumber):
      id.set_sequence(field.value());
      return true;
    case varint_tag(pb::SessionId::kAcknowledgedFieldNumber):
      id.set_acknowledged(field.value());
      return true;
    case varint_tag(pb::SessionId::kCreatedMsFieldNumber):
      id.set_created_ms(field.value());
      return true;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field, pb::Write& write) {
  switch (field.tag()) {
    case varint_tag(pb::Write::kKindFieldNumber):
      write.set_kind(static_cast<pb::Write::Kind>(field.value()));
      return true;
    case bytes_tag(pb::Write::kValueFieldNumber):
      assign(*write.mutable_value(), field.bytes());
      return true;
    case bytes_tag(pb::Write::kIfValueFieldNumber):
      assign(*write.mutable_if_value(), field.bytes());
      return true;
    case bytes_tag(pb::Write::kSessionIdFieldNumber):
      if (spare_session_id_ && !write.has_session_id()) {
        write.unsafe_arena_set_allocated_session_id(spare_session_id_.release());
      }
      return take_common_fields(field.bytes(), *write.mutable_session_id()).empty();
    case bytes_tag(pb::Write::kCallerIdFieldNumber):
      assign(*write.mutable_caller_id(), field.bytes());
      return true;
    case varint_tag(pb::Write::kTtlMsFieldNumber):
      write.set_ttl_ms(field.value());
      return true;
    case fixed64_tag(pb::Write::kNonceFieldNumber):
      write.set_nonce(field.value());
      return true;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field, pb::Scan& scan) {
  switch (field.tag()) {
    case bytes_tag(pb::Scan::kBoundFieldNumber):
      assign(*scan.mutable_bound(), field.bytes());
      return true;
    case varint_tag(pb::Scan::kLimitFieldNumber):
      scan.set_limit(field.value());
      return true;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field,
                                                 pb::Continuation& continuation) {
  switch (field.tag()) {
    case varint_tag(pb::Continuation::kCallFieldNumber):
      continuation.set_call(field.value());
      return true;
    case bytes_tag(pb::Continuation::kKeyFieldNumber):
      assign(*continuation.mutable_key(), field.bytes());
      return true;
    case varint_tag(pb::Continuation::kBeforeFieldNumber):
      continuation.set_before(field.value() != 0);
      return true;
    case bytes_tag(pb::Continuation::kWriteFieldNumber):
      if (spare_write_ && !continuation.has_write()) {
        continuation.unsafe_arena_set_allocated_write(spare_write_.release());
      }
      return take_common_fields(field.bytes(), *continuation.mutable_write()).empty();
    case bytes_tag(pb::Continuation::kScanFieldNumber):
      if (spare_scan_ && !continuation.has_scan()) {
        continuation.unsafe_arena_set_allocated_scan(spare_scan_.release());
      }
      return take_common_fields(field.bytes(), *continuation.mutable_scan()).empty();
    case varint_tag(pb::Continuation::kGroupFieldNumber):
      continuation.set_group(field.value());
      return true;
    case varint_tag(pb::Continuation::kEpochFieldNumber):
      continuation.set_epoch(field.value());
      return true;
    case varint_tag(pb::Continuation::kPolicyFieldNumber):
      continuation.set_policy(field.value());
      return true;
    case varint_tag(pb::Continuation::kTimeoutMsFieldNumber):
      continuation.set_timeout_ms(field.value());
      return true;
    case bytes_tag(pb::Continuation::kPathFieldNumber):
      return for_each_fixed64(field.bytes(), [&](uint64_t id) { continuation.add_path(id); });
    case fixed64_tag(pb::Continuation::kRelayToFieldNumber):
      continuation.set_relay_to(field.value());
      return true;
    case varint_tag(pb::Continuation::kRelayedFieldNumber):
      continuation.set_relayed(field.value() != 0);
      return true;
    case varint_tag(pb::Continuation::kDemandFieldNumber):
      continuation.set_demand(field.value());
      return true;
    case varint_tag(pb::Continuation::kAgeMsFieldNumber):
      continuation.set_age_ms(field.value());
      return true;
    case varint_tag(pb::Continuation::kEraFieldNumber):
      continuation.set_era(field.value());
      return true;
    case varint_tag(pb::Continuation::kPriorityFieldNumber):
      continuation.set_priority(field.value());
      return true;
    case fixed32_tag(pb::Continuation::kOwnerFieldNumber):
      continuation.set_owner(field.value());
      return true;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field, pb::Chunk& chunk) {
  switch (field.tag()) {
    case bytes_tag(pb::Chunk::kLowFieldNumber):
      assign(*chunk.mutable_low(), field.bytes());
      return true;
    case bytes_tag(pb::Chunk::kHighFieldNumber):
      assign(*chunk.mutable_high(), field.bytes());
      return true;
    case bytes_tag(pb::Chunk::kRowsFieldNumber):
      assign(*chunk.mutable_rows(), field.bytes());
      return true;
    default:
      return false;
  }
}

[[gnu::always_inline]] inline bool Decoder::take(const FieldReader& field, pb::Reply& reply) {
  switch (field.tag()) {
    case varint_tag(pb::Reply::kCallFieldNumber):
      reply.set_call(field.value());
      return true;
    case varint_tag(pb::Reply::kStatusFieldNumber):
      reply.set_status(static_cast<pb::Reply::Status>(field.value()));
      return true;
    case bytes_tag(pb::Reply::kValueFieldNumber):
      assign(*reply.mutable_value(), field.bytes());
      return true;
    case bytes_tag(pb::Reply::kChunkFieldNumber):
      return take_common_fields(field.bytes(), *reply.mutable_chunk()).empty();
    case varint_tag(pb::Reply::kCongestedFieldNumber):
      reply.set_congested(field.value() != 0);
      return true;
    case varint_tag(pb::Reply::kExpiryMsFieldNumber):
      reply.set_expiry_ms(field.value());
      return true;
    case varint_tag(pb::Reply::kRowsTimeMsFieldNumber):
      reply.set_rows_time_ms(field.value());
      return true;
    case varint_tag(pb::Reply::kRelayedFieldNumber):
      reply.set_relayed(field.value() != 0);
      return true;
    case varint_tag(pb::Reply::kEraFieldNumber):
      reply.set_era(field.value());
      return true;
    default:
      return false;
  }
}

void Decoder::keep_spares() {
  if (continuation_.has_scan()) {
    spare_scan_.reset(continuation_.unsafe_arena_release_scan());
    spare_scan_->Clear();
  } else if (continuation_.has_write()) {
    spare_write_.reset(continuation_.unsafe_arena_release_write());
    if (spare_write_->has_session_id()) {
      spare_session_id_.reset(spare_write_->unsafe_arena_release_session_id());
      spare_session_id_->Clear();
    }
    spare_write_->Clear();
  }
}

pb::Continuation* Decoder::decode_continuation(std::string_view bytes) {
  if (std::exchange(continuation_bytes_, bytes.size()) <= kMostSpareBytes) keep_spares();
  continuation_.Clear();
  const std::string_view rest = take_common_fields(bytes, continuation_);
  return rest.empty() || merge_by_library(rest, continuation_) ? &continuation_ : nullptr;
}

pb::Reply* Decoder::decode_reply(std::string_view bytes) {
  reply_.Clear();
  const std::string_view rest = take_common_fields(bytes, reply_);
  return rest.empty() || merge_by_library(rest, reply_) ? &reply_ : nullptr;
}

}  // namespace roamtree::net
