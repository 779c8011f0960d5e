// Sections of answers to flat calls (section.h, docs/formats/wire.md).
//
// A flat answer is the last that its call gets. It holds a result, or a refusal with nothing more
// to tell. Whatever else a server has to say goes in an ordinary reply.
//
// The answers to one section's calls may come in several sections, and one section may answer calls
// of several. A relay passes a section back without reading its answers.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "net/section.h"

namespace roamtree::net {

// On the wire it is these very bytes.
struct AnswerHeader {
  static constexpr uint32_t kNoGrant = UINT32_MAX;

  // For the answers to a section's calls, which are then posted to its sender.
  static AnswerHeader of(const CallSection& section) {
    return {.peer = section.is_relayed() ? section.header.peer : kNobody,
            .group = section.header.group,
            .trace = section.header.trace};
  }

  // The caller, if a relay is to pass the section on. The caller ignores it.
  PeerId peer = kNobody;
  GroupId group{};
  // As in a pb::Reply.
  Era era{};
  // How many calls for the group the caller may send next.
  uint32_t grant = kNoGrant;
  uint16_t trace = 0;
  // Zero or one, as in a pb::Reply.
  uint16_t congested = 0;

  bool operator==(const AnswerHeader&) const = default;
};

// What a pb::Reply says of a value that expires.
struct HoldTimes {
  uint64_t expiry_ms = 0;
  uint64_t rows_time_ms = 0;
  uint64_t earlier_rows_time_ms = 0;
  int64_t shifted_ms = 0;

  bool operator==(const HoldTimes&) const = default;
};

// One answer. It owns none of its bytes.
struct FlatAnswer {
  uint64_t call = 0;
  pb::Reply::Status status = pb::Reply::DONE;
  // As in a pb::Reply. For a scan, the packed rows up to its limit or its bound.
  std::optional<std::string_view> value;
  // All zero unless the value expires.
  HoldTimes hold;
  // For a lookup that has asked, or zero. Two answers with one stamp were read from one leaf, which
  // did not change between them.
  uint64_t stamp = 0;

  bool operator==(const FlatAnswer&) const = default;
};

namespace layout {

// Every answer begins with this. HoldTimes and a stamp may follow, and then the value.
struct [[gnu::packed]] AnswerHead {
  static constexpr uint8_t kHasValue = 1 << 0;
  static constexpr uint8_t kHasHold = 1 << 1;
  static constexpr uint8_t kHasStamp = 1 << 2;

  uint64_t call;
  uint32_t value_size;
  uint8_t status;
  uint8_t flags;
};

}  // namespace layout

// Appends one section to the fields of a packet, to which nothing else may be added until `end`.
class AnswerWriter {
 public:
  AnswerWriter(std::string& fields, const AnswerHeader& header);
  AnswerWriter(const AnswerWriter&) = delete;
  AnswerWriter& operator=(const AnswerWriter&) = delete;
  ~AnswerWriter() { end(); }

  void add(const FlatAnswer& answer);
  // Begins a DONE answer, whose value is all that is then appended to the result. Either of the
  // next two must follow.
  std::string& begin_value(uint64_t call);
  void end_value();
  void take_back_value() { fields_->resize(value_at_ - sizeof(layout::AnswerHead)); }
  // A section with no answers leaves nothing behind.
  void end();

 private:
  // Null after the end.
  std::string* fields_;
  const size_t start_;
  size_t value_at_ = 0;
};

struct AnswerSection {
  AnswerHeader header;
  std::string_view answers;
  // With its tag and its length.
  std::string_view field;
};

// Calls `take` with each section among the fields of a packet. Returns false at one that has no
// whole header.
bool for_each_answer_section(std::string_view fields, auto take) {
  for (FieldReader field(fields); field.next();) {
    if (field.tag() != bytes_tag(pb::Packet::kAnswerSectionsFieldNumber)) continue;
    AnswerSection section{.answers = field.bytes(), .field = field.whole()};
    if (!take_flat(section.answers, section.header)) return false;
    take(section);
  }
  return true;
}

//   FlatAnswer answer;
//   for (AnswerReader reader(section.answers); reader.next(answer);) use(answer);
class AnswerReader {
 public:
  explicit AnswerReader(std::string_view answers) : rest_(answers) {}

  // False at the end, or at an answer that is not whole.
  [[gnu::always_inline]] bool next(FlatAnswer& answer) {
    using Head = layout::AnswerHead;
    std::string_view from = rest_;
    std::string_view value;
    Head head;
    answer.hold = {};
    answer.stamp = 0;
    if (!take_flat(from, head) ||
        ((head.flags & Head::kHasHold) != 0 && !take_flat(from, answer.hold)) ||
        ((head.flags & Head::kHasStamp) != 0 && !take_flat(from, answer.stamp)) ||
        !take_view(from, head.value_size, value)) {
      return false;
    }
    answer.call = head.call;
    answer.status = static_cast<pb::Reply::Status>(head.status);
    answer.value = (head.flags & Head::kHasValue) != 0 ? std::optional(value) : std::nullopt;
    rest_ = from;
    return true;
  }

  // Once `next` has returned false: empty, unless an answer was malformed.
  std::string_view rest() const { return rest_; }

 private:
  std::string_view rest_;
};

// Appends a section that refuses each of the calls, as far as they can be read.
void append_refusals(std::string& fields, const CallSection& section, pb::Reply::Status status);
// The same in place of answers that may not be believed.
void append_refusals(std::string& fields, const AnswerSection& section, pb::Reply::Status status);

}  // namespace roamtree::net
