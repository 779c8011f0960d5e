#include "home/marks/mark_gate.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// How many times a home asks before its patience is over.
constexpr int kQuestionsBeforeVoid = 4;

}  // namespace

void MarkGate::receive(const ReturnPath& path, const pb::MarkMessage& message) {
  if (!leadership_.has_applied_earlier_terms()) return;
  if (message.has_answer()) {
    hear(message.answer());
    if (message.answer().verdict() == pb::MarkMessage::Answer::FLIPPED) report_to_ = path;
  } else if (message.has_arm()) {
    const uint64_t mark = message.arm().mark();
    if (mark > std::max({armed_, standing().armed(), standing().last()})) {
      pb::MarkStep arm;
      arm.set_mark(mark);
      arm.set_patience_ms(message.arm().patience_ms());
      arm.set_last_counted(message.arm().last_counted());
      if (!log(arm)) return;
      armed_ = mark;
    }
    report_to_ = path;
    if (path.via == PeerId{path.asker.server()}) repeats_ = 0;
  }
}

void MarkGate::hear(const pb::MarkMessage::Answer& answer) {
  const pb::MarkMessage::Question& question = answer.question();
  if (question.mark() != standing().armed() || question.mark() <= passed_) return;
  if (answer.verdict() != pb::MarkMessage::Answer::NOT_YET) {
    const bool has_flipped = answer.verdict() == pb::MarkMessage::Answer::FLIPPED;
    end(question.mark(), has_flipped ? pb::MarkStep::CUT : pb::MarkStep::VOID);
    log_ending();
  } else if (replica::Term{question.term()} == leadership_.term()) {
    RT_REACHED("marks: work was told that it came before the flip");
    const Ticket stamp{Duration(question.stamp())};
    if (stamp <= cleared_) return;
    cleared_ = stamp;
    unanswered_since_.reset();
  }
}

void MarkGate::end(uint64_t mark, pb::MarkStep::Kind kind) {
  ending_.emplace().set_mark(mark);
  ending_->set_kind(kind);
}

bool MarkGate::log_ending() {
  if (!ending_ || !log(*ending_)) return false;
  passed_ = ending_->mark();
  ending_.reset();
  unanswered_since_.reset();
  return true;
}

bool MarkGate::log(const pb::MarkStep& step) {
  pb::Command command;
  *command.mutable_mark() = step;
  const std::optional<replica::LogIndex> index = leadership_.propose(command);
  logged_at_ = index.value_or(logged_at_);
  return index.has_value();
}

Instant MarkGate::turn(Instant now) {
  if (report_to_ && !ending_ && leadership_.has_applied(logged_at_)) {
    *channel_.answer(leadership_.replica(), *report_to_).mutable_mark()->mutable_standing() =
        standing();
    report_to_.reset();
  }
  Instant wake = kNever;
  if (standing().armed() > passed_ && wanted_ > cleared_ && !ending_) {
    wake = ask(now);
  } else {
    unanswered_since_.reset();
  }
  return log_ending() ? now : wake;
}

Instant MarkGate::ask(Instant now) {
  const Duration patience = std::chrono::milliseconds(standing().patience_ms());
  const Duration interval = patience / kQuestionsBeforeVoid;
  if (!unanswered_since_) {
    unanswered_since_ = now;
  } else if (now < asked_ + interval) {
    return asked_ + interval;
  } else if (now < *unanswered_since_ + patience) {
    repeats_++;
  } else {
    RT_REACHED("marks: a home heard nothing, and voided the mark");
    end(standing().armed(), pb::MarkStep::VOID);
    return kNever;
  }
  asked_ = std::max(now, asked_ + 1ns);
  pb::MarkMessage::Question& question =
      *channel_.ask(leadership_.replica(), kTopGroup, repeats_).mutable_mark()->mutable_question();
  question.set_mark(standing().armed());
  question.set_term(raw(leadership_.term()));
  question.set_stamp(asked_.time_since_epoch().count());
  return asked_ + interval;
}

}  // namespace roamtree::home
