#include "control/replay_doubts.h"

#include <algorithm>

#include "group/request_id_table.h"
#include "tree/rows.h"
#include "walk/travel.h"

namespace roamtree::control {
namespace {

// Each is a line that the operator must read.
constexpr size_t kMostRanges = 100;
// No write is refused while the request ID table is under half full, or the sessions take under
// three twentieths of their bound (group/retry_records.cc). These leave a margin.
constexpr uint64_t kAmpleTableDivisor = 3;
constexpr uint64_t kAmpleSessionsDivisor = 8;
// More than one write can add to its session, or take from it.
constexpr uint64_t kMostRecordBytes = kMaxValueBytes + 4 * kMaxKeyBytes;

}  // namespace

KeyRanges keys_of(const group::LoggedWrite& write) {
  if (write.traits().reach == walk::Reach::kNamedKeys) return write.keys_touched();
  if (write.kind != pb::Write::LOAD) return {{std::string(write.key), successor_of(write.key)}};
  KeyRanges keys;
  for (tree::RowReader rows(write.value); const std::optional<tree::Row> row = rows.next();) {
    append(keys, {std::string(row->key), successor_of(row->key)});
  }
  return keys;
}

bool is_conditional(const group::LoggedWrite& write) {
  // A resolution stores whole rows that its intent has checked already.
  if (write.kind == pb::Write::RESOLVE) return false;
  return write.traits().is_conditional || write.if_value || write.if_present || write.if_absent;
}

void ReplayDoubts::note_repaired_table(uint64_t pages_before, uint64_t pages_after) {
  const auto [fewer, more] = std::minmax(pages_before, pages_after);
  table_error_bytes_ += (more - fewer + 1) * tree::kPageBytes;
}

void ReplayDoubts::note_guess(const KeyRanges& keys) {
  guessed_.add(keys);
  doubtful_.add(keys);
}

void ReplayDoubts::note_unsure_seal(const pb::Command::Seal& seal) {
  if (!is_below(seal.low(), seal.high())) return;
  unsure_seals_ = union_of(unsure_seals_, {{seal.low(), seal.high()}});
}

void ReplayDoubts::check_write(const group::Group& group, const pb::Command::KeyWrite& logged,
                               const KeyRanges& holes, bool is_skipped) {
  const auto write = group::LoggedWrite::of(logged);
  const KeyRanges keys = keys_of(write);
  const KeyRanges in_holes = intersection_of(keys, holes);
  // Its record would have held a lost value.
  if (is_skipped || (write.return_previous && !in_holes.empty())) {
    (write.has_caller_id() ? table_error_bytes_ : session_error_bytes_) += kMostRecordBytes;
  }
  // Whether such a write took effect depends on every one of its keys.
  const bool joins_keys = is_conditional(write) && write.traits().reach == walk::Reach::kNamedKeys;
  const bool is_guess = is_skipped || (joins_keys && (!in_holes.empty() || guessed_.meets(keys)));
  if (is_guess) guessed_.add(keys);
  // One pin holds up a whole load, and the group may not have had the same pins.
  if (is_guess || (joins_keys && doubtful_.meets(keys)) || maybe_pinned_.meets(keys) ||
      may_have_another_result(group, write)) {
    doubtful_.add(keys);
    if (write.kind == pb::Write::PREPARE) maybe_pinned_.add(keys);
  }
  const KeyRanges maybe_sealed = intersection_of(keys, unsure_seals_);
  doubtful_.add(joins_keys && !maybe_sealed.empty() ? keys : maybe_sealed);
  if (write.kind == pb::Write::LOAD) loaded_.add(keys);
}

bool ReplayDoubts::may_have_another_result(const group::Group& group,
                                           const group::LoggedWrite& write) const {
  // An older program logged it, and may not have got to logging that its leaf had changed.
  if (write.leaf_version != nullptr) return true;
  // The load may have stopped before this row.
  if (is_conditional(write) && loaded_.meets(keys_of(write))) return true;
  // How far it went depends on the sizes of the leaves.
  if (walk::travels(write.kind)) return true;
  if (!write.has_caller_id()) return may_have_lacked_room_for_sessions(group);
  return may_have_lacked_room_in_table(group) ||
         contains_key(lost_records_, group::request_id_table::row_key(write.key, write.caller_id));
}

// If the group refused the slice, its source has kept the keys, and may have newer rows.
void ReplayDoubts::check_adoption(const group::Group& group, const pb::Slice& slice) {
  const bool is_doubtful =
      (!slice.sessions().empty() && may_have_lacked_room_for_sessions(group)) ||
      (!slice.request_id_table_rows().empty() && may_have_lacked_room_in_table(group));
  if (is_doubtful) doubtful_.add({{slice.low(), slice.high()}});
}

bool ReplayDoubts::may_have_lacked_room_in_table(const group::Group& group) const {
  const group::Usage usage = group.request_id_table_usage();
  return table_error_bytes_ > 0 &&
         usage.used + table_error_bytes_ > usage.limit / kAmpleTableDivisor;
}

bool ReplayDoubts::may_have_lacked_room_for_sessions(const group::Group& group) const {
  const group::Usage usage = group.session_usage();
  return session_error_bytes_ > 0 &&
         usage.used + session_error_bytes_ > usage.limit / kAmpleSessionsDivisor;
}

KeyRanges ReplayDoubts::keys() const { return doubtful_.ranges(kMostRanges); }

void ReplayDoubts::KeySet::add(const KeyRanges& ranges) {
  for (const KeyRange& range : ranges) {
    if (range.high == successor_of(range.low)) {
      single_.insert(range.low);
    } else {
      wide_ = union_of(wide_, {range});
    }
  }
}

bool ReplayDoubts::KeySet::meets(const KeyRanges& ranges) const {
  const auto has_single = [&](const KeyRange& range) {
    const auto first = single_.lower_bound(range.low);
    return first != single_.end() && range.contains(*first);
  };
  return std::ranges::any_of(ranges, has_single) || !intersection_of(wide_, ranges).empty();
}

KeyRanges ReplayDoubts::KeySet::ranges(size_t most) const {
  const size_t keys_per_range = single_.size() / most + 1;
  KeyRanges ranges;
  size_t count = 0;
  for (const std::string& key : single_) {
    if (count++ % keys_per_range == 0) append(ranges, {key, successor_of(key)});
    ranges.back().high = successor_of(key);
  }
  return union_of(ranges, wide_);
}

}  // namespace roamtree::control
