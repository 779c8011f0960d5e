// Checks an LMDB file before LMDB may see it, and again before each commit.
//
// LMDB trusts every byte of its pages. A bad offset makes it write outside its buffers, a bad free
// list makes it overwrite live pages, and a bad transaction number makes it serve the checkpoint
// before last. So this reads the file with plain reads and every bound checked: both trees, in
// LMDB's data format 1, on a 64-bit machine, with no named databases. Nothing may commit meanwhile.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "store/file.h"

namespace roamtree::store::lmdb {

using VisitEntry = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// What one commit does, in this order.
struct Edits {
  std::vector<std::pair<std::string, std::string_view>> puts;
  // The keys of values that depend on where those were put.
  std::vector<std::string> later_puts;
  std::vector<std::string> erasures;
};

// Each function below needs a file with at least one commit. It returns a description of the file's
// flaw, or "" if it found none.

// Visits every entry, in no useful order. The entries' own bytes are the visitor's to check.
std::string_view audit(const File& file, VisitEntry visit);
// Visits the entries whose keys are below `end`, and gives the number of the last commit. Beyond
// those entries it reads only LMDB's branch pages and the free list.
std::string_view audit_below(const std::string& end, const File& file, VisitEntry visit,
                             uint64_t& commit);
// Visits the entries with these keys, where they exist. Reads LMDB's branch pages, the free list,
// and no other page that it does not need. It reads whole blocks, so `file` may be open with
// O_DIRECT.
std::string_view audit_entries(const std::vector<std::string>& keys, const File& file,
                               VisitEntry visit, uint64_t& bytes_read);
// Checks only the pages that LMDB may rely on as it makes these edits, and the branch pages.
std::string_view audit_ahead_of(const Edits& edits, const File& file);

struct FreePages {
  uint64_t page_bytes = 0;
  // In ascending order.
  std::vector<uint64_t> numbers;
};
// Lists the pages that the last commit does not use, nor the one before it if that is to be kept.
// Checks them against LMDB's own pages.
std::string_view list_free_pages(const File& file, bool keeps_older_commit, FreePages& free);

}  // namespace roamtree::store::lmdb
