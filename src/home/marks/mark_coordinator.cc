#include "home/marks/mark_coordinator.h"

#include <algorithm>
#include <utility>

#include "base/bound.h"
#include "base/probes.h"
#include "group/restore_record.h"

namespace roamtree::home {
namespace {

using Answer = pb::MarkMessage::Answer;

// The standby, or the job that is ending it. Empty if there is neither.
pb::RestoreJob standby_in(const pb::MarkRecord& record) {
  const pb::RestoreRecord restores = group::restores_in(record);
  const auto found = std::ranges::find_if(restores.jobs(), &pb::RestoreJob::is_exclusive);
  return found != restores.jobs().end() ? *found : pb::RestoreJob();
}

// The rest after a mark, however many clients ask. It is at least this many times as long as the
// mark took, so that few writes meet an armed group, but no longer than the second time.
constexpr Duration kLeastRest = 500ms;
constexpr Duration kLongestRest = 3s;
constexpr int kRestsPerMark = 25;
// Patience is as long as the last mark took, or doubles if that was void, within these limits.
constexpr Duration kLeastPatience = 200ms;
constexpr Duration kMostPatience = 800ms;
// A stage may last at least this many times the patience. That spans an election.
constexpr int kPatiencesPerStage = 5;
// No write waits for a stage, so its time goes on doubling, until it spans a commit on slow disks.
constexpr Duration kLongestStage = 32s;
// This does not grow with the patience, or lost messages would make each mark slower than the last.
constexpr Duration kRepeatInterval = 100ms;
// It has four keys.
constexpr size_t kMostStandbyChangeBytes = 5 * kMaxKeyBytes;
// Enough for as many jobs as backup/restore_jobs.cc allows.
constexpr size_t kMostRestoreChangeBytes = 180 * kMostStandbyChangeBytes;
// Any more are dropped, and their clients ask again.
const Bound kMostQueries{"queries about marks", 4096, /*least=*/1};

}  // namespace

MarkCoordinator::MarkCoordinator(Leadership& leadership, MoveChannel& channel,
                                 net::Transport& transport, Random& random)
    : leadership_(leadership),
      channel_(channel),
      transport_(transport),
      random_(random),
      patience_(kLeastPatience),
      stage_time_(kPatiencesPerStage * kLeastPatience) {}

void MarkCoordinator::receive(PeerId client, const pb::MarkQuery& query) {
  if (leadership_.group().level() < kOldestFeatureLevel ||
      kMostQueries.is_reached_by(queries_.size()))
    return;
  queries_.push_back({client, query.nonce(), leadership_.take_read_ticket()});
  queries_.back().earlier = query.earlier();
  sum_of_nonces_ += query.nonce();
  queries_.back().wants_rescued_commits = query.wants_rescued_commits();
  queries_.back().is_about_marks =
      query.has_wanted_after() || query.has_earlier() || query.is_for_watch();
  const uint64_t latest = mark_ ? mark_->number : record().last_counted();
  if (query.has_wanted_after()) {
    is_awaited_by_backup_ |=
        !query.is_for_watch() && query.wanted_after() >= record().last_counted();
    is_wanted_ |= query.wanted_after() >= latest;
  }
  if (query.has_standby_change() || query.has_restore_change()) change_restores(query);
}

void MarkCoordinator::change_restores(const pb::MarkQuery& query) {
  if (!leadership_.has_applied(standby_changed_at_)) return;
  pb::Command command;
  if (query.has_standby_change()) {
    const pb::StandbyChange& change = query.standby_change();
    if (!group::applies(change, record()) || change.ByteSizeLong() > kMostStandbyChangeBytes)
      return;
    command.mutable_mark()->set_kind(pb::MarkStep::CHANGE_STANDBY);
    *command.mutable_mark()->mutable_standby_change() = change;
  } else {
    // The end of a rescue would drop the job, and leave its fences in the groups that had settled.
    const pb::RestoreChange& change = query.restore_change();
    if (leadership_.group().rescue().frozen() || !group::applies(change, record()) ||
        change.ByteSizeLong() > kMostRestoreChangeBytes) {
      return;
    }
    command.mutable_mark()->set_kind(pb::MarkStep::CHANGE_RESTORES);
    *command.mutable_mark()->mutable_restore_change() = change;
  }
  standby_changed_at_ = leadership_.propose(command).value_or(standby_changed_at_);
}

void MarkCoordinator::receive(const ReturnPath& path, const pb::MarkMessage& message) {
  if (message.has_question()) {
    Answer& answer = *channel_.answer(leadership_.replica(), path).mutable_mark()->mutable_answer();
    *answer.mutable_question() = message.question();
    answer.set_verdict(verdict_on(message.question().mark()));
  } else if (message.has_standby_question() && !kMostQueries.is_reached_by(queries_.size())) {
    queries_.push_back({kNobody, /*nonce=*/0, leadership_.take_read_ticket()});
    queries_.back().from_home.emplace(path, message.standby_question());
  } else if (message.has_standing() && mark_) {
    hear(*mark_, GroupId{path.asker.group()}, message.standing());
  }
}

Answer::Verdict MarkCoordinator::verdict_on(uint64_t mark) const {
  if (!mark_ || mark_->number != mark || mark_->stage == Stage::kBeginning) return Answer::VOID;
  return mark_->stage >= Stage::kCutting ? Answer::FLIPPED : Answer::NOT_YET;
}

void MarkCoordinator::hear(Mark& mark, GroupId group, const pb::MarkStanding& standing) {
  if (!mark.awaited.contains(group)) return;
  const bool is_done = mark.stage == Stage::kCutting
                           ? standing.last() == mark.number && standing.has_cut()
                           : standing.armed() == mark.number;
  if (is_done) {
    mark.awaited.erase(group);
    if (standing.lost_cut() != 0 && standing.lost_cut() == record().last_counted()) {
      mark.went_back = true;
    }
  } else if (const uint64_t known = std::max(standing.last(), standing.armed());
             standing.last() == mark.number || known > mark.number) {
    highest_heard_ = std::max(highest_heard_, known);
    mark.awaited = {group};
    give_up(std::move(mark));
  }
}

Instant MarkCoordinator::turn(Instant now) {
  if (!leadership_.is_held()) return kNever;
  if (is_wanted_ && !mark_ && now >= next_at_) begin(now);
  while (mark_ && advance(*mark_, now)) {
  }
  answer_queries();
  if (!mark_) return is_wanted_ ? next_at_ : kNever;
  next_at_ = now + kLeastRest;
  return mark_->awaited.empty() ? kNever : std::min(mark_->send_at, mark_->give_up_at);
}

void MarkCoordinator::answer_queries() {
  for (; !queries_.empty() && queries_.front().ticket <= leadership_.confirmed_reads() &&
         leadership_.has_applied_earlier_terms() && leadership_.has_applied(standby_changed_at_);
       queries_.pop_front()) {
    if (const auto& from_home = queries_.front().from_home) {
      pb::MarkMessage& message =
          *channel_.answer(leadership_.replica(), from_home->first).mutable_mark();
      *message.mutable_standby_answer()->mutable_question() = from_home->second;
      *message.mutable_standby_answer()->mutable_standby() = standby_in(record());
      continue;
    }
    pb::MarkAnswer& answer =
        *transport_.to(queries_.front().client).add_control()->mutable_mark_answer();
    answer.set_nonce(queries_.front().nonce);
    *answer.mutable_record() = record_for(queries_.front());
    answer.set_has_earlier(leadership_.group().marks().is_in_history(queries_.front().earlier));
    for (const GroupId group : laggards_) answer.add_lagging_groups(raw(group));
  }
}

pb::MarkRecord MarkCoordinator::record_for(const Query& query) const {
  pb::MarkRecord told;
  if (query.is_about_marks) {
    told.set_last_begun(record().last_begun());
    told.set_last_counted(record().last_counted());
    told.set_time_ms(record().time_ms());
    told.set_run(record().run());
    return told;
  }
  told = record();
  if (query.wants_rescued_commits) {
    *told.mutable_rescued_commits() = leadership_.group().marks().rescued_commits();
  }
  *told.mutable_restores() = group::restores_in(record());
  told.set_answered_ms(leadership_.present_ms());
  return told;
}

void MarkCoordinator::begin(Instant now) {
  is_wanted_ = false;
  if (!leadership_.is_followed(now) || leadership_.group().is_frozen()) return;
  const Era era{leadership_.group().rescue().era()};
  const uint64_t number = std::max({record().last_begun(), highest_heard_, first_of(era)}) + 1;
  if (const auto index = log(pb::MarkStep::BEGIN, {.number = number})) {
    mark_ = Mark{.number = number, .began_at = now, .logged_at = *index};
  }
}

bool MarkCoordinator::advance(Mark& mark, Instant now) {
  if (!leadership_.has_applied(mark.logged_at)) return false;
  if (!mark.awaited.empty()) {
    if (now >= mark.give_up_at) {
      give_up(std::move(mark));
    } else if (now >= mark.send_at) {
      send(mark, now);
    }
    return false;
  }
  switch (mark.stage) {
    case Stage::kBeginning:
      enter(mark, Stage::kArmingLaggards, now);
      return true;
    case Stage::kArmingLaggards:
      enter(mark, Stage::kArming, now);
      return true;
    case Stage::kArming:
      mark.flipped_at_ms = leadership_.present_ms();
      enter(mark, Stage::kCutting, now);
      return true;
    case Stage::kCutting:
      // A machine that is restored with its memory draws the same random numbers again.
      mark.run = (random_.next() + sum_of_nonces_ + (now - Instant{}) / 1ns) | 1;
      if (const auto index = log(pb::MarkStep::END, mark)) {
        mark.logged_at = *index;
        mark.stage = Stage::kEnding;
      }
      return false;
    case Stage::kEnding:
      break;
  }
  const Duration took = now - mark.began_at;
  patience_ = std::clamp(took, kLeastPatience, kMostPatience);
  stage_time_ = std::clamp(took, kPatiencesPerStage * patience_, kLongestStage);
  next_at_ = now + std::clamp(kRestsPerMark * took, kLeastRest, kLongestRest);
  laggards_.clear();
  is_awaited_by_backup_ = false;
  mark_.reset();
  return false;
}

void MarkCoordinator::enter(Mark& mark, Stage stage, Instant now) {
  mark.stage = stage;
  mark.send_at = now;
  mark.repeats = 0;
  mark.give_up_at = now + stage_time_;
  if (stage == Stage::kCutting) {
    mark.awaited = mark.asked;
    return;
  }
  for (const pb::Directory::Group& listed : leadership_.group().directory().groups()) {
    const GroupId group{listed.id()};
    if (group == kTopGroup || !group::may_hold_keys(listed)) continue;
    if (stage == Stage::kArmingLaggards && !laggards_.contains(group)) continue;
    if (mark.asked.insert(group).second) mark.awaited.insert(group);
  }
}

void MarkCoordinator::send(Mark& mark, Instant now) {
  for (const GroupId group : mark.awaited) {
    if (mark.stage == Stage::kCutting) {
      tell(group, mark.number, mark.repeats);
      continue;
    }
    pb::MarkStep& arm =
        *channel_.ask(leadership_.replica(), group, mark.repeats).mutable_mark()->mutable_arm();
    arm.set_mark(mark.number);
    arm.set_patience_ms(patience_ / 1ms);
    arm.set_last_counted(leadership_.group().marks().last_counted_with(group));
  }
  mark.repeats++;
  mark.send_at = now + kRepeatInterval;
}

void MarkCoordinator::tell(GroupId group, uint64_t mark, size_t repeats) {
  Answer& answer =
      *channel_.ask(leadership_.replica(), group, repeats).mutable_mark()->mutable_answer();
  answer.mutable_question()->set_mark(mark);
  answer.set_verdict(verdict_on(mark));
}

// A home that misses this hears the same when it next asks.
void MarkCoordinator::give_up(Mark mark) {
  RT_REACHED("marks: the coordinator gave a mark up");
  mark_.reset();
  for (const GroupId group : mark.asked) tell(group, mark.number, 0);
  laggards_ = std::move(mark.awaited);
  patience_ = std::min(2 * patience_, kMostPatience);
  stage_time_ = std::min(2 * stage_time_, kLongestStage);
}

std::optional<replica::LogIndex> MarkCoordinator::log(pb::MarkStep::Kind kind, const Mark& mark) {
  pb::Command command;
  pb::MarkStep& step = *command.mutable_mark();
  step.set_kind(kind);
  step.set_mark(mark.number);
  if (kind == pb::MarkStep::END) {
    step.set_time_ms(mark.flipped_at_ms);
    step.set_run(mark.run);
    step.set_went_back(mark.went_back);
    step.set_is_only_watched(!is_awaited_by_backup_);
    for (const GroupId group : mark.asked) step.add_groups(raw(group));
  }
  return leadership_.propose(command);
}

}  // namespace roamtree::home
