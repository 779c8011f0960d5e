// Decodes continuations and replies, one after another, into the same two messages.
//
// The result is always what the library's own parser gives, which decoder_test.cc and a fuzzer
// check. The fields that most operations have are read here, with no allocation. At the first other
// field, the rest of the message is left to the library, so a new field needs no change here unless
// it is a common one.
#pragma once

#include <memory>
#include <string_view>

#include "proto/walk.pb.h"

namespace roamtree::net {

class FieldReader;

class Decoder {
 public:
  // Null if the bytes are malformed. The result lasts until the next call, and may be moved from.
  pb::Continuation* decode_continuation(std::string_view bytes);
  pb::Reply* decode_reply(std::string_view bytes);

 private:
  // Merges fields as far as the first uncommon one, and returns the rest.
  template <typename Message>
  std::string_view take_common_fields(std::string_view bytes, Message& message);
  // Each of these merges one field, or returns false and leaves it to the library. An inner message
  // may then be merged twice in part, so no repeated field of an inner message may be taken here.
  bool take(const FieldReader& field, pb::Continuation& continuation);
  bool take(const FieldReader& field, pb::Write& write);
  static bool take(const FieldReader& field, pb::SessionId& id);
  static bool take(const FieldReader& field, pb::Scan& scan);
  bool take(const FieldReader& field, pb::Reply& reply);
  static bool take(const FieldReader& field, pb::Chunk& chunk);
  void keep_spares();

  pb::Continuation continuation_;
  size_t continuation_bytes_ = 0;
  pb::Reply reply_;
  // Clearing a message frees the members of its oneofs, so those are taken out first, and kept.
  std::unique_ptr<pb::Scan> spare_scan_;
  std::unique_ptr<pb::Write> spare_write_;
  std::unique_ptr<pb::SessionId> spare_session_id_;
};

}  // namespace roamtree::net
