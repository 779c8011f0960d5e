// The keys in a node store's LMDB file (docs/formats/data-directory.md). They are big-endian, so
// that LMDB orders them as numbers.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "store/bytes.h"

namespace roamtree::store {

inline std::string node_key(NodeId id) {
  std::string key;
  put(key, __builtin_bswap64(raw(id)));
  return key;
}

// The key of a piece of the checkpoint's record.
inline std::string piece_key(uint32_t index) {
  std::string key = node_key(kNoNode);
  put(key, __builtin_bswap32(index));
  return key;
}

// kNoNode if it is not a node's key.
inline NodeId node_of(std::string_view key) {
  if (key.size() != sizeof(NodeId)) return kNoNode;
  return NodeId{__builtin_bswap64(tree::load<uint64_t>(key.data()))};
}

}  // namespace roamtree::store
