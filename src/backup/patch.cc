#include "backup/patch.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/call.h"

namespace roamtree::backup {
namespace {

// A restore holds one patch of each overlapping run of them in memory (overlay.h).
constexpr size_t kPatchBytes = 32 << 10;

}  // namespace

Row copy_of(const tree::Row& row) {
  return {std::string(row.key), std::string(row.value), client::expires_at(row.expiry)};
}

bool is_well_formed(const pb::Patch& patch) {
  std::string last_key;
  tree::RowReader rows(patch.rows());
  while (const std::optional<tree::Row> row = rows.next()) {
    if (row->key <= last_key || !is_key(row->key) || row->value.size() > kMaxValueBytes ||
        row->expiry > kLatestExpiryMs) {
      return false;
    }
    last_key = row->key;
  }
  return !rows.malformed() && std::ranges::all_of(patch.cleared(), [](const pb::Route& range) {
    return is_below(range.low(), range.high());
  });
}

void PatchWriter::clear(const KeyRange& range) {
  pb::Route& cleared = *patch_.add_cleared();
  cleared.set_low(range.low);
  cleared.set_high(range.high);
  range_bytes_ += cleared.ByteSizeLong();
  if (range_bytes_ >= kPatchBytes) flush();
}

void PatchWriter::add(const tree::Row& row) {
  if (!rows_) rows_.emplace(*patch_.mutable_rows());
  rows_->add(row);
  if (patch_.rows().size() >= kPatchBytes) flush();
}

void PatchWriter::flush() {
  if (!rows_ && patch_.cleared().empty()) return;
  rows_.reset();
  range_bytes_ = 0;
  sink_(std::exchange(patch_, {}));
}

void Clearings::add(const KeyRange& range, uint64_t step) {
  if (!range.high.empty()) steps_.try_emplace(range.high, last_step_at(range.high));
  steps_.erase(steps_.upper_bound(range.low),
               range.high.empty() ? steps_.end() : steps_.find(range.high));
  steps_[range.low] = step;
}

uint64_t Clearings::last_step_at(std::string_view key) const {
  return std::prev(steps_.upper_bound(key))->second;
}

KeyRanges Clearings::all() const {
  KeyRanges ranges;
  for (auto next = steps_.begin(); next != steps_.end();) {
    const auto& [low, step] = *next++;
    if (step != 0) append(ranges, {low, next != steps_.end() ? next->first : ""});
  }
  return ranges;
}

}  // namespace roamtree::backup
