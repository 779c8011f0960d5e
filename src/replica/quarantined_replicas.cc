#include "replica/quarantined_replicas.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probes.h"

namespace roamtree::replica {
namespace {

// Two notes that both continue the checkpoint may be of different histories, so neither is used.
void choose_note(const Checkpoint& checkpoint, store::DamagedStore& store) {
  std::vector<std::string> notes = std::exchange(store.possible_notes, {});
  std::erase_if(notes, [&](const std::string& note) {
    ReplayedLog log = ReplayedLog::decode(note);
    return !checkpoint.check_fits(log).ok() || log.take_after(checkpoint.raft).entries.empty();
  });
  if (notes.size() == 1) store.note = std::move(notes.front());
}

}  // namespace

using Fate = store::Quarantine::Fate;

QuarantinedData QuarantinedData::read(store::Quarantine& quarantine, store::QuarantineId id,
                                      uint64_t cluster) {
  return read(quarantine.open(id), id.group, cluster);
}

QuarantinedData QuarantinedData::read(std::unique_ptr<store::DamagedStore> store, GroupId group,
                                      uint64_t cluster) {
  QuarantinedData data{.store = std::move(store)};
  store::Result<Checkpoint> parsed =
      Checkpoint::parse(data.store->checkpoint.value_or(store::Checkpoint{}));
  if (parsed.ok()) choose_note(parsed.value, *data.store);
  ReplayedLog log = ReplayedLog::decode(data.store->note);
  data.is_foreign = parsed.ok() && (!parsed.value.check_owner(cluster, group).ok() ||
                                    !parsed.value.check_fits(log).ok());
  if (parsed.ok() && !data.is_foreign) data.checkpoint = std::move(parsed.value);

  data.store->note = {};
  data.end = std::max(log.furthest(), data.checkpoint.raft.last);
  data.known_committed =
      std::ranges::max(log.committed, data.checkpoint.raft.last_id(), {}, &raft::EntryId::position);
  data.runs = log.runs();
  data.end_is_sure = log.hard_state.established && data.end.index >= log.checkpointed;
  data.entries = log.take_after(data.checkpoint.raft).entries;
  return data;
}

raft::LogPosition QuarantinedData::usable_end() const {
  if (entries.empty()) return checkpoint.raft.last;
  return {entries.back().term, checkpoint.raft.last.index + entries.size()};
}

QuarantinedReplicas::QuarantinedReplicas(store::Quarantine& quarantine, ErrorHandler on_error)
    : quarantine_(quarantine), on_error_(std::move(on_error)) {
  const auto [status, ids] = quarantine_.list();
  if (!status.ok()) on_error_(status);
  for (const store::QuarantineId id : ids) copies_[id] = {++last_serial_};
}

void QuarantinedReplicas::start(uint64_t cluster) {
  if (cluster == 0 || std::exchange(cluster_, cluster) != 0) return;
  for (const auto& [id, copy] : copies_) read(id);
}

void QuarantinedReplicas::add(GroupId group, const ReplayedLog& log) {
  begin({choose_slot(group), log.encode(), /*has_store=*/true});
}

void QuarantinedReplicas::add_entries(GroupId group, const ReplayedLog& log) {
  const store::QuarantineId id = choose_slot(group);
  if (copies_.contains(id)) remove(id, Fate::kLeaveToOperator);
  begin({id, log.encode()});
}

void QuarantinedReplicas::begin(Addition addition) {
  copies_[addition.id] = {++last_serial_};
  additions_[last_serial_] = std::move(addition);
  write(last_serial_);
}

void QuarantinedReplicas::write(uint64_t serial) {
  auto written = lifetime_.guard([this, serial](const store::Status& status) {
    if (status.code == store::Status::kNoRoom) {
      additions_.at(serial).lacks_room = true;
    } else if (status.ok()) {
      additions_.erase(serial);
    } else {
      on_error_(status);
    }
  });
  const Addition& addition = additions_.at(serial);
  if (addition.has_store) {
    quarantine_.add(addition.id, addition.note, std::move(written));
  } else {
    quarantine_.add_note(addition.id, addition.note, std::move(written));
  }
  read(addition.id);
}

bool QuarantinedReplicas::is_adding(GroupId group) const {
  return std::ranges::any_of(additions_,
                             [&](const auto& each) { return each.second.id.group == group; });
}

bool QuarantinedReplicas::lacks_room() const {
  return std::ranges::any_of(additions_, [](const auto& each) { return each.second.lacks_room; });
}

void QuarantinedReplicas::retry() {
  for (auto& [serial, addition] : additions_) {
    if (std::exchange(addition.lacks_room, false)) write(serial);
  }
}

// A replica that is damaged again before it has caught up holds only what its peers gave it. So
// when the slots are full, the copy that had got least far makes room. Of two that had got
// equally far, one may have no checkpoint, if a crash came between its entries and its store.
store::QuarantineId QuarantinedReplicas::choose_slot(GroupId group) {
  const auto worth = [&](store::QuarantineId id) {
    return std::pair(copies_[id].end, copies_[id].committed);
  };
  store::QuarantineId least_valuable{group, 0};
  for (store::QuarantineId id = least_valuable; id.slot < store::Quarantine::kSlots; ++id.slot) {
    if (!copies_.contains(id)) return id;
    if (worth(id) <= worth(least_valuable)) least_valuable = id;
  }
  if (copies_[least_valuable].must_be_kept) remove(least_valuable, Fate::kLeaveToOperator);
  return least_valuable;
}

void QuarantinedReplicas::read(store::QuarantineId id) {
  const auto found = std::make_shared<Copy>(copies_[id]);
  auto work = [&quarantine = quarantine_, id, cluster = cluster_, found] {
    const QuarantinedData data = QuarantinedData::read(quarantine, id, cluster);
    const bool must_be_kept = data.is_foreign || !data.store->read_error.ok();
    *found = {found->serial, /*is_read=*/true, data.end,       data.checkpoint.raft.last.index,
              must_be_kept,  data.end_is_sure, data.is_foreign};
    found->disk_bytes = data.store->disk_bytes;
    found->known_committed = data.known_committed;
    return data.store->status;
  };
  quarantine_.run(id.group, std::move(work), lifetime_.guard([this, id, found](const auto& status) {
    if (!status.ok()) return on_error_(status);
    if (additions_.contains(found->serial)) return;
    const auto copy = copies_.find(id);
    if (copy != copies_.end() && copy->second.serial == found->serial) copy->second = *found;
  }));
}

void QuarantinedReplicas::release_replaced(GroupId group, raft::LogPosition end,
                                           const raft::TermHistory& terms, CopyGuard* guard) {
  for (store::QuarantineId id{group, 0}; id.slot < store::Quarantine::kSlots; ++id.slot) {
    const auto found = copies_.find(id);
    if (found == copies_.end()) continue;
    const Copy& copy = found->second;
    const bool is_replaced = !copy.must_be_kept && end >= copy.end && end.index >= copy.end.index &&
                             era_of(raw(end.term)) == era_of(raw(copy.end.term)) &&
                             !terms.contradicts(copy.known_committed);
    std::optional<Fate> fate = is_replaced ? Fate::kDelete : Fate::kLeaveToOperator;
    if (is_replaced && guard != nullptr) fate = guard->fate_of(id);
    RT_REACHED_IF("replica: a damaged replica was deleted once it was replaced",
                  fate == Fate::kDelete);
    if (fate) remove(id, *fate);
  }
}

void QuarantinedReplicas::release_unwanted(GroupId group) {
  for (store::QuarantineId id{group, 0}; id.slot < store::Quarantine::kSlots; ++id.slot) {
    if (copies_.contains(id)) remove(id, Fate::kLeaveToOperator);
  }
}

void QuarantinedReplicas::remove(store::QuarantineId id, Fate fate) {
  if (fate == Fate::kLeaveToOperator) {
    spdlog::warn(
        "A former replica of group {} is now in the data directory's folder `orphans`. This server "
        "will never use or delete it; delete it once you are sure that nobody needs it.",
        raw(id.group));
  }
  copies_.erase(id);
  quarantine_.remove(id, fate, reporter());
}

bool QuarantinedReplicas::is_busy(std::optional<GroupId> group) const {
  return std::ranges::any_of(copies_, [&](const auto& each) {
    return !each.second.is_read && each.first.group == group.value_or(each.first.group);
  });
}

// A replica that was damaged before it had caught up never counted, and adds nothing to the copy
// that it was to replace.
std::optional<raft::LogPosition> QuarantinedReplicas::end_of(GroupId group) const {
  std::optional<raft::LogPosition> end;
  for (const auto& [id, copy] : copies_) {
    if (id.group == group && copy.end_is_sure) end = std::max(end.value_or(copy.end), copy.end);
  }
  return end;
}

Era QuarantinedReplicas::era_of_copies(GroupId group) const {
  Era era{};
  for (const auto& [id, copy] : copies_) {
    if (id.group == group && !copy.is_foreign) era = std::max(era, era_of(raw(copy.end.term)));
  }
  return era;
}

store::Done<store::Status> QuarantinedReplicas::reporter() {
  return lifetime_.guard([this](const store::Status& status) {
    if (!status.ok()) on_error_(status);
  });
}

}  // namespace roamtree::replica
