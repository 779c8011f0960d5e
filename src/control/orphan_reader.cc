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

pb::SalvageAnswer OrphanReader::read(const pb::Route& wanted, size_t bytes) {
  pb::SalvageAnswer answer;
  store::Status status = holdings_ ? store::Status{} : list_holdings();
  if (status.ok()) status = read_into(wanted, bytes, answer);
  if (status.ok()) return answer;
  holdings_.reset();
  close();
  answer.Clear();
  answer.set_read_error(as_utf8(status.sentence));
  return answer;
}

store::Status OrphanReader::list_holdings() {
  const auto [status, orphans] = quarantine_.list_orphans();
  if (!status.ok()) return status;
  holdings_.emplace();
  for (const store::QuarantineId orphan : orphans) {
    if (orphan.group == kTopGroup) continue;
    if (store::Status opened = open(orphan); !opened.ok()) return opened;
    if (!group_) continue;
    for (const pb::CommitRecord& commit : group_->state().intents().commits()) {
      if (committed_intents_.size() >= group::kMostRescuedCommits) break;
      for (const auto& intent : commit.intents()) committed_intents_.insert(intent.name());
    }
    const KeyRanges sound = group_->sound();
    for (const pb::SavedGroup::OwnedBranch& owned : group_->state().owned_branches()) {
      for (const KeyRange& keys :
           intersection_of(sound, {group::restore_branch(owned.branch()).range})) {
        holdings_->push_back({keys, owned.epoch(), remains_.usable_end(), orphan});
      }
    }
  }
  close();
  std::ranges::stable_sort(*holdings_, std::greater(),
                           [](const Holding& each) { return std::pair(each.epoch, each.end); });
  return {};
}

store::Status OrphanReader::open(store::QuarantineId orphan) {
  if (group_ && opened_ == orphan) return {};
  close();
  opened_ = orphan;
  remains_ =
      replica::QuarantinedData::read(quarantine_.open_orphan(orphan), orphan.group, cluster_);
  const store::DamagedStore& store = *remains_.store;
  if (!store.status.ok() || remains_.is_foreign) return store.status;
  if (!recover(remains_, group_.emplace(orphan.group, &store))) group_.reset();
  return store.read_error;
}

void OrphanReader::close() {
  group_.reset();
  remains_ = {};
}

store::Status OrphanReader::read_into(const pb::Route& wanted, size_t bytes,
                                      pb::SalvageAnswer& answer) {
  KeyRange range{wanted.low(), wanted.high()};
  pb::OrphanRows& found = *answer.mutable_orphan_rows();
  answer.mutable_committed_intents()->Add(committed_intents_.begin(), committed_intents_.end());
  for (const Holding& holding : *holdings_) {
    if (holding.epoch < wanted.epoch()) break;
    // A later holding takes over where it begins.
    if (holding.keys.low > range.low)
      range.high = std::string(lower_high(range.high, holding.keys.low));
    if (!holding.keys.contains(range.low)) continue;
    range.high = std::string(lower_high(range.high, holding.keys.high));
    if (store::Status opened = open(holding.orphan); !opened.ok()) return opened;
    std::optional<pb::SalvagedRows> rows =
        group_ ? rows_of_orphan(*group_, range, bytes) : std::nullopt;
    if (!rows) return {store::Status::kDamaged, "An orphan can no longer be read."};
    found.set_is_held(true);
    found.set_epoch(holding.epoch);
    *found.mutable_rows() = std::move(*rows);
    add_pins(group_->state().intents(), bytes, answer);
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
