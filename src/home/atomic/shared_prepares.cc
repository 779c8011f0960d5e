#include "home/atomic/shared_prepares.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/probes.h"
#include "base/serialize.h"
#include "group/fingerprint.h"

namespace roamtree::home {
namespace {

// A shared write stays far below the limit on a write's steps.
constexpr size_t kMostBytesOfASharer = 4 << 10;

// Adds the hashes of the part's keys, unless one of them is there already.
bool add_new_keys(const Part& part, absl::flat_hash_set<uint64_t>& keys) {
  absl::InlinedVector<uint64_t, walk::kMostStepsOfASharer> hashes;
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    if (keys.contains(hashes.emplace_back(group::hash_of(step->key)))) return false;
  }
  keys.insert(hashes.begin(), hashes.end());
  return true;
}

}  // namespace

pb::PartResult part_result_in(const pb::Reply& reply) {
  pb::PartResult result;
  const bool has_result = reply.status() == pb::Reply::DONE || reply.status() == pb::Reply::NO;
  if (!has_result || !result.ParseFromString(reply.value())) result.Clear();
  return result;
}

bool SharedPrepares::may_share(const Part& part) {
  if (part.indexes.size() > walk::kMostStepsOfASharer || part.steps.size() > kMostBytesOfASharer) {
    return false;
  }
  for (walk::StepReader steps(part.steps); const auto step = steps.next();) {
    if (step->is_candidate() || step->ttl_ms != 0) return false;
  }
  return true;
}

void SharedPrepares::add(const Attempt& attempt, GroupId group, Part part) {
  const auto patience = static_cast<int>(std::bit_width(attempt.timeout_ms()));
  unsent_.push_back({{group, patience}, attempt.name.id(), std::move(part)});
}

Attempt* SharedPrepares::find_waiting(uint64_t id) const {
  Attempt* attempt = callbacks_.find(id);
  return attempt != nullptr && !attempt->has_ended_stage() ? attempt : nullptr;
}

void SharedPrepares::send_alone(Sharer& sharer) const {
  if (Attempt* attempt = find_waiting(sharer.attempt)) {
    callbacks_.send_alone(*attempt, std::move(sharer.part));
  }
}

void SharedPrepares::flush() {
  std::ranges::stable_sort(unsent_, {}, &Sharer::bundle);
  for (std::span<Sharer> rest = unsent_; !rest.empty();) {
    const size_t most = std::min(rest.size(), walk::kMostSharers);
    size_t count = 1;
    while (count < most && rest[count].bundle == rest.front().bundle) count++;
    count == 1 ? send_alone(rest.front()) : send_together(rest.first(count));
    rest = rest.subspan(count);
  }
  unsent_.clear();
}

void SharedPrepares::send_together(std::span<Sharer> candidates) {
  std::vector<Sharer> sharers;
  sharers.reserve(candidates.size());
  keys_.clear();
  std::string steps;
  steps.reserve(std::transform_reduce(candidates.begin(), candidates.end(), size_t{0}, std::plus(),
                                      [](const Sharer& one) { return one.part.steps.size(); }));
  uint32_t step_count = 0;
  uint32_t timeout_ms = kLongestPartMs;
  uint32_t owner = 0;
  coordination_.Clear();
  for (Sharer& sharer : candidates) {
    const Attempt* attempt = find_waiting(sharer.attempt);
    if (attempt == nullptr || !add_new_keys(sharer.part, keys_)) {
      send_alone(sharer);
      continue;
    }
    const auto name = [&](auto& part) {
      *part.mutable_attempt() = attempt->name;
      part.set_date_ms(attempt->date_ms());
    };
    if (sharers.empty()) {
      name(coordination_);
      owner = attempt->write.owner();
    } else {
      pb::Prepare::Further& further = *coordination_.add_further();
      further.set_first_step(step_count);
      name(further);
    }
    // No caller is charged for the parts of others.
    if (attempt->write.owner() != owner) owner = 0;
    timeout_ms = std::min(timeout_ms, attempt->timeout_ms());
    steps += sharer.part.steps;
    step_count += sharer.part.indexes.size();
    sharers.push_back(std::move(sharer));
  }
  if (sharers.size() < 2) {
    for (Sharer& sharer : sharers) send_alone(sharer);
    return;
  }
  RT_REACHED("atomic: parts shared a prepare");
  coordination_.set_compares_ends(true);
  coordination_.set_waiting(pb::Prepare::NEVER);
  pb::Continuation request =
      home_.requests.make_write(pb::Write::PREPARE, std::move(steps), serialize(coordination_));
  request.set_owner(owner);
  home_.requests.send(std::move(request), timeout_ms,
                      [this, sharers = std::move(sharers), at = home_.clock.now()](
                          const pb::Reply& reply) mutable { take_answer(sharers, at, reply); });
}

// The answer names the first step that failed, or all that were busy. If many fail, sharing again
// would only cost rounds.
void SharedPrepares::send_again(std::vector<Sharer>& sharers, const pb::PartResult& whole) {
  RT_REACHED("atomic: parts that had shared a prepare were sent alone");
  std::vector<uint32_t> blamed(whole.busy_steps().begin(), whole.busy_steps().end());
  if (whole.results().has_failure()) blamed.push_back(whole.results().failure().step());
  uint32_t end = 0;
  for (Sharer& sharer : sharers) {
    const uint32_t first = std::exchange(end, end + sharer.part.indexes.size());
    const auto is_its_own = [&](uint32_t step) { return step >= first && step < end; };
    if (sharer.is_repeat || blamed.empty() || std::ranges::any_of(blamed, is_its_own)) {
      send_alone(sharer);
    } else {
      sharer.is_repeat = true;
      unsent_.push_back(std::move(sharer));
    }
  }
}

void SharedPrepares::take_answer(std::vector<Sharer>& sharers, Instant asked_at,
                                 const pb::Reply& reply) {
  pb::PartResult whole = part_result_in(reply);
  // If the group has not answered in time, there is none left for another round.
  if (whole.intent() == 0 && reply.status() != pb::Reply::UNAVAILABLE) {
    return send_again(sharers, whole);
  }
  auto& outputs = *whole.mutable_results()->mutable_outputs();
  auto output = outputs.begin();
  auto left = whole.left_steps().begin();
  uint64_t intent = whole.intent();
  uint32_t end = 0;
  pb::PartResult result;
  result.mutable_holds()->Swap(whole.mutable_holds());
  for (Sharer& sharer : sharers) {
    const uint32_t first = std::exchange(end, end + sharer.part.indexes.size());
    result.set_intent(whole.intent() != 0 ? intent++ : 0);
    result.clear_left_steps();
    if (result.has_results()) result.mutable_results()->Clear();
    for (; output != outputs.end() && output->step() < end; ++output) {
      output->set_step(output->step() - first);
      result.mutable_results()->add_outputs()->Swap(&*output);
    }
    for (; left != whole.left_steps().end() && *left < end; ++left) {
      result.add_left_steps(*left - first);
    }
    if (std::cmp_equal(result.left_steps_size(), sharer.part.indexes.size())) {
      send_alone(sharer);
    } else {
      callbacks_.take_answer(sharer.attempt, sharer.part, asked_at, reply, result);
    }
  }
}

}  // namespace roamtree::home
