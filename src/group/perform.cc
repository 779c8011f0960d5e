#include "group/perform.h"

#include "base/probes.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

bool condition_holds(const pb::Write& write, const std::optional<tree::Row>& row) {
  if (write.kind() == pb::Write::INSERT) return !row;
  if (write.has_if_value()) return row && row->value == write.if_value();
  return row || (write.kind() == pb::Write::PUT && !write.if_present());
}

uint64_t expiry_of(const pb::Command::KeyWrite& logged, uint64_t now_ms) {
  if (logged.write().ttl_ms() == 0) return tree::kNoExpiry;
  return std::max(now_ms, logged.ttl_from_ms()) + logged.write().ttl_ms();
}

// Loaded rows that have already expired are erased at once, so that restoring a backup revives
// none.
bool load(std::string_view packed, uint64_t now_ms, tree::Edit& edit, tree::Branch& branch) {
  if (!edit.put_sorted(branch, packed)) return false;
  for (tree::RowReader rows(packed); branch.summary.has_expired_rows(now_ms);) {
    const std::optional<tree::Row> row = rows.next();
    if (!row || !branch.range.contains(row->key)) break;
    if (!tree::has_expired(row->expiry, now_ms)) continue;
    if (!edit.erase_expired_in_leaf(branch, row->key, "", now_ms)) return false;
  }
  return true;
}

}  // namespace

bool returns_value(const pb::Write& write, const std::optional<tree::Row>& row) {
  return row && (write.return_previous() || !condition_holds(write, row));
}

std::optional<pb::WriteResult> perform(const pb::Command::KeyWrite& logged, const tree::Path& path,
                                       uint64_t now_ms, FeatureLevel level, tree::Edit& edit,
                                       tree::Branch& branch) {
  const pb::Write& write = logged.write();
  pb::WriteResult result;
  if (write.kind() == pb::Write::LOAD) {
    result.set_done(true);
    result.set_value(branch.range.high);
    if (!load(write.value(), now_ms, edit, branch)) return std::nullopt;
    return result;
  }

  const tree::Node& leaf = *path.back();
  tree::Splice change{.index = leaf.lower_bound(logged.key())};
  std::optional<tree::Row> row = leaf.row_at(change.index, logged.key());
  change.removes = row.has_value();
  const bool has_expired = row && tree::has_expired(row->expiry, now_ms);
  if (has_expired) {
    RT_REACHED("expiry: a write came to a row before the expirer");
    row.reset();
  }
  result.set_done(condition_holds(write, row));
  if (returns_value(write, row)) {
    result.mutable_value()->assign(row->value);
    result.set_expiry_ms(row->expiry);
  }

  if (!result.done() && !has_expired) return result;
  if (result.done() && write.kind() != pb::Write::DELETE) {
    change.adds = {logged.key(), write.value(), expiry_of(logged, now_ms)};
  }
  if (level >= kChangesInPlace && edit.change_in_place(path, change)) return result;
  const bool made =
      change.adds ? edit.put(branch, path, *change.adds) : edit.erase(branch, path, logged.key());
  return made ? std::optional(std::move(result)) : std::nullopt;
}

}  // namespace roamtree::group
