// Parsing with a bound on memory. An empty message is two bytes on the wire and over a hundred in
// memory, so a packet of the allowed size could otherwise parse into gigabytes.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/ids.h"
#include "proto/packet.pb.h"

namespace roamtree::net {

// A packet with no more continuations than this is within a client's bound, whatever their kind.
inline constexpr int kMaxContinuationsPerPacket = 16'384;

// False if the bytes are malformed, or hold many more messages than their sender has reason to send
// at once. A server is allowed more than a client. `is_server` is asked only about a large packet,
// and is given the sender that the packet names.
bool parse_packet(std::string_view bytes, pb::Packet& packet,
                  absl::FunctionRef<bool(PeerId)> is_server);

}  // namespace roamtree::net
