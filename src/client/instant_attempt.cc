#include "client/instant_attempt.h"

#include <utility>

namespace roamtree::client {

Duration timeout_for_marks(const Engine& engine) {
  // The cluster may rest for 3 s between two marks, and a call that is given up wastes one.
  constexpr Duration kWaitForTurn = 4s;
  return engine.settings().options.timeout + kWaitForTurn;
}

InstantAttempt::InstantAttempt(Engine& engine, ChangeReader& reader, std::function<void()> wake,
                               MarkUse use)
    : engine_(engine),
      reader_(reader),
      wake_(std::make_shared<std::function<void()>>(std::move(wake))) {
  const auto done = [this, alive = std::weak_ptr(wake_)](const TakenMark& mark) {
    const auto wake_owner = alive.lock();
    if (wake_owner == nullptr) return;
    take(mark);
    (*wake_owner)();
  };
  engine_.take_mark(timeout_for_marks(engine_), done, reader_.place().last_instant(), use);
}

void InstantAttempt::take(const TakenMark& mark) {
  if (mark.number == 0) return end(mark.problem);
  mark_ = mark;
  is_reading_ = true;
  read_until_ = engine_.timers().now() + timeout_for_marks(engine_);
  reader_.await_mark(mark.number);
}

std::optional<Result> InstantAttempt::advance() {
  if (!is_reading_) return result_;
  if (reader_.is_mark_complete()) {
    confirm();
  } else if (!overdue_since_) {
    if (engine_.timers().now() >= read_until_) overdue_since_ = reader_.requests();
  } else if (reader_.has_read_to_end_since(*overdue_since_)) {
    end("Some keys did not reach the instant in time.");
  }
  return result_;
}

void InstantAttempt::confirm() {
  is_reading_ = false;
  const auto done = [this, alive = std::weak_ptr(wake_)](const std::string& problem) {
    const auto wake_owner = alive.lock();
    if (wake_owner == nullptr) return;
    end(problem);
    (*wake_owner)();
  };
  engine_.confirm_mark({mark_.number, mark_.run}, timeout_for_marks(engine_), done);
}

void InstantAttempt::end(const std::string& problem) {
  is_reading_ = false;
  result_ = {.outcome = problem.empty() ? Outcome::kDone : Outcome::kRefused, .message = problem};
}

}  // namespace roamtree::client
