#include "gateway/transactor.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// The most transactions that share a commit.
constexpr size_t kMostSharers = 256;
// No commit on so few keys can be too large, so no transaction can spoil one that it shares.
constexpr size_t kMostSharedKeys = 16;
// No further body starts after this long, since all connections wait meanwhile.
constexpr Duration kTimeForBodies = 10ms;
// After so many, bodies that need not happen at one instant run one at a time.
constexpr int kMostConflictsTogether = 3;

Record record_of(Result result) { return {std::move(result.value), result.expires_at, result.ttl}; }

size_t count_possible(std::span<const std::string> keys) {
  return std::ranges::count_if(keys, [](const std::string& key) { return is_key(key); });
}

}  // namespace

void Transactor::start(Call call, Duration timeout, Client::Callback done) {
  const auto [place, is_new] = lanes_.try_emplace(call.several_keys);
  Lane& lane = place->second;
  lane.waiting.push_back(
      {.call = std::move(call), .deadline = clock_.now() + timeout, .done = std::move(done)});
  if (!is_new) return;
  lane.keys = place->first;
  begin(lane);
}

void Transactor::begin(Lane& lane) {
  const size_t most = lane.keys.size() <= kMostSharedKeys ? kMostSharers : 1;
  for (; !lane.waiting.empty() && lane.running.size() < most; lane.waiting.pop_front()) {
    if (!gives_up(lane.waiting.front())) lane.running.push_back(std::move(lane.waiting.front()));
  }
  if (lane.running.empty()) {
    lanes_.erase(lanes_.find(lane.keys));
    return;
  }
  lane.records.assign(lane.keys.size(), {});
  const bool only_reads = std::ranges::none_of(
      lane.running, [](const Transaction& each) { return each.call.may_write; });
  if (only_reads && count_possible(lane.keys) > 1) return read_at_one_instant(lane);
  read_each(lane);
}

void Transactor::read_each(Lane& lane) {
  lane.records_missing = count_possible(lane.keys);
  if (lane.records_missing == 0) return run(lane, /*is_one_instant=*/true);
  for (size_t index = 0; index < lane.keys.size(); index++) {
    if (!is_key(lane.keys[index])) continue;
    make_({.key = lane.keys[index]}, time_left(lane), [this, &lane, index](Result result) {
      if (result.outcome > Outcome::kNo) lane.failed_read = result;
      lane.records[index] = record_of(std::move(result));
      if (--lane.records_missing > 0) return;
      if (const auto failure = std::exchange(lane.failed_read, std::nullopt))
        return finish(lane, *failure);
      run(lane, /*is_one_instant=*/false);
    });
  }
}

void Transactor::read_at_one_instant(Lane& lane) {
  Call call{.kind = Call::Kind::kAtomic};
  for (const std::string& key : lane.keys) {
    if (is_key(key)) call.steps.push_back(AtomicStep::get(key));
  }
  make_(std::move(call), time_left(lane), [this, &lane](const Result& result) {
    if (!result.ok()) return finish(lane, result);
    size_t index = 0;
    for (const RowView row : result.rows) {
      while (lane.keys.at(index) != row.key) index++;
      lane.records[index] = {.value = std::string(row.value), .expires_at = row.expires_at};
    }
    run(lane, /*is_one_instant=*/true);
  });
}

void Transactor::run(Lane& lane, bool is_one_instant) {
  View view;
  for (size_t index = 0; index < lane.keys.size(); index++) {
    view.load(lane.keys[index], std::move(lane.records[index]));
  }
  run_bodies(lane, view);
  if (lane.running.empty()) return begin(lane);
  if (view.lacked_ttl()) return read_each(lane);
  std::vector<AtomicStep> steps = view.steps(lane.keys);
  const bool is_settled = is_one_instant || steps.empty() || steps.front().key == steps.back().key;
  if (is_settled && !view.has_writes()) return finish(lane, {});
  commit(lane, std::move(steps));
}

// Leaves as running only the transactions whose writes the view holds.
void Transactor::run_bodies(Lane& lane, View& view) {
  const Instant until = clock_.now() + kTimeForBodies;
  size_t count = 0;
  do {
    Transaction& transaction = lane.running[count++];
    transaction.replies = Rows();
    for (const Body& body : transaction.call.bodies) {
      transaction.replies.push_back({.value = view.run(body)});
      if (clock_.now() >= until) break;
    }
    if (transaction.replies.size() == transaction.call.bodies.size()) continue;
    transaction.done({.outcome = Outcome::kNo});
    lane.running.erase(lane.running.begin() + static_cast<ptrdiff_t>(count - 1));
    count = 0;
  } while (count > 0 && count < lane.running.size() && clock_.now() < until);
  for (; lane.running.size() > count; lane.running.pop_back()) {
    lane.waiting.push_front(std::move(lane.running.back()));
  }
}

void Transactor::commit(Lane& lane, std::vector<AtomicStep> steps) {
  std::vector<std::function<bool()>> tests;
  tests.reserve(lane.running.size());
  for (const Transaction& each : lane.running) tests.push_back(each.call.write.should_give_up);
  Call call{.kind = Call::Kind::kAtomic, .steps = std::move(steps)};
  // Like any other write it gets one attempt, however long its reads have taken.
  call.write.should_give_up = [tests = std::move(tests), is_first = true]() mutable {
    return !std::exchange(is_first, false) &&
           std::ranges::all_of(tests, [](const auto& test) { return test && test(); });
  };
  make_(std::move(call), time_left(lane), [this, &lane](Result result) {
    if (result.outcome == Outcome::kNo) return retry(lane, std::move(result));
    finish(lane, result);
  });
}

void Transactor::retry(Lane& lane, Result conflict) {
  for (Transaction& each : std::exchange(lane.running, {})) {
    each.conflicts++;
    if (!gives_up(each)) lane.running.push_back(std::move(each));
  }
  if (lane.running.empty() || lane.keys.size() > 1) return begin(lane);
  // The conflict tells what the key holds. So the loser's next commit comes before the winner's,
  // which must read first, and no gateway keeps a hot key to itself.
  lane.records.front() = record_of(std::move(conflict));
  run(lane, /*is_one_instant=*/true);
}

void Transactor::finish(Lane& lane, const Result& result) {
  for (Transaction& each : std::exchange(lane.running, {})) {
    const bool is_harmless = result.outcome == Outcome::kUnknown && !each.call.may_write;
    each.done({.outcome = is_harmless ? Outcome::kRefused : result.outcome,
               .rows = std::move(each.replies),
               .message = is_harmless ? "The keys could not be read in time." : result.message});
  }
  begin(lane);
}

bool Transactor::gives_up(Transaction& transaction) const {
  if (transaction.call.bodies.size() > 1 && transaction.conflicts >= kMostConflictsTogether) {
    transaction.done({.outcome = Outcome::kNo});
    return true;
  }
  const auto& has_left = transaction.call.write.should_give_up;
  const bool is_unwanted = transaction.conflicts > 0 && has_left && has_left();
  if (!is_unwanted && clock_.now() < transaction.deadline) return false;
  transaction.done({.outcome = Outcome::kRefused,
                    .message = "Other commands kept its keys busy for too long; try again."});
  return true;
}

Duration Transactor::time_left(const Lane& lane) const {
  const Instant deadline =
      std::ranges::min_element(lane.running, {}, &Transaction::deadline)->deadline;
  return std::max<Duration>(std::chrono::ceil<std::chrono::milliseconds>(deadline - clock_.now()),
                            1ms);
}

}  // namespace roamtree::gateway
