// Sections: runs of calls for one group, laid out flat (docs/formats/wire.md).
//
// A lookup, a scan or a write on one key travels as a few bytes in a section. All that calls have
// in common is said once, in the section's header, and is dealt with once. A server reads the calls
// in place, and a relay copies them as they are.
//
// A flat call is only another spelling of a continuation. A server that cannot finish one as it is
// *inflates* it (walk/flat_calls.h) and goes on as with any continuation. So a flat call gets
// either a flat answer (answer_section.h) or ordinary replies, and is never sent back to be made
// again.
//
// A section is one field of a packet. The readers are safe on any bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/era.h"
#include "base/ids.h"
#include "base/keys.h"
#include "net/flat_bytes.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// A section with more is malformed, since it is admitted as a whole. The transport divides such.
inline constexpr uint32_t kMostCallsInSection = 1024;

// What a caller says of its calls' importance. An overloaded server refuses the lowest first.
enum class CallPriority : uint8_t { kNormal, kLow, kHigh };

// The fields mean what those of a pb::Continuation do. On the wire it is these very bytes.
struct CallHeader {
  enum class Way : uint8_t { kDirect, kToRelay, kFromRelay, kForwarded };
  // A longer timeout or age is stated as this.
  static constexpr uint16_t kLongestMs = UINT16_MAX;

  // To a relay, the home. From a relay, or if forwarded, the caller. Otherwise nobody.
  PeerId peer = kNobody;
  // The least of the calls' routes.
  uint64_t epoch = 0;
  GroupId group{};
  Era era{};
  // Only a server may state one.
  uint32_t owner = 0;
  uint16_t timeout_ms = 0;
  // Every call began at least this long ago.
  uint16_t age_ms = 0;
  // For all the calls together.
  uint16_t demand = 0;
  // Not zero if one of the calls may be traced (tracer.h). The answers repeat it.
  uint16_t trace = 0;
  Way way = Way::kDirect;
  uint8_t policy = 0;
  CallPriority priority = CallPriority::kNormal;
  // Zero or one. The next two are on the wire only if it is set, as it must be for a write that has
  // no caller's ID.
  uint8_t has_session = 0;
  uint64_t session = 0;
  uint64_t acknowledged = 0;
  // Only in a section that is forwarded (home/forwarder.h): the first server that its calls came
  // to, by which their answers go back.
  PeerId relay = kNobody;

  bool operator==(const CallHeader&) const = default;
};

// One call. It owns none of its bytes.
struct FlatCall {
  enum class Kind : uint8_t { kLookup, kScan, kReverseScan, kPut, kInsert, kDelete };
  static constexpr size_t kCallerIdBytes = 16;
  // The most that a key, a bound, a value or a limit can be in this layout.
  static constexpr size_t kMostSize = UINT16_MAX;

  uint64_t call = 0;
  Kind kind = Kind::kLookup;
  bool if_present = false;
  bool return_previous = false;
  // For a scan, zero for all rows. For a lookup, one to ask for a stamp (answer_section.h).
  uint16_t limit = 0;
  // A reverse scan begins at the gap before it.
  std::string_view key;
  // A write's value, or a scan's bound.
  std::string_view value;

  // The rest is only for a write, and is stale in a read that a CallReader has given.
  std::optional<std::string_view> if_value;
  uint64_t ttl_ms = 0;
  uint64_t nonce = 0;
  // If this is empty, the write is of the header's session.
  std::string_view caller_id;
  uint64_t sequence = 0;
  uint64_t created_ms = 0;

  bool is_write() const { return kind >= Kind::kPut; }
  bool is_scan() const { return kind == Kind::kScan || kind == Kind::kReverseScan; }
  bool wants_stamp() const { return kind == Kind::kLookup && limit != 0; }
  std::string_view bound() const { return value; }
  Position position() const { return {key, kind == Kind::kReverseScan}; }
  pb::Write::Kind write_kind() const {
    return static_cast<pb::Write::Kind>(raw(kind) - raw(Kind::kPut));
  }
  static Kind kind_of(pb::Write::Kind kind) { return static_cast<Kind>(raw(Kind::kPut) + kind); }
};

// A section that has arrived. Its calls last as long as the packet's bytes.
struct CallSection {
  CallHeader header;
  std::string_view calls;
  // The process that it came from, to which its answers go.
  PeerId sender = kNobody;
  // If so, the header and the sender are as if it had come straight here (`take_as_sent_here`).
  bool was_forwarded = false;

  // A server notes these as it checks the section.
  uint32_t reads = 0;
  uint32_t writes = 0;
  // The owner's priority for asking little (admission.h), if the header has an owner.
  uint32_t owners_priority = 0;

  bool is_relayed() const { return header.way >= CallHeader::Way::kFromRelay; }
  PeerId caller() const { return is_relayed() ? header.peer : sender; }
  uint32_t count() const { return reads + writes; }
};

// Takes a field of Packet.call_sections apart. False if it has no whole and valid header.
bool read_section(std::string_view field, CallSection& section);
// Makes a forwarded section what it would be if its calls had been addressed to the server `self`.
void take_as_sent_here(PeerId self, CallSection& section);
// Appends a whole field to those of a packet.
void append_section(std::string& fields, const CallHeader& header, std::string_view calls);

// Appends one call to others. No size may be over FlatCall::kMostSize.
void append_call(std::string& calls, const FlatCall& call);
// The same, and quicker, for one that is spelled in `bytes` but for its number, nonce and ID.
void append_renamed(std::string& calls, std::string_view bytes, const FlatCall& call);

namespace layout {

// Every call begins with this. The key and the value follow, and then the rest of a write.
struct CallHead {
  static constexpr uint8_t kIfPresent = 1 << 0;
  static constexpr uint8_t kReturnPrevious = 1 << 1;
  static constexpr uint8_t kHasIfValue = 1 << 2;
  static constexpr uint8_t kHasTtl = 1 << 3;
  static constexpr uint8_t kHasCallerId = 1 << 4;
  static constexpr uint8_t kAllFlags = (1 << 5) - 1;

  uint64_t call;
  FlatCall::Kind kind;
  uint8_t flags;
  uint16_t key_size;
  uint16_t value_size;
  // A scan's limit, or the size of a write's `if_value`.
  uint16_t extra;
};

}  // namespace layout

//   FlatCall call;
//   for (CallReader reader(section.calls); reader.next(call);) use(call);
class CallReader {
 public:
  explicit CallReader(std::string_view calls) : rest_(calls) {}

  // False at the end, or at a call that is not whole or is of no known kind.
  [[gnu::always_inline]] bool next(FlatCall& call) {
    std::string_view from = rest_;
    layout::CallHead head;
    if (!take_flat(from, head) || !take_view(from, head.key_size, call.key) ||
        !take_view(from, head.value_size, call.value)) {
      return false;
    }
    call.call = head.call;
    call.kind = head.kind;
    call.limit = head.extra;
    if (call.is_write() ? !take_write(from, head, call) : head.flags != 0) return false;
    last_ = {rest_.data(), from.data()};
    rest_ = from;
    return true;
  }

  // The bytes of the latest call, which a CallReader can read again.
  std::string_view last() const { return last_; }
  // Once `next` has returned false: empty, unless a call was malformed.
  std::string_view rest() const { return rest_; }

 private:
  [[gnu::always_inline]] static bool take_write(std::string_view& from,
                                                const layout::CallHead& head, FlatCall& call) {
    using Head = layout::CallHead;
    if (head.kind > FlatCall::Kind::kDelete || head.flags > Head::kAllFlags) return false;
    call.if_present = (head.flags & Head::kIfPresent) != 0;
    call.return_previous = (head.flags & Head::kReturnPrevious) != 0;
    call.if_value.reset();
    call.caller_id = {};
    call.limit = 0;
    call.ttl_ms = call.sequence = call.created_ms = 0;
    if ((head.flags & Head::kHasIfValue) != 0 &&
        !take_view(from, head.extra, call.if_value.emplace())) {
      return false;
    }
    if ((head.flags & Head::kHasTtl) != 0 && !take_flat(from, call.ttl_ms)) return false;
    if (!take_flat(from, call.nonce)) return false;
    return (head.flags & Head::kHasCallerId) != 0
               ? take_view(from, FlatCall::kCallerIdBytes, call.caller_id)
               : take_flat(from, call.sequence) && take_flat(from, call.created_ms);
  }

  std::string_view rest_;
  std::string_view last_;
};

}  // namespace roamtree::net
