// A PROTOTYPE, which only measures (journal/id-generations.md): its records are neither saved nor
// moved. The newest rows of the request ID table wait in a hash table, and join the open generation
// together, in order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

#include "group/fingerprint.h"
#include "tree/rows.h"

namespace roamtree::group {

// Zero switches the prototype off.
inline const size_t kRecentBytes =
    std::getenv("RECENT_KIB") != nullptr ? std::atoi(std::getenv("RECENT_KIB")) << 10 : 0;

class RecentRecords {
 public:
  bool is_full() const { return bytes_.size() >= kRecentBytes; }

  void add(const tree::Row& row) {
    uint32_t& head = heads_[family_of(row.key)];
    slots_.push_back({row.expiry, static_cast<uint32_t>(bytes_.size()), head,
                      static_cast<uint16_t>(row.key.size()),
                      static_cast<uint16_t>(row.value.size())});
    head = slots_.size();
    bytes_.append(row.key).append(row.value);
  }

  // The keys are of one family. Returns an index into them, or their number.
  size_t find_first(std::span<const std::string> keys, std::string_view& value) const {
    size_t first = keys.size();
    const auto found = heads_.find(family_of(keys[0]));
    for (uint32_t at = found == heads_.end() ? 0 : found->second; at != 0;
         at = slots_[at - 1].next) {
      const tree::Row row = row_of(slots_[at - 1]);
      for (size_t key = 0; key < first; ++key) {
        if (row.key != keys[key]) continue;
        first = key;
        value = row.value;
      }
    }
    return first;
  }

  std::string pack() const {
    std::vector<tree::Row> rows;
    rows.reserve(slots_.size());
    for (const Slot& slot : slots_) rows.push_back(row_of(slot));
    std::ranges::sort(rows, {}, &tree::Row::key);
    std::string packed;
    tree::RowWriter writer(packed);
    for (const tree::Row& row : rows) {
      if (row.key != writer.last_key()) writer.add(row);
    }
    return packed;
  }

  void clear() {
    heads_.erase(heads_.begin(), heads_.end());
    slots_.clear();
    bytes_.clear();
  }

 private:
  struct Slot {
    uint64_t expiry;
    uint32_t at;
    uint32_t next;
    uint16_t key_size;
    uint16_t value_size;
  };

  // A record and its cancellations differ only in their last eight bytes.
  static uint64_t family_of(std::string_view key) { return hash_of(key.substr(0, key.size() - 8)); }
  tree::Row row_of(const Slot& slot) const {
    const char* key = bytes_.data() + slot.at;
    return {{key, slot.key_size}, {key + slot.key_size, slot.value_size}, slot.expiry};
  }

  absl::flat_hash_map<uint64_t, uint32_t> heads_;
  std::vector<Slot> slots_;
  std::string bytes_;
};

}  // namespace roamtree::group
