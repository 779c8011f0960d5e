#include "control/last_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "admin/ownership_check.h"
#include "control/ended_moves.h"
#include "control/sealed_rows.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

using Fate = store::Quarantine::Fate;

// How long the homes are waited for. One move's rows are cheap to copy, and a new leader cannot
// serve until it has applied that move.
constexpr Duration kWaitBeforeCopyingAMove = 200ms;
constexpr Duration kWaitBeforeCopyingAReplica = 1s;
// A replica that has not asked for this long has stopped waiting.
constexpr Duration kLongestPauseInWait = 1s;
// Going through a copy's keys is too dear for every turn.
constexpr Duration kLookInterval = 50ms;
constexpr Duration kRetryInterval = 1s;
// The rows of some hundred moves. Beyond this a replica waits until others have been accounted for.
constexpr uint64_t kMostDeferredBytes = 128 << 20;

// Nothing will account for keys that a rescue has dealt out anew.
bool is_from_before(Era era, const Holdings& holdings) {
  return std::ranges::any_of(holdings,
                             [&](const HeldKeys& held) { return era_of(held.epoch) < era; });
}

routing::Routes branches_in(std::string_view saved, GroupId group) {
  pb::SavedGroup state;
  routing::Routes branches;
  if (!state.ParseFromArray(saved.data(), static_cast<int>(saved.size()))) return branches;
  for (const pb::SavedGroup::OwnedBranch& owned : state.owned_branches()) {
    branches.learn({owned.branch().low(), owned.branch().high()}, {group, owned.epoch()});
  }
  return branches;
}

}  // namespace

LastCopies::LastCopies(const Clock& clock, Random& random, store::Quarantine& quarantine,
                       net::Transport& transport, replica::Host& host,
                       const routing::Directory& directory)
    : clock_(clock),
      random_(random),
      quarantine_(quarantine),
      transport_(transport),
      host_(host),
      census_(clock, random, transport, host, directory) {
  host.set_guard(*this);
}

void LastCopies::tick() {
  std::erase_if(waits_, [&](const auto& each) {
    return clock_.now() > each.second.asked_at + kLongestPauseInWait;
  });
  if (host_.quarantined().copies().empty()) quarantined_.clear();
  settle_deferred();
  wake_replicas();
  remove_needless_orphans();
}

void LastCopies::receive(const pb::RescueAnswer& answer) {
  census_.receive(answer);
  if (!answer.claims().empty()) wake_replicas();
}

bool LastCopies::may_apply(replica::Replica& replica, std::string_view command) {
  pb::Command parsed;
  if (group::is_batch(command) || !group::Group::parse(command, parsed)) return true;
  const group::OwnedBranches& branches = home::group_of(replica).owned_branches();
  const std::optional<KeyRange>& keys =
      branches.partner(GroupId{parsed.end_move().target()}).sealed;
  if (!parsed.end_move().outcome().has_route() || !keys) return true;

  const GroupId group = replica.group();
  const group::OwnedBranch& sealed = *branches.find(Position{keys->low});
  Holdings unaccounted = census_.find_unaccounted(group, {{*keys, sealed.epoch}});
  if (is_in_orphans(group, unaccounted, /*of_one_move=*/true)) return true;
  if (note_wait(group) < kWaitBeforeCopyingAMove || is_writing(group)) return false;
  const uint64_t bytes = sealed.branch.summary.pages * tree::kPageBytes;
  const bool must_defer = !may_write(group, bytes);
  if (must_defer && !may_defer(bytes)) return false;
  auto contents = store_of_sealed_rows(replica, *keys, transport_.cluster());
  if (!contents) return false;
  const replica::ReplayedLog no_entries{.before_entries = replica.applied_info().last};
  MovedRows rows{group, std::move(unaccounted), bytes, no_entries.encode(), std::move(*contents)};
  if (must_defer) {
    deferred_.push_back(std::move(rows));
  } else {
    write(std::move(rows));
  }
  return must_defer;
}

bool LastCopies::may_checkpoint(const replica::Replica& replica) const {
  return !has_deferred(replica.group());
}

bool LastCopies::may_replace(const replica::Replica& replica, std::string_view saved) {
  const GroupId group = replica.group();
  if (group == kTopGroup || replica.is_empty()) return true;
  if (has_deferred(group)) return false;
  if (waits_.contains(group) && clock_.now() < waits_.at(group).look_at) return false;
  Holdings unaccounted = census_.find_unaccounted(
      group, unaccounted_by(branches_in(saved, group), group, recoverable_from(replica)));
  // A replica that waits at the end of a move settles that move first.
  if (is_in_orphans(group, unaccounted, /*of_one_move=*/false)) return !replica.is_held_back();
  if (note_wait(group) >= kWaitBeforeCopyingAReplica) copy_replica(replica, std::move(unaccounted));
  waits_.at(group).look_at = clock_.now() + kLookInterval;
  return false;
}

// A rescue reads the quarantine too, so the copy may wait there.
std::optional<Fate> LastCopies::fate_of(store::QuarantineId id) {
  const replica::QuarantinedReplicas::Copy& found = host_.quarantined().copies().at(id);
  if (id.group == kTopGroup || found.end.index == raft::Index{}) return Fate::kDelete;
  const auto [place, is_new] = quarantined_.try_emplace(found.serial);
  if (is_new) {
    const auto holdings = std::make_shared<Holdings>();
    auto work = [&quarantine = quarantine_, id, cluster = transport_.cluster(), holdings] {
      const auto data = replica::QuarantinedData::read(quarantine, id, cluster);
      *holdings = recoverable_from(id.group, data);
      return data.store->status.ok() ? data.store->read_error : data.store->status;
    };
    auto done = [this, serial = found.serial, holdings](const store::Status& status) {
      quarantined_[serial].unaccounted = status.ok() ? *holdings : Holdings{{KeyRange{}}};
    };
    quarantine_.run(id.group, std::move(work), lifetime_.guard(std::move(done)));
  }
  QuarantinedCopy& copy = place->second;
  const Instant now = clock_.now();
  if (!copy.unaccounted || now < copy.look_at) return std::nullopt;
  copy.unaccounted = census_.find_unaccounted(id.group, *copy.unaccounted);
  if (copy.unaccounted->empty()) return Fate::kDelete;
  copy.look_at = now + kLookInterval;
  const bool is_hopeless = is_from_before(transport_.era(), *copy.unaccounted) &&
                           note_wait(id.group) >= kWaitBeforeCopyingAReplica;
  return is_hopeless ? std::optional(Fate::kLeaveToOperator) : std::nullopt;
}

bool LastCopies::has_set_aside(const pb::Route& keys, Era rescue) {
  const KeyRange wanted{keys.low(), keys.high()};
  const auto is_wanted = [&](const HeldKeys& held) {
    return held.epoch >= keys.epoch() && held.keys.overlaps(wanted);
  };
  bool has_all = std::ranges::none_of(deferred_, [&](const MovedRows& rows) {
    return std::ranges::any_of(rows.holdings, is_wanted);
  });
  for (const replica::Replica* replica : host_.replicas()) {
    const group::Group& group = home::group_of(*replica);
    if (group.id() == kTopGroup || replica->is_empty() || Era{group.rescue().era()} >= rescue) {
      continue;
    }
    if (replica->applied_index() < replica->commit_index() &&
        (replica->is_held_back() || group.owned_branches().overlaps(wanted))) {
      has_all = false;
      continue;
    }
    const Holdings holdings = recoverable_from(*replica);
    if (std::ranges::none_of(holdings, is_wanted)) continue;
    const Holdings of_wanted = without(holdings, difference_of({KeyRange{}}, {wanted}));
    if (is_in_orphans(group.id(), of_wanted, /*of_one_move=*/false)) continue;
    copy_replica(*replica, holdings);
    has_all = false;
  }
  return has_all;
}

Duration LastCopies::note_wait(GroupId group) {
  const Instant now = clock_.now();
  Wait& wait = waits_.try_emplace(group, Wait{now, now}).first->second;
  wait.asked_at = now;
  return now - wait.began;
}

void LastCopies::wake_replicas() {
  for (auto& [group, wait] : waits_) wait.look_at = {};
  for (replica::Replica* replica : host_.replicas()) {
    if (replica->is_held_back()) replica->resume();
  }
}

// The rows of a move are as they were at its seal, and so may be newer than those in a copy of the
// whole replica.
bool LastCopies::is_in_orphans(GroupId group, const Holdings& holdings, bool of_one_move) const {
  return std::ranges::all_of(holdings, [&](const HeldKeys& held) {
    KeyRanges rest{held.keys};
    for (const Orphan& orphan : orphans_) {
      if (orphan.id.group != group || !orphan.is_durable) continue;
      if (of_one_move && !orphan.is_of_one_move) continue;
      for (const HeldKeys& kept : orphan.holdings) {
        if (kept.epoch >= held.epoch) rest = difference_of(rest, {kept.keys});
      }
    }
    return rest.empty();
  });
}

bool LastCopies::is_writing(GroupId group) const {
  return std::ranges::any_of(orphans_, [&](const Orphan& orphan) {
    return orphan.id.group == group && !orphan.is_durable;
  });
}

bool LastCopies::may_write(GroupId group, uint64_t bytes) {
  if (clock_.now() < retry_at_ || is_writing(group)) return false;
  if (host_.disk_room().fits_copy(bytes, /*may_use_reserve=*/true)) return true;
  note_obstacle(group, "The disk has too little room to copy a replica's rows; make room on it.");
  return false;
}

bool LastCopies::may_defer(uint64_t bytes) const {
  for (const MovedRows& rows : deferred_) bytes += rows.bytes;
  return bytes <= kMostDeferredBytes;
}

bool LastCopies::has_deferred(GroupId group) const {
  return std::ranges::find(deferred_, group, &MovedRows::group) != deferred_.end();
}

// The rows stay deferred while they are being written, since that may fail.
void LastCopies::settle_deferred() {
  deferred_.remove_if([&](const MovedRows& rows) {
    const Holdings unaccounted = census_.find_unaccounted(rows.group, rows.holdings);
    if (is_in_orphans(rows.group, unaccounted, /*of_one_move=*/true)) return true;
    if (may_write(rows.group, rows.bytes)) write(rows);
    return false;
  });
}

void LastCopies::note_obstacle(GroupId group, const std::string& sentence) {
  if (std::exchange(obstacle_, sentence) == sentence) return;
  spdlog::warn(
      "The store of group {} is kept as it is, since it may have the last copy of some rows. {}",
      raw(group), sentence);
}

void LastCopies::copy_replica(const replica::Replica& replica, Holdings unaccounted) {
  if (!may_write(replica.group(), replica.disk_bytes() + replica.bytes_to_rewrite())) return;
  write({{replica.group()}, std::move(unaccounted)}, replica.log_after_checkpoint().encode(),
        std::nullopt);
}

void LastCopies::write(MovedRows rows) {
  write({{rows.group}, std::move(rows.holdings), /*is_of_one_move=*/true}, std::move(rows.note),
        std::move(rows.contents));
}

void LastCopies::write(Orphan orphan, std::string note, std::optional<store::Changes> contents) {
  // The numbers of other orphans count up from zero, and are used again after a deletion.
  constexpr uint32_t kLeastNumber = 1U << 31;
  orphan.id.slot = static_cast<uint32_t>(random_.next()) | kLeastNumber;
  auto work = [&quarantine = quarantine_, id = orphan.id, note = std::move(note),
               contents = std::move(contents)] {
    return quarantine.add_orphan(id, note, contents ? &*contents : nullptr);
  };
  const auto added = orphans_.insert(orphans_.end(), std::move(orphan));
  auto done = [this, added](const store::Status& status) {
    if (!status.ok()) {
      note_obstacle(added->id.group, status.sentence);
      retry_at_ = clock_.now() + kRetryInterval;
      orphans_.erase(added);
      return;
    }
    spdlog::info(
        "No group is known to hold the keys {}, so group {}'s rows have been copied to the data "
        "directory's folder `orphans`.",
        admin::in_words(added->holdings.front().keys), raw(added->id.group));
    added->is_durable = true;
    obstacle_.clear();
    wake_replicas();
  };
  quarantine_.run(added->id.group, std::move(work), lifetime_.guard(std::move(done)));
}

void LastCopies::remove_needless_orphans() {
  orphans_.remove_if([&](const Orphan& orphan) {
    const store::QuarantineId id = orphan.id;
    if (!orphan.is_durable || is_from_before(transport_.era(), orphan.holdings) ||
        !census_.find_unaccounted(id.group, orphan.holdings).empty()) {
      return false;
    }
    spdlog::info("Deleting an orphan of group {}, since its keys have an owner.", raw(id.group));
    quarantine_.run(
        id.group, [&quarantine = quarantine_, id] { return quarantine.remove_orphan(id); },
        [](const store::Status& /*status*/) {});
    return true;
  });
}

}  // namespace roamtree::control
