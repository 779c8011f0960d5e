#include "home/atomic/resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <span>
#include <utility>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/atomic/part_holds.h"
#include "walk/steps.h"

namespace roamtree::home {
namespace {

// Ten times as long as an intent usually lasts, and half of what a read waits for one.
constexpr Duration kSweepInterval = 50ms;
// It spans an election.
constexpr uint32_t kTimeoutMs = 1000;
// For intents and for commits, each. Those that are left wait for the next sweep.
const Bound kMostPerSweep{"resolutions in a sweep", 1000, /*least=*/1};
// A busy key's records are forgotten sooner than at a sweep, or it would have too many to move.
constexpr size_t kCommitsWorthAnEntry = 256;
// A command that forgets commits stays far smaller than a packet.
constexpr size_t kMostForgottenBytes = 1 << 20;
// So many answers of "open" between two sweeps show that attempts are waiting in a queue.
constexpr size_t kManyOpenAnswers = 16;
constexpr Duration kPatienceTime = 5s;

// The packed steps at these places, which rise.
std::string steps_at(std::string_view packed, const google::protobuf::RepeatedField<uint32_t>& at) {
  std::string chosen;
  auto next = at.begin();
  for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
    if (next == at.end() || *next != steps.index()) continue;
    walk::append_step(*step, chosen);
    ++next;
  }
  return chosen;
}

}  // namespace

pb::Resolution resolution_of(const pb::CommitRecord& commit,
                             const pb::CommitRecord::Intent& intent) {
  pb::Resolution resolution;
  resolution.set_intent(intent.name());
  resolution.set_commits(true);
  resolution.set_label(commit.label());
  date_holds(commit, intent, resolution);
  *resolution.mutable_dates_ms() = commit.dates_ms();
  for (const pb::FetchedRow& row : intent.rows()) {
    pb::FetchedRow& changed = *resolution.add_rows();
    changed.set_key(row.key());
    *changed.mutable_changes() = row.changes();
  }
  return resolution;
}

void Resolver::resolve(const pb::Resolution& resolution, std::string keys, Done done) {
  pb::Continuation request = requests_.make_write(pb::Write::RESOLVE, keys, serialize(resolution));
  request.set_is_urgent(!resolution.rows().empty());
  auto handler = [this, resolution, keys = std::move(keys),
                  done = std::move(done)](const pb::Reply& reply) {
    pb::PartResult result;
    if (reply.status() != pb::Reply::DONE || !result.ParseFromString(reply.value())) {
      return done(keys);
    }
    if (result.left_steps().empty()) return done("");
    RT_REACHED("atomic: a cut had divided an intent");
    std::string left = steps_at(keys, result.left_steps());
    if (left.empty() || left.size() == keys.size()) return done(keys);
    resolve(resolution, std::move(left), done);
  };
  requests_.send(std::move(request), kTimeoutMs, std::move(handler));
}

void Resolver::abort(uint64_t intent, std::string keys) {
  pb::Resolution resolution;
  resolution.set_intent(intent);
  resolve(resolution, std::move(keys), [](const std::string& /*left*/) {});
}

void Resolver::commit(const pb::CommitRecord& record) {
  const uint64_t attempt = record.attempt();
  if (!incomplete_.empty()) incomplete_.erase(attempt);
  if (!commits_.try_emplace(attempt, Commit{record.deciding_key(), record.intents_size()}).second) {
    return;
  }
  for (const pb::CommitRecord::Intent& intent : record.intents()) {
    Remainder whole{attempt, resolution_of(record, intent), intent.keys()};
    for (walk::StepReader steps(whole.keys); steps.next();) whole.steps++;
    if (whole.steps > walk::kMostStepsOfASharer || !intent.rows().empty()) {
      resolve_for_commit(std::move(whole));
      continue;
    }
    const GroupId group = requests_.likely_group_of(walk::first_key_of(whole.keys));
    auto& sharers = unsent_[{group, record.label()}];
    if (sharers.size() == walk::kMostSharers) resolve_together(std::exchange(sharers, {}));
    sharers.push_back(std::move(whole));
  }
}

void Resolver::flush() {
  for (auto& [group, sharers] : unsent_) resolve_together(std::move(sharers));
  unsent_.clear();
}

void Resolver::resolve_together(std::vector<Remainder> intents) {
  if (intents.size() == 1) return resolve_for_commit(std::move(intents.front()));
  RT_REACHED("atomic: intents shared a resolution");
  pb::Resolution resolution = intents.front().resolution;
  std::string keys = intents.front().keys;
  uint32_t steps = intents.front().steps;
  for (const Remainder& intent : std::span(intents).subspan(1)) {
    pb::Resolution::Further& further = *resolution.add_further();
    further.set_first_step(steps);
    further.set_intent(intent.resolution.intent());
    further.set_holds_from_ms(intent.resolution.holds_from_ms());
    further.set_behind_ms(intent.resolution.behind_ms());
    keys += intent.keys;
    steps += intent.steps;
  }
  requests_.send(requests_.make_write(pb::Write::RESOLVE, std::move(keys), serialize(resolution)),
                 kTimeoutMs, [this, intents = std::move(intents)](const pb::Reply& reply) mutable {
                   take_shared_answer(intents, reply);
                 });
}

void Resolver::take_shared_answer(std::vector<Remainder>& intents, const pb::Reply& reply) {
  pb::PartResult result;
  if (reply.status() != pb::Reply::DONE || !result.ParseFromString(reply.value())) {
    std::ranges::move(intents, std::back_inserter(failed_));
    return;
  }
  uint32_t end = 0;
  for (Remainder& intent : intents) {
    const auto left = std::ranges::lower_bound(result.left_steps(), end);
    end += intent.steps;
    if (left != result.left_steps().end() && *left < end) {
      resolve_for_commit(std::move(intent));
    } else {
      note_resolved(intent.attempt);
    }
  }
}

void Resolver::note_resolved(uint64_t attempt) {
  if (--commits_.at(attempt).unresolved == 0) resolved_.push_back(attempt);
}

void Resolver::resolve_for_commit(Remainder remainder) {
  auto done = [this, attempt = remainder.attempt,
               resolution = remainder.resolution](std::string left) {
    if (left.empty()) return note_resolved(attempt);
    failed_.push_back({attempt, resolution, std::move(left)});
  };
  resolve(remainder.resolution, std::move(remainder.keys), std::move(done));
}

Instant Resolver::turn(Instant now) {
  if (leadership_.group().intents().empty() && commits_.empty()) return next_sweep_ = kNever;
  if (next_sweep_ == kNever) next_sweep_ = now + kSweepInterval;
  if (resolved_.size() >= kCommitsWorthAnEntry) forget_resolved_commits();
  if (now < next_sweep_) return next_sweep_;
  next_sweep_ = now + kSweepInterval;
  if (!leadership_.is_followed(now)) return next_sweep_;
  forget_resolved_commits();
  resume_commits();
  ask_about_old_intents(now);
  return next_sweep_;
}

void Resolver::forget_resolved_commits() {
  if (!leadership_.has_applied(forgotten_at_)) return;
  for (const uint64_t attempt : std::exchange(forgetting_, {})) commits_.erase(attempt);
  if (resolved_.empty()) return;
  pb::Command command;
  size_t count = 0;
  for (size_t bytes = 0; count < resolved_.size() && bytes < kMostForgottenBytes; count++) {
    pb::CommitRecord& record = *command.mutable_forget_commits()->add_commits();
    record.set_deciding_key(commits_.at(resolved_[count]).deciding_key);
    record.set_attempt(resolved_[count]);
    bytes += record.ByteSizeLong();
  }
  const std::optional<replica::LogIndex> index = leadership_.propose(command);
  if (!index) return;
  forgotten_at_ = *index;
  const auto end = resolved_.begin() + static_cast<ptrdiff_t>(count);
  forgetting_.assign(resolved_.begin(), end);
  resolved_.erase(resolved_.begin(), end);
}

void Resolver::resume_commits() {
  const group::Group& group = leadership_.group();
  for (size_t left = kMostPerSweep.clamp(failed_.size()); left > 0; left--, failed_.pop_front()) {
    RT_REACHED("atomic: a resolution was sent again");
    resolve_for_commit(std::move(failed_.front()));
  }
  size_t count = 0;
  group.intents().visit_commits([&](const pb::CommitRecord& record) {
    if (commits_.contains(record.attempt()) || incomplete_.contains(record.attempt()) ||
        group.owned_branches().find_served(record.deciding_key()) == nullptr ||
        kMostPerSweep.is_exceeded_by(++count)) {
      return;
    }
    RT_REACHED("atomic: a sweep took up a commit");
    commit(record);
  });
}

void Resolver::ask_about_old_intents(Instant now) {
  const group::Group& group = leadership_.group();
  // While their attempts wait in a long queue, to ask about each pin would double the work.
  if (std::exchange(open_answers_, 0) >= kManyOpenAnswers) patient_until_ = now + kPatienceTime;
  const uint64_t revocable_arrivals = now < patient_until_ ? sweeps_.back() : sweeps_.front();
  // By intent: one of its pins, and the keys of all.
  std::map<uint64_t, std::pair<const pb::Pin*, std::string>> old;
  group.intents().visit_pins(
      "", "", group::Access::kWrite, [&](const pb::Pin& pin, uint64_t arrival) {
        if (arrival > (pin.attempt().is_revocable() ? revocable_arrivals : sweeps_.front()) ||
            asked_.contains(pin.intent()) ||
            group.owned_branches().find_served(pin.key()) == nullptr ||
            (!old.contains(pin.intent()) && kMostPerSweep.is_reached_by(old.size()))) {
          return;
        }
        auto& [any_pin, keys] = old[pin.intent()];
        any_pin = &pin;
        walk::append_step({.key = pin.key()}, keys);
      });
  std::shift_right(sweeps_.begin(), sweeps_.end(), 1);
  sweeps_.front() = group.intents().arrivals();
  for (auto& [intent, found] : old) ask_about(*found.first, std::move(found.second));
}

void Resolver::ask_to_give_up(const pb::Pin& pin) {
  if (asked_.contains(pin.intent())) return;
  std::string key;
  walk::append_step({.key = pin.key()}, key);
  ask_about(pin, std::move(key), /*is_awaited=*/true);
}

void Resolver::ask_about(const pb::Pin& pin, std::string keys, bool is_awaited) {
  asked_.insert(pin.intent());
  pb::Continuation query;
  query.set_key(pin.attempt().deciding_key());
  query.mutable_outcome_query()->set_attempt(pin.attempt().id());
  query.mutable_outcome_query()->set_intent(pin.intent());
  if (is_awaited) query.mutable_outcome_query()->set_awaited_key(pin.key());
  auto handler = [this, intent = pin.intent(), era = pin.attempt().era(),
                  keys = std::move(keys)](const pb::Reply& reply) {
    pb::AttemptOutcome outcome;
    if (reply.status() != pb::Reply::DONE || !outcome.ParseFromString(reply.value()) ||
        outcome.is_open() || outcome.resolution().intent() != intent) {
      open_answers_ += outcome.is_open() ? 1 : 0;
      asked_.erase(intent);
      return;
    }
    if (outcome.resolution().commits()) {
      RT_REACHED("atomic: a sweep committed an intent");
    } else {
      RT_REACHED("atomic: a sweep aborted an intent");
    }
    const bool is_doubtful = !outcome.resolution().commits() && reply.era() > era;
    for (walk::StepReader steps(is_doubtful ? keys : std::string_view());
         auto step = steps.next();) {
      spdlog::warn(
          "The key {} is doubtful. A write of several keys was about to change it, and a rescue "
          "may have lost the record that this write took effect. The key is left as it was.",
          escape(step->key));
    }
    resolve(outcome.resolution(), keys,
            [this, intent](const std::string& /*left*/) { asked_.erase(intent); });
  };
  requests_.send(std::move(query), kTimeoutMs, std::move(handler));
}

}  // namespace roamtree::home
