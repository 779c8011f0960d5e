#include "group/load.h"

#include <algorithm>
#include <string>
#include <vector>

#include "tree/rows.h"

namespace roamtree::group {
namespace {

// Below kCarefulLoads this is given rows that have ended. It stores those, and then erases them.
bool store(std::string_view packed, uint64_t now_ms, tree::Edit& edit, tree::Branch& branch,
           pb::WriteResult& result) {
  const std::optional<std::string> end = edit.put_some_sorted(branch, packed);
  if (!end) return false;
  result.set_done(true);
  result.set_value(*end);
  const KeyRange stored{branch.range.low, *end};
  for (tree::RowReader rows(packed); edit.takes_notes();) {
    const std::optional<tree::Row> row = rows.next();
    if (!row || !stored.contains(row->key)) break;
    edit.note({tree::RowChange::Kind::kPut, *row});
  }
  for (tree::RowReader rows(packed); branch.summary.has_expired_rows(now_ms);) {
    const std::optional<tree::Row> row = rows.next();
    if (!row || !stored.contains(row->key)) break;
    if (!tree::has_expired(row->expiry, now_ms)) continue;
    if (!edit.erase_expired_in_leaf(branch, row->key, "", now_ms)) return false;
  }
  return true;
}

// The rows of a load that are in one branch.
struct Selection {
  // Packed.
  std::string to_store;
  std::vector<std::string> ended_keys;
  // These hold other values than the load's, and keep them.
  std::vector<std::string> kept_keys;
};

std::optional<Selection> select(const LoggedWrite& write, uint64_t now_ms, tree::NodeSource& nodes,
                                const tree::Branch& branch) {
  Selection selection;
  tree::RowWriter to_store(selection.to_store);
  bool lacks_a_leaf = false;
  for (tree::RowReader rows(write.value); const std::optional<tree::Row> row = rows.next();) {
    if (!branch.range.contains(row->key)) break;
    if (tree::has_expired(row->expiry, now_ms)) {
      selection.ended_keys.emplace_back(row->key);
      continue;
    }
    std::optional<tree::Row> present;
    if (write.if_absent) {
      // The other descents go on, so that all missing leaves are asked for at once.
      const tree::Node* leaf = tree::descend(nodes, branch, Position{row->key});
      lacks_a_leaf |= leaf == nullptr;
      if (leaf != nullptr) present = leaf->find(row->key);
    }
    if (!present || tree::has_expired(present->expiry, now_ms)) {
      to_store.add(*row);
    } else if (present->value != row->value) {
      selection.kept_keys.emplace_back(row->key);
    }
  }
  if (lacks_a_leaf) return std::nullopt;
  return selection;
}

uint32_t count_below(const std::vector<std::string>& keys, std::string_view end) {
  return std::ranges::count_if(keys, [&](const std::string& key) { return is_below(key, end); });
}

}  // namespace

bool load(const LoggedWrite& write, uint64_t now_ms, FeatureLevel level, tree::Edit& edit,
          tree::Branch& branch, pb::WriteResult& result) {
  if (level < kCarefulLoads) return store(write.value, now_ms, edit, branch, result);
  const std::optional<Selection> selection = select(write, now_ms, edit, branch);
  if (!selection || !store(selection->to_store, now_ms, edit, branch, result)) return false;
  result.set_ended_rows(count_below(selection->ended_keys, result.value()));
  result.set_kept_keys(count_below(selection->kept_keys, result.value()));
  return true;
}

}  // namespace roamtree::group
