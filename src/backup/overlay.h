// What a list of patches comes to, read in the order of the keys.
//
// An overlay keeps only the bounds of each patch. A reading merges the patches, and loads each one
// when it reaches its first key. So its memory grows only with the number that overlap.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/patch.h"

namespace roamtree::backup {

class Overlay {
 public:
  // Gives the rows of a patch, by its place in the list, which is counted from zero.
  using Loader = std::function<std::string(size_t place)>;
  class Reading;

  // The patch must be well formed.
  void add(const pb::Patch& patch);
  // The ranges that any patch has cleared. A reading gives all the rows that are in them.
  KeyRanges cleared() const { return clearings_.all(); }

 private:
  struct Span {
    std::string first_key;
    std::string last_key;
    // One more than the patch's place.
    uint64_t step = 0;
  };

  uint64_t steps_ = 0;
  std::vector<Span> spans_;
  Clearings clearings_;
};

class Overlay::Reading {
 public:
  // The overlay must outlive this, and not change.
  Reading(const Overlay& overlay, KeyRange range, Loader load);

  // The next key's row, which ends at kErased if the key was erased singly. It lasts until the next
  // call. Empty at the end.
  std::optional<tree::Row> next();

 private:
  struct Cursor {
    uint64_t step = 0;
    std::string packed;
    tree::RowReader reader{packed};
    tree::Row row;
  };
  using Open = std::unique_ptr<Cursor>;

  static bool comes_after(const Open& one, const Open& other);
  void open_due_spans();
  // Puts a cursor on the heap at its next row, if it has one.
  void advance(Open cursor);
  Open take_least();

  const Overlay& overlay_;
  const KeyRange range_;
  const Loader load_;
  // With the least first key last.
  std::vector<const Span*> unopened_;
  std::vector<Open> heap_;
  // It holds the row that was given last.
  Open given_;
};

}  // namespace roamtree::backup
