#include "control/unrecorded_leaves.h"

#include <algorithm>

#include "control/mending.h"
#include "group/request_id_table.h"
#include "routing/routes.h"
#include "tree/rows.h"

namespace roamtree::control {

UnrecordedLeaves::UnrecordedLeaves(const store::DamagedStore& store) : store_(store) {
  bool overlap = false;
  for (const NodeId id : store.unrecorded_ids()) {
    const tree::NodeRef node = store.read_unrecorded(id);
    if (!node) continue;
    last_version_ = std::max(last_version_, node->version());
    if (!node->is_leaf() || group::request_id_table::could_be_leaf(*node)) continue;
    // A write that the disk has dropped leaves the page as it was some checkpoints ago.
    const tree::NodeRef before = store.read(id);
    if (before && before->version() > node->version()) continue;
    const Leaf leaf{std::string(node->high()), id, node->version()};
    overlap |= !leaves_.emplace(node->low(), leaf).second;
  }
  for (const auto& [low, leaf] : leaves_) {
    overlap |= !keys_.empty() && is_below(low, keys_.back().high);
    if (!overlap) append(keys_, {low, leaf.high});
  }
  // No checkpoint has two leaves for a key, so these are not of one checkpoint.
  if (overlap) {
    leaves_.clear();
    keys_.clear();
  }
}

std::optional<pb::SalvagedRows> UnrecordedLeaves::rows_in(const KeyRange& range,
                                                          size_t bytes) const {
  if (!is_below(range.low, range.high) || !contains_key(keys_, range.low)) return std::nullopt;
  pb::SalvagedRows found;
  tree::RowWriter writer(*found.mutable_rows());
  std::string cursor = range.low;
  do {
    const tree::NodeRef leaf =
        store_.read_unrecorded(std::prev(leaves_.upper_bound(cursor))->second.id);
    if (!leaf) return std::nullopt;
    writer.add_leaf(*leaf, cursor, range.high, tree::Direction::kForwards);
    cursor = lower_high(leaf->high(), range.high);
  } while (cursor != range.high && leaves_.contains(cursor) && found.rows().size() < bytes);
  found.mutable_range()->set_low(range.low);
  found.mutable_range()->set_high(cursor);
  return found;
}

pb::MendingReply UnrecordedLeaves::lend(const pb::MendingQuestion& question, size_t bytes) const {
  const KeyRange asked{question.range().low(), question.range().high()};
  const bool may_be_earlier = last_version_ + 1 < question.next_version();
  if (question.tree() != 0 || may_be_earlier || !is_below(asked.low, asked.high)) {
    return lend_nothing(question);
  }
  KeyRanges unchanged;
  for (const auto& [low, leaf] : leaves_) {
    if (leaf.version < question.next_version()) append(unchanged, {low, leaf.high});
  }
  const KeyRanges known = intersection_of(unchanged, {asked});
  std::optional<pb::SalvagedRows> rows = known.empty() ? std::nullopt : rows_in(known[0], bytes);
  if (!rows) return lend_nothing(question);

  pb::MendingReply reply;
  *reply.mutable_question() = question;
  *reply.mutable_unknown() =
      routing::to_routes(difference_of({{asked.low, rows->range().high()}}, known));
  rows->mutable_range()->set_low(asked.low);
  *reply.mutable_rows() = std::move(*rows);
  return reply;
}

}  // namespace roamtree::control
