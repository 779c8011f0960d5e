#include "group/former_owners.h"

#include <algorithm>

#include "base/key_ranges.h"
#include "base/uuid.h"

namespace roamtree::group {
namespace {

// With the longest keys, a slice's list then takes about a megabyte, and a group's sixteen.
constexpr size_t kMostFormerOwnersInSlice = 512;
constexpr size_t kMostFormerOwners = 8192;

bool overlap(const KeyRange& one, const KeyRange& other) {
  return is_below(one.low, other.high) && is_below(other.low, one.high);
}

bool is_outside(const FormerOwners::Entry& entry, uint64_t horizon_ms, uint64_t latest_ms,
                GroupId own) {
  return (entry.newest_ms <= horizon_ms || entry.newest_ms > latest_ms) && entry.group != own;
}

}  // namespace

// A cancellation only adds a record, which a later attempt finds beside those of former owners.
bool FormerOwners::may_concern(const LoggedWrite& write) const {
  return !entries_.empty() && write.has_caller_id() && write.kind != pb::Write::CANCEL &&
         uuid_time_ms(write.caller_id) <= latest_ms_;
}

FormerOwners::Relevant FormerOwners::relevant_to(const LoggedWrite& write) const {
  Relevant relevant;
  if (!may_concern(write)) return relevant;
  const uint64_t date_ms = uuid_time_ms(write.caller_id);
  for (const Entry& entry : entries_) {
    if (entry.newest_ms < date_ms || !entry.keys.contains(write.key)) continue;
    relevant.epoch = std::max(relevant.epoch, entry.epoch);
    if (std::ranges::count(relevant.groups, entry.group) == 0)
      relevant.groups.push_back(entry.group);
  }
  return relevant;
}

// A write that travels keeps its bytes from one visit to the next, but not its key or its ID.
std::optional<pb::Findings> FormerOwners::findings_for(const LoggedWrite& write) const {
  const Relevant relevant = relevant_to(write);
  pb::Findings findings;
  if (relevant.groups.empty()) return findings;
  const bool is_valid =
      findings.ParseFromArray(write.findings.data(), static_cast<int>(write.findings.size())) &&
      findings.key() == write.key && findings.caller_id() == write.caller_id &&
      findings.epoch() >= relevant.epoch;
  return is_valid ? std::optional(std::move(findings)) : std::nullopt;
}

bool FormerOwners::has_room_at(const KeyRange& keys) const {
  const auto is_there = [&](const Entry& entry) { return overlap(entry.keys, keys); };
  return std::cmp_less(std::ranges::count_if(entries_, is_there), kMostFormerOwnersInSlice);
}

bool FormerOwners::has_room_for(const List& others) const {
  return others.empty() || entries_.size() < kMostFormerOwners;
}

bool FormerOwners::lists(GroupId group, const KeyRange& keys) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.group == group && overlap(entry.keys, keys);
  });
}

void FormerOwners::add(const KeyRange& keys, GroupId group, uint64_t newest_ms, uint64_t epoch) {
  entries_.push_back({keys, group, newest_ms, epoch});
  earliest_ms_ = std::min(earliest_ms_, newest_ms);
  latest_ms_ = std::max(latest_ms_, newest_ms);
}

void FormerOwners::import_from(const List& others, GroupId own) {
  for (const pb::FormerOwner& other : others) {
    if (GroupId{other.group()} == own) continue;
    add({other.low(), other.high()}, GroupId{other.group()}, other.newest_ms(), other.epoch());
  }
}

void FormerOwners::export_to(List& others, const KeyRange& keys) const {
  for (const Entry& entry : entries_) {
    if (!overlap(entry.keys, keys)) continue;
    pb::FormerOwner& other = *others.Add();
    other.set_low(std::max(entry.keys.low, keys.low));
    other.mutable_high()->assign(lower_high(entry.keys.high, keys.high));
    other.set_group(raw(entry.group));
    other.set_newest_ms(entry.newest_ms);
    other.set_epoch(entry.epoch);
  }
}

void FormerOwners::forget(const KeyRange& keys, std::optional<GroupId> only) {
  for (Entry& entry : std::exchange(entries_, {})) {
    if (only.value_or(entry.group) != entry.group || !overlap(entry.keys, keys)) {
      entries_.push_back(std::move(entry));
      continue;
    }
    for (KeyRange& rest : difference_of({entry.keys}, {keys})) {
      entries_.push_back({std::move(rest), entry.group, entry.newest_ms, entry.epoch});
    }
  }
  note_dates();
}

bool FormerOwners::has_any_outside(uint64_t horizon_ms, uint64_t latest_ms, GroupId own) const {
  const auto is_one = [&](const Entry& entry) {
    return is_outside(entry, horizon_ms, latest_ms, own);
  };
  return (earliest_ms_ <= horizon_ms || latest_ms_ > latest_ms) &&
         std::ranges::any_of(entries_, is_one);
}

std::vector<FormerOwners::Entry> FormerOwners::take_outside(uint64_t horizon_ms, uint64_t latest_ms,
                                                            GroupId own) {
  std::vector<Entry> taken;
  for (Entry& entry : std::exchange(entries_, {})) {
    (is_outside(entry, horizon_ms, latest_ms, own) ? taken : entries_).push_back(std::move(entry));
  }
  note_dates();
  return taken;
}

void FormerOwners::note_dates() {
  earliest_ms_ = UINT64_MAX;
  latest_ms_ = 0;
  for (const Entry& entry : entries_) {
    earliest_ms_ = std::min(earliest_ms_, entry.newest_ms);
    latest_ms_ = std::max(latest_ms_, entry.newest_ms);
  }
}

void merge(const pb::Findings& found, pb::Findings& all) {
  if (found.is_cancelled()) all.set_is_cancelled(true);
  if (found.kind() <= all.kind()) return;
  all.set_kind(found.kind());
  *all.mutable_result() = found.result();
}

}  // namespace roamtree::group
