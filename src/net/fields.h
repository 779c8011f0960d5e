// Reads and writes the fields of a Protocol Buffers message in place.
//
// The library's CodedInputStream does the same, but makes calls for each field, and every field of
// every operation passes through here (journal/cost-of-an-operation.md). The reader accepts only
// what the library's parser reads in the same way: it refuses groups, which no message here has,
// and tags or lengths that are spelled in more than five bytes.
#pragma once

#include <google/protobuf/message_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace roamtree::net {

using Wire = google::protobuf::internal::WireFormatLite;

// A tag is a field's number and its form.
constexpr uint32_t varint_tag(int number) { return Wire::MakeTag(number, Wire::WIRETYPE_VARINT); }
constexpr uint32_t fixed32_tag(int number) { return Wire::MakeTag(number, Wire::WIRETYPE_FIXED32); }
constexpr uint32_t fixed64_tag(int number) { return Wire::MakeTag(number, Wire::WIRETYPE_FIXED64); }
constexpr uint32_t bytes_tag(int number) {
  return Wire::MakeTag(number, Wire::WIRETYPE_LENGTH_DELIMITED);
}

class FieldReader {
 public:
  explicit FieldReader(std::string_view message)
      : start_(message.data()), next_(start_), end_(start_ + message.size()) {}

  // Moves to the next field. False at the end, or at a field that is malformed.
  [[gnu::always_inline]] bool next() {
    start_ = next_;
    if (!take_varint(kMostTagBytes) || value_ > UINT32_MAX) return false;
    tag_ = static_cast<uint32_t>(value_);
    const Wire::WireType form = Wire::GetTagWireType(tag_);
    if (form == Wire::WIRETYPE_VARINT) return take_varint(kMostVarintBytes);
    if (form == Wire::WIRETYPE_LENGTH_DELIMITED) return take_varint(kMostTagBytes) && skip(value_);
    if (form == Wire::WIRETYPE_FIXED64) return take_fixed<uint64_t>();
    return form == Wire::WIRETYPE_FIXED32 && take_fixed<uint32_t>();
  }

  uint32_t tag() const { return tag_; }
  // A field has one of these two, by its form.
  uint64_t value() const { return value_; }
  std::string_view bytes() const { return {next_ - value_, value_}; }
  // The field with its tag and its length.
  std::string_view whole() const { return {start_, next_}; }
  // This field and all after it. Once `next` has returned false, empty unless one was malformed.
  std::string_view rest() const { return {start_, end_}; }

 private:
  static constexpr int kMostTagBytes = 5;
  static constexpr int kMostVarintBytes = 10;

  [[gnu::always_inline]] bool take_varint(int most_bytes) {
    if (next_ == end_) return false;
    value_ = static_cast<uint8_t>(*next_++);
    if (value_ < 0x80) [[likely]] {
      return true;
    }
    value_ &= 0x7f;
#pragma GCC unroll 9
    for (int shift = 7; shift < 7 * most_bytes; shift += 7) {
      if (next_ == end_) return false;
      const uint64_t byte = static_cast<uint8_t>(*next_++);
      value_ |= (byte & 0x7f) << shift;
      if (byte < 0x80) return true;
    }
    return false;
  }

  bool skip(uint64_t size) {
    if (size > static_cast<uint64_t>(end_ - next_)) return false;
    next_ += size;
    return true;
  }

  template <typename Number>
  bool take_fixed() {
    if (!skip(sizeof(Number))) return false;
    Number number = 0;
    std::memcpy(&number, next_ - sizeof number, sizeof number);
    value_ = number;
    return true;
  }

  const char* start_;
  const char* next_;
  const char* end_;
  uint32_t tag_ = 0;
  uint64_t value_ = 0;
};

// Calls `take` with each number of a packed list. False, with none taken, if the last is not whole.
bool for_each_fixed64(std::string_view packed, auto take) {
  if (packed.size() % sizeof(uint64_t) != 0) return false;
  for (; !packed.empty(); packed.remove_prefix(sizeof(uint64_t))) {
    uint64_t number = 0;
    std::memcpy(&number, packed.data(), sizeof number);
    take(number);
  }
  return true;
}

// What a field with `size` bytes in it takes, with its tag and its length.
inline size_t size_of_field(int number, size_t size) {
  return Wire::TagSize(number, Wire::TYPE_BYTES) + Wire::LengthDelimitedSize(size);
}

// Writes such a field's tag and length, and returns where its bytes belong.
inline uint8_t* begin_field(uint8_t* to, int number, size_t size) {
  return Wire::WriteUInt32NoTagToArray(
      size, Wire::WriteTagToArray(number, Wire::WIRETYPE_LENGTH_DELIMITED, to));
}

// The same at the end of `encoded`, which grows by the whole field.
inline uint8_t* append_field(std::string& encoded, int number, size_t size) {
  const size_t start = encoded.size();
  encoded.append(size_of_field(number, size), '\0');
  return begin_field(reinterpret_cast<uint8_t*>(&encoded[start]), number, size);
}

}  // namespace roamtree::net
