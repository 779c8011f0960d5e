#include "raft/log.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::raft {

std::optional<Membership> parse_membership(std::string_view data) {
  pb::Membership message;
  if (!message.ParseFromArray(data.data(), static_cast<int>(data.size()))) return std::nullopt;
  return from_proto(message);
}

Log::Log(const SnapshotInfo& snapshot, Index first_index, std::vector<Entry> entries,
         const EntryId& committed) {
  start_from(snapshot);
  if (!entries.empty()) load(first_index, std::move(entries));
  if (holds(committed)) {
    commit_before_start_ = committed.position.index;
  } else if (contains(committed.position)) {
    // The entries are of another history than the snapshot.
    start_from(snapshot);
    reset_ = true;
  }
  written_ = synced_ = last_index();
}

void Log::start_from(const SnapshotInfo& snapshot) {
  close_last();
  base_ = snapshot.last;
  slots_.clear();
  memberships_ = {{base_.index, snapshot.membership}};
  terms_ = snapshot.terms.through(base_);
  commit_ = commit_before_start_ = written_ = synced_ = base_.index;
  pending_.clear();
}

void Log::load(Index first_index, std::vector<Entry> entries) {
  const uint64_t covered = first_index <= base_.index ? base_.index - first_index + 1 : 0;
  const bool continues_base =
      covered == 0 ? first_index == base_.index + 1
                   : covered <= entries.size() && entries[covered - 1].term == base_.term;
  if (!continues_base) {
    reset_ = true;
    return;
  }
  for (size_t i = covered; i < entries.size(); ++i) {
    // A malformed entry is dropped with all that follow. That leaves an older disk, which recovery
    // can mend.
    Entry& entry = entries[i];
    if (entry.term < last().term) break;
    if (entry.kind == EntryKind::kMembership && !parse_membership(entry.data)) break;
    append(std::move(entry));
  }
}

bool Log::contains(LogPosition wanted) const {
  return base_.index <= wanted.index && wanted.index <= last_index() &&
         position(wanted.index) == wanted;
}

std::optional<LogPosition> Log::last_possible_match(LogPosition theirs) const {
  if (theirs.index < base_.index || theirs.term < base_.term) return std::nullopt;
  const auto count = static_cast<ptrdiff_t>(std::min(theirs.index, last_index()) - base_.index);
  const auto end =
      std::partition_point(slots_.begin(), slots_.begin() + count,
                           [&](const Slot& held) { return held.entry.term <= theirs.term; });
  return position(base_.index + (end - slots_.begin()));
}

size_t Log::bytes_through(Index index) const {
  return index <= base_.index ? bytes_through_base_ : slot(index).bytes_through;
}

size_t Log::bytes_between(Index after, Index through) const {
  return after < through ? bytes_through(through) - bytes_through(after) : 0;
}

const Membership& Log::membership_at(Index index) const {
  RT_CHECK(base_.index <= index && index <= commit_);
  const auto later = std::ranges::upper_bound(memberships_, index, {}, &MembershipSince::since);
  return std::prev(later)->membership;
}

SnapshotInfo Log::snapshot_info(Index index) const {
  return {position(index), membership_at(index), terms_.through(position(index))};
}

void Log::commit_through(Index index) {
  RT_CHECK(index <= last_index());
  commit_ = std::max(commit_, index);
}

Index Log::append(Entry entry) {
  close_last();
  const Index index = last_index() + 1;
  if (entry.kind == EntryKind::kMembership) {
    std::optional<Membership> membership = parse_membership(entry.data);
    RT_CHECK(membership.has_value());
    memberships_.push_back({index, std::move(*membership)});
  }
  terms_.append(index, entry);
  const size_t total = bytes_through(index - 1) + sizeof(Slot) + entry.data.size();
  slots_.push_back({std::move(entry), total});
  return index;
}

void Log::extend_last(std::string_view data) {
  RT_CHECK(is_last_open_);
  slots_.back().entry.data += data;
  slots_.back().bytes_through += data.size();
}

void Log::close_last() {
  // The memory that was set aside for growth is not counted, so it must not stay.
  if (std::exchange(is_last_open_, false)) slots_.back().entry.data.shrink_to_fit();
}

void Log::truncate_from(Index index) {
  close_last();
  RT_CHECK(commit_ < index && index <= last_index());
  RT_REACHED("raft: replaced entries that were never committed");
  const Index kept = index - 1;
  slots_.resize(kept - base_.index);
  terms_.truncate_from(index);
  while (memberships_.back().since > kept) memberships_.pop_back();
  written_ = std::min(written_, kept);
  synced_ = std::min(synced_, kept);
  // Writes under way still hold the entries that were replaced here.
  for (PendingWrite& write : pending_) write.last = std::min(write.last, kept);
}

void Log::compact(Index through) {
  RT_CHECK(through <= commit_ && through <= written_);
  if (through <= base_.index) return;
  const LogPosition new_base = position(through);
  bytes_through_base_ = bytes_through(through);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(through - base_.index));
  base_ = new_base;
  terms_.compact(through);
  while (memberships_.size() > 1 && memberships_[1].since <= through) {
    memberships_.erase(memberships_.begin());
  }
}

void Log::install(const SnapshotInfo& snapshot) {
  close_last();
  const Index index = snapshot.last.index;
  if (index <= base_.index) return;
  if (!holds(snapshot.last_id())) {
    start_from(snapshot);
    reset_ = true;
    return;
  }
  // The entries after it may have been acknowledged, so they stay.
  commit_through(index);
  if (written_ < index) {
    written_ = index;
    reset_ = true;
  }
  synced_ = std::max(synced_, index);
  compact(index);
}

void Log::fill_write(Write& write) {
  write.reset = std::exchange(reset_, false);
  write.first = written_ + 1;
  write.end = last_index() + 1;
  write.committed = known_committed();
  written_ = last_index();
  pending_.push_back({write.id, written_});
}

void Log::on_synced(WriteId id) {
  while (!pending_.empty() && pending_.front().id <= id) {
    synced_ = std::max(synced_, pending_.front().last);
    pending_.pop_front();
  }
}

bool Log::is_synced_as_far_as(LogPosition target) const {
  return synced_ >= base_.index && position(synced_) >= target;
}

}  // namespace roamtree::raft
