// The layout of LMDB's pages in its file, for the audit and the salvage, which read them without
// LMDB's help.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include <lmdb.h>

namespace roamtree::store::lmdb {

static_assert(MDB_VERSION_MAJOR == 0 && MDB_VERSION_MINOR == 9 && sizeof(size_t) == 8,
              "the layouts below are those of LMDB 0.9 on a 64-bit machine");

using PageNumber = uint64_t;

inline constexpr uint32_t kMagic = 0xbeefc0de;
inline constexpr uint32_t kDataFormat = 1;
inline constexpr PageNumber kNoPage = ~PageNumber{0};
inline constexpr PageNumber kMetaPages = 2;
inline constexpr uint32_t kMinPageBytes = 4096;
inline constexpr uint32_t kMaxPageBytes = 32768;
inline constexpr uint16_t kMaxDepth = 32;
// A leaf cell's flag: its value is in overflow pages, and the cell holds the first one's number.
inline constexpr uint16_t kBigValue = 1;

enum class Kind : uint16_t { kBranch = 1, kLeaf = 2, kOverflow = 4, kMeta = 8 };

struct PageHeader {
  PageNumber number;
  uint16_t unused;
  Kind kind;
  // The bounds of the free space between the cells' offsets and the cells. In an overflow page, the
  // two halves of its run's length.
  uint16_t lower;
  uint16_t upper;
};

struct CellHeader {
  // A leaf's value size. In a branch, with `flags` on top, the child's number.
  uint32_t size;
  uint16_t flags;
  uint16_t key_bytes;
};

struct Tree {
  uint32_t page_bytes;  // In the free tree only.
  uint16_t flags;
  uint16_t depth;
  uint64_t statistics[4];
  PageNumber root;
};

struct Meta {
  PageHeader header;
  uint32_t magic;
  uint32_t format;
  uint64_t map[2];
  Tree free;
  Tree main;
  PageNumber last_page;
  uint64_t transaction;
};

struct Cell {
  CellHeader header;
  std::string_view key;
  std::string_view value;
};

// The cells of a branch or leaf page, unless they overlap or run outside it.
std::optional<std::vector<Cell>> cells_of(std::string_view page);

}  // namespace roamtree::store::lmdb
