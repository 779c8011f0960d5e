#include "net/encoded_reply.h"

#include <algorithm>
#include <limits>

#include "net/fields.h"
#include "proto/walk.pb.h"

namespace roamtree::net {
namespace {

constexpr int kPath = pb::Reply::kPathFieldNumber;

uint8_t* copy(std::string_view bytes, uint8_t* to) {
  return std::copy_n(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size(), to);
}

}  // namespace

bool EncodedReply::read(std::string_view bytes) {
  before_path_ = bytes;
  after_path_ = {};
  path_.clear();
  uint64_t present = 0;
  FieldReader field(bytes);
  while (field.next()) {
    const int number = Wire::GetTagFieldNumber(field.tag());
    if (number == kPath) {
      if (field.tag() != bytes_tag(kPath) || !path_.empty() ||
          !for_each_fixed64(field.bytes(), [&](uint64_t id) { path_.push_back(id); })) {
        return false;
      }
      before_path_ = bytes.substr(0, bytes.size() - field.rest().size());
      after_path_ = field.rest().substr(field.whole().size());
    }
    if (number < std::numeric_limits<uint64_t>::digits) present |= uint64_t{1} << number;
  }
  present_ = present;
  return field.rest().empty();
}

size_t EncodedReply::size() const {
  const size_t of_path = path_.empty() ? 0 : size_of_field(kPath, path().size_bytes());
  return before_path_.size() + of_path + after_path_.size();
}

void EncodedReply::write(uint8_t* to) const {
  to = copy(before_path_, to);
  if (!path_.empty()) to = begin_field(to, kPath, path().size_bytes());
  for (const uint64_t id : path_) to = Wire::WriteFixed64NoTagToArray(id, to);
  copy(after_path_, to);
}

}  // namespace roamtree::net
