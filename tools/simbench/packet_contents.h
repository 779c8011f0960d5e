// What a packet carries, as far as its price depends on that. This is the only part of the
// simulator's costs that knows the encoding.
#pragma once

#include <cstddef>
#include <string_view>

namespace roamtree::sim {

struct PacketContents {
  // Continuations, replies and logged writes, which grow in number with the rate of operations.
  size_t operations = 0;
  size_t operation_bytes = 0;
  // Questions about copies and their answers, which many reads may share.
  size_t checks = 0;
  size_t replication_messages = 0;
  // Whether a follower answers an append in it.
  bool acknowledges = false;
};

PacketContents contents_of(std::string_view packet);

}  // namespace roamtree::sim
