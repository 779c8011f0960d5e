// All that reads an operation's bytes in place agrees with the parser of Protocol Buffers.
#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/serialize.h"
#include "net/decoder.h"
#include "net/encoded_reply.h"
#include "net/permissions.h"
#include "proto/packet.pb.h"

namespace roamtree::net {
namespace {

bool parse(std::string_view bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

template <typename Message>
void check_decoded(std::string_view bytes, const Message* decoded) {
  Message expected;
  RT_CHECK(parse(bytes, expected) == (decoded != nullptr));
  RT_CHECK(decoded == nullptr || serialize(*decoded) == serialize(expected));
}

void check_passing_back(std::string_view bytes) {
  EncodedReply encoded;
  if (!encoded.read(bytes)) return;
  encoded.shorten_path(encoded.path().size() / 2);
  std::vector<char> written(encoded.size());
  encoded.write(reinterpret_cast<uint8_t*>(written.data()));
  pb::Reply expected;
  if (!parse(bytes, expected)) return;
  expected.mutable_path()->Truncate(expected.path_size() / 2);
  pb::Reply passed;
  RT_CHECK(parse({written.data(), written.size()}, passed));
  RT_CHECK(serialize(passed) == serialize(expected));
}

void check_role(std::string_view bytes) {
  pb::Packet packet;
  if (find_forbidden(Role::kReadOnly, bytes) || !parse(bytes, packet)) return;
  RT_CHECK(packet.replies().empty() && packet.replication().empty() && packet.moves().empty());
  for (const pb::Continuation& continuation : packet.continuations()) {
    RT_CHECK(!continuation.has_write() && continuation.path().empty());
  }
}

}  // namespace
}  // namespace roamtree::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::net;
  const google::protobuf::LogSilencer silencer;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  // Nothing of the first message may show in the second.
  Decoder decoder;
  for (const std::string_view bytes : {input, input.substr(size / 2)}) {
    check_decoded(bytes, decoder.decode_continuation(bytes));
    check_decoded(bytes, decoder.decode_reply(bytes));
  }
  check_passing_back(input);
  check_role(input);
  return 0;
}
