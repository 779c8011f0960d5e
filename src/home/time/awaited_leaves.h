// The leaves whose overdue rows keep reads waiting, in the order in which they were asked for.
//
// Each is listed once, and gets the next number. It is *finished* when the entry that erases its
// rows has been applied, or when it has been passed over. Leaves finish in order, so a read need
// only wait until `finished` has reached its leaf's number. It is then run again, and may ask anew.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "base/ids.h"
#include "base/keys.h"
#include "replica/state_machine.h"
#include "tree/node.h"

namespace roamtree::home {

class AwaitedLeaves {
 public:
  // Returns the leaf's number. If too many are listed, it is that of the last of them.
  uint64_t add(const tree::Node& leaf);
  bool has_unlogged() const { return logged_ < last(); }
  // The keys of the oldest leaves that are not in the log. `logged` must follow.
  std::vector<KeyRange> take_unlogged(size_t most);
  // Those are finished when the entry at `index` has been applied, and all before them are.
  void logged(replica::LogIndex index) { entries_.push_back({index, logged_}); }
  // Passes over all that are not in the log.
  void skip_unlogged();
  size_t entries_in_log() const { return entries_.size(); }

  void applied(replica::LogIndex index);
  uint64_t finished() const { return finished_; }

 private:
  struct Leaf {
    NodeId id;
    KeyRange keys;
  };
  struct Entry {
    replica::LogIndex index;
    uint64_t last_leaf;
  };

  uint64_t last() const { return finished_ + leaves_.size(); }

  // Those that are not finished.
  std::deque<Leaf> leaves_;
  absl::flat_hash_map<NodeId, uint64_t> numbers_;
  std::deque<Entry> entries_;
  uint64_t logged_ = 0;
  uint64_t finished_ = 0;
};

}  // namespace roamtree::home
