// Reads a batch a few writes ahead of the one that is being applied, and has the processor fetch
// what they will touch.
//
// By the time that a write is applied, its leaf and its session have left the processor's cache.
// Met one after another, those misses cost several times as much as the write's own work. So the
// places of several writes are sought together (tree/locate.h), which also overlaps the loads of
// leaves that are not in memory. Only hints are kept from that search, so it has no bearing on any
// result.
#pragma once

#include <absl/container/inlined_vector.h>

#include "group/logged_write.h"
#include "group/owned_branches.h"
#include "group/sessions.h"
#include "tree/branch.h"

namespace roamtree::group {

class Lookahead {
 public:
  Lookahead(BatchReader& batch, tree::NodeSource& nodes, const OwnedBranches& branches,
            const Sessions& sessions)
      : batch_(batch), nodes_(nodes), branches_(branches), sessions_(sessions) {}

  // As in BatchReader. The write is valid until the next call.
  const LoggedWrite* next();
  // The batch's position after the write that was returned last.
  size_t position() const { return read_[next_ - 1].end; }

 private:
  static constexpr size_t kWrites = 16;
  struct Read {
    LoggedWrite write;
    size_t end = 0;
    // The leaf, if the write seems to change it. Only an address, since an earlier write may free
    // it.
    const char* changing_leaf = nullptr;
    size_t changing_bytes = 0;
  };

  void read_more();
  void find_places();
  static void prefetch_rows(const Read& read);

  BatchReader& batch_;
  tree::NodeSource& nodes_;
  const OwnedBranches& branches_;
  const Sessions& sessions_;
  absl::InlinedVector<Read, kWrites> read_;
  size_t next_ = 0;
};

}  // namespace roamtree::group
