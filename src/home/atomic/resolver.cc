#include "home/atomic/resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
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

// Says when the new holds of a committed intent begin, in the time of its own group.
void date_holds(const pb::CommitRecord& commit, const pb::CommitRecord::Intent& intent,
                auto& resolution) {
  // Unsigned, since a peer may have given both. A start that is far off is ignored.
  resolution.set_holds_from_ms(commit.holds_from_ms() - static_cast<uint64_t>(intent.behind_ms()));
  resolution.set_behind_ms(intent.behind_ms());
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

void Resolver::abort(uint64_t intent, std::string_view steps) {
  std::string keys;
  for (walk::StepReader reader(steps); const auto step = reader.next();) {
    walk::append_key(step->key, keys);
  }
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
    uint32_t steps = 0;
    for (walk::StepReader reader(intent.keys()); reader.next();) steps++;
    if (steps > walk::kMostStepsOfASharer || !intent.rows().empty()) {
      resolve_for_commit({attempt, resolution_of(record, intent), intent.keys()});
      continue;
    }
    const GroupId group = requests_.likely_group_of(walk::first_key_of(intent.keys()));
    SharedWrite& write = unsent_[{group, record.label()}];
    if (write.sharers.size() == walk::kMostSharers) {
      resolve_together(write);
      write = {};
    }
    write.add(record, intent, steps);
  }
}

void Resolver::SharedWrite::add(const pb::CommitRecord& commit,
                                const pb::CommitRecord::Intent& intent, uint32_t steps) {
  const uint32_t first_step = sharers.empty() ? 0 : sharers.back().steps;
  if (sharers.empty()) {
    resolution = resolution_of(commit, intent);
  } else {
    pb::Resolution::Further& further = *resolution.add_further();
    further.set_first_step(first_step);
    further.set_intent(intent.name());
    date_holds(commit, intent, further);
  }
  keys += intent.keys();
  sharers.push_back({commit.attempt(), static_cast<uint32_t>(keys.size()), first_step + steps});
}

Resolver::Remainder Resolver::SharedWrite::remainder_of(size_t place) const {
  const size_t begin = place == 0 ? 0 : sharers[place - 1].bytes;
  Remainder remainder{sharers[place].attempt, {}, keys.substr(begin, sharers[place].bytes - begin)};
  remainder.resolution.set_commits(true);
  remainder.resolution.set_label(resolution.label());
  const auto take = [&](const auto& own) {
    remainder.resolution.set_intent(own.intent());
    remainder.resolution.set_holds_from_ms(own.holds_from_ms());
    remainder.resolution.set_behind_ms(own.behind_ms());
  };
  place == 0 ? take(resolution) : take(resolution.further(static_cast<int>(place) - 1));
  return remainder;
}

void Resolver::flush() {
  for (auto& [group, write] : unsent_) resolve_together(write);
  unsent_.clear();
}

// This takes what the write holds.
void Resolver::resolve_together(SharedWrite& write) {
  if (write.sharers.size() > 1) RT_REACHED("atomic: intents shared a resolution");
  pb::Continuation request =
      requests_.make_write(pb::Write::RESOLVE, write.keys, serialize(write.resolution));
  requests_.send(std::move(request), kTimeoutMs,
                 [this, write = std::move(write)](const pb::Reply& reply) {
                   take_shared_answer(write, reply);
                 });
}

void Resolver::take_shared_answer(const SharedWrite& write, const pb::Reply& reply) {
  pb::PartResult result;
  const bool is_done = reply.status() == pb::Reply::DONE && result.ParseFromString(reply.value());
  uint32_t end = 0;
  for (size_t place = 0; place < write.sharers.size(); place++) {
    const auto left = std::ranges::lower_bound(result.left_steps(), end);
    end = write.sharers[place].steps;
    if (!is_done) {
      failed_.push_back(write.remainder_of(place));
    } else if (left != result.left_steps().end() && *left < end) {
      resolve_for_commit(write.remainder_of(place));
    } else {
      note_resolved(write.sharers[place].attempt);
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
  const auto left_over = group.intents().commits_where([&](const group::Intents::Name& name) {
    return !commits_.contains(name.second) && !incomplete_.contains(name.second) &&
           group.owned_branches().find_served(name.first) != nullptr;
  });
  size_t count = 0;
  for (const auto& [key, attempt] : left_over) {
    if (kMostPerSweep.is_exceeded_by(++count)) return;
    RT_REACHED("atomic: a sweep took up a commit");
    commit(*group.intents().find_commit(key, attempt));
  }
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
        walk::append_key(pin.key(), keys);
      });
  std::shift_right(sweeps_.begin(), sweeps_.end(), 1);
  sweeps_.front() = group.intents().arrivals();
  for (auto& [intent, found] : old) ask_about(*found.first, std::move(found.second));
}

void Resolver::ask_to_give_up(const pb::Pin& pin) {
  if (asked_.contains(pin.intent())) return;
  std::string key;
  walk::append_key(pin.key(), key);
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
