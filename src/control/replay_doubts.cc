#include "control/replay_doubts.h"

#include <algorithm>

#include "group/request_id_table.h"
#include "tree/rows.h"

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

std::vector<std::string> keys_of(const group::LoggedWrite& write) {
  if (write.kind != pb::Write::LOAD) return {std::string(write.key)};
  std::vector<std::string> keys;
  for (tree::RowReader rows(write.value); const std::optional<tree::Row> row = rows.next();) {
    keys.emplace_back(row->key);
  }
  return keys;
}

}  // namespace

bool is_conditional(const group::LoggedWrite& write) {
  return write.traits().is_conditional || write.if_value || write.if_present;
}

void ReplayDoubts::note_repaired_table(const KeyRanges& lost_rows, uint64_t pages_before,
                                       uint64_t pages_after) {
  lost_records_ = union_of(lost_records_, lost_rows);
  const auto [fewer, more] = std::minmax(pages_before, pages_after);
  table_error_bytes_ += (more - fewer + 1) * tree::kPageBytes;
}

void ReplayDoubts::note_unsure_seal(const pb::Command::Seal& seal) {
  if (!is_below(seal.low(), seal.high())) return;
  unsure_seals_ = union_of(unsure_seals_, {{seal.low(), seal.high()}});
}

// Its record would have held the lost value.
void ReplayDoubts::note_write_to_lost_key(const pb::Command::KeyWrite& logged, bool is_skipped) {
  const auto write = group::LoggedWrite::of(logged);
  if (is_skipped) skipped_.insert(request_of(write));
  if (!is_skipped && !write.return_previous) return;
  (write.has_caller_id() ? table_error_bytes_ : session_error_bytes_) += kMostRecordBytes;
}

void ReplayDoubts::check_write(const group::Group& group, const pb::Command::KeyWrite& logged) {
  const auto write = group::LoggedWrite::of(logged);
  // Whether such a write took effect depends on every one of its keys.
  if (write.traits().reach == walk::Reach::kNamedKeys) {
    KeyRanges wide;
    for (KeyRange& range : write.keys_touched()) {
      if (range.high != successor_of(range.low)) {
        wide.push_back(std::move(range));
        continue;
      }
      if (write.kind == pb::Write::PREPARE) maybe_pinned_.insert(range.low);
      doubtful_keys_.insert(std::move(range.low));
    }
    if (!wide.empty()) doubtful_ranges_ = union_of(doubtful_ranges_, wide);
    return;
  }
  std::vector<std::string> keys = keys_of(write);
  // One pin holds up a whole load, and the group may not have had the same pins.
  const bool is_doubtful = may_have_another_result(group, write) ||
                           std::ranges::any_of(keys, [&](const std::string& key) {
                             return maybe_pinned_.contains(key);
                           });
  for (std::string& key : keys) {
    if (is_doubtful || contains_key(unsure_seals_, key)) doubtful_keys_.insert(key);
    if (write.kind == pb::Write::LOAD) loaded_.insert(std::move(key));
  }
}

bool ReplayDoubts::may_have_another_result(const group::Group& group,
                                           const group::LoggedWrite& write) const {
  // An older program logged it, and may not have got to logging that its leaf had changed.
  if (write.leaf_version != nullptr) return true;
  // The load may have stopped before this row.
  if (is_conditional(write) && loaded_.contains(std::string(write.key))) return true;
  // It is a retry, and the first attempt has left no record here.
  if (skipped_.contains(request_of(write))) return true;
  if (!write.has_caller_id()) return may_have_lacked_room_for_sessions(group);
  return may_have_lacked_room_in_table(group) ||
         contains_key(lost_records_, group::request_id_table::row_key(write.key, write.caller_id));
}

// If the group refused the slice, its source has kept the keys, and may have newer rows.
void ReplayDoubts::check_adoption(const group::Group& group, const pb::Slice& slice) {
  const bool is_doubtful =
      (!slice.sessions().empty() && may_have_lacked_room_for_sessions(group)) ||
      (!slice.request_id_table_rows().empty() && may_have_lacked_room_in_table(group));
  if (is_doubtful) doubtful_ranges_ = union_of(doubtful_ranges_, {{slice.low(), slice.high()}});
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

ReplayDoubts::Request ReplayDoubts::request_of(const group::LoggedWrite& write) {
  return {std::string(write.key), std::string(write.caller_id), write.session_id.session,
          write.session_id.sequence};
}

KeyRanges ReplayDoubts::keys() const {
  const size_t keys_per_range = doubtful_keys_.size() / kMostRanges + 1;
  KeyRanges ranges;
  size_t count = 0;
  for (const std::string& key : doubtful_keys_) {
    if (count++ % keys_per_range == 0) append(ranges, {key, successor_of(key)});
    ranges.back().high = successor_of(key);
  }
  return union_of(ranges, doubtful_ranges_);
}

}  // namespace roamtree::control
