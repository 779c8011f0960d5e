#include "group/group.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/era.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "group/slice.h"
#include "group/top.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

// An upgrade reads the request ID table for its dates only if it has at most this many pages, which
// bounds the time that one entry takes to apply.
constexpr uint64_t kMostPagesReadAtUpgrade = 2000;
// After the time is reset, the retry records that were dated by the wrong time may keep at most
// their bound divided by this.
constexpr uint64_t kWrongRecordsDivisor = 4;
// More node versions than a group can have used in the part of its log that a rescue forgets.
constexpr uint64_t kForgottenVersions = uint64_t{1} << 40;

}  // namespace

Group::Group(GroupId id, tree::NodeSource& nodes, std::string_view bytes)
    : id_(id), nodes_(nodes), counters_(tree::Counters::first(id)) {
  if (bytes.empty()) return;
  pb::SavedGroup saved;
  RT_CHECK(saved.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  level_ = FeatureLevel{saved.feature_level()};
  if (level_ >= kExactRestoreBars) time_.keep_restore_bars_apart();
  config_ = saved.config();
  time_.restore(saved);
  hold_shift_.restore(saved);
  given_ends_.restore(saved);
  stream_.restore(saved);
  counters_ = {saved.next_node(), saved.next_version()};
  rows_ = saved.rows();
  owned_branches_.restore(saved);
  move_clock_ = MoveClock(saved);
  retry_records_.restore(saved);
  outcomes_.restore(saved);
  intents_.import_from(saved.intents());
  marks_.restore(saved);
  directory_ = saved.directory();
  rescue_ = saved.rescue();
  is_closed_ = saved.closed();
  unfinished_restores_ = saved.unfinished_restores();
  fences_.import_from(saved);
  earliest_expiry_ms_ = owned_branches_.earliest_expiry();
}

std::string Group::save() const {
  pb::SavedGroup saved;
  saved.set_feature_level(raw(level_));
  *saved.mutable_config() = config_;
  time_.save(saved);
  hold_shift_.save(saved);
  given_ends_.save(saved);
  stream_.save(saved);
  saved.set_next_node(counters_.next_node);
  saved.set_next_version(counters_.next_version);
  saved.set_rows(rows_);
  saved.set_closed(is_closed_);
  owned_branches_.save(saved);
  move_clock_.save(saved);
  retry_records_.save(saved);
  outcomes_.save(saved);
  marks_.save(saved);
  if (!intents_.empty()) intents_.export_to(*saved.mutable_intents(), KeyRange{});
  *saved.mutable_directory() = directory_;
  if (rescue_.era() != 0 || rescue_.went_back()) *saved.mutable_rescue() = rescue_;
  fences_.export_to(saved, KeyRange{});
  if (!unfinished_restores_.restores().empty()) {
    *saved.mutable_unfinished_restores() = unfinished_restores_;
  }
  return serialize(saved);
}

// A message may lie deeper in a command than it did in its packet, where it may have been nested as
// deeply as Protocol Buffers allow.
bool Group::parse(std::string_view entry, pb::Command& command) {
  using google::protobuf::io::CodedInputStream;
  CodedInputStream stream(reinterpret_cast<const uint8_t*>(entry.data()),
                          static_cast<int>(entry.size()));
  stream.SetRecursionLimit(2 * CodedInputStream::GetDefaultRecursionLimit());
  return command.ParseFromCodedStream(&stream) && stream.ConsumedEntireMessage();
}

// A body that this program does not know parses as none.
bool Group::knows(const pb::Command& command) {
  return command.body_case() != pb::Command::BODY_NOT_SET &&
         pb::Write::Kind_IsValid(command.write().write().kind()) &&
         command.feature_level() <= raw(kNewestFeatureLevel);
}

template <typename Run>
bool Group::transact(uint64_t time_ms, std::optional<pb::Write::Kind> kind, tree::Changes& changes,
                     Run run) {
  const uint64_t time_before = time_.advance(time_ms);
  std::optional<HoldShift> shift_before;
  if (level_ < kAnchoredTime && hold_shift_.can_go_back()) {
    shift_before = hold_shift_;
    hold_shift_.note_advance(time_.now_ms() - time_before, has_holds());
  }
  tree::Edit edit(nodes_, counters_,
                  has_begun() ? config_.node_bytes() : tree::kDefaultNodeLimitBytes, level_);
  if (!stops_loads_) edit.never_stop_loads();
  if (intents_.has_pins()) edit.keep_rows(intents_);
  edit.observe_expiries_with(given_ends_);
  changed_rows_.clear();
  if (lists_changed_rows_) edit.list_changes_in(&changed_rows_);
  const bool is_streamed = !kind || stream_.has_subscriptions();
  if (is_streamed) stream_.begin({kind, marks_.last() + 1, time_.now_ms()});
  if (stream_.has_subscriptions()) edit.observe_with(stream_);
  if (!run(edit)) {
    RT_REACHED("home: an entry waited for a node");
    time_.undo_advance(time_before);
    if (shift_before) hold_shift_ = std::move(*shift_before);
    return false;
  }
  if (is_streamed) stream_.commit();
  thinned_bytes_ += edit.thinned_bytes();
  changes = edit.finish();
  counters_ = changes.counters;
  return true;
}

std::optional<Effect> Group::apply(const pb::Command& command) {
  if (command.rescue().has_revive()) {
    // Skip every node version that the forgotten part of the log may have used. That part may hold
    // the skip of an earlier rescue, and only the new era's first number is sure to be beyond it.
    counters_.next_version = std::max(counters_.next_version + kForgottenVersions,
                                      first_of(Era{command.rescue().era()}));
  }
  Effect effect;
  const auto body = [&](tree::Edit& edit) { return run(command, edit, effect.apply_result); };
  const int64_t shifted_before_ms = hold_shift_.total_ms();
  const auto kind =
      command.has_write() ? std::optional(command.write().write().kind()) : std::nullopt;
  if (!transact(command.time_ms(), kind, effect.changes, body)) return std::nullopt;
  if (const int64_t by_ms = hold_shift_.total_ms() - shifted_before_ms) {
    intents_.shift_holds([this](pb::Pin& pin) { hold_shift_.shift(pin); });
    given_ends_.begin_relabelling(by_ms);
  }
  move_clock_.note_committed(command.committed_move_clock());
  if (!command.has_write()) earliest_expiry_ms_ = owned_branches_.earliest_expiry();
  return effect;
}

bool Group::apply(const LoggedWrite& logged, uint64_t time_ms, Effect& effect) {
  effect.apply_result.clear();
  return transact(time_ms, logged.kind, effect.changes,
                  [&](tree::Edit& edit) { return write(logged, edit, effect.apply_result); });
}

bool Group::write(const LoggedWrite& logged, tree::Edit& edit, ApplyResult& apply_result) {
  if (!applier_.apply(logged, edit, apply_result)) return false;
  if (level_ >= kWriteOutcomes) outcomes_.add(apply_result.outcome, time_.now_ms());
  return true;
}

std::optional<Effect> Group::redo(const pb::Command& command, const Redo& redo) {
  Effect effect;
  const auto body = [&](tree::Edit& edit) {
    return applier_.redo(LoggedWrite::of(command.write()), redo, edit, effect.apply_result);
  };
  if (!transact(command.time_ms(), redo.kind, effect.changes, body)) return std::nullopt;
  return effect;
}

bool Group::has_holds() const {
  return earliest_expiry_ms_ != tree::kNoExpiry || intents_.has_pins() ||
         std::ranges::any_of(owned_branches_.all(), [](const auto& entry) {
           return entry.second.branch.summary.earliest_expiry != tree::kNoExpiry;
         });
}

bool Group::has_old_records(uint64_t now_ms) const {
  return retry_records_.has_old(now_ms, time_.horizon_at(now_ms));
}

bool Group::may_be_filled_by_records_ahead() const {
  const Usage usage = request_id_table_usage();
  return level_ >= kPurgeAhead && !retry_records_.is_in_pass() && time_.has_used_dates_ahead() &&
         usage.used > usage.limit / kWrongRecordsDivisor;
}

bool Group::run(const pb::Command& command, tree::Edit& edit, ApplyResult& apply_result) {
  switch (command.body_case()) {
    case pb::Command::kWrite:
      return write(LoggedWrite::of(command.write()), edit, apply_result);
    case pb::Command::kBegin:
      return begin(command.begin(), edit);
    case pb::Command::kSeal:
      return is_frozen() || seal(command.seal(), edit);
    case pb::Command::kAdopt:
      return is_frozen() || adopt(command.adopt(), edit);
    case pb::Command::kEndMove:
      return is_frozen() || end_move(command.end_move(), edit);
    case pb::Command::kClose:
      is_closed_ |= id_ > kFirstGroup && !is_frozen() && owned_branches_.all().empty();
      return true;
    case pb::Command::kForgottenMove:
      if (has_forgotten(GroupId{command.forgotten_move().target()},
                        command.forgotten_move().number())) {
        rescue_.set_went_back(true);
      }
      return true;
    case pb::Command::kRescue:
      return take_rescue_step(command.rescue(), edit);
    case pb::Command::kPurge:
      return purge(edit);
    case pb::Command::kPurgeAhead:
      if (may_be_filled_by_records_ahead()) retry_records_.begin_pass();
      return true;
    case pb::Command::kExpire:
      return expire(command.expire(), edit);
    case pb::Command::kRepack:
      return repack(command.repack(), edit);
    case pb::Command::kRoute:
      return record_route(command.route(), edit);
    case pb::Command::kDirectory:
      if (directory_.version() == 0 || command.directory().version() == directory_.version() + 1 ||
          (rescue_.went_back() && command.directory().version() > directory_.version())) {
        directory_ = command.directory();
      }
      return true;
    case pb::Command::kFeatureLevel:
      stream_.take_secret(command.stream_secret());
      return raise_level(FeatureLevel{command.feature_level()});
    case pb::Command::kKeepTime:
      return keep_time(command.keep_time(), edit);
    case pb::Command::kResetTime:
      return reset_time(command.time_ms(), command.reset_time().stood_still_ms(), edit);
    case pb::Command::kLeap:
      return leap(command.leap());
    case pb::Command::kShiftHolds:
      return hold_shift_.take_step(edit, owned_branches_, given_ends_);
    case pb::Command::kSubscribe:
      stream_.subscribe(command.subscribe());
      return true;
    case pb::Command::kClockLeads:
      time_.set_clock_leads(command.clock_leads());
      return true;
    case pb::Command::kForgetCommits:
      for (const pb::CommitRecord& commit : command.forget_commits().commits()) {
        if (owned_branches_.find_served(commit.deciding_key()) == nullptr) continue;
        intents_.remove_commit(commit.deciding_key(), commit.attempt());
      }
      return true;
    case pb::Command::kJointDecision:
      open_joint_commit(command.joint_decision());
      return true;
    case pb::Command::kMark:
      if (command.mark().kind() == pb::MarkStep::END_FEEDER) {
        fences_.end_feeder(command.mark().fence());
        return true;
      }
      marks_.apply(command.mark(), {may_be_marked(), directory_});
      return true;
    case pb::Command::kAudit:
    case pb::Command::BODY_NOT_SET:
      break;
  }
  return true;
}

// If this stores no record, the members that follow are held up.
void Group::open_joint_commit(const pb::JointDecision& decision) {
  const OwnedBranch* owned = owned_branches_.find_served(decision.record().deciding_key());
  if (owned == nullptr || owned->epoch != decision.epoch() || !intents_.has_room()) return;
  pb::CommitRecord record = decision.record();
  if (marks_.last() != 0) record.set_label(marks_.label());
  intents_.add(record);
}

bool Group::begin(const pb::Config& config, tree::Edit& edit) {
  if (has_begun()) return true;
  config_ = config;
  retry_records_.create(edit);
  if (id_ == kTopGroup) owned_branches_.add(edit, {top::create(edit), 1});
  if (id_ == kFirstGroup) owned_branches_.add(edit, {edit.create({}), 1});
  return true;
}

bool Group::raise_level(FeatureLevel level) {
  if (level >= kResettableTime && !time_.notes_dates()) {
    std::optional<pb::Slice> records;
    if (has_begun() && request_id_table().total().pages <= kMostPagesReadAtUpgrade) {
      records = pack_retry_records(*this, nodes_);
      if (!records) return false;
    }
    time_.begin_noting_dates(records);
  }
  if (level >= kExactRestoreBars) time_.keep_restore_bars_apart();
  if (level >= kMarkHistory) marks_.begin_noting_cuts();
  level_ = std::max(level_, level);
  return true;
}

bool Group::keep_time(const pb::Command::KeepTime& command, tree::Edit& edit) {
  const uint64_t from_ms = time_.now_ms();
  const uint64_t to_ms = from_ms + command.relabel_ms();
  if (command.relabel_ms() > 0) {
    time_.advance(to_ms);
    hold_shift_.begin_ahead(from_ms, to_ms);
  } else if (command.relabel_ms() < 0) {
    if (!time_.can_go_back_to(to_ms)) return true;
    if (!set_time_back(to_ms, edit)) return false;
    hold_shift_.begin_back(from_ms, to_ms, level_);
  }
  time_.set_timekeeping(command.timekeeping());
  return true;
}

bool Group::leap(const pb::Command::Leap& leap) {
  const uint64_t before_ms = time_.advance(leap.from_ms());
  hold_shift_.note_advance(time_.now_ms() - before_ms, has_holds());
  const uint64_t from_ms = time_.advance(leap.to_ms());
  hold_shift_.begin_ahead(from_ms, time_.now_ms());
  time_.set_clock_leads({});
  return true;
}

bool Group::reset_time(uint64_t now_ms, uint64_t stood_still_ms, tree::Edit& edit) {
  if (!time_.can_go_back_to(now_ms)) return true;
  const uint64_t from_ms = time_.now_ms() + stood_still_ms;
  if (!set_time_back(now_ms, edit)) return false;
  hold_shift_.begin_old_reset(from_ms, now_ms);
  return true;
}

// Records that were dated by the wrong time are normally kept until that time really comes, which
// may be in a year, because dropping them means refusing every ID with their dates. They are
// dropped only if they take so much room that new records might not fit.
bool Group::set_time_back(uint64_t now_ms, tree::Edit& edit) {
  const auto is_too_full = [](Usage usage) {
    return usage.used > usage.limit / kWrongRecordsDivisor;
  };
  const bool has_only_wrong_records = now_ms <= time_.horizon_ms();
  if (has_only_wrong_records &&
      (is_too_full(session_usage()) || is_too_full(request_id_table_usage()))) {
    if (!retry_records_.clear(edit)) return false;
    RT_REACHED("time: a reset dropped all retry records");
    time_.bar_all_used();
  }
  time_.reset(now_ms);
  return true;
}

// Seals nothing unless the target could take the slice. The size of the retry records is checked
// here, and the size of the rows in OwnedBranches::seal.
bool Group::seal(const pb::Command::Seal& seal, tree::Edit& edit) {
  const KeyRange range{seal.low(), seal.high()};
  if (!is_movable(range)) return true;
  untouched_slices_.note_seal(range);
  const std::optional<bool> fit = retry_records_.fit_in_slice(edit, range, seal.max_pages());
  if (!fit.has_value()) return false;
  if (!*fit || !intents_.fit_in_slice(range)) return true;
  const GroupId target{seal.target()};
  if (owned_branches_.partner(target).sealed) return true;
  if (!owned_branches_.seal(edit, seal)) return false;
  if (level_ >= kMoveClocks && owned_branches_.partner(target).sealed)
    move_clock_.note_seal(target);
  return true;
}

bool Group::adopt(const pb::Command::Adopt& adoption, tree::Edit& edit) {
  const GroupId source{adoption.source()};
  const pb::Slice& slice = adoption.slice();
  if (slice.number() <= owned_branches_.partner(source).last_received.number()) return true;
  if (is_from_before_rescue(slice.number())) return true;
  pb::MoveOutcome outcome;
  outcome.set_number(slice.number());
  const KeyRange range{slice.low(), slice.high()};
  if (owned_branches_.overlaps(range)) {
    RT_REACHED("home: a branch came back before it was dropped, and was refused");
    owned_branches_.note_received(source, outcome);
    return true;
  }
  if (!retry_records_.has_room_for(slice) || (slice.has_intents() && !intents_.has_room())) {
    RT_REACHED("home: a branch was refused for want of room for its retry records");
    owned_branches_.note_received(source, outcome);
    return true;
  }
  // Beyond the limit, the slice's holds would end early here.
  if ((is_closed_ && !planted(Bug::kCloseWithKeys)) ||
      (adoption.time_limit_ms() != 0 && time_.now_ms() > adoption.time_limit_ms())) {
    owned_branches_.note_received(source, outcome);
    return true;
  }

  tree::Branch branch = edit.create(range);
  if (!edit.put_sorted(branch, slice.rows())) return false;
  const int64_t row_change = edit.row_change();
  const std::optional<pb::Slice> rebased = rebase_retry_records(slice, hold_shift_.total_ms());
  const pb::Slice& records = rebased ? *rebased : slice;
  std::optional<IdGenerations> request_id_table = retry_records_.prepare_import(edit, records);
  if (!request_id_table) return false;
  const OwnedBranch* owned =
      owned_branches_.add(edit, {.branch = branch, .epoch = slice.epoch(), .lent = slice.lent()});
  if (owned == nullptr) return false;

  if (level_ >= kMoveClocks) move_clock_.note_adoption(slice);
  stream_.note_arrival(range);
  marks_.pass(slice.last_mark(), may_be_marked());
  retry_records_.commit_import(records, std::move(*request_id_table));
  if (slice.retention_ms() != 0) {
    config_.set_retention_ms(std::min(retention_ms(), slice.retention_ms()));
  }
  if (!planted(Bug::kDropIntentsInMove)) intents_.import_from(slice.intents());
  time_.import_from(slice);
  fences_.import_from(slice);
  if (group::has_holds(slice)) hold_shift_.import_from(slice, time_.now_ms());
  given_ends_.import_from(slice);
  rows_ += row_change;
  *outcome.mutable_route() = routing::make_route(owned->branch.range, {id_, owned->epoch});
  outcome.set_adoption_id(adoption.adoption_id());
  stream_.note_adoption(source, slice, name_for_readers(outcome), marks_.last() + 1);
  untouched_slices_.note_adoption(source, range, time_.now_ms());
  owned_branches_.note_received(source, outcome);
  return true;
}

bool Group::end_move(const pb::Command::EndMove& end, tree::Edit& edit) {
  const GroupId target{end.target()};
  const Partner& partner = owned_branches_.partner(target);
  if (!partner.sealed || partner.last_sent != end.outcome().number()) return true;
  const KeyRange range = *partner.sealed;
  if (!end.outcome().has_route()) {
    if (!owned_branches_.unseal(edit, target)) return false;
    if (level_ >= kMoveClocks) move_clock_.note_refusal(target, range);
    return true;
  }

  if (!edit.drop(owned_branches_.find(Position{range.low})->branch)) return false;
  if (!retry_records_.forget(edit, {&range, 1})) return false;
  RT_REACHED("home: a move was finished");
  intents_.forget(range);
  fences_.forget(range);
  stream_.note_moved_away(range, target, name_for_readers(end.outcome()));
  owned_branches_.forget_sealed(target);
  move_clock_.forget_seal(target);
  rows_ -= end.rows();
  return true;
}

bool Group::purge(tree::Edit& edit) {
  std::vector<uint64_t> dropped_ahead;
  if (!retry_records_.purge(edit, time_.now_ms(), time_.horizon_ms(), dropped_ahead)) return false;
  time_.bar_dropped(dropped_ahead);
  time_.drop_old_bars();
  return true;
}

bool Group::expire(const pb::Command::Expire& expire, tree::Edit& edit) {
  // Work on copies of the branches, keyed by their low ends, because a missing leaf must leave the
  // owned branches as they were.
  std::map<std::string_view, tree::Branch> branches;
  for (const pb::Command::Expire::Leaf& leaf : expire.leaves()) {
    // The home will find the other leaves again.
    if (edit.has_erased_enough()) break;
    const OwnedBranch* owned = owned_branches_.find(Position{leaf.low()});
    if (owned == nullptr || owned->sealed_for) {
      RT_REACHED("expiry: an erasure landed after a seal");
      continue;
    }
    tree::Branch& branch =
        branches.try_emplace(owned->branch.range.low, owned->branch).first->second;
    if (!edit.erase_expired_in_leaf(branch, leaf.low(), leaf.high(), time_.now_ms())) {
      for (const auto& wanted : expire.leaves()) prefetch({.key = wanted.low()});
      return false;
    }
  }
  for (auto& [low, branch] : branches) {
    owned_branches_.find(Position{low})->branch = std::move(branch);
  }
  rows_ += edit.row_change();
  return true;
}

bool Group::repack(const pb::Command::Repack& run, tree::Edit& edit) {
  OwnedBranch* owned = owned_branches_.find(Position{run.low()});
  if (owned == nullptr || owned->sealed_for) return true;
  tree::Branch branch = owned->branch;
  if (!edit.repack(branch, {run.low(), run.high()})) return false;
  owned->branch = std::move(branch);
  return true;
}

bool Group::record_route(const pb::Route& route, tree::Edit& edit) {
  OwnedBranch& owned = *owned_branches_.find(Position{});
  tree::Branch branch = owned.branch;
  if (!top::record(edit, branch, route, level_)) return false;
  owned.branch = std::move(branch);
  return true;
}

bool Group::awaits(const pb::Rescue& step) const {
  if (step.has_refill()) {
    const pb::SalvagedRows& rows = step.refill().rows();
    const KeyRange range{rows.range().low(), rows.range().high()};
    return level_ >= kOrphanRefills && rescue_.frozen() && step.era() == rescue_.era() &&
           is_movable(range) && !owned_branches_.overlaps(range) &&
           tree::count_sorted_rows(rows.rows()).has_value();
  }
  if (step.has_settle()) return rescue_.frozen() && step.era() == rescue_.era();
  return step.has_revive() || step.era() > rescue_.era();
}

bool Group::take_rescue_step(const pb::Rescue& step, tree::Edit& edit) {
  if (!awaits(step)) return true;
  if (step.has_refill()) return refill(step.refill(), edit);
  if (step.has_settle() && !settle(step.settle(), edit)) return false;
  stream_.end_subscriptions();
  rescue_.set_era(std::max(rescue_.era(), step.era()));
  rescue_.set_frozen(!step.has_settle());
  marks_.end_standby();
  if (id_ == kTopGroup && level_ >= kRestoreJobs) marks_.drop_restores(Era{step.era()});
  fences_.forget(KeyRange{});
  if (step.has_settle() && level_ >= kOrphanRefills) {
    marks_.note_rescued_commits(step.settle());
    const bool is_behind = rescue_.revived() || rescue_.went_back();
    time_.bar_forgotten(
        is_behind ? KeyRanges{KeyRange{}} : routing::to_ranges(step.settle().emptied()),
        step.settle().forgotten_until_ms());
  }
  if (step.has_settle()) rescue_.set_went_back(false);
  if (!step.has_freeze()) rescue_.set_revived(step.has_revive());
  if (step.has_revive()) time_.drop_anchors();
  if (step.revive().has_directory()) {
    directory_ = step.revive().directory();
    directory_.set_version(first_of(Era{step.era()}));
  }
  return true;
}

bool Group::refill(const pb::OrphanRows& piece, tree::Edit& edit) {
  pb::Slice slice;
  slice.set_low(piece.rows().range().low());
  slice.set_high(piece.rows().range().high());
  if (!slice.mutable_used_dates()->ParseFromString(piece.used_dates())) return true;
  // The rows come without their retry records.
  *slice.mutable_forgotten_dates() = slice.used_dates();

  tree::Branch branch = edit.create({slice.low(), slice.high()});
  if (!edit.put_sorted(branch, piece.rows().rows())) return false;
  const int64_t row_change = edit.row_change();
  if (owned_branches_.add(edit, {.branch = branch, .epoch = piece.epoch()}) == nullptr)
    return false;
  time_.import_from(slice);
  rows_ += row_change;
  return true;
}

bool Group::settle(const pb::Settlement& settlement, tree::Edit& edit) {
  const uint64_t epoch = first_of(Era{rescue_.era()});
  if (id_ == kTopGroup) {
    tree::Branch branch = owned_branches_.find(Position{})->branch;
    for (pb::Route route : settlement.routes()) {
      route.set_epoch(epoch);
      if (is_movable({route.low(), route.high()}) && !top::record(edit, branch, route, level_)) {
        return false;
      }
    }
    owned_branches_.find(Position{})->branch = std::move(branch);
    return true;
  }

  OwnedBranches owned_branches = owned_branches_;
  const std::optional<uint64_t> dropped = owned_branches.settle(edit, settlement, epoch);
  if (!dropped) return false;
  if (!retry_records_.forget(edit, routing::to_ranges(settlement.given_up()))) return false;
  for (const KeyRange& range : routing::to_ranges(settlement.given_up())) intents_.forget(range);
  owned_branches_ = std::move(owned_branches);
  rows_ -= *dropped;
  untouched_slices_.clear();
  move_clock_.reset();
  return true;
}

}  // namespace roamtree::group
