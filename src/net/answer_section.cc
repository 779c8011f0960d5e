#include "net/answer_section.h"

#include <array>
#include <cstddef>

namespace roamtree::net {
namespace {

using layout::AnswerHead;

static_assert(sizeof(AnswerHeader) == 24 && sizeof(AnswerHead) == 14 && sizeof(HoldTimes) == 32);
static_assert(pb::Reply::Status_MAX <= UINT8_MAX);

constexpr size_t kEmptySectionBytes = sizeof(FieldStart) + sizeof(AnswerHeader);

}  // namespace

AnswerWriter::AnswerWriter(std::string& fields, const AnswerHeader& header)
    : fields_(&fields), start_(fields.size()) {
  std::array<char, kEmptySectionBytes> front{};
  std::memcpy(&front[sizeof(FieldStart)], &header, sizeof header);
  fields.append(front.data(), front.size());
}

void AnswerWriter::add(const FlatAnswer& answer) {
  const bool has_hold = answer.hold.expiry_ms != 0;
  const bool has_stamp = answer.stamp != 0;
  const std::string_view value = answer.value.value_or("");
  const AnswerHead head{.call = answer.call,
                        .value_size = static_cast<uint32_t>(value.size()),
                        .status = static_cast<uint8_t>(answer.status),
                        .flags = static_cast<uint8_t>((answer.value ? AnswerHead::kHasValue : 0) |
                                                      (has_hold ? AnswerHead::kHasHold : 0) |
                                                      (has_stamp ? AnswerHead::kHasStamp : 0))};
  fields_->append(bytes_of(head));
  if (has_hold) fields_->append(bytes_of(answer.hold));
  if (has_stamp) fields_->append(bytes_of(answer.stamp));
  if (!value.empty()) fields_->append(value);
}

std::string& AnswerWriter::begin_value(uint64_t call) {
  add({.call = call, .value = ""});
  value_at_ = fields_->size();
  return *fields_;
}

void AnswerWriter::end_value() {
  const auto size = static_cast<uint32_t>(fields_->size() - value_at_);
  char* head = fields_->data() + value_at_ - sizeof(AnswerHead);
  std::memcpy(head + offsetof(AnswerHead, value_size), &size, sizeof size);
}

void AnswerWriter::end() {
  if (fields_ == nullptr) return;
  std::string& fields = *std::exchange(fields_, nullptr);
  if (fields.size() == start_ + kEmptySectionBytes) return fields.resize(start_);
  const FieldStart start(pb::Packet::kAnswerSectionsFieldNumber,
                         fields.size() - start_ - sizeof(FieldStart));
  std::memcpy(&fields[start_], &start, sizeof start);
}

void append_refusals(std::string& fields, const CallSection& section, pb::Reply::Status status) {
  AnswerWriter writer(fields, AnswerHeader::of(section));
  FlatCall call;
  CallReader reader(section.calls);
  for (size_t count = 0; count < kMostCallsInSection && reader.next(call); count++) {
    writer.add({.call = call.call, .status = status});
  }
}

void append_refusals(std::string& fields, const AnswerSection& section, pb::Reply::Status status) {
  AnswerWriter writer(fields, section.header);
  FlatAnswer answer;
  for (AnswerReader reader(section.answers); reader.next(answer);) {
    writer.add({.call = answer.call, .status = status});
  }
}

}  // namespace roamtree::net
