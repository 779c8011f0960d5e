// How a checkpoint's record lies in a node store's LMDB file (docs/formats/data-directory.md).
//
// It is kept in pieces of one page. In one piece it would need a run of free pages at every commit,
// and LMDB grows the file when it finds none.
//
// Without the record nothing says what the nodes are for, so there may be a spare copy of it. Each
// spare piece fills a page of its own, and says what it is. A salvage therefore finds it even if
// the page with the keys of all the pieces is lost.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "tree/node.h"

namespace roamtree::store {

inline constexpr size_t kPieceBytes = tree::kDefaultNodeLimitBytes;
inline constexpr uint32_t kFirstSpareIndex = uint32_t{1} << 31;

// By their keys in the file.
using RecordPieces = std::map<std::string, std::string>;

RecordPieces split_record(std::string_view record, bool with_spare);
// The record, if these are exactly its pieces, with or without a spare. Otherwise empty.
std::string join_record(const RecordPieces& pieces);

// These three are for a salvage. Each of the first two joins one copy as far as it has no gap.
std::string join_first_copy(const RecordPieces& pieces);
std::string join_spare_copy(const RecordPieces& pieces);
// The key of the spare piece that `bytes` begin with, if they do.
std::optional<std::string> key_of_spare_piece(std::string_view bytes);

}  // namespace roamtree::store
