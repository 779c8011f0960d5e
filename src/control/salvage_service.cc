#include "control/salvage_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <span>

#include "admin/hidden_groups.h"
#include "balance/layout.h"
#include "base/text.h"
#include "control/last_copies.h"
#include "control/mending.h"
#include "control/orphan_reader.h"
#include "control/salvaged_group.h"
#include "control/unrecorded_leaves.h"
#include "home/group_state_machine.h"
#include "net/lineage.h"
#include "routing/routes.h"

namespace roamtree::control {
namespace {

// This is far below the limit on a packet, yet a whole group takes few enough round trips.
constexpr size_t kRowBytesPerAnswer = 256 << 10;

using Entries = std::span<const raft::Entry>;

// The commands in `entries`, which follow `index`. Nothing if this program cannot apply one of
// them.
std::optional<SalvagedGroup::Commands> commands_after(raft::Index index, Entries entries) {
  SalvagedGroup::Commands commands;
  for (const raft::Entry& entry : entries) {
    ++index;
    if (!raft::is_command(entry.kind)) continue;
    if (group::is_batch(entry.data)) {
      group::BatchReader batch(entry.data);
      while (const std::optional<group::LoggedWrite> write = batch.next()) {
        commands.emplace(raw(index), group::to_command(*write, batch.time_ms()));
      }
      if (batch.malformed()) return std::nullopt;
      continue;
    }
    pb::Command& command = commands.emplace(raw(index), pb::Command())->second;
    if (!group::Group::parse(entry.data, command) || !group::Group::knows(command))
      return std::nullopt;
  }
  return commands;
}

raft::LogPosition position_of(const pb::SalvagedPosition& position) {
  return {raft::Term{position.term()}, raft::Index{position.index()}};
}

void set_position(raft::LogPosition position, pb::SalvagedPosition& into) {
  into.set_term(raw(position.term));
  into.set_index(raw(position.index));
}

void list_by_term(raft::LogPosition before, Entries entries, pb::SalvageAnswer& answer) {
  raft::LogPosition at = before;
  pb::SalvagedRun* listed = nullptr;
  for (const raft::Entry& entry : entries) {
    if (listed == nullptr || entry.term != at.term) {
      listed = answer.add_runs();
      set_position(at, *listed->mutable_before());
    }
    at = {entry.term, at.index + 1};
    set_position(at, *listed->mutable_last());
  }
}

// Those of `entries`, which follow `before`, that come after `position`. Nothing if they do not
// pass through it.
std::optional<Entries> tail_after(raft::LogPosition position, raft::LogPosition before,
                                  Entries entries) {
  if (position.index < before.index || position.index > before.index + entries.size()) return {};
  const size_t count = position.index - before.index;
  if (position.term != (count == 0 ? before.term : entries[count - 1].term)) return {};
  return entries.subspan(count);
}

// The first of the entries that are wanted, encoded. Empty unless one run holds them all.
std::string first_entries_of(const pb::SalvagedRun& wanted,
                             const std::vector<replica::EntryRun>& runs) {
  const raft::LogPosition position = position_of(wanted.before());
  Entries best;
  for (const replica::EntryRun& run : runs) {
    const Entries tail = tail_after(position, run.before, run.entries).value_or(Entries{});
    const std::optional<Entries> rest = tail_after(position_of(wanted.last()), position, tail);
    if (rest && rest->size() < tail.size()) best = tail.first(tail.size() - rest->size());
  }
  if (best.empty()) return "";
  replica::ReplayedLog log{.before_entries = position};
  for (size_t next = 0, bytes = 0; next < best.size() && bytes < kRowBytesPerAnswer; ++next) {
    bytes += log.entries.emplace_back(best[next]).data.size() + sizeof(raft::Entry);
  }
  return log.encode();
}

// Applies only the first `count` of the copy's entries.
bool recover_part(const replica::QuarantinedData& remains, size_t count,
                  const Corrections& corrections, SalvagedGroup& group) {
  const auto commands =
      commands_after(remains.checkpoint.raft.last.index, Entries(remains.entries).first(count));
  return commands && group.recover(remains.checkpoint.machine, *commands, corrections);
}

}  // namespace

bool recover(const replica::QuarantinedData& remains, SalvagedGroup& group) {
  return recover_part(remains, remains.entries.size(), {}, group);
}

// The salvage of one quarantined copy, or of no copy for a group that begins again empty. Every
// method blocks, except the constructor, `note_dates_used_until` and `is_ready_for`.
class SalvageService::Salvage {
 public:
  Salvage(store::Quarantine& quarantine, store::QuarantineId id, uint64_t cluster)
      : quarantine_(quarantine), id_(id), cluster_(cluster) {}

  pb::SalvageAnswer serve(const pb::SalvageRequest& request) {
    if (remains_.store == nullptr) examine();
    pb::SalvageAnswer answer = take_step(request);
    const store::DamagedStore& store = *remains_.store;
    const store::Status status = store.status.ok() ? store.read_error : store.status;
    if (status.ok()) return answer;
    // A file that cannot be read is not an empty one. The next request begins anew, as it would
    // after a restart.
    group_.reset();
    earlier_.reset();
    unrecorded_.reset();
    mending_ = {};
    remains_ = {};
    answer.Clear();
    answer.set_busy(true);
    answer.set_read_error(as_utf8(status.sentence));
    return answer;
  }

  // Only while no other method runs.
  void note_dates_used_until(uint64_t ms) { used_until_ms_ = std::max(used_until_ms_, ms); }

  bool is_ready_for(const pb::SalvageRequest::Install& install) const {
    return group_ && wanted() == routing::to_ranges(install.lost()) &&
           (!install.has_last() || position_of(install.last()) == end_);
  }

  // The checkpoint is already of the new era, and names one voter. So whatever crashes, no replica
  // of the old era accepts the checkpoint as its own history, and the new replica accepts none of
  // theirs.
  store::Status write_store(const pb::Command& step, const pb::Config& config, PeerId self) {
    if (!group_) group_.emplace(id_.group, nullptr);
    std::optional<SalvagedGroup::Image> image;
    if (fill_from_later_leaves()) image = group_->revive(step, config, used_until_ms_);
    if (!image) return {store::Status::kDamaged, "A node that was sound can no longer be read."};
    const raft::Term term{first_of(Era{step.rescue().era()})};
    const replica::Checkpoint checkpoint{
        .raft = {.last = {term, end_.index + 1}, .membership = {.voters = {self}}},
        .node_totals = {.node_count = image->nodes.size(), .newest = image->newest_node},
        .machine = std::move(image->saved),
        .cluster = cluster_,
        .group = id_.group};
    return quarantine_.write_store(id_.group, image->nodes,
                                   std::bind_front(&SalvagedGroup::read, &*group_),
                                   checkpoint.blob(image->level));
  }

 private:
  pb::SalvageAnswer take_step(const pb::SalvageRequest& request) {
    pb::SalvageAnswer answer;
    if (group_ && request.has_add_entries()) add_entries(request.add_entries());
    if (group_ && request.has_drop_entries_after()) {
      replace_entries({.before_entries = position_of(request.drop_entries_after())});
    }
    answer.set_takes_entries(true);
    if (request.has_read_entries()) {
      answer.set_entries(first_entries_of(request.read_entries(), remains_.runs));
    }
    if (group_ && request.has_fill()) fill(request.fill());
    if (group_ && request.has_read()) read({request.read().low(), request.read().high()}, answer);
    if (group_ && request.has_ask()) {
      *answer.mutable_reply() = reply_to(request.ask(), group_->outcomes_at_checkpoint());
    }
    if (group_ && request.has_mend()) mend(request.mend());
    list_entries(answer);
    if (!group_) return answer;
    for (pb::MendingQuestion& question : mending_.questions(*group_)) {
      set_position(remains_.checkpoint.raft.last, *question.mutable_checkpoint());
      *answer.add_questions() = std::move(question);
    }
    answer.set_has_holes(group_->has_holes());
    answer.set_may_hold_old_nodes(remains_.store->may_hold_old_nodes);
    answer.set_has_found_every_old_node(mending_.has_found_every_old_node());
    answer.set_nodes_add_up(remains_.store->nodes_add_up);
    answer.set_last_term(raw(end_.term));
    answer.set_last_index(raw(end_.index));
    const KeyRanges& leftovers = group_->leftover_keys();
    // A lent row that is old may have led the replay astray anywhere.
    const KeyRanges unsure =
        mending_.corrections().may_hold_old_nodes ? group_->sound() : group_->filled();
    // Like leftovers, these are the last resort of a copy that becomes the base.
    const KeyRanges later_for_holes = intersection_of(later_keys(), wanted());
    *answer.mutable_sound() = routing::to_routes(
        union_of(difference_of(group_->sound(), leftovers), difference_of(later_keys(), wanted())));
    *answer.mutable_lost() = routing::to_routes(wanted());
    *answer.mutable_filled() =
        routing::to_routes(union_of(union_of(unsure, leftovers), later_for_holes));
    *answer.mutable_doubtful() = routing::to_routes(group_->doubtful());
    return answer;
  }

  // The keys for which a checkpoint that has lost its record has later rows than `group_`, which
  // has gone back to the checkpoint before, or to none, and has no entries to catch up with. If it
  // has caught up, they are only the keys that it has lost.
  KeyRanges later_keys() const {
    const bool has_gone_back =
        end_.index == raft::Index{} || (remains_.entries.empty() && end_ < remains_.end);
    if (!unrecorded_) return {};
    if (has_gone_back) return unrecorded_->keys();
    return intersection_of(unrecorded_->keys(), group_->lost());
  }

  // Any other copy's leaf is better than a leftover, which may be a page that was freed long ago.
  KeyRanges wanted() const { return union_of(group_->lost(), group_->leftover_keys()); }

  void fill(const pb::SalvagedRows& rows) {
    prepare_leftovers({rows.range().low(), rows.range().high()}, /*defer=*/true);
    if (group_ && !group_->fill(rows)) group_.reset();
  }

  bool fill_from_later_leaves() {
    for (KeyRanges rest = intersection_of(group_->lost(), later_keys()); !rest.empty();) {
      const std::optional<pb::SalvagedRows> rows =
          unrecorded_->rows_in(rest[0], kRowBytesPerAnswer);
      if (!rows || !group_->fill(*rows)) return false;
      rest = difference_of(rest, {{rows->range().low(), rows->range().high()}});
    }
    return true;
  }

  // A replay forgets what has been filled in, and the command then gives it again.
  void prepare_leftovers(const KeyRange& range, bool defer) {
    if (intersection_of(group_->leftover_keys(), {range}).empty()) return;
    if (std::exchange(defers_leftovers_, defer) != defer) replay();
  }

  void examine() {
    remains_ = replica::QuarantinedData::read(quarantine_, id_, cluster_);
    if (!remains_.is_foreign) unrecorded_.emplace(*remains_.store);
    replay();
  }

  // An empty run marks the checkpoint. The entries that the copy applies come next, then its log.
  void list_entries(pb::SalvageAnswer& answer) const {
    if (group_) {
      pb::SalvagedRun& first = *answer.add_runs();
      set_position(remains_.checkpoint.raft.last, *first.mutable_before());
      *first.mutable_last() = first.before();
      list_by_term(remains_.checkpoint.raft.last, remains_.entries, answer);
    }
    for (const replica::EntryRun& run : remains_.runs) {
      list_by_term(run.before, run.entries, answer);
    }
  }

  // The command has chosen these entries (admin/log_history.h). A request may come twice.
  void add_entries(std::string_view bytes) {
    replica::ReplayedLog log = replica::ReplayedLog::decode(bytes);
    if (tail_after(log.last(), remains_.checkpoint.raft.last, remains_.entries)) return;
    replace_entries(std::move(log));
  }

  // Two logs that hold an entry of the same index and term agree up to there. So what follows it in
  // another copy continues this one.
  void replace_entries(replica::ReplayedLog log) {
    const std::optional<Entries> replaced =
        tail_after(log.before_entries, remains_.checkpoint.raft.last, remains_.entries);
    if (!replaced || log.last() == end_) return;
    remains_.entries.resize(remains_.entries.size() - replaced->size());
    std::ranges::move(log.entries, std::back_inserter(remains_.entries));
    replay();
  }

  void replay() {
    end_ = remains_.usable_end();
    group_.emplace(id_.group, remains_.store.get());
    if (defers_leftovers_) group_->defer_leftovers();
    earlier_.reset();
    if (!recover_part(remains_, remains_.entries.size(), mending_.corrections(), *group_)) {
      group_.reset();
    }
  }

  bool may_hold_old_nodes() const {
    return remains_.store->may_hold_old_nodes || mending_.corrections().may_hold_old_nodes;
  }

  void mend(const pb::MendingReply& reply) {
    if (position_of(reply.question().checkpoint()) != remains_.checkpoint.raft.last) return;
    if (mending_.take(reply, *group_, *remains_.store)) replay();
  }

  pb::MendingReply reply_to(const pb::MendingQuestion& question,
                            const pb::WriteOutcomes& outcomes) {
    if (question.topic() == pb::MendingQuestion::VERSIONS) {
      const bool has_replayed = replay_earlier_to(position_of(question.checkpoint()));
      if (!has_replayed) earlier_.reset();
      pb::MendingReply reply =
          list_versions(question, *remains_.store, earlier_ ? &*earlier_ : nullptr);
      if (!has_replayed && question.first_node() == 0) {
        *reply.mutable_outcomes() = outcomes;
      }
      return reply;
    }
    const raft::LogPosition own = remains_.checkpoint.raft.last;
    const bool is_later = own.index > position_of(question.checkpoint()).index;
    // An old leaf that has not been found yet would pass for one that has not changed.
    if (is_later && may_hold_old_nodes() && !mending_.has_begun()) return lend_nothing(question);
    std::optional<pb::MendingReply> reply;
    if (replay_earlier_to(is_later ? own : position_of(question.checkpoint()))) {
      reply = lend_rows(question, *earlier_, is_later, kRowBytesPerAnswer);
    }
    if (!reply) {
      earlier_.reset();
      return unrecorded_ ? unrecorded_->lend(question, kRowBytesPerAnswer) : lend_nothing(question);
    }
    reply->set_may_hold_old_nodes(may_hold_old_nodes());
    return std::move(*reply);
  }

  bool replay_earlier_to(raft::LogPosition position) {
    if (earlier_ && earlier_end_ == position) return true;
    const raft::LogPosition checkpoint = remains_.checkpoint.raft.last;
    if (!tail_after(position, checkpoint, remains_.entries)) return false;
    earlier_end_ = position;
    return recover_part(remains_, position.index - checkpoint.index, mending_.corrections(),
                        earlier_.emplace(id_.group, remains_.store.get()));
  }

  void read(KeyRange range, pb::SalvageAnswer& answer) {
    if (!is_below(range.low, range.high)) return;
    if (contains_key(later_keys(), range.low)) {
      std::optional<pb::SalvagedRows> rows = unrecorded_->rows_in(range, kRowBytesPerAnswer);
      if (rows) *answer.mutable_rows() = std::move(*rows);
      return;
    }
    range = difference_of({range}, later_keys()).front();
    prepare_leftovers(range, /*defer=*/false);
    if (!group_ || intersection_of(group_->sound(), {range}) != KeyRanges{range}) return;
    std::optional<pb::SalvagedRows> rows = group_->rows_in(range, kRowBytesPerAnswer);
    if (!rows) return group_.reset();
    *answer.mutable_rows() = std::move(*rows);
  }

  store::Quarantine& quarantine_;
  const store::QuarantineId id_;
  const uint64_t cluster_;
  replica::QuarantinedData remains_;
  raft::LogPosition end_;
  // Empty if nothing can be made of the copy.
  std::optional<SalvagedGroup> group_;
  // Empty if the store is another group's.
  std::optional<UnrecordedLeaves> unrecorded_;
  Mending mending_;
  bool defers_leftovers_ = false;
  uint64_t used_until_ms_ = 0;
  // The same copy, replayed only as far as another's checkpoint.
  std::optional<SalvagedGroup> earlier_;
  raft::LogPosition earlier_end_;
};

SalvageService::SalvageService(pb::Config config, store::Quarantine& quarantine,
                               net::Transport& transport, replica::Host& host,
                               const routing::Directory& directory, LastCopies& last_copies)
    : config_(std::move(config)),
      quarantine_(quarantine),
      transport_(transport),
      host_(host),
      directory_(directory),
      last_copies_(last_copies) {}

void SalvageService::receive(PeerId from, const pb::SalvageRequest& request) {
  if (request.has_read_orphans()) return read_orphans(from, request);
  const GroupId group{request.group()};
  if (!host_.holds(group)) return;
  replica::Replica* replica = host_.find(group);
  if (replica == nullptr) return answer(from, request).set_busy(true);
  // A request that comes late must not undo its own rescue, nor stop a group that has recovered.
  if (era_of(raw(replica->term())) >= Era{request.era()} || replica->is_followed()) return;

  if (request.has_withdraw()) {
    if (!replica->is_empty()) host_.withdraw(group, "A rescue is combining this group's copies.");
  } else if (request.has_examine_replica()) {
    *answer(from, request).mutable_sound() = routing::to_routes(keys_of(holdings_of(*replica)));
  } else if (request.install().blank()) {
    install(request, std::make_shared<Salvage>(quarantine_, store::QuarantineId{group},
                                               transport_.cluster()));
  } else {
    work_on_copy(from, request);
  }
}

void SalvageService::work_on_copy(PeerId from, const pb::SalvageRequest& request) {
  const store::QuarantineId id{GroupId{request.group()}, request.slot()};
  const auto copy = host_.quarantined().copies().find(id);
  if (copy == host_.quarantined().copies().end()) return;
  const uint64_t serial = copy->second.serial;
  Job& job = jobs_[serial];
  if (job.is_busy || is_reading_orphans_) return answer(from, request).set_busy(true);
  // A copy of an earlier era than its replacement holds a history that a rescue has given up.
  const raft::LogPosition end = copy->second.end;
  if (copy->second.is_read && era_of(raw(end.term)) >= era_of(raw(host_.find(id.group)->term()))) {
    if (!orphans_) orphans_ = std::make_shared<OrphanReader>(quarantine_, transport_.cluster());
    orphans_->note_examined(id.group, end, Era{request.era()});
  }
  if (!job.salvage) job.salvage = std::make_shared<Salvage>(quarantine_, id, transport_.cluster());
  job.salvage->note_dates_used_until(request.used_until_ms());
  if (request.has_install() && job.salvage->is_ready_for(request.install())) {
    return install(request, job.salvage);
  }

  job.is_busy = true;
  const auto outcome = std::make_shared<pb::SalvageAnswer>();
  auto work = [salvage = job.salvage, request, outcome] {
    *outcome = salvage->serve(request);
    return store::Status{};
  };
  auto done = [this, from, request, serial, outcome](const store::Status& /*status*/) {
    if (const auto found = jobs_.find(serial); found != jobs_.end()) found->second.is_busy = false;
    answer(from, request).MergeFrom(*outcome);
  };
  quarantine_.run(id.group, std::move(work), lifetime_.guard(std::move(done)));
}

void SalvageService::read_orphans(PeerId from, const pb::SalvageRequest& request) {
  if (!is_below(request.read_orphans().low(), request.read_orphans().high())) return;
  // A replica that is being opened or set aside may be about to become an orphan.
  if (is_reading_orphans_ || !host_.has_started() || host_.quarantined().is_busy()) {
    return answer(from, request).set_busy(true);
  }
  if (!last_copies_.has_set_aside(request.read_orphans(), Era{request.era()})) {
    pb::SalvageAnswer& delay = answer(from, request);
    delay.set_read_error(as_utf8(last_copies_.obstacle()));
    return delay.set_busy(delay.read_error().empty());
  }
  if (!orphans_) orphans_ = std::make_shared<OrphanReader>(quarantine_, transport_.cluster());
  if (std::exchange(orphans_era_, Era{request.era()}) != Era{request.era()}) orphans_->begin_anew();
  is_reading_orphans_ = true;
  const auto outcome = std::make_shared<pb::SalvageAnswer>();
  uint64_t newest_copy = 0;
  for (const auto& [id, copy] : host_.quarantined().copies()) {
    newest_copy = std::max(newest_copy, copy.serial);
  }
  auto work = [reader = orphans_, request, newest_copy, outcome] {
    *outcome = reader->read(request.read_orphans(), kRowBytesPerAnswer, newest_copy);
    return store::Status{};
  };
  auto done = [this, from, request, outcome](const store::Status& /*status*/) {
    is_reading_orphans_ = false;
    answer(from, request).MergeFrom(*outcome);
  };
  quarantine_.run(GroupId{pb::SalvageRequest::ORPHANS}, std::move(work),
                  lifetime_.guard(std::move(done)));
}

void SalvageService::install(const pb::SalvageRequest& request, std::shared_ptr<Salvage> salvage) {
  const GroupId group{request.group()};
  if (!host_.find(group)->is_empty()) return;
  // After a fork, this server may not take that directory (net/lineage.h). Only group 0 needs it.
  const uint64_t version = request.install().directory_version();
  const bool may_wait =
      group == kTopGroup || !net::is_halted(era_of(version), transport_.lineage());
  if (may_wait && directory_.get().version() < version) return;
  std::erase_if(jobs_, [&](const auto& each) { return each.second.salvage == salvage; });

  pb::Command step;
  step.mutable_rescue()->set_group(raw(group));
  step.mutable_rescue()->set_era(request.era());
  pb::Rescue::Revive& revive = *step.mutable_rescue()->mutable_revive();
  if (group == kTopGroup) {
    *revive.mutable_directory() = balance::directory_for_rescue(
        admin::with_groups(directory_.get(), admin::hidden_groups_in(request.install())));
    if (!balance::is_well_formed(revive.directory())) return;
  }

  spdlog::warn("The operator is reviving group {} from {}; writes may be lost.", raw(group),
               request.install().blank() ? "nothing" : "a damaged copy");
  for (const pb::Route& range : request.install().lost()) {
    spdlog::warn(R"(Group {} gives up the keys from "{}" to "{}".)", raw(group),
                 escape(range.low()), escape(range.high()));
  }
  host_.restore(group, Era{request.era()},
                [salvage = std::move(salvage), step, config = config_, self = transport_.self()] {
                  return salvage->write_store(step, config, self);
                });
}

void SalvageService::turn() {
  std::erase_if(jobs_, [&](const auto& job) {
    return std::ranges::none_of(host_.quarantined().copies(),
                                [&](const auto& copy) { return copy.second.serial == job.first; });
  });
}

void SalvageService::describe(pb::ServerStatus& status) const {
  for (const auto& [id, copy] : host_.quarantined().copies()) {
    pb::QuarantinedCopy& described = *status.add_quarantined();
    described.set_group(raw(id.group));
    described.set_slot(id.slot);
    described.set_last_term(raw(copy.end.term));
    described.set_last_index(raw(copy.end.index));
  }
}

pb::SalvageAnswer& SalvageService::answer(PeerId to, const pb::SalvageRequest& request) {
  pb::SalvageAnswer& answer = *transport_.to(to).add_control()->mutable_salvage_answer();
  answer.set_group(request.group());
  answer.set_slot(request.slot());
  return answer;
}

}  // namespace roamtree::control
