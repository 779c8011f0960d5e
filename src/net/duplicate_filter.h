// Tells which of a link's numbered packets have come before.
//
// Over TCP, packets come once and in order, and the check is one comparison. But no other code
// relies on TCP for that.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

namespace roamtree::net {

class DuplicateFilter {
 public:
  // A packet that this many others have overtaken is taken for a duplicate.
  static constexpr uint64_t kMemory = 1024;

  // Numbers count from one. True only the first time.
  bool is_new(uint64_t number);

 private:
  uint64_t highest_ = 0;
  absl::btree_set<uint64_t> missing_;
};

}  // namespace roamtree::net
