#include "gateway/batch_runner.h"

#include <algorithm>

#include "gateway/batch.h"
#include "walk/steps.h"

namespace roamtree::gateway {
namespace {

// A batch of reads can fail where its first would not. It gets only one part in this many of the
// time.
constexpr int kSharesOfTimeForReads = 4;

bool has_only_lookups(const Operation& batch) {
  return batch.steps.size() == batch.part_ends.size() &&
         std::ranges::all_of(batch.steps, [](const AtomicStep& step) {
           return step.kind == AtomicStep::Kind::kGet;
         });
}

}  // namespace

void BatchRunner::start(Call batch, Duration timeout, Client::Callback done) {
  const Instant now = clock_.now();
  const auto run =
      std::make_shared<Run>(Run{std::move(batch), timeout, now + timeout, std::move(done)});
  const Operation& whole = *run->batch.operation;
  if (now < rests_until_) return attempt(run, 1);
  if (!has_only_lookups(whole)) return attempt(run, uncontended_parts(whole));
  reader_.start(whole.steps, timeout / kSharesOfTimeForReads, [this, run, &whole](Result result) {
    if (result.outcome == Outcome::kNo) return attempt(run, uncontended_parts(whole));
    conclude(run, whole.part_ends.size(), /*writes=*/false, std::move(result));
  });
}

size_t BatchRunner::uncontended_parts(const Operation& batch) const {
  if (users_.empty()) return batch.part_ends.size();
  const auto first = std::ranges::find_if(batch.steps, [&](const AtomicStep& step) {
    const auto found = users_.find(absl::HashOf(step.key));
    return found != users_.end() &&
           (found->second.writers > 0 || walk::StepView{.kind = step.kind}.writes());
  });
  return part_of_step(batch, first - batch.steps.begin());
}

void BatchRunner::count_users(const Operation& attempt, int change) {
  const auto count = [&](std::span<const std::string> keys, int Users::*role) {
    for (const std::string& key : keys) {
      const auto users = users_.try_emplace(absl::HashOf(key)).first;
      users->second.*role += change;
      if (users->second.readers + users->second.writers == 0) users_.erase(users);
    }
  };
  count(attempt.read_keys, &Users::readers);
  count(attempt.written_keys, &Users::writers);
}

void BatchRunner::attempt(const std::shared_ptr<Run>& run, size_t parts) {
  Call call = first_parts(run->batch, parts);
  if (parts < 2) return make_(std::move(call), time_left(*run), run->done);
  call.kind = Call::Kind::kAtomic;
  const bool writes = call.is_write();
  const Duration timeout = time_left(*run) / (writes ? 1 : kSharesOfTimeForReads);
  count_users(*call.operation, 1);
  auto done = [this, run, parts, writes, operation = call.operation](Result result) {
    count_users(*operation, -1);
    conclude(run, parts, writes, std::move(result));
  };
  make_(std::move(call), std::max<Duration>(timeout, 1ms), std::move(done));
}

void BatchRunner::conclude(const std::shared_ptr<Run>& run, size_t parts, bool writes,
                           Result result) {
  if (result.outcome == Outcome::kUnknown && !writes) result = refusal_to_read();
  if (result.ok() || result.outcome == Outcome::kUnknown) {
    result.count = parts;
    return run->done(std::move(result));
  }
  if (result.outcome == Outcome::kRefused) {
    // A client that leaves must not slow the others.
    const auto& has_left = run->batch.write.should_give_up;
    if (has_left && has_left()) return run->done(std::move(result));
    rests_until_ = clock_.now() + run->timeout;
    if (clock_.now() >= run->deadline) return run->done(std::move(result));
  }
  const bool tries_fewer = result.failed_step != 0 && !std::exchange(run->has_had_failure, true);
  attempt(run, tries_fewer ? part_of_step(*run->batch.operation, result.failed_step - 1) : 1);
}

Duration BatchRunner::time_left(const Run& run) const {
  return std::max<Duration>(run.deadline - clock_.now(), 1ms);
}

}  // namespace roamtree::gateway
