#include "group/perform.h"

#include "base/probes.h"
#include "group/end_spans.h"
#include "group/load.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

using ChangeKind = tree::RowChange::Kind;

uint64_t expiry_of(const LoggedWrite& write, uint64_t now_ms) {
  return write.ttl_ms == 0 ? tree::kNoExpiry : std::max(now_ms, write.ttl_from_ms) + write.ttl_ms;
}

bool condition_holds(const LoggedWrite& write, const std::optional<tree::Row>& row) {
  if (write.kind == pb::Write::INSERT) return !row;
  if (write.if_value) return row && row->value == *write.if_value;
  return row || (write.kind == pb::Write::PUT && !write.if_present);
}

}  // namespace

bool returns_value(const LoggedWrite& write, const std::optional<tree::Row>& row) {
  if (write.kind == pb::Write::CANCEL) return false;
  return row && (write.return_previous || !condition_holds(write, row));
}

bool perform(const LoggedWrite& write, uint64_t now_ms, FeatureLevel level, tree::Edit& edit,
             Target& target, pb::WriteResult& result) {
  if (write.kind == pb::Write::LOAD) {
    return load(write, now_ms, level, edit, target.changed.emplace(target.branch), result);
  }

  // Its retry record is its whole effect.
  if (write.kind == pb::Write::CANCEL) {
    result.set_done(true);
    return true;
  }

  // The group sets the bar, once the write can no longer fail.
  if (write.kind == pb::Write::BAR_DATES) {
    result.set_done(true);
    result.set_value(target.branch.range.high);
    return true;
  }

  tree::Splice change{.index = target.index};
  std::optional<tree::Row> row = target.row;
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

  if (!result.done() && !has_expired) return true;
  if (result.done() && write.kind != pb::Write::DELETE) {
    change.adds = {write.key, write.value, expiry_of(write, now_ms), origin_of_new_hold(level)};
    edit.note({ChangeKind::kPut, *change.adds}, &target.leaf);
  } else {
    edit.note({has_expired ? ChangeKind::kExpire : ChangeKind::kDelete, {.key = write.key}},
              &target.leaf);
  }
  if (level >= kChangesInPlace && edit.change_in_place(target.branch, target.leaf, change)) {
    return true;
  }
  tree::Branch& branch = target.changed.emplace(target.branch);
  return change.adds ? edit.put(branch, *change.adds) : edit.erase(branch, write.key);
}

}  // namespace roamtree::group
