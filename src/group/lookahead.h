// Reads a batch a few writes ahead of the one that is being applied, and has the processor fetch
// what they will touch.
//
// By the time that a write is applied, its leaf and the place of its retry record have left the
// processor's cache. Met one after another, those misses cost several times as much as the write's
// own work. So the places of several writes are sought together (tree/locate.h), which also
// overlaps the loads of leaves that are not in memory. What is kept from that search has no bearing
// on any result (foresight.h).
#pragma once

#include <array>

#include "group/foresight.h"
#include "group/group.h"
#include "group/logged_write.h"
#include "tree/locate.h"

namespace roamtree::group {

class Lookahead {
 public:
  Lookahead(tree::NodeSource& nodes, const Group& group) : nodes_(nodes), group_(group) {}

  // The batch must live for as long as `next` is called.
  void begin(BatchReader& batch);
  // As in BatchReader. The write is valid until the next call.
  const LoggedWrite* next();
  // The batch's position after the write that was returned last.
  size_t position() const { return read_[next_ - 1].end; }

 private:
  static constexpr size_t kWrites = tree::kMostDescents;
  struct Read {
    LoggedWrite write;
    Foresight foresight;
    size_t end = 0;
    // The bytes of the leaves that the write seems to change: its row's, and its record's. They are
    // never read, since an earlier write may free them.
    std::array<std::string_view, 2> changing;
  };

  void read_more();
  void find_rows();
  void find_records();

  tree::NodeSource& nodes_;
  const Group& group_;
  BatchReader* batch_ = nullptr;
  std::array<Read, kWrites> read_;
  std::array<tree::Descent, kWrites> descents_;
  size_t count_ = 0;
  size_t next_ = 0;
};

}  // namespace roamtree::group
