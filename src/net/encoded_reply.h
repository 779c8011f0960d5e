// A reply that is still in the bytes that brought it.
//
// A server that only passes a reply back needs its path and nothing else. So it copies the other
// fields as they are, and a scan's rows are never parsed on the way.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <string_view>

namespace roamtree::net {

class EncodedReply {
 public:
  // False if the fields cannot be told apart, or the path is not packed in one, as our programs
  // write it. What is inside the other fields is not checked. The bytes must outlive this object.
  bool read(std::string_view bytes);

  std::span<const uint64_t> path() const { return path_; }
  // Whether the reply has a field, whose number must be below 64.
  bool has(int number) const { return (present_ >> number & 1) != 0; }
  // Keeps only the first `length` processes of the path.
  void shorten_path(size_t length) { path_.resize(length); }

  // The length of the reply as it now is, and its bytes.
  size_t size() const;
  void write(uint8_t* to) const;

 private:
  std::string_view before_path_;
  absl::InlinedVector<uint64_t, 4> path_;
  std::string_view after_path_;
  uint64_t present_ = 0;
};

}  // namespace roamtree::net
