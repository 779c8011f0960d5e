// Finds the entries of an LMDB file that has failed its audit, with plain reads.
//
// The tree is followed as far as it leads. Then, if the list of free pages is sound, every page
// that is neither free nor reached is looked at by itself. So a damaged branch hides nothing, and a
// damaged leaf hides only the values that lie within it.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "store/file.h"

namespace roamtree::store::lmdb {

// The place of an entry's value in the file. Nothing about the entry has been verified.
struct FoundEntry {
  // Empty for a value whose leaf is lost. `size` is then that of all the pages that it lies in.
  std::string_view key;
  uint64_t offset = 0;
  uint64_t size = 0;
  // The commit has freed the value's pages, so the leaf that leads to them may be an old one.
  bool is_freed = false;
};

// A file holds the last commit whole, and the one before unless another was begun.
enum class Commit { kLast, kBeforeLast };

// Entries that the tree leads to are visited first. Returns whether any page of the tree itself is
// damaged.
bool salvage(const File& file, Commit commit, absl::FunctionRef<void(const FoundEntry&)> visit);

// If the commit has lost its list of free pages, visits the entries of all the pages that its tree
// does not lead to. They may be of any commit.
void salvage_unreached(const File& file, Commit commit,
                       absl::FunctionRef<void(const FoundEntry&)> visit);

// Whether a meta page is lost, and the file shows a later commit than the other one names.
bool lacks_meta_page_of_last_commit(const File& file);

// For a file that has lost that meta page: the pages that may be the root of the list of free
// pages, the newest first. Whatever that list does not name belongs to its commit.
std::vector<uint64_t> guess_free_lists(const File& file);
// A wrong guess mixes the entries of several commits, so the caller must check the whole.
void salvage_by_free_list(const File& file, uint64_t root,
                          absl::FunctionRef<void(const FoundEntry&)> visit);

}  // namespace roamtree::store::lmdb
