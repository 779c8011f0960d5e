#include "client/mark_taker.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/serialize.h"

namespace roamtree::client {
namespace {

// How long a query may go unanswered, and the pause after an answer that has no mark yet.
constexpr Duration kRepeatInterval = 200ms;
constexpr Duration kPollInterval = 50ms;

// Of a mark from below kMarkHistory, only the number can be compared.
bool lacks(const pb::MarkAnswer& answer, MarkId earlier) {
  return earlier.run != 0 ? !answer.has_earlier() : answer.record().last_counted() < earlier.number;
}

std::function<void(std::string)> failure_of_change(Client::Callback done, bool changes) {
  return [done = std::move(done), changes](std::string problem) {
    done({.outcome = changes ? Outcome::kUnknown : Outcome::kRefused,
          .message = std::move(problem)});
  };
}

}  // namespace

MarkTaker::Call& MarkTaker::ask_about(MarkId earlier, Duration timeout) {
  Call& call = calls_[random_.nonzero()] = {.deadline = clock_.now() + timeout};
  if (earlier.run == 0) return call;
  call.query.mutable_earlier()->set_number(earlier.number);
  call.query.mutable_earlier()->set_run(earlier.run);
  return call;
}

void MarkTaker::take(Duration timeout, Callback done, MarkId earlier, MarkUse use) {
  Call& call = ask_about(earlier, timeout);
  call.query.set_is_for_watch(use == MarkUse::kWatch);
  call.take = [done, earlier](const pb::MarkAnswer& answer, pb::MarkQuery& query) {
    const pb::MarkRecord& record = answer.record();
    // The number falls if the cluster goes back during the call.
    if (!query.has_wanted_after() || record.last_begun() < query.wanted_after()) {
      query.set_wanted_after(record.last_begun());
    }
    if (record.last_counted() <= query.wanted_after()) return false;
    done({.number = record.last_counted(),
          .time_ms = record.time_ms(),
          .run = record.run(),
          .is_after_rollback = lacks(answer, earlier) || query.wanted_after() < earlier.number});
    return true;
  };
  call.fail = [done = std::move(done)](std::string problem) {
    done({.problem = std::move(problem)});
  };
}

void MarkTaker::confirm(MarkId mark, Duration timeout, std::function<void(std::string)> done) {
  Call& call = ask_about(mark, timeout);
  call.take = [done, mark](const pb::MarkAnswer& answer, const pb::MarkQuery& /*query*/) {
    done(lacks(answer, mark) ? "The cluster went back to old disks meanwhile." : "");
    return true;
  };
  call.fail = std::move(done);
}

void MarkTaker::change_restores(pb::RestoreChange change, Duration timeout, Client::Callback done) {
  Call& call = calls_[random_.nonzero()] = {.deadline = clock_.now() + timeout};
  const bool changes = serialize(change.from()) != serialize(change.to());
  if (changes) *call.query.mutable_restore_change() = std::move(change);
  call.take = [done, changes](const pb::MarkAnswer& answer, const pb::MarkQuery& query) {
    const pb::MarkRecord& record = answer.record();
    if (changes && serialize(record.restores()) == serialize(query.restore_change().from())) {
      return false;
    }
    done({.outcome = Outcome::kDone, .value = serialize(record)});
    return true;
  };
  call.fail = failure_of_change(std::move(done), changes);
}

void MarkTaker::find_rescued_commits(Duration timeout, Client::Callback done) {
  Call& call = ask_about({}, timeout);
  call.query.set_wants_rescued_commits(true);
  call.take = [done](const pb::MarkAnswer& answer, const pb::MarkQuery& /*query*/) {
    done({.outcome = Outcome::kDone, .value = serialize(answer.record())});
    return true;
  };
  call.fail = failure_of_change(std::move(done), /*changes=*/false);
}

void MarkTaker::receive(PeerId from, const pb::MarkAnswer& answer) {
  const auto found = calls_.find(answer.nonce());
  if (found == calls_.end()) return;
  home_ = from;
  Call& call = found->second;
  call.is_unanswered = false;
  call.lagging_groups.assign(answer.lagging_groups().begin(), answer.lagging_groups().end());
  const bool is_first = !call.query.has_wanted_after() && !call.query.has_standby_change() &&
                        !call.query.has_restore_change();
  call.send_at = std::min(call.send_at, clock_.now() + (is_first ? 0s : kPollInterval));
  if (call.take(answer, call.query)) calls_.erase(found);
}

Instant MarkTaker::turn() {
  if (calls_.empty()) return kNever;
  const Instant now = clock_.now();
  Instant wake = kNever;
  for (auto& [nonce, call] : calls_) {
    if (now >= call.deadline) {
      const auto late = calls_.extract(nonce);
      late.mapped().fail(problem_of(late.mapped()));
      // The callback may have started any call, which then needs a turn.
      return now;
    }
    if (now >= call.send_at) {
      send(nonce, call);
      call.send_at = now + kRepeatInterval;
    }
    wake = std::min({wake, call.deadline, call.send_at});
  }
  return wake;
}

void MarkTaker::send(uint64_t nonce, Call& call) {
  call.query.set_nonce(nonce);
  const bool asks_all = std::exchange(call.is_unanswered, true) || home_ == kNobody;
  for (const PeerId server : asks_all ? directory_.members_of(kTopGroup) : std::vector{home_}) {
    *transport_.to(server).add_control()->mutable_mark_query() = call.query;
  }
}

std::string MarkTaker::problem_of(const Call& call) const {
  if (!directory_.known()) return "No server answered.";
  if (call.lagging_groups.empty()) return "Group 0 did not answer in time.";
  return fmt::format("These groups did not answer in time: {}.",
                     fmt::join(call.lagging_groups, ", "));
}

}  // namespace roamtree::client
