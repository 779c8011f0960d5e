// A transaction on a group's branches. It sees its own changes, and alters nothing in its source.
//
// An operation returns false, or nothing, if it needed a node that is not in memory. It has then
// begun to load as many nodes as it could foresee. Discard the Edit and every Branch that was
// passed to it (so pass copies), and start again when the nodes have loaded. An edit that succeeds
// has the same outcome, byte for byte, whatever was in memory.
//
// An entry of the log is applied as one edit, by every replica and again at every start. So an edit
// keeps only the latest version of each node, and the operations that could touch any number of
// nodes stop once they have written enough bytes. Rows are no measure of that, since with long keys
// one row costs a dozen large nodes.
//
// Every node that changes takes a fresh version. A fence made by splitting or evening out leaves is
// the key of the row to its right; only `cut` makes others.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/features.h"
#include "tree/branch.h"
#include "tree/changes.h"
#include "tree/reshape.h"
#include "tree/row_changes.h"
#include "tree/workspace.h"

namespace roamtree::tree {

// Adjacent branches, in order.
struct Pieces {
  std::optional<Branch> left;
  Branch middle;
  std::optional<Branch> right;
};

// Rows that are not to be erased yet, though they may have expired.
class KeptRows {
 public:
  virtual ~KeptRows() = default;
  virtual bool keeps(std::string_view key) const = 0;
};

// Is shown changes to users' rows before they are made.
class RowObserver {
 public:
  virtual ~RowObserver() = default;
  // `leaf` covers the row as it was, or is null.
  virtual void note(const RowChange& change, const Node* leaf) = 0;
  // All the range's leaves are in memory.
  virtual void note_erasure(NodeSource& nodes, const Branch& branch, const KeyRange& range) = 0;
};

// Is shown each row that is about to be erased, and has expired.
class ExpiryObserver {
 public:
  virtual ~ExpiryObserver() = default;
  virtual void note_expiry(const Node& leaf, size_t index) = 0;
};

class Edit final : public NodeSource {
 public:
  // Replicas must agree on `node_limit`, the size in bytes beyond which a node splits, and on
  // `level`.
  Edit(NodeSource& source, Counters counters, size_t node_limit = kDefaultNodeLimitBytes,
       FeatureLevel level = kNewestFeatureLevel)
      : nodes_(source, counters, node_limit), is_bounded_(level >= kBoundedEdits) {}

  // Reads a node as this edit has left it. The pointer is valid until an operation that changes the
  // node has ended.
  const Node* get(NodeId id) override { return nodes_.get(id); }
  const Node* peek(NodeId id) override { return nodes_.peek(id); }

  // A branch with no rows.
  Branch create(KeyRange range);

  // The key must be in the branch, and the row within kMaxRowKeyBytes and kMaxRowValueBytes.
  [[nodiscard]] bool put(Branch& branch, const Row& row);
  // An absent key changes nothing, and returns true.
  [[nodiscard]] bool erase(Branch& branch, std::string_view key);
  // The cheap way to make the usual change, which touches nothing but one leaf. The change is only
  // noted, and is made in place when it is committed. So its row must live until then, and this
  // must be the edit's only use of that branch. Returns false, having done nothing, if the leaf
  // would split or merge or its parent would change; use `put` or `erase` then.
  [[nodiscard]] bool change_in_place(const Branch& branch, const Node& leaf, const Splice& change);
  // The same in two steps, for several changes to any number of leaves that the edit leaves alone
  // otherwise. One leaf's come last key first, so that none moves another's index.
  bool fit_in_place(const Branch& branch, const Node& leaf, std::span<const Splice> changes) const;
  void add_in_place(const Node& leaf, const Splice& change);
  // Puts those of the packed rows that are in the branch. They must have passed count_sorted_rows.
  [[nodiscard]] bool put_sorted(Branch& branch, std::string_view packed);
  // The same, but stops early if the rows are scattered over very many leaves. It puts at least
  // one. Returns the key of the first row that was left out, or else the branch's high end.
  [[nodiscard]] std::optional<std::string> put_some_sorted(Branch& branch, std::string_view packed);
  // Makes `put_some_sorted` put all the rows that are in the branch.
  void never_stop_loads() { stops_loads_ = false; }
  // Erases the first `limit` rows whose expiry is at or before `now_ms`, and returns how many. It
  // stops early if `has_erased_enough`.
  [[nodiscard]] std::optional<size_t> erase_expired(Branch& branch, uint64_t now_ms, size_t limit);
  // The same for the keys in [low, high), as far as the leaf that holds `low` goes.
  [[nodiscard]] bool erase_expired_in_leaf(Branch& branch, std::string_view low,
                                           std::string_view high, uint64_t now_ms);
  // Makes `erase_expired_in_leaf` pass over these.
  void keep_rows(const KeptRows& kept) { kept_ = &kept; }
  // Erases every row of a range that lies within the branch. The nodes between its ends are freed
  // whole, but its leaves are read, since only they know how many rows go. A row that has expired
  // by `now_ms` is noted as such, and any other as deleted.
  [[nodiscard]] bool erase_range(Branch& branch, const KeyRange& range, uint64_t now_ms);
  // The same, but it reads only the leaves at the ends, and neither counts nor notes the rows.
  [[nodiscard]] bool drop_range(Branch& branch, const KeyRange& range);
  // As in tree/repack.h. The range must begin in the branch. No row changes.
  [[nodiscard]] bool repack(Branch& branch, const KeyRange& range);
  // Whether so much has been written that further erasures should be left to another edit.
  bool has_erased_enough() const;

  // Each of the following operations uses up the branches that it is given.
  //
  // Returns the part before `key` and the part from `key` onwards. The key must be in the branch's
  // range, and above its low end.
  [[nodiscard]] std::optional<std::pair<Branch, Branch>> cut(const Branch& branch,
                                                             std::string_view key);
  // `left` must end where `right` begins.
  [[nodiscard]] std::optional<Branch> join(const Branch& left, const Branch& right);
  // Cuts at both ends of `range`, which must lie within the branch. The middle piece is `range`.
  [[nodiscard]] std::optional<Pieces> cut_out(const Branch& branch, const KeyRange& range);
  [[nodiscard]] std::optional<Branch> rejoin(const Pieces& pieces);
  // Frees every node, reading only the inner ones.
  [[nodiscard]] bool drop(const Branch& branch);

  // From now on, `note` appends to this list of changes (row_changes.h) until it is full, and so
  // do `erase_expired_in_leaf` and `erase_range`. The other operations cannot tell a user's rows
  // from a group's own.
  void list_changes_in(std::string* list) { change_list_ = list; }
  bool lists_changes() const { return change_list_ != nullptr && !is_full(*change_list_); }
  // All three also tell the observer, however many changes there are.
  void observe_with(RowObserver& observer) { observer_ = &observer; }
  bool takes_notes() const { return observer_ != nullptr || lists_changes(); }
  void observe_expiries_with(ExpiryObserver& observer) { expiry_observer_ = &observer; }
  void note(const RowChange& change, const Node* leaf = nullptr) {
    if (change.kind == RowChange::Kind::kExpire && expiry_observer_ != nullptr && leaf != nullptr) {
      expiry_observer_->note_expiry(*leaf, leaf->lower_bound(change.row.key));
    }
    if (observer_ != nullptr) observer_->note(change, leaf);
    if (lists_changes()) append_change(*change_list_, change);
  }

  // Rows added less rows erased, so far.
  int64_t row_change() const { return row_change_; }
  // By how much erased and shortened rows have thinned the leaves that remain. `erase_expired`,
  // which is for a group's own rows, does not count.
  uint64_t thinned_bytes() const { return thinned_bytes_; }
  // All that has been done, to be committed as one.
  Changes finish() const;

 private:
  std::optional<std::string> put_sorted(Branch& branch, std::string_view packed, bool may_stop);
  // Returns `written`, which are the nodes that replace the leaf.
  Siblings note_thinning(const Node& leaf, Siblings written);

  Workspace nodes_;
  const bool is_bounded_;
  bool stops_loads_ = is_bounded_;
  LeafChanges in_place_;
  int64_t row_change_ = 0;
  uint64_t thinned_bytes_ = 0;
  std::string* change_list_ = nullptr;
  const KeptRows* kept_ = nullptr;
  RowObserver* observer_ = nullptr;
  ExpiryObserver* expiry_observer_ = nullptr;
};

}  // namespace roamtree::tree
