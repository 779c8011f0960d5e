// Writes all of a page file's next version but its meta page, and syncs nothing.
//
// Changed nodes go to free segments, in sequence, and leave dead items behind them. Once those take
// more room than is allowed, the commit also *cleans*: it copies the live items out of the emptiest
// segments, which the next commit then finds free. With half as much dead as live, scattered
// changes cost 0.7 copies each (journal/page-files.md).
#pragma once

#include <functional>

#include "store/pages/version.h"

namespace roamtree::store::pages {

class Commit {
 public:
  struct Plan {
    // The segments that may be written over, with those to be used first at the back.
    std::vector<size_t> free;
    // By segment: whether a copy still reads it, so that cleaning it would free nothing.
    std::vector<bool> is_pinned;
    uint64_t allowed_dead_bytes = UINT64_MAX;
    // A draft has none until it is complete.
    bool writes_roots = true;
    // For the node table. May be null.
    std::shared_ptr<Allowance> allowance;
  };

  Commit(const File& file, const Version& last, Plan plan);

  // Call it once. May return kNoRoom. kDamaged means that something could not be read, and its
  // sentence is only a description of that flaw. After either, the last version is still whole.
  Status write(const Changes& changes);

  Version& next() { return next_; }
  uint64_t written_bytes() const { return writer_.written_bytes(); }
  bool has_cleaned() const { return has_cleaned_; }

 private:
  bool replace(NodeId id, const Ref& ref);
  std::vector<size_t> choose_to_clean() const;
  bool clean(size_t number, PageBuffer& buffer);

  const File& file_;
  const Version& last_;
  const Plan plan_;
  Version next_;
  SegmentWriter writer_;
  NodeTable::Edit table_;
  bool has_cleaned_ = false;
};

}  // namespace roamtree::store::pages
