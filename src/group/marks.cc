#include "group/marks.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::group {
namespace {

// 256 KiB, and over four hours of marks at their highest rate.
constexpr int kMostRuns = 32'768;

}  // namespace

void Marks::save(pb::SavedGroup& saved) const {
  if (state_.has_standing() || state_.has_record()) *saved.mutable_marks() = state_;
}

void Marks::apply(const pb::MarkStep& step, const Circumstances& circumstances) {
  switch (step.kind()) {
    case pb::MarkStep::ARM:
      if (step.mark() <= std::max(last(), standing().armed())) return;
      state_.mutable_standing()->set_armed(step.mark());
      state_.mutable_standing()->set_patience_ms(step.patience_ms());
      if (standing().has_last_cut() && standing().last_cut() < step.last_counted()) {
        state_.mutable_standing()->set_lost_cut(step.last_counted());
      }
      return;
    case pb::MarkStep::CUT:
      return pass(step.mark(), circumstances.is_settled);
    case pb::MarkStep::BEGIN:
      if (step.mark() <= record().last_begun()) return;
      state_.mutable_record()->set_last_begun(step.mark());
      state_.set_last_group(circumstances.directory.last_group());
      return;
    case pb::MarkStep::END:
      if (circumstances.is_settled && covers_all_keys(step, circumstances.directory)) count(step);
      return;
    case pb::MarkStep::CHANGE_STANDBY:
      if (applies(step.standby_change(), record())) {
        *state_.mutable_record()->mutable_standby() = step.standby_change().to();
      }
      return;
    case pb::MarkStep::CHANGE_RESTORES:
      if (applies(step.restore_change(), record())) {
        set_restores(step.restore_change().to(), *state_.mutable_record());
      }
      return;
    default:
      return pass(step.mark(), /*may_cut=*/false);
  }
}

void Marks::pass(uint64_t mark, bool may_cut) {
  if (mark <= last()) return;
  pb::MarkStanding& standing = *state_.mutable_standing();
  standing.set_last(mark);
  standing.set_has_cut(may_cut && standing.armed() == mark);
  if (standing.armed() <= mark) standing.clear_armed();
  if (standing.has_cut() && standing.has_last_cut()) standing.set_last_cut(mark);
}

void Marks::note_rescued_commits(const pb::Settlement& settlement) {
  auto& kept = *state_.mutable_rescued_commits();
  kept.MergeFrom(settlement.committed_intents());
  kept.erase(kept.begin(), kept.end() - std::min(kept.size(), kMostRescuedCommits));
}

void Marks::begin_noting_cuts() {
  if (!standing().has_last_cut()) state_.mutable_standing()->set_last_cut(last());
}

bool may_hold_keys(const pb::Directory::Group& group) {
  return GroupId{group.id()} == kFirstGroup ||
         (GroupId{group.id()} != kTopGroup && group.founded());
}

// A group that was founded meanwhile was never armed, and may have been given keys.
bool Marks::covers_all_keys(const pb::MarkStep& end, const pb::Directory& directory) const {
  if (end.run() == 0) return directory.last_group() == state_.last_group();
  return std::ranges::all_of(directory.groups(), [&](const pb::Directory::Group& group) {
    return !may_hold_keys(group) || std::ranges::binary_search(end.groups(), group.id());
  });
}

void Marks::count(const pb::MarkStep& end) {
  if (end.mark() != record().last_begun()) return;
  RT_REACHED("marks: a mark counted");
  state_.mutable_record()->set_last_counted(end.mark());
  if (end.is_only_watched()) {
    state_.mutable_record()->set_backup_time_ms(backup_time_ms());
  } else {
    state_.mutable_record()->clear_backup_time_ms();
  }
  state_.mutable_record()->set_time_ms(end.time_ms());
  if (end.run() == 0) return;
  state_.mutable_record()->set_run(end.run());
  *state_.mutable_counted_groups() = end.groups();
  auto& history = *state_.mutable_history();
  if (end.went_back()) history.Clear();
  history.Add(end.run());
  if (history.size() > kMostRuns) history.erase(history.begin());
}

bool Marks::is_in_history(const pb::MarkId& mark) const {
  const auto& runs = state_.history();
  return mark.run() != 0 && std::find(runs.rbegin(), runs.rend(), mark.run()) != runs.rend();
}

uint64_t Marks::last_counted_with(GroupId group) const {
  const bool had_part = std::ranges::binary_search(state_.counted_groups(), raw(group));
  return had_part ? record().last_counted() : 0;
}

}  // namespace roamtree::group
