// A page file as one commit leaves it, and how that is written down and found again.
//
// A commit ends with its *roots*: the checkpoint's record, and the *map*, which is the list of the
// table's blocks and the map of segments. Each is written twice, as a chain of pieces in which each
// holds the reference to the next. The commit's *meta* leads to those four chains. A copy of it is
// appended too, for a salvage. Once all that is durable, the meta is written over the older of the
// two meta pages. It lies within one sector, so a crash leaves either the old or the new.
//
// So a chain of checksums leads from the meta page to every node. The map cannot describe its own
// pieces, so it leaves out the roots, and a reader adds them as it finds them.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "store/node_store.h"
#include "store/pages/node_table.h"

namespace roamtree::store::pages {

struct Meta {
  // Whether the bytes claim to be a meta. No LMDB file begins so.
  static bool is_marked(std::string_view bytes);
  static size_t encoded_bytes();
  // Returns kFatal if it is of a newer format. `what` is for that sentence.
  static Result<Meta> decode(std::string_view bytes, std::string_view what);
  std::string encode() const;

  // The offset of its page.
  uint64_t offset() const { return number % kMetaPages * kPageBytes; }
  Stamp stamp() const { return static_cast<Stamp>(number); }
  bool operator==(const Meta&) const = default;

  uint64_t number = 0;
  std::array<Ref, 2> records{};
  std::array<Ref, 2> maps{};
  Place copy;
};

// The metas of the last commit and of the one before. Returns kDamaged unless both are sound, since
// a damaged one may be the later.
Result<std::array<Meta, 2>> read_metas(const File& file, std::string_view what);

struct Version {
  // With `needs_both`, nothing is returned unless both copies of each root are sound. The
  // allowance is for the node table, and may be null.
  static std::optional<Version> read(const File& file, const Meta& meta, bool needs_both,
                                     const std::shared_ptr<Allowance>& allowance);
  // For a salvage, which can use the map even if the record is lost. Leaves `checkpoint` empty.
  static std::optional<Version> read_map(const File& file, const Meta& meta, bool needs_both,
                                         const std::shared_ptr<Allowance>& allowance);

  // Appends the roots, and completes `meta`.
  void write_roots(SegmentWriter& writer);
  // Without the table's kept blocks. It is about two bytes for each page.
  size_t memory_bytes() const;

  Meta meta;
  // What the other meta page holds.
  Meta earlier_meta;
  Checkpoint checkpoint;
  NodeTable table;
  SegmentMap segments;
  // The segment that is being filled.
  size_t head = 0;
  // The items of the roots, and the meta's copy.
  std::vector<Ref> roots;
};

}  // namespace roamtree::store::pages
