// Names a mark that has counted, and the history that it is of. See pb::MarkId.
#pragma once

#include <cstdint>

namespace roamtree::client {

struct MarkId {
  uint64_t number = 0;
  uint64_t run = 0;
};

}  // namespace roamtree::client
