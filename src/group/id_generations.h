// The trees that hold the rows of the request ID table (request_id_table.h).
//
// The rows are sorted by the key that was written, and are kept for minutes. In one large tree,
// nearly every write would therefore read a cold leaf, and leave it for a checkpoint to write. So
// rows go to a small tree, the *open generation*. Once that is large it is *closed*, and takes no
// more.
//
// Each generation knows the latest date of its IDs. A new write's ID is dated after all but the
// last one or two, so only those are searched. A closed generation is dropped whole and unread,
// once that date is too old. The invariants:
//
//  1. No ID in a generation is dated after its `newest_ms`. If that is unknown, as for the tree of
//  a
//     group that began below the feature level kIdGenerations, the generation is always searched.
//  2. A row is dropped only if its date is too old to run, or its key has left, or the caller bars
//  it.
//
// A method that takes nodes returns false, or nothing, if one is missing. If it is not const, it
// may then have done half its work, so call it on a copy. Only `add` does all or nothing.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "group/foresight.h"
#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

class IdGenerations {
 public:
  // Begins an empty table.
  void create(tree::Edit& edit, FeatureLevel level);
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  // The nodes and the pages of all the generations.
  tree::Summary total() const;
  std::vector<tree::Branch> branches() const;

  // Writes.

  struct Found {
    // An index into the keys that were sought, or their number if none has a row.
    size_t key = 0;
    std::string_view value;
  };
  // Finds the first of these rows that exists. Their IDs must have one date.
  std::optional<Found> find_first(tree::NodeSource& nodes, std::span<const std::string> row_keys,
                                  const Foresight* seen = nullptr) const;
  // Whether what was seen of a write's record still shows that no generation has it.
  bool is_known_to_lack(tree::NodeSource& nodes, const Foresight* seen) const;
  // The rows must be of one date, and must live until the edit is committed. `now_ms` is the
  // group's time.
  [[nodiscard]] bool add(tree::Edit& edit, std::span<const tree::Row> rows, FeatureLevel level,
                         uint64_t now_ms, const Foresight* seen = nullptr);
  // The latest date of any ID here. Nothing if that is unknown, or well ahead of `now_ms`.
  std::optional<uint64_t> newest_ms(uint64_t now_ms) const;
  bool empty() const;
  // The root of the generation that takes new rows.
  NodeId open_root() const { return generations_.back().branch.root; }

  // Moves. The ranges are of the keys that were written.

  // How far a range that begins at `low` may go if its rows are to fit.
  std::optional<std::string> end_of_slice(tree::NodeSource& nodes, const std::string& low,
                                          uint64_t pages) const;
  std::optional<bool> fits(tree::NodeSource& nodes, const KeyRange& keys, uint64_t pages) const;
  // Appends the rows, in order.
  [[nodiscard]] bool pack(tree::NodeSource& nodes, const KeyRange& keys, std::string& packed) const;
  [[nodiscard]] bool add_packed(tree::Edit& edit, std::string_view packed);
  [[nodiscard]] bool erase(tree::Edit& edit, const KeyRange& keys);

  // Age, as in RetryRecords.

  bool has_old(uint64_t now_ms, uint64_t horizon_ms) const;
  [[nodiscard]] bool purge(tree::Edit& edit, uint64_t now_ms, uint64_t horizon_ms,
                           std::vector<uint64_t>& dropped_ahead);
  void begin_pass() { pass_.emplace(Pass{0, ""}); }
  bool is_in_pass() const { return pass_.has_value(); }
  [[nodiscard]] bool clear(tree::Edit& edit, FeatureLevel level);

 private:
  static constexpr uint64_t kUnknownDate = UINT64_MAX;
  struct Generation {
    tree::Branch branch;
    uint64_t newest_ms = kUnknownDate;
  };
  // Where a pass goes on. Meanwhile no generation is dropped.
  struct Pass {
    size_t generation = 0;
    std::string from;
  };

  void close_if_large(tree::Edit& edit, uint64_t now_ms);
  void count_closed();
  bool can_be_dropped(const Generation& generation, uint64_t horizon_ms) const;
  bool has_rows_to_purge(const Generation& generation, uint64_t now_ms) const;
  bool take_step(Pass& pass, tree::Edit& edit, uint64_t now_ms, std::vector<uint64_t>& dropped);

  // Oldest first, so the last is open.
  std::vector<Generation> generations_{1};
  tree::Summary closed_;
  // The latest date of any closed generation. A later ID is sought in none of them.
  uint64_t closed_newest_ms_ = 0;
  std::optional<Pass> pass_;
};

}  // namespace roamtree::group
