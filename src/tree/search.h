// A binary search of one node, a step at a time, so that several can be interleaved
// (tree/locate.h).
//
// Most keys that are neighbours have one length, and short suffixes. A step then compares two
// numbers, and takes no branch that the processor could mispredict.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "tree/node.h"

namespace roamtree::tree {

class Search {
 public:
  Search() = default;
  // Counts the entries whose keys are below `key`, or with `inclusive`, at or below it.
  [[gnu::always_inline]] Search(const Node& node, std::string_view key, bool inclusive)
      : entries_(node.all_entries()), inclusive_(inclusive) {
    if (!begins_with(key, node.prefix())) [[unlikely]] {
      rank_ = key < node.prefix() ? 0 : node.count();
      return;
    }
    left_ = node.count();
    suffix_ = key.substr(entries_.prefix_size);
    if (suffix_.empty() || suffix_.size() > sizeof(Number)) return;
    // The bytes that follow an entry's suffix are read with it, and cannot lift it over these
    // zeros.
    bound_ = (last_bytes_of(key) + (inclusive ? 1 : 0)) << 8 * (sizeof(Number) - suffix_.size());
    // The sum may have overflowed.
    if (bound_ != 0) quick_key_size_ = key.size();
  }

  bool is_done() const { return left_ == 0; }
  size_t rank() const { return rank_; }
  // Asks for the entry that the next step will read or, once done, for the one that was found.
  [[gnu::always_inline]] void prefetch() const {
    const char* entry = entries_.start_of(rank_ + left_ / 2);
    __builtin_prefetch(entry);
    // A quarter of the numbers that are compared end in the next cache line.
    __builtin_prefetch(entry + sizeof(Number));
  }
  // For a search that runs alone: asks for both entries that the step after the next may read.
  [[gnu::always_inline]] void prefetch_either_next() const {
    __builtin_prefetch(entries_.start_of(rank_ + left_ / 4));
    __builtin_prefetch(entries_.start_of(rank_ + left_ - left_ / 2 + left_ / 4));
  }

  [[gnu::always_inline]] void step() {
    const size_t half = left_ / 2;
    rank_ += (left_ - half) & -static_cast<size_t>(is_passed(rank_ + half));
    left_ = half;
  }

 private:
  using Number = __uint128_t;

  [[gnu::always_inline]] bool is_passed(size_t index) const {
    const char* at = entries_.start_of(index);
    const size_t key_size = read_sound_varint(at) >> 1;
    // The number may reach into the node's slack.
    return key_size == quick_key_size_ ? number_at(at) < bound_
                                       : passes({at, key_size - entries_.prefix_size});
  }

  // Big-endian, so that numbers are ordered as their bytes are.
  [[gnu::always_inline]] static Number number_at(const char* bytes) {
    return Number{__builtin_bswap64(load<uint64_t>(bytes))} << 64 |
           __builtin_bswap64(load<uint64_t>(bytes + sizeof(uint64_t)));
  }

  [[gnu::always_inline]] static Number last_bytes_of(std::string_view key) {
    if (key.size() >= sizeof(Number)) return number_at(key.end() - sizeof(Number));
    std::array<char, sizeof(Number)> padded{};
    put_bytes(padded.end() - key.size(), key);
    return number_at(padded.data());
  }

  // Suffixes are short, or differ early, so a call to memcmp would cost more than its work.
  bool passes(std::string_view suffix) const {
    // Long suffixes mostly differ within their first words too, and this takes no loop.
    if (std::min(suffix.size(), suffix_.size()) >= sizeof(Number)) {
      const Number own = number_at(suffix.data());
      const Number sought = number_at(suffix_.data());
      if (own != sought) return own < sought;
    }
    const size_t shared = shared_prefix_size(suffix, suffix_);
    const auto next = [shared](std::string_view bytes) {
      return shared < bytes.size() ? static_cast<uint8_t>(bytes[shared]) : -1;
    };
    return next(suffix) - next(suffix_) < (inclusive_ ? 1 : 0);
  }

  Node::Entries entries_;
  bool inclusive_ = false;
  std::string_view suffix_;
  // An entry whose key has this size is passed if the number at its suffix is below the bound.
  Number bound_ = 0;
  size_t quick_key_size_ = SIZE_MAX;
  // The answer is between `rank_` and `rank_ + left_`.
  size_t rank_ = 0;
  size_t left_ = 0;
};

}  // namespace roamtree::tree
