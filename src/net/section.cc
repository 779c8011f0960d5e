#include "net/section.h"

#include <array>
#include <cstddef>
#include <utility>

namespace roamtree::net {
namespace {

constexpr size_t kSessionlessHeaderBytes = offsetof(CallHeader, session);
static_assert(kSessionlessHeaderBytes == 40 && sizeof(CallHeader) == 64);
static_assert(sizeof(layout::CallHead) == 16);
static_assert(pb::Write::PUT == 0 && pb::Write::INSERT == 1 && pb::Write::DELETE == 2);

uint8_t flags_of_write(const FlatCall& call) {
  using Head = layout::CallHead;
  return (call.if_present ? Head::kIfPresent : 0) |
         (call.return_previous ? Head::kReturnPrevious : 0) |
         (call.if_value ? Head::kHasIfValue : 0) | (call.ttl_ms != 0 ? Head::kHasTtl : 0) |
         (call.caller_id.empty() ? 0 : Head::kHasCallerId);
}

char* put_view(char* to, std::string_view bytes) { return to + bytes.copy(to, bytes.size()); }

}  // namespace

bool read_section(std::string_view field, CallSection& section) {
  if (field.size() < kSessionlessHeaderBytes) return false;
  CallHeader& header = section.header = {};
  std::memcpy(static_cast<void*>(&header), field.data(), kSessionlessHeaderBytes);
  field.remove_prefix(kSessionlessHeaderBytes);
  if (header.has_session != 0 &&
      !(take_flat(field, header.session) && take_flat(field, header.acknowledged))) {
    return false;
  }
  if (header.way == CallHeader::Way::kForwarded &&
      !(take_flat(field, header.relay) && header.relay != kNobody)) {
    return false;
  }
  section.calls = field;
  return header.has_session <= 1 && header.way <= CallHeader::Way::kForwarded &&
         header.priority <= CallPriority::kHigh &&
         (header.way == CallHeader::Way::kDirect) == (header.peer == kNobody);
}

void take_as_sent_here(PeerId self, CallSection& section) {
  CallHeader& header = section.header;
  const PeerId relay = std::exchange(header.relay, kNobody);
  header.way = relay == self ? CallHeader::Way::kDirect : CallHeader::Way::kFromRelay;
  section.sender = relay == self ? std::exchange(header.peer, kNobody) : relay;
  section.was_forwarded = true;
}

void append_section(std::string& fields, const CallHeader& header, std::string_view calls) {
  const size_t header_bytes =
      header.has_session != 0 ? offsetof(CallHeader, relay) : kSessionlessHeaderBytes;
  const size_t relay_bytes = header.way == CallHeader::Way::kForwarded ? sizeof header.relay : 0;
  const FieldStart start(pb::Packet::kCallSectionsFieldNumber,
                         header_bytes + relay_bytes + calls.size());
  std::array<char, sizeof start + sizeof header> front;
  put_view(put_view(front.data(), bytes_of(start)), bytes_of(header));
  put_view(front.data() + sizeof start + header_bytes, bytes_of(header.relay));
  fields.append(front.data(), sizeof start + header_bytes + relay_bytes).append(calls);
}

void append_call(std::string& calls, const FlatCall& call) {
  const bool is_write = call.is_write();
  const std::string_view if_value = is_write ? call.if_value.value_or("") : "";
  RT_CHECK((call.key.size() | call.value.size() | if_value.size()) <= FlatCall::kMostSize);
  const layout::CallHead head{
      .call = call.call,
      .kind = call.kind,
      .flags = is_write ? flags_of_write(call) : uint8_t{0},
      .key_size = static_cast<uint16_t>(call.key.size()),
      .value_size = static_cast<uint16_t>(call.value.size()),
      .extra = is_write ? static_cast<uint16_t>(if_value.size()) : call.limit};
  calls.append(bytes_of(head)).append(call.key);
  if (!call.value.empty()) calls.append(call.value);
  if (!is_write) return;
  if (!if_value.empty()) calls.append(if_value);
  std::array<char, 4 * sizeof(uint64_t)> tail;
  char* to = tail.data();
  if (call.ttl_ms != 0) to = put_view(to, bytes_of(call.ttl_ms));
  to = put_view(to, bytes_of(call.nonce));
  if (call.caller_id.empty()) {
    to = put_view(put_view(to, bytes_of(call.sequence)), bytes_of(call.created_ms));
  } else {
    RT_CHECK(call.caller_id.size() == FlatCall::kCallerIdBytes);
    to = put_view(to, call.caller_id);
  }
  calls.append(tail.data(), to - tail.data());
}

void append_renamed(std::string& calls, std::string_view bytes, const FlatCall& call) {
  calls.append(bytes);
  char* const end = calls.data() + calls.size();
  put_view(end - bytes.size(), bytes_of(call.call));
  if (!call.is_write()) return;
  char* const id =
      put_view(end - FlatCall::kCallerIdBytes - sizeof call.nonce, bytes_of(call.nonce));
  if (call.caller_id.empty()) {
    put_view(put_view(id, bytes_of(call.sequence)), bytes_of(call.created_ms));
  } else {
    put_view(id, call.caller_id);
  }
}

}  // namespace roamtree::net
