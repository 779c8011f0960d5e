// Tells which of a link's numbered packets have come before.
//
// Over TCP, packets come once and in order, but no other code relies on TCP for that. The sender
// chooses the numbers, so none may cost more than a few steps.
#pragma once

#include <bitset>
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
  // Bit n says whether the number that is n below the highest has come.
  std::bitset<kMemory> seen_{1};
};

}  // namespace roamtree::net
