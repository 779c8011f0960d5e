// Tells which of a link's numbered packets have come before.
//
// Over TCP they come once and in order, and this is one comparison. Nothing leans on that.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

namespace roamtree::net {

class DuplicateFilter {
 public:
  // A packet that so many others have overtaken is taken for a repeat.
  static constexpr uint64_t kMemory = 1024;

  // Numbers count from one. True only the first time.
  bool is_new(uint64_t number);

 private:
  uint64_t highest_ = 0;
  absl::btree_set<uint64_t> missing_;
};

}  // namespace roamtree::net
