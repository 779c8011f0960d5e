#include "home/slice.h"

#include "home/ledger.h"
#include "tree/rows.h"

namespace roamtree::home {
namespace {

bool pack_rows(tree::NodeSource& nodes, NodeId id, const KeyRange& range, tree::RowWriter& rows) {
  const tree::Node* node = nodes.get(id);
  if (node == nullptr) return false;
  if (node->is_leaf()) {
    return rows.add_leaf(*node, range.low, range.high, tree::Direction::kForwards);
  }
  bool complete = true;
  for (size_t index = 0; index < node->count(); index++) {
    const tree::Child child = node->child_at(index);
    if (child.range.overlaps(range)) complete &= pack_rows(nodes, child.id, range, rows);
  }
  return complete;
}

}  // namespace

std::optional<KeyRange> measure_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range, uint64_t pages) {
  const Holding& holding = *group.holdings().find(Position{range.low});
  const std::string ledger_low = ledger::rows_for(range).low;
  const auto by_rows = tree::key_pages_away(nodes, holding.branch, Position{range.low}, pages);
  const auto by_ledger = tree::key_pages_away(nodes, group.ledger(), Position{ledger_low}, pages);
  if (!by_rows || !by_ledger) return std::nullopt;
  const std::string ledger_high = ledger::written_key(*by_ledger);
  return KeyRange{range.low,
                  std::string(lower_high(range.high, lower_high(*by_rows, ledger_high)))};
}

std::optional<PackedSlice> pack_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range) {
  const Holding& holding = *group.holdings().find(Position{range.low});
  PackedSlice packed;
  pb::Slice& slice = packed.slice;
  tree::RowWriter rows(*slice.mutable_rows());
  tree::RowWriter ledger_rows(*slice.mutable_ledger_rows());
  const bool has_rows = pack_rows(nodes, holding.branch.root, range, rows);
  const bool has_ledger =
      pack_rows(nodes, group.ledger().root, ledger::rows_for(range), ledger_rows);
  if (!has_rows || !has_ledger) return std::nullopt;

  packed.rows = rows.count();
  slice.set_low(range.low);
  slice.set_high(range.high);
  slice.set_epoch(holding.epoch + 1);
  slice.set_feature_level(raw(group.level()));
  slice.set_lent(holding.lent);
  group.time().export_to(slice);
  slice.set_retention_ms(group.retention_ms());
  group.sessions().export_to(*slice.mutable_sessions(), range);
  return packed;
}

bool is_movable(const KeyRange& range) {
  return is_below(range.low, range.high) && range.low.size() <= kMaxKeyBytes &&
         range.high.size() <= kMaxKeyBytes;
}

bool is_well_formed(const pb::Slice& slice) {
  return is_movable({slice.low(), slice.high()}) && tree::count_sorted_rows(slice.rows()) &&
         tree::count_sorted_rows(slice.ledger_rows());
}

}  // namespace roamtree::home
