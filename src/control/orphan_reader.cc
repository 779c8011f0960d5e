#include "control/orphan_reader.h"

#include <algorithm>
#include <functional>

#include "base/serialize.h"
#include "base/text.h"
#include "control/salvage_service.h"
#include "tree/rows.h"

namespace roamtree::control {
namespace {

// Adds the pins that would change the answer's rows, and ends its range after about `bytes` of
// them. Those are exclusive, and so are in the order of their keys.
void add_pins(const pb::IntentTable& intents, size_t bytes, pb::SalvageAnswer& answer) {
  pb::Route& range = *answer.mutable_orphan_rows()->mutable_rows()->mutable_range();
  size_t added_bytes = 0;
  for (const pb::Pin& pin : intents.pins()) {
    if (pin.change() == pb::Pin::NONE || !Position{pin.key()}.within(range.low(), range.high())) {
      continue;
    }
    if (added_bytes >= bytes) return range.set_high(pin.key());
    added_bytes += (*answer.add_pins() = pin).ByteSizeLong();
  }
}

}  // namespace

std::optional<pb::SalvagedRows> rows_of_orphan(SalvagedGroup& group, const KeyRange& range,
                                               size_t bytes) {
  std::optional<pb::SalvagedRows> found = group.rows_in(range, bytes);
  const pb::SavedGroup& state = group.state();
  if (!found || state.shift_ms() == 0) return found;
  std::string packed;
  tree::RowWriter writer(packed);
  for (tree::RowReader reader(found->rows()); std::optional<tree::Row> row = reader.next();) {
    if (row->expiry != tree::kNoExpiry && row->key >= state.shift_from_key()) {
      row->expiry = group::shifted(row->expiry, state.shift_ms());
    }
    writer.add(*row);
  }
  found->set_rows(std::move(packed));
  return found;
}

std::vector<std::pair<KeyRange, routing::Recency>> keys_of_orphan(SalvagedGroup& group) {
  std::vector<std::pair<KeyRange, routing::Recency>> held;
  const KeyRanges sound = group.sound();
  const group::MoveClock clock(group.state());
  for (const pb::SavedGroup::OwnedBranch& owned : group.state().owned_branches()) {
    std::optional<GroupId> sealed_for;
    if (owned.has_sealed_for()) sealed_for = GroupId{owned.sealed_for()};
    for (const KeyRange& keys :
         intersection_of(sound, {group::restore_branch(owned.branch()).range})) {
      for (const auto& part : clock.stamps_of(keys, sealed_for)) {
        held.emplace_back(part.keys, routing::Recency{owned.epoch(), part.stamp});
      }
    }
  }
  return held;
}

void OrphanReader::begin_anew() {
  holdings_.reset();
  committed_intents_.clear();
  close();
}

pb::SalvageAnswer OrphanReader::read(const pb::Route& wanted, size_t bytes, uint64_t newest_copy) {
  if (std::exchange(newest_copy_, newest_copy) != newest_copy) holdings_.reset();
  pb::SalvageAnswer answer;
  store::Status status = update_holdings();
  if (status.ok()) status = add_ended_moves(wanted);
  if (status.ok()) status = read_into(wanted, bytes, answer);
  if (status.ok()) return answer;
  holdings_.reset();
  close();
  answer.Clear();
  answer.set_read_error(as_utf8(status.sentence));
  return answer;
}

store::Result<std::vector<OrphanReader::Source>> OrphanReader::list_sources() const {
  std::vector<Source> sources;
  for (const bool is_in_quarantine : {true, false}) {
    const auto [status, ids] = is_in_quarantine ? quarantine_.list() : quarantine_.list_orphans();
    if (!status.ok()) return status;
    for (const store::QuarantineId id : std::set(ids.begin(), ids.end())) {
      if (id.group != kTopGroup) sources.push_back({id, is_in_quarantine});
    }
  }
  return sources;
}

// A copy may come, go or change folders while the others are read.
store::Status OrphanReader::update_holdings() {
  while (true) {
    auto [status, sources] = list_sources();
    if (!status.ok() || (holdings_ && sources == sources_)) return status;
    sources_ = std::move(sources);
    if (status = list_holdings(); !status.ok()) return status;
  }
}

store::Status OrphanReader::list_holdings() {
  close();
  holdings_.emplace();
  ended_moves_.clear();
  for (const Source orphan : sources_) {
    if (store::Status opened = open(orphan); !opened.ok()) return opened;
    if (!group_) continue;
    for (const pb::CommitRecord& commit : group_->state().intents().commits()) {
      if (committed_intents_.size() >= group::kMostRescuedCommits) break;
      for (const auto& intent : commit.intents()) committed_intents_.insert(intent.name());
    }
    for (const auto& [keys, recency] : keys_of_orphan(*group_)) {
      holdings_->push_back({keys, recency, remains_.usable_end(), orphan});
    }
    add_unrecorded_holdings();
    for (const auto& [given, entries_before] : ended_moves_of(orphan.id.group, remains_)) {
      ended_moves_.emplace_back(given, Source{orphan.id, orphan.is_in_quarantine, entries_before});
    }
  }
  close();
  sort_holdings();
  return {};
}

// The epochs were in the record, and the log tells only their least era: a settlement changes the
// terms of no group that it has not revived. These come last in their era.
// No log has a term of zero, and among copies of one group the later has the higher versions.
void OrphanReader::add_unrecorded_holdings() {
  // With neither a record nor a log, nothing shows that the store is this cluster's.
  if (remains_.end.index == raft::Index{}) return;
  const routing::Recency recency{.epoch = first_of(era_of(raw(remains_.end.term)))};
  const raft::LogPosition end{raft::Term{}, raft::Index{unrecorded_->last_version()}};
  const auto examined = examined_.find({opened_.id.group, remains_.end});
  const Era examined_in = examined == examined_.end() ? Era{} : examined->second;
  for (const KeyRange& keys : unrecorded_->keys()) {
    holdings_->push_back({keys, recency, end, opened_, /*is_unrecorded=*/true, examined_in});
  }
}

store::Status OrphanReader::add_ended_moves(const pb::Route& wanted) {
  const auto is_unwanted = [&](const std::pair<HeldKeys, Source>& move) {
    return move.first.epoch < wanted.epoch() ||
           !move.first.keys.overlaps({wanted.low(), wanted.high()});
  };
  const auto to_add = std::ranges::stable_partition(ended_moves_, is_unwanted);
  if (to_add.empty()) return {};
  for (const auto& [given, orphan] : to_add) {
    if (store::Status opened = open(orphan); !opened.ok()) return opened;
    if (!group_) continue;
    for (const auto& [held, recency] : keys_of_orphan(*group_)) {
      for (const KeyRange& keys : intersection_of({held}, {given.keys})) {
        holdings_->push_back({keys, recency, remains_.usable_end(), orphan});
      }
    }
  }
  ended_moves_.erase(to_add.begin(), to_add.end());
  sort_holdings();
  return {};
}

void OrphanReader::sort_holdings() {
  std::ranges::stable_sort(*holdings_, std::greater(),
                           [](const Holding& each) { return std::pair(each.recency, each.end); });
}

store::Status OrphanReader::open(Source orphan) {
  if (group_ && opened_ == orphan) return {};
  close();
  opened_ = orphan;
  remains_ = replica::QuarantinedData::read(
      orphan.is_in_quarantine ? quarantine_.open(orphan.id) : quarantine_.open_orphan(orphan.id),
      orphan.id.group, cluster_);
  if (remains_.entries.size() > orphan.most_entries) remains_.entries.resize(orphan.most_entries);
  const store::DamagedStore& store = *remains_.store;
  if (!store.status.ok() || remains_.is_foreign) return store.status;
  if (!recover(remains_, group_.emplace(orphan.id.group, &store))) group_.reset();
  unrecorded_.emplace(store);
  return store.read_error;
}

void OrphanReader::close() {
  group_.reset();
  unrecorded_.reset();
  remains_ = {};
}

std::optional<pb::SalvagedRows> OrphanReader::rows_of(const Holding& holding, const KeyRange& range,
                                                      size_t bytes) {
  if (!group_) return std::nullopt;
  return holding.is_unrecorded ? unrecorded_->rows_in(range, bytes)
                               : rows_of_orphan(*group_, range, bytes);
}

store::Status OrphanReader::read_into(const pb::Route& wanted, size_t bytes,
                                      pb::SalvageAnswer& answer) {
  KeyRange range{wanted.low(), wanted.high()};
  pb::OrphanRows& found = *answer.mutable_orphan_rows();
  answer.mutable_committed_intents()->Add(committed_intents_.begin(), committed_intents_.end());
  for (const Holding& holding : *holdings_) {
    const bool is_since_settlement = holding.examined_in > era_of(wanted.epoch());
    if (holding.recency.epoch < wanted.epoch() && !is_since_settlement) continue;
    // A later holding takes over where it begins.
    if (holding.keys.low > range.low)
      range.high = std::string(lower_high(range.high, holding.keys.low));
    if (!holding.keys.contains(range.low)) continue;
    range.high = std::string(lower_high(range.high, holding.keys.high));
    if (store::Status opened = open(holding.orphan); !opened.ok()) return opened;
    std::optional<pb::SalvagedRows> rows = rows_of(holding, range, bytes);
    if (!rows) return {store::Status::kDamaged, "An orphan can no longer be read."};
    found.set_is_held(true);
    found.set_epoch(std::max(holding.recency.epoch, wanted.epoch()));
    found.set_stamp(holding.recency.stamp);
    *found.mutable_rows() = std::move(*rows);
    if (!holding.is_unrecorded) add_pins(group_->state().intents(), bytes, answer);
    found.set_used_dates(serialize(group_->state().used_dates()));
    answer.set_last_term(raw(holding.end.term));
    answer.set_last_index(raw(holding.end.index));
    // It stays in memory only if more of its rows will be asked for.
    if (found.rows().range().high() == range.high) close();
    return {};
  }
  found.mutable_rows()->mutable_range()->set_low(range.low);
  found.mutable_rows()->mutable_range()->set_high(range.high);
  return {};
}

}  // namespace roamtree::control
