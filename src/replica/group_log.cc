#include "replica/group_log.h"

#include <algorithm>
#include <utility>

#include "base/probes.h"
#include "base/serialize.h"
#include "raft/entries.h"

namespace roamtree::replica {
namespace {

constexpr uint32_t kFormat = 1;
// The format of a record that holds an entry of the kind kUpgrade. The layout is the same.
constexpr uint32_t kUpgradeFormat = 2;
// A burst should not leave every group holding buffers of its size.
constexpr size_t kMaxKeptBufferBytes = 1 << 20;

std::optional<std::vector<raft::Entry>> entries_of(const pb::LogRecord& record) {
  const int count = record.terms_size();
  if (record.kinds_size() != count || record.sizes_size() != count) return std::nullopt;
  std::vector<raft::Entry> entries;
  std::string_view data = record.data();
  for (int i = 0; i < count; ++i) {
    if (record.kinds(i) > raw(raft::EntryKind::kUpgrade)) return std::nullopt;
    if (record.sizes(i) > data.size()) return std::nullopt;
    entries.push_back({raft::Term{record.terms(i)}, static_cast<raft::EntryKind>(record.kinds(i)),
                       std::string(data.substr(0, record.sizes(i)))});
    data.remove_prefix(record.sizes(i));
  }
  return entries;
}

void add_entry(const raft::Entry& entry, pb::LogRecord& record) {
  record.add_terms(raw(entry.term));
  record.add_kinds(raw(entry.kind));
  if (entry.kind == raft::EntryKind::kUpgrade) record.set_format(kUpgradeFormat);
  record.add_sizes(static_cast<uint32_t>(entry.data.size()));
  record.mutable_data()->append(entry.data);
}

}  // namespace

void EntryLocations::add(raft::Index first, raft::Index end, store::LogPosition position) {
  while (!locations_.empty() && locations_.back().first >= first) locations_.pop_back();
  locations_.push_back({first, position});
  end_ = end;
}

void EntryLocations::forget_through(raft::Index index) {
  if (end_ <= index + 1) locations_.clear();
  while (locations_.size() > 1 && locations_[1].first <= index + 1) locations_.pop_front();
}

std::optional<store::LogPosition> EntryLocations::oldest() const {
  if (locations_.empty()) return std::nullopt;
  return locations_.front().position;
}

raft::LogPosition EntryRun::last() const {
  if (entries.empty()) return before;
  return {entries.back().term, before.index + entries.size()};
}

void RecordsBeyondHole::add(std::string_view bytes, const LogOwner& own) {
  pb::LogRecord record;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return;
  if (PeerId{record.server()} != own.server) return;
  if (own.cluster != 0 && record.cluster() != own.cluster) return;
  in_store_ = record.checkpointed();
  records_.push_back(std::move(record));
  for (; !records_.empty(); records_.pop_front()) {
    pb::LogRecord& oldest = records_.front();
    if (oldest.previous().index() + oldest.terms_size() > in_store_) return;
    if (oldest.format() > kUpgradeFormat) return;
    if (dropped_ && dropped_->reset()) oldest.set_reset(true);
    if (dropped_ && dropped_->has_generations() && !oldest.has_generations()) {
      oldest.mutable_generations()->Swap(dropped_->mutable_generations());
      oldest.mutable_claims()->Swap(dropped_->mutable_claims());
    }
    oldest.clear_previous();
    oldest.clear_terms();
    oldest.clear_kinds();
    oldest.clear_sizes();
    oldest.clear_data();
    dropped_ = std::move(oldest);
  }
}

std::optional<pb::LogRecord> RecordsBeyondHole::take() {
  if (dropped_ || records_.empty()) return std::exchange(dropped_, std::nullopt);
  pb::LogRecord oldest = std::move(records_.front());
  records_.pop_front();
  return oldest;
}

store::Status ReplayedLog::add(store::LogPosition position, std::string_view bytes) {
  pb::LogRecord record;
  const bool parsed = record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  if (parsed && record.format() > kUpgradeFormat) {
    return {store::Status::kFatal, "The log was written by a newer roamtree; upgrade this server."};
  }
  auto added = entries_of(record);
  auto generations = raft::from_proto(record.generations());
  auto claims = raft::from_proto(record.claims());
  if (!parsed || record.format() < kFormat || !added || !generations || !claims) {
    restart_after({});
    return {store::Status::kDamaged, "A record in the log makes no sense."};
  }
  if (record.cluster() != 0) {
    if (owner.cluster != 0 && owner.cluster != record.cluster()) restart_after({});
    owner = {record.cluster(), PeerId{record.server()}};
  }
  if (!record.identity().empty()) identity = record.identity();
  hard_state.term = raft::Term{record.term()};
  hard_state.voted_for = PeerId{record.voted_for()};
  hard_state.established = record.established();
  if (record.has_generations()) {
    hard_state.generations = std::move(*generations);
    hard_state.claims = std::move(*claims);
  }
  checkpointed = raft::Index{record.checkpointed()};
  if (record.reset()) {
    restart_after({});
    stranded.clear();
    committed = {};
  }
  if (record.has_committed()) committed = raft::from_proto(record.committed());
  stranded.insert(stranded.end(), record.stranded().begin(), record.stranded().end());
  // Keeps a replay's memory to what the server held when it ran.
  drop_through(checkpointed);
  if (added->empty()) return {};

  // If the new entries do not continue the earlier ones, what lay between was released, or voided
  // by a snapshot.
  const raft::LogPosition previous = raft::from_proto(record.previous());
  if (!holds(previous)) restart_after(previous);
  entries.resize(previous.index - before_entries.index);
  locations.add(previous.index + 1, previous.index + 1 + added->size(), position);
  std::ranges::move(*added, std::back_inserter(entries));
  return {};
}

// Entries that follow one with the same index and term are a sound Raft log, whatever was lost in
// between. Any others would only displace the entries from before the hole.
void ReplayedLog::add_from_beyond_hole(RecordsBeyondHole records, store::Log& log, GroupId group) {
  const auto append = [&](const pb::LogRecord& record) {
    const std::string bytes = serialize(record);
    add(log.append(group, bytes), bytes);
  };
  // Later starts will not see the hole, so the batch that skips it must also say that this replica
  // is no longer established. This record names no owner, which leaves a foreign log foreign.
  const auto distrust = [&] {
    pb::LogRecord record;
    record.set_format(kFormat);
    record.set_term(raw(hard_state.term));
    record.set_voted_for(raw(hard_state.voted_for));
    record.set_checkpointed(raw(checkpointed));
    return record;
  };
  while (const std::optional<pb::LogRecord> record = records.take()) {
    if (record->previous().index() > records.in_store() &&
        !holds(raft::from_proto(record->previous()))) {
      pb::LogRecord carrier = distrust();
      carrier.add_stranded(serialize(*record));
      append(carrier);
      continue;
    }
    RT_REACHED("replica: a record was kept from beyond a hole in the log");
    append(*record);
  }
  append(distrust());
}

raft::LogPosition ReplayedLog::last() const {
  if (entries.empty()) return before_entries;
  return {entries.back().term, before_entries.index + entries.size()};
}

raft::LogPosition ReplayedLog::furthest() const {
  raft::LogPosition end = last();
  if (stranded.empty()) return end;
  for (const EntryRun& run : runs()) end = std::max(end, run.last());
  return end;
}

std::vector<EntryRun> ReplayedLog::runs() const {
  std::vector<EntryRun> all = {{before_entries, {entries.begin(), entries.end()}}};
  for (const std::string& bytes : stranded) {
    pb::LogRecord record;
    if (!record.ParseFromString(bytes)) continue;
    std::optional<std::vector<raft::Entry>> added = entries_of(record);
    if (!added) continue;
    const raft::LogPosition previous = raft::from_proto(record.previous());
    if (all.back().last() != previous) all.push_back({previous});
    std::ranges::move(*added, std::back_inserter(all.back().entries));
  }
  return all;
}

std::string ReplayedLog::encode() const {
  pb::LogRecord record;
  record.set_format(kFormat);
  *record.mutable_previous() = raft::to_proto(before_entries);
  record.set_established(hard_state.established);
  record.set_cluster(owner.cluster);
  record.set_checkpointed(raw(checkpointed));
  *record.mutable_committed() = raft::to_proto(committed);
  for (const raft::Entry& entry : entries) add_entry(entry, record);
  for (const std::string& bytes : stranded) record.add_stranded(bytes);
  return serialize(record);
}

ReplayedLog ReplayedLog::decode(std::string_view bytes) {
  pb::LogRecord record;
  ReplayedLog log;
  if (!record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return log;
  log.before_entries = raft::from_proto(record.previous());
  log.add({}, bytes);
  return log;
}

bool ReplayedLog::discard_if_foreign(const LogOwner& own) {
  if (owner.cluster == 0 || (owner.cluster == own.cluster && owner.server == own.server)) {
    return false;
  }
  if (owner.cluster != own.cluster) *this = {};
  hard_state.established = false;
  return true;
}

raft::Saved ReplayedLog::take_after(const raft::SnapshotInfo& checkpoint) {
  if (checkpoint.last.index < std::max(checkpointed, before_entries.index)) {
    RT_REACHED("replica: a node store was older than the log remembered");
    hard_state.established = false;
  }
  if (!holds(checkpoint.last)) restart_after(checkpoint.last);
  // Entries are applied once a majority has them, so a checkpoint can outrun the own log.
  if (hard_state.term < checkpoint.last.term) {
    hard_state.term = checkpoint.last.term;
    hard_state.voted_for = kNobody;
  }
  checkpointed = checkpoint.last.index;
  drop_through(checkpointed);
  return {hard_state,
          checkpoint,
          checkpointed + 1,
          {std::move_iterator(entries.begin()), std::move_iterator(entries.end())},
          committed};
}

bool ReplayedLog::holds(raft::LogPosition position) const {
  if (position.index <= before_entries.index) return position == before_entries;
  const uint64_t count = position.index - before_entries.index;
  return count <= entries.size() && entries[count - 1].term == position.term;
}

void ReplayedLog::restart_after(raft::LogPosition position) {
  before_entries = position;
  entries.clear();
  locations.clear();
}

void ReplayedLog::drop_through(raft::Index index) {
  for (; before_entries.index < index && !entries.empty(); entries.pop_front()) {
    before_entries = {entries.front().term, before_entries.index + 1};
  }
  locations.forget_through(index);
}

store::LogPosition GroupLog::forget(store::Log& log, const LogOwner& owner, GroupId group) {
  pb::LogRecord record;
  record.set_format(kFormat);
  record.set_reset(true);
  record.set_cluster(owner.cluster);
  record.set_server(raw(owner.server));
  record.mutable_generations();
  return log.append(group, serialize(record));
}

std::string GroupLog::record_of_identity(const LogOwner& owner, const std::string& identity) {
  pb::LogRecord record;
  record.set_format(kFormat);
  record.set_cluster(owner.cluster);
  record.set_server(raw(owner.server));
  record.set_identity(identity);
  return serialize(record);
}

GroupLog::GroupLog(store::Log& log, const LogOwner& owner, GroupId group, ReplayedLog replayed)
    : log_(log),
      owner_(owner),
      group_(group),
      hard_state_(std::move(replayed.hard_state)),
      checkpointed_(replayed.checkpointed),
      committed_(replayed.committed),
      locations_(std::move(replayed.locations)) {
  // This first record makes durable any damage that the start has found.
  append();
}

void GroupLog::write(const raft::Write& write, const raft::Raft& raft) {
  if (write.hard_state) {
    hard_state_ = *write.hard_state;
    restate_generations_ = true;
  }
  committed_ = write.committed;
  if (write.reset) locations_.clear();
  record_.set_reset(write.reset);
  set_entries(write.first, write.end, raft);
  append();
  // One sync serves all that share a batch.
  if (!unsynced_.empty() && unsynced_.back().position == latest_) unsynced_.pop_back();
  unsynced_.push_back({write.id, latest_});
}

raft::WriteId GroupLog::take_synced_writes() {
  raft::WriteId latest{};
  for (; has_synced_write(); unsynced_.pop_front()) latest = unsynced_.front().id;
  return latest;
}

void GroupLog::checkpointed(raft::Index index) {
  const bool is_later = std::exchange(checkpointed_, index) < index;
  locations_.forget_through(index);
  // Otherwise the record that last stated the generations would pin the part of the log that this
  // checkpoint frees.
  restate_generations_ = true;
  // The log must tell of the checkpoint before it gives up the entries, also if the group is idle.
  // Otherwise an older store would pass for the current one.
  if (is_later) append();
}

store::LogPosition GroupLog::pin() const {
  return std::min(locations_.oldest().value_or(latest_), generations_at_);
}

void GroupLog::rewrite(const raft::Raft& raft) {
  restate_generations_ = true;
  locations_.clear();
  set_entries(checkpointed_ + 1, raft.last_index() + 1, raft);
  append();
}

void GroupLog::set_entries(raft::Index first, raft::Index end, const raft::Raft& raft) {
  if (first >= end) return;
  const raft::LogPosition previous = raft.position(first - 1);
  record_.mutable_previous()->set_index(raw(previous.index));
  record_.mutable_previous()->set_term(raw(previous.term));
  for (raft::Index index = first; index < end; ++index) add_entry(raft.entry(index), record_);
  locations_.add(first, end, log_.end());
}

void GroupLog::append() {
  record_.set_format(std::max(record_.format(), kFormat));
  record_.set_term(raw(hard_state_.term));
  record_.set_voted_for(raw(hard_state_.voted_for));
  record_.set_established(hard_state_.established);
  record_.set_checkpointed(raw(checkpointed_));
  *record_.mutable_committed() = raft::to_proto(committed_);
  record_.set_cluster(owner_.cluster);
  record_.set_server(raw(owner_.server));
  if (std::exchange(restate_generations_, false)) {
    *record_.mutable_generations() = raft::to_proto(hard_state_.generations);
    *record_.mutable_claims() = raft::to_proto(hard_state_.claims);
    generations_at_ = log_.end();
  }
  serialize(record_, bytes_);
  latest_ = log_.append(group_, bytes_);
  record_.Clear();
  if (bytes_.size() > kMaxKeptBufferBytes) {
    std::string().swap(bytes_);
    pb::LogRecord().Swap(&record_);
  }
}

}  // namespace roamtree::replica
