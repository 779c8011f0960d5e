#include "cli/job_owner.h"

#include <algorithm>
#include <random>
#include <thread>

#include "base/fence.h"
#include "base/serialize.h"
#include "cli/backup.h"
#include "cli/range_parts.h"
#include "cli/terminal.h"
#include "client/engine.h"
#include "client/request_dates.h"

namespace roamtree::cli {
namespace {

// A raise is repeated if a job on other keys has just ended.
constexpr int kMostRaises = 100;
constexpr Duration kPauseBetweenRaises = 50ms;
// The command is about to exit, most likely because the cluster does not answer.
constexpr Duration kPatienceAfterFailure = 3s;

void on_engine(Client& client, const std::function<void(client::Engine&)>& use) {
  RequestDates::on_engine(client, [&](client::Engine& engine, const Client::Callback& done) {
    use(engine);
    done({});
  });
}

std::string value_of(const Result& result) {
  if (!result.ok()) throw Failure(result.outcome, result.message);
  return result.value.value_or("");
}

Result bar_in_branches(Client& client, const pb::DateSet& dates) {
  const std::string bytes = serialize(dates);
  return call_for_each_route(client, client::keys_to_bar(bytes),
                             std::bind_front(client::bar_dates_call, bytes));
}

Failure superseded() {
  return bad_input(
      "Another restore has taken these keys over, or a rescue has ended this one; it has stopped, "
      "so see `roamtree status`.");
}

}  // namespace

Failure interrupted(std::string_view cause) {
  return {Outcome::kUnknown,
          fmt::format("The restore stopped part of the way, so run it again: {}", cause)};
}

Failure too_many_restores_meanwhile() {
  return bad_input(
      "Over {} restores, or fewer with long bounds, have run since this command was started, so it "
      "cannot tell whether any had its keys; run it again if none did.",
      backup::kMostExactJobs);
}

JobOwner::JobOwner(Client& client) : client_(client) {
  value_of(client.ping());
  on_engine(client, [this](client::Engine& engine) {
    cluster_ = engine.directory().get().cluster();
    era_at_start_ = engine.era();
    may_write_ = engine.settings().may_write;
    timeout_ = engine.settings().options.timeout;
  });
  const pb::MarkRecord found = ask_group_0({}, timeout_);
  if (!found.has_restores()) {
    throw Failure(Outcome::kRefused, "Group 0 has yet to finish its upgrade; try again.");
  }
  record_ = found.restores();
}

void JobOwner::read_record() { try_change(record_, timeout_); }

backup::RestoreFacts JobOwner::facts_in(const pb::DateSet& answer) const {
  backup::RestoreFacts facts{.now_ms = cluster_time_ms_};
  on_engine(client_, [&](client::Engine& engine) { facts.era = engine.era(); });
  if (!answer.fences().empty()) facts.feeders_fence = std::ranges::max(answer.fences());
  facts.highest_fence = std::max(facts.feeders_fence, answer.restore_fences().released());
  for (const pb::RestoreFences::Range& range : answer.restore_fences().ranges()) {
    facts.highest_fence = std::max(facts.highest_fence, range.fence());
  }
  return facts;
}

pb::MarkRecord JobOwner::ask_group_0(const pb::RestoreChange& change, Duration timeout) {
  pb::MarkRecord found;
  found.ParseFromString(
      value_of(RequestDates::on_engine(client_, [&](client::Engine& engine, auto done) {
        engine.change_restores(change, timeout, std::move(done));
      })));
  cluster_time_ms_ = found.answered_ms();
  return found;
}

void JobOwner::try_change(const pb::RestoreRecord& wanted, Duration timeout) {
  pb::RestoreChange change;
  *change.mutable_from() = record_;
  *change.mutable_to() = wanted;
  record_ = ask_group_0(change, timeout).restores();
}

bool JobOwner::try_claim(const backup::RestorePlan& plan) {
  if (!may_write_) {
    throw bad_input("These credentials are read-only; use some with the role read-write.");
  }
  job_ = plan.job;
  try_change(plan.record, timeout_);
  if (plan.is_refusal() || backup::job_of(record_, job_.fence()) == nullptr) return false;
  use_fence(job_.fence());
  return true;
}

void JobOwner::use_fence(uint64_t fence) {
  on_engine(client_, [&](client::Engine& engine) { engine.set_fence(fence); });
}

Result JobOwner::bar(pb::DateSet dates, bool releases) {
  *dates.mutable_restore() = backup::bar_of(job_, releases);
  return bar_in_branches(client_, dates);
}

// The rests of other jobs get a fence that no process has. Under this one's, its last load would
// note their keys as stored.
Result JobOwner::try_raise(const pb::DateSet& dates) {
  for (const pb::RestoreJob& rest : backup::rests_beside(job_, record_)) {
    pb::DateSet none;
    *none.mutable_restore() = backup::bar_of(rest, /*releases=*/false);
    use_fence(job_.fence() + 1);
    Result raised = bar_in_branches(client_, none);
    use_fence(job_.fence());
    if (!raised.ok()) return raised;
  }
  return bar(dates, /*releases=*/false);
}

void JobOwner::discard_writes() {
  pb::DateSet own_dates;
  own_dates.set_bar_kind(pb::DateSet::DISCARDED);
  const Result told = bar(own_dates, /*releases=*/false);
  if (!told.ok()) throw interrupted(told.message);
}

void JobOwner::raise(const pb::DateSet& dates) {
  Result raised = try_raise(dates);
  for (int raises = 1; raises < kMostRaises; raises++) {
    if (raised.outcome != Outcome::kBadInput && raised.outcome != Outcome::kNo) break;
    std::this_thread::sleep_for(kPauseBetweenRaises);
    take_higher_fence();
    raised = try_raise(dates);
  }
  if (raised.ok()) return;
  if (raised.outcome == Outcome::kBadInput) throw superseded();
  throw Failure(Outcome::kRefused,
                "Some groups of the range did not answer, so no more rows were stored; try again "
                "once `roamtree status` shows the cluster serving.");
}

void JobOwner::take_higher_fence() {
  const backup::RestoreFacts facts = facts_in(ask_for_dates(client_, backup::keys_of(job_)));
  pb::RestoreJob job = job_;
  do {
    if (backup::job_of(record_, job_.fence()) == nullptr) throw superseded();
    job.set_fence(fence_above(std::max(record_.last_fence(), facts.highest_fence), facts.era,
                              std::random_device()()));
    try_change(backup::with_job(record_, job_.fence(), job), timeout_);
  } while (backup::job_of(record_, job.fence()) == nullptr);
  job_ = job;
  use_fence(job_.fence());
}

KeyRanges JobOwner::stored_keys(const pb::RestoreJob& job) {
  KeyRanges stored;
  const pb::DateSet answer = ask_for_dates(client_, backup::keys_of(job));
  for (const pb::RestoreFences::Range& range : answer.restore_fences().ranges()) {
    if (range.is_stored() && range.job() == job.id()) {
      stored = union_of(stored, {{range.low(), range.high()}});
    }
  }
  return stored;
}

void JobOwner::update(const pb::RestoreJob& job) {
  job_ = job;
  while (true) {
    try_change(backup::with_job(record_, job_.fence(), job_), timeout_);
    const pb::RestoreJob* recorded = backup::job_of(record_, job_.fence());
    if (recorded == nullptr) throw superseded();
    if (serialize(*recorded) == serialize(job_)) return;
  }
}

void JobOwner::end() {
  pb::RestoreJob ending = job_;
  ending.set_phase(pb::RestoreJob::ENDING);
  try {
    update(ending);
    value_of(bar({}, /*releases=*/true));
  } catch (const Failure& failure) {
    throw interrupted(failure.what());
  }
  // A repeat would be refused if the rest took effect, so a doubt about it is no failure.
  try {
    record_end();
  } catch (const Failure&) {
    print_aside("The restore is complete, though the cluster may still list it.\n");
  }
}

void JobOwner::give_up(const backup::RestorePlan& plan) {
  value_of(bar({}, /*releases=*/true));
  while (backup::job_of(record_, job_.fence()) != nullptr) {
    try_change(backup::with_job_given_up(record_, job_.fence(), plan, cluster_time_ms_), timeout_);
  }
}

void JobOwner::record_end() {
  while (backup::job_of(record_, job_.fence()) != nullptr) {
    try_change(backup::with_job_ended(record_, job_.fence(), cluster_time_ms_), timeout_);
  }
}

void JobOwner::require_job() {
  try {
    try_change(record_, std::min(timeout_, kPatienceAfterFailure));
  } catch (const Failure&) {
    // The record as it was last seen must do.
  }
  if (backup::job_of(record_, job_.fence()) == nullptr) throw superseded();
}

}  // namespace roamtree::cli
