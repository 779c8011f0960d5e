#include "group/group.h"

#include <map>

#include "base/bound.h"
#include "base/check.h"
#include "base/era.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "base/uuid.h"
#include "group/perform.h"
#include "group/request_id_table.h"
#include "group/slice.h"
#include "group/top.h"
#include "walk/continuation.h"

namespace roamtree::group {
namespace {

// Bounds the time that one entry takes to apply.
const Bound kRequestIdTableRowsPerPurge{"retry records in a purge", 2000, /*least=*/1};
// A slice that did not fit in a packet could be neither adopted nor refused, and would stay sealed.
// So its sessions may take this fraction of their bound at most, which is usually 4 MiB.
constexpr size_t kSlicesPerSessionBound = 8;
// After a reset, the records of a wrong time may keep this fraction of their bound at most.
constexpr uint64_t kWrongRecordsDivisor = 4;
// More than a group can have used in the part of its log that a rescue forgets.
constexpr uint64_t kForgottenVersions = uint64_t{1} << 40;

uint64_t created_ms(const pb::Write& write) {
  return write.has_session_id() ? write.session_id().created_ms() : uuid_time_ms(write.caller_id());
}

void rule(ApplyResult& apply_result, pb::WriteResult result) {
  apply_result.status = result.done() ? pb::Reply::DONE : pb::Reply::NO;
  apply_result.result = std::move(result);
}

}  // namespace

Group::Group(GroupId id, tree::NodeSource& nodes, std::string_view bytes)
    : id_(id), nodes_(nodes), counters_(tree::Counters::first(id)) {
  if (bytes.empty()) return;
  pb::SavedGroup saved;
  RT_CHECK(saved.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  level_ = FeatureLevel{saved.feature_level()};
  config_ = saved.config();
  time_.restore(saved);
  counters_ = {saved.next_node(), saved.next_version()};
  rows_ = saved.rows();
  owned_branches_.restore(saved);
  sessions_.import_from(saved.sessions());
  request_id_table_ = restore_branch(saved.request_id_table());
  directory_ = saved.directory();
  rescue_ = saved.rescue();
  earliest_expiry_ms_ = owned_branches_.earliest_expiry();
}

std::string Group::save() const {
  pb::SavedGroup saved;
  saved.set_feature_level(raw(level_));
  *saved.mutable_config() = config_;
  time_.save(saved);
  saved.set_next_node(counters_.next_node);
  saved.set_next_version(counters_.next_version);
  saved.set_rows(rows_);
  owned_branches_.save(saved);
  sessions_.export_to(*saved.mutable_sessions(), KeyRange{});
  save_branch(request_id_table_, *saved.mutable_request_id_table());
  *saved.mutable_directory() = directory_;
  if (rescue_.era() != 0) *saved.mutable_rescue() = rescue_;
  return serialize(saved);
}

// A body that this program does not know parses as none.
bool Group::knows(const pb::Command& command) {
  return command.body_case() != pb::Command::BODY_NOT_SET &&
         command.feature_level() <= raw(kNewestFeatureLevel);
}

std::optional<Effect> Group::apply(const pb::Command& command) {
  const uint64_t time_before = time_.advance(command.time_ms());
  if (command.rescue().has_revive()) {
    // The forgotten part may hold another rescue's leap, which only the era is sure to pass.
    counters_.next_version = std::max(counters_.next_version + kForgottenVersions,
                                      first_of(Era{command.rescue().era()}));
  }
  tree::Edit edit(nodes_, counters_,
                  has_begun() ? config_.node_bytes() : tree::kDefaultNodeLimitBytes);
  Effect effect;
  if (!run(command, edit, effect.apply_result)) {
    RT_REACHED("home: an entry waited for a node");
    time_.undo_advance(time_before);
    return std::nullopt;
  }
  effect.changes = edit.finish();
  counters_ = effect.changes.counters;
  if (!command.has_write()) earliest_expiry_ms_ = owned_branches_.earliest_expiry();
  return effect;
}

void Group::prefetch(std::string_view key, const pb::Write& write) const {
  const OwnedBranch* owned = owned_branches_.find(Position{key});
  if (owned == nullptr) return;
  tree::descend(nodes_, owned->branch, Position{key});
  if (write.has_caller_id()) {
    tree::descend(nodes_, request_id_table_,
                  Position{request_id_table::row_key(key, write.caller_id())});
  }
}

bool Group::has_old_records(uint64_t now_ms) const {
  return request_id_table_.summary.has_expired_rows(now_ms) ||
         sessions_.any_silent_since(time_.horizon_at(now_ms));
}

bool Group::run(const pb::Command& command, tree::Edit& edit, ApplyResult& apply_result) {
  switch (command.body_case()) {
    case pb::Command::kWrite:
      return write(command.write(), edit, apply_result);
    case pb::Command::kBegin:
      return begin(command.begin(), edit);
    case pb::Command::kSeal:
      return rescue_.frozen() || seal(command.seal(), edit);
    case pb::Command::kAdopt:
      return rescue_.frozen() ||
             adopt(GroupId{command.adopt().source()}, command.adopt().slice(), edit);
    case pb::Command::kEndMove:
      return rescue_.frozen() || end_move(command.end_move(), edit);
    case pb::Command::kRescue:
      return take_rescue_step(command.rescue(), edit);
    case pb::Command::kPurge:
      return purge(edit);
    case pb::Command::kExpire:
      return expire(command.expire(), edit);
    case pb::Command::kRoute:
      return record_route(command.route(), edit);
    case pb::Command::kDirectory:
      if (directory_.version() == 0 || command.directory().version() == directory_.version() + 1) {
        directory_ = command.directory();
      }
      return true;
    case pb::Command::kFeatureLevel:
      return raise_level(FeatureLevel{command.feature_level()});
    case pb::Command::kResetTime:
      return reset_time(command.time_ms(), edit);
    case pb::Command::kAudit:
    case pb::Command::BODY_NOT_SET:
      break;
  }
  return true;
}

bool Group::begin(const pb::Config& config, tree::Edit& edit) {
  if (has_begun()) return true;
  config_ = config;
  request_id_table_ = edit.create({});
  if (id_ == kTopGroup) owned_branches_.add(edit, {top::create(edit), 1});
  if (id_ == kFirstGroup) owned_branches_.add(edit, {edit.create({}), 1});
  return true;
}

bool Group::raise_level(FeatureLevel level) {
  level_ = std::max(level_, level);
  if (level_ >= kResettableTime) {
    time_.begin_noting_dates(/*has_records=*/has_old_records(kLatestExpiryMs));
  }
  return true;
}

// Records that were dated by the wrong time stay until that time really comes, which may be in a
// year. That is better than barring their dates, unless they would crowd out the new ones.
bool Group::reset_time(uint64_t now_ms, tree::Edit& edit) {
  if (!time_.can_go_back_to(now_ms)) return true;
  const auto is_crowded = [](Usage usage) {
    return usage.used > usage.limit / kWrongRecordsDivisor;
  };
  const bool has_only_wrong_records = now_ms <= time_.horizon_ms();
  if (has_only_wrong_records &&
      (is_crowded(session_usage()) || is_crowded(request_id_table_usage()))) {
    if (!edit.drop(request_id_table_)) return false;
    RT_REACHED("time: a reset dropped all retry records");
    request_id_table_ = edit.create({});
    sessions_ = {};
    time_.bar_all_used();
  }
  time_.reset(now_ms);
  return true;
}

bool Group::write(const pb::Command::KeyWrite& logged, tree::Edit& edit,
                  ApplyResult& apply_result) {
  const std::string& key = logged.key();
  const pb::Write& write = logged.write();
  OwnedBranch* owned = owned_branches_.find(Position{key});
  if (owned == nullptr || owned->sealed_for) {
    RT_REACHED("home: a write admitted before a seal landed after it");
    apply_result.owned = false;
    return true;
  }
  if (const Screening found = screen(key, write, apply_result); found != Screening::kNew) {
    return found == Screening::kRuledOn;
  }
  tree::Path path;
  const tree::Node* leaf = tree::descend(nodes_, owned->branch, Position{key}, 0, &path);
  if (leaf == nullptr) return false;
  if (write.has_leaf() && !walk::is_version(write.leaf(), *leaf)) {
    apply_result.status = pb::Reply::LEAF_CHANGED;
    return true;
  }
  const bool is_bounded = level_ >= kBoundedRetryRecords;
  if (is_bounded && !has_room_to_record(key, write, *leaf)) {
    RT_REACHED("home: a write was refused for want of room for its record");
    // This may make the room for its next attempt.
    if (write.has_session_id()) sessions_.acknowledge(write.session_id());
    apply_result.status = pb::Reply::OVERLOADED;
    return true;
  }

  tree::Branch& branch = scratch_branch_;
  branch = owned->branch;
  std::optional<pb::WriteResult> result = perform(logged, path, time_.now_ms(), edit, branch);
  if (!result) return false;
  const int64_t row_change = edit.row_change();
  if (write.has_caller_id()) {
    tree::Branch request_id_table = request_id_table_;
    if (!edit.put(request_id_table, {request_id_table::row_key(key, write.caller_id()),
                                     request_id_table::row_value(write, *result),
                                     created_ms(write) + config_.retention_ms()})) {
      return false;
    }
    request_id_table_ = std::move(request_id_table);
  } else {
    sessions_.record(write.session_id(),
                     is_bounded ? fingerprint(key, write) : Sessions::kAnyRequest, key, *result);
  }
  time_.note_used(created_ms(write));
  const bool moves_expiry = branch.summary.earliest_expiry != owned->branch.summary.earliest_expiry;
  owned->branch = branch;
  if (moves_expiry) earliest_expiry_ms_ = owned_branches_.earliest_expiry();
  rows_ += row_change;
  rule(apply_result, std::move(*result));
  return true;
}

// Rules on a write that must not run: its ID has a record, might have had one, or is misdated.
Group::Screening Group::screen(std::string_view key, const pb::Write& write,
                               ApplyResult& apply_result) const {
  if (write.has_caller_id()) {
    const std::string row_key = request_id_table::row_key(key, write.caller_id());
    const tree::Node* leaf = tree::descend(nodes_, request_id_table_, Position{row_key});
    if (leaf == nullptr) return Screening::kNodeMissing;
    if (const std::optional<tree::Row> row = leaf->find(row_key)) {
      RT_REACHED("home: a caller's ID was retried");
      apply_result.status = pb::Reply::ID_REUSED;
      if (pb::WriteResult result; request_id_table::read_result(row->value, write, result)) {
        rule(apply_result, result);
      }
      return Screening::kRuledOn;
    }
  } else if (const std::optional<pb::WriteResult> result = sessions_.find(key, write)) {
    RT_REACHED("home: the library's ID was retried");
    rule(apply_result, *result);
    return Screening::kRuledOn;
  }

  apply_result.acknowledged =
      write.has_session_id() && sessions_.is_acknowledged(write.session_id());
  if (time_.is_too_old(key, created_ms(write)) || apply_result.acknowledged) {
    RT_REACHED("home: an ID was too old to run");
    apply_result.status = pb::Reply::ID_TOO_OLD;
    return Screening::kRuledOn;
  }
  if (time_.is_too_new(key, created_ms(write))) {
    apply_result.status = pb::Reply::ID_FROM_FUTURE;
    return Screening::kRuledOn;
  }
  return Screening::kNew;
}

bool Group::has_room_to_record(std::string_view key, const pb::Write& write,
                               const tree::Node& leaf) const {
  const uint64_t needed =
      write.has_caller_id() ? 0 : sessions_.bytes_needed(write.session_id(), key);
  const auto fits = [&](uint64_t value_bytes) {
    return write.has_caller_id()
               ? has_room_in_request_id_table(request_id_table_usage(), value_bytes)
               : has_room_for_session(session_usage(), needed + value_bytes);
  };
  // Nearly always, and then the leaf need not be searched.
  if (fits(kMaxValueBytes)) return true;
  // A result holds at most the value that the key has now.
  const std::optional<tree::Row> row = leaf.find(key);
  return fits(row ? row->value.size() : 0);
}

// One slice may take the group past its bounds, but then no other follows it.
bool Group::has_room_for_records_of(const pb::Slice& slice) const {
  return (slice.sessions().empty() || session_usage().free() > 0) &&
         (slice.request_id_table_rows().empty() || request_id_table_usage().free() > 0);
}

Usage Group::session_usage() const {
  const uint64_t limit = config_.session_bytes();
  return {sessions_.bytes(), limit != 0 ? limit : kUsualSessionBytes};
}

Usage Group::request_id_table_usage() const {
  const uint64_t limit = config_.request_id_table_bytes();
  return {request_id_table_.summary.pages * tree::kPageBytes,
          limit != 0 ? limit : kUsualRequestIdTableBytes};
}

// Does nothing unless the target could take the slice. The owned branches see to the size of its
// rows.
bool Group::seal(const pb::Command::Seal& seal, tree::Edit& edit) {
  const KeyRange range{seal.low(), seal.high()};
  const uint64_t most_bytes = session_usage().limit / kSlicesPerSessionBound;
  if (!is_movable(range) || sessions_.export_bytes(range) > most_bytes) return true;
  const KeyRange rows = request_id_table::rows_for(range);
  const std::optional<std::string> furthest =
      tree::key_pages_away(edit, request_id_table_, Position{rows.low}, seal.max_pages());
  if (!furthest) return false;
  return lower_high(rows.high, *furthest) != rows.high || owned_branches_.seal(edit, seal);
}

bool Group::adopt(GroupId source, const pb::Slice& slice, tree::Edit& edit) {
  if (slice.number() <= owned_branches_.partner(source).last_received.number()) return true;
  // A settlement has ended that move.
  if (era_of(slice.number()) < Era{rescue_.era()}) return true;
  pb::MoveOutcome outcome;
  outcome.set_number(slice.number());
  const KeyRange range{slice.low(), slice.high()};
  if (owned_branches_.overlaps(range)) {
    RT_REACHED("home: a branch came back before it was dropped, and was refused");
    owned_branches_.note_received(source, outcome);
    return true;
  }
  if (level_ >= kBoundedRetryRecords && !has_room_for_records_of(slice)) {
    RT_REACHED("home: a branch was refused for want of room for its retry records");
    owned_branches_.note_received(source, outcome);
    return true;
  }

  const bool keeps_records = !planted(Bug::kDropRetryRecordsInMove);
  tree::Branch branch = edit.create(range);
  if (!edit.put_sorted(branch, slice.rows())) return false;
  const int64_t row_change = edit.row_change();
  tree::Branch request_id_table = request_id_table_;
  if (keeps_records && !edit.put_sorted(request_id_table, slice.request_id_table_rows()))
    return false;
  const OwnedBranch* owned =
      owned_branches_.add(edit, {.branch = branch, .epoch = slice.epoch(), .lent = slice.lent()});
  if (owned == nullptr) return false;

  request_id_table_ = std::move(request_id_table);
  if (keeps_records) sessions_.import_from(slice.sessions());
  if (slice.retention_ms() != 0) {
    config_.set_retention_ms(std::min(retention_ms(), slice.retention_ms()));
  }
  time_.import_from(slice);
  rows_ += row_change;
  *outcome.mutable_route() = routing::make_route(owned->branch.range, {id_, owned->epoch});
  owned_branches_.note_received(source, outcome);
  return true;
}

bool Group::end_move(const pb::Command::EndMove& end, tree::Edit& edit) {
  const GroupId target{end.target()};
  const Partner& partner = owned_branches_.partner(target);
  if (!partner.sealed || partner.last_sent != end.outcome().number()) return true;
  if (!end.outcome().has_route()) return owned_branches_.unseal(edit, target);

  const KeyRange range = *partner.sealed;
  tree::Branch request_id_table = request_id_table_;
  if (!edit.drop(owned_branches_.find(Position{range.low})->branch)) return false;
  if (!request_id_table::erase(edit, request_id_table, range)) return false;
  RT_REACHED("home: a move was finished");
  request_id_table_ = std::move(request_id_table);
  sessions_.forget_records(range);
  owned_branches_.forget_sealed(target);
  rows_ -= end.rows();
  return true;
}

bool Group::purge(tree::Edit& edit) {
  tree::Branch request_id_table = request_id_table_;
  const auto erased =
      edit.erase_expired(request_id_table, time_.now_ms(), kRequestIdTableRowsPerPurge.value());
  if (!erased) return false;
  kRequestIdTableRowsPerPurge.note_use(*erased);
  RT_REACHED("home: old retry records were purged");
  request_id_table_ = std::move(request_id_table);
  sessions_.forget_silent_since(time_.horizon_ms());
  time_.drop_old_bars();
  return true;
}

bool Group::expire(const pb::Command::Expire& expire, tree::Edit& edit) {
  // Copies, by their low ends. A missing leaf must leave the owned branches as they were.
  std::map<std::string_view, tree::Branch> branches;
  for (const pb::Command::Expire::Leaf& leaf : expire.leaves()) {
    const OwnedBranch* owned = owned_branches_.find(Position{leaf.low()});
    if (owned == nullptr || owned->sealed_for) {
      RT_REACHED("expiry: an erasure landed after a seal");
      continue;
    }
    tree::Branch& branch =
        branches.try_emplace(owned->branch.range.low, owned->branch).first->second;
    if (!edit.erase_expired_in_leaf(branch, leaf.low(), leaf.high(), time_.now_ms())) {
      for (const auto& wanted : expire.leaves()) prefetch(wanted.low(), {});
      return false;
    }
  }
  for (auto& [low, branch] : branches)
    owned_branches_.find(Position{low})->branch = std::move(branch);
  rows_ += edit.row_change();
  return true;
}

bool Group::record_route(const pb::Route& route, tree::Edit& edit) {
  OwnedBranch& owned = *owned_branches_.find(Position{});
  tree::Branch branch = owned.branch;
  if (!top::record(edit, branch, route)) return false;
  owned.branch = std::move(branch);
  return true;
}

bool Group::awaits(const pb::Rescue& step) const {
  if (step.has_settle()) return rescue_.frozen() && step.era() == rescue_.era();
  return step.has_revive() || step.era() > rescue_.era();
}

bool Group::take_rescue_step(const pb::Rescue& step, tree::Edit& edit) {
  if (!awaits(step)) return true;
  if (step.has_settle() && !settle(step.settle(), edit)) return false;
  rescue_.set_era(std::max(rescue_.era(), step.era()));
  rescue_.set_frozen(!step.has_settle());
  if (!step.has_freeze()) rescue_.set_revived(step.has_revive());
  if (step.revive().has_directory()) {
    directory_ = step.revive().directory();
    directory_.set_version(first_of(Era{step.era()}));
  }
  return true;
}

bool Group::settle(const pb::Settlement& settlement, tree::Edit& edit) {
  const uint64_t epoch = first_of(Era{rescue_.era()});
  if (id_ == kTopGroup) {
    tree::Branch branch = owned_branches_.find(Position{})->branch;
    for (pb::Route route : settlement.routes()) {
      route.set_epoch(epoch);
      if (is_movable({route.low(), route.high()}) && !top::record(edit, branch, route)) {
        return false;
      }
    }
    owned_branches_.find(Position{})->branch = std::move(branch);
    return true;
  }

  OwnedBranches owned_branches = owned_branches_;
  tree::Branch request_id_table = request_id_table_;
  const std::optional<uint64_t> dropped = owned_branches.settle(edit, settlement, epoch);
  if (!dropped) return false;
  for (const pb::Route& route : settlement.given_up()) {
    const KeyRange range{route.low(), route.high()};
    if (is_movable(range) && !request_id_table::erase(edit, request_id_table, range)) return false;
  }
  for (const pb::Route& route : settlement.given_up()) {
    sessions_.forget_records({route.low(), route.high()});
  }
  owned_branches_ = std::move(owned_branches);
  request_id_table_ = std::move(request_id_table);
  rows_ -= *dropped;
  return true;
}

}  // namespace roamtree::group
