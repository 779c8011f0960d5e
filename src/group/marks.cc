#include "group/marks.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::group {

void Marks::save(pb::SavedGroup& saved) const {
  if (state_.has_standing() || state_.has_record()) *saved.mutable_marks() = state_;
}

void Marks::apply(const pb::MarkStep& step, const Circumstances& circumstances) {
  switch (step.kind()) {
    case pb::MarkStep::ARM:
      if (step.mark() <= std::max(last(), standing().armed())) return;
      state_.mutable_standing()->set_armed(step.mark());
      state_.mutable_standing()->set_patience_ms(step.patience_ms());
      return;
    case pb::MarkStep::CUT:
      return pass(step.mark(), circumstances.is_settled);
    case pb::MarkStep::BEGIN:
      if (step.mark() <= record().last_begun()) return;
      state_.mutable_record()->set_last_begun(step.mark());
      state_.set_last_group(circumstances.last_group);
      return;
    case pb::MarkStep::END:
      // A group that was added meanwhile was never armed, and may have been given keys.
      if (circumstances.is_settled && circumstances.last_group == state_.last_group()) count(step);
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
}

void Marks::count(const pb::MarkStep& end) {
  if (end.mark() != record().last_begun()) return;
  RT_REACHED("marks: a mark counted");
  state_.mutable_record()->set_last_counted(end.mark());
  state_.mutable_record()->set_time_ms(end.time_ms());
}

}  // namespace roamtree::group
