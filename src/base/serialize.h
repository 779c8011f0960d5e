// The one way to turn a Protocol Buffers message into bytes.
//
// The library's own SerializeAsString returns "" for a message that it cannot encode, such as one
// of over 2 GiB, and "" parses as a valid message with every field at its default. Everything that
// is encoded has a far lower bound, so a failure is a broken invariant, and stops the process.
#pragma once

#include <string>

#include "base/check.h"

namespace roamtree {

// Replaces what `bytes` holds, and keeps its memory.
void serialize(const auto& message, std::string& bytes) {
  RT_CHECK(message.SerializeToString(&bytes));
}

std::string serialize(const auto& message) {
  std::string bytes;
  serialize(message, bytes);
  return bytes;
}

}  // namespace roamtree
