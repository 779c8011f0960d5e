// Parsing a packet: its continuations and replies one at a time, and all of it within a bound.
//
// Continuations and replies are nearly all of the traffic. They stay in the packet's bytes until
// their turn comes, and each is then parsed into the same message. That message is always in the
// cache and keeps its memory, where a list of them would be cleared, filled and then read again.
//
// An empty message is two bytes on the wire and over a hundred in memory, so a packet of the
// allowed size could parse into gigabytes, and take as long. Such a packet is rejected as a whole.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "net/decoder.h"
#include "net/encoded_reply.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// A packet with no more continuations than this is within a client's bound, whatever their kind.
inline constexpr int kMaxContinuationsPerPacket = 16'384;

using TakeReply = absl::FunctionRef<void(pb::Reply&)>;
// Sees a reply before it is parsed. If it returns true, the reply needs no parsing.
using PassReply = absl::FunctionRef<bool(EncodedReply&)>;

class PacketParser {
 public:
  // False if the bytes are malformed, or hold many more messages than their sender has reason to
  // send at once. A server is allowed more than a client. `is_server` is asked only about a large
  // packet, and is given the sender that the packet names. The bytes must last until the next call.
  bool parse(std::string_view bytes, absl::FunctionRef<bool(PeerId)> is_server);

  // All of the packet but its continuations, replies and sections.
  pb::Packet& packet() { return messages_.packet; }
  const pb::Packet& packet() const { return messages_.packet; }
  bool has_continuations() const { return !continuations_.empty(); }
  // These drop the sections of calls, or of answers, as well.
  void drop_continuations() { continuations_ = call_sections_ = {}; }
  void drop_replies() { replies_ = answer_sections_ = {}; }
  // The packet's fields from the first such section to the last.
  std::string_view call_sections() const { return call_sections_; }
  std::string_view answer_sections() const { return answer_sections_; }

  // These stop at the first message that is malformed, and return false. `take` may move from its
  // argument.
  bool for_each_continuation(absl::FunctionRef<void(pb::Continuation&)> take);
  bool for_each_reply(TakeReply take, std::optional<PassReply> pass = {});
  // The same for replies that are encoded as in a packet, but were kept apart from any.
  bool for_each_reply_in(std::string_view replies, TakeReply take,
                         std::optional<PassReply> pass = {});

 private:
  struct Messages {
    pb::Packet packet;
    Decoder decoder;
    // The packet's other fields that do not lie at its start, joined.
    std::string others;
    size_t bytes_parsed = 0;
  };

  Messages messages_;
  // The bytes from the first continuation to the last, and the same for replies.
  std::string_view continuations_;
  std::string_view replies_;
  std::string_view call_sections_;
  std::string_view answer_sections_;
};

}  // namespace roamtree::net
