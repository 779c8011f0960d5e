#include "gateway/transactor.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// The most transactions that share a commit.
constexpr size_t kMostSharers = 256;
// No commit on so few keys can be too large, so no transaction can spoil one that it shares.
constexpr size_t kMostSharedKeys = 16;
// A shared call ends at its sharers' first deadline, so none may have far longer.
constexpr int kMostPatienceAmongSharers = 2;
// No further body starts in a turn after this long, since all connections wait meanwhile.
constexpr Duration kTimeForBodies = 10ms;

Record record_of(Result result) { return {std::move(result.value), result.expires_at, result.ttl}; }

// It is kDone only if the key is known not to have changed since the token.
Call is_unchanged_since(const std::string& token) {
  const auto make = [token](Client& client, const WriteOptions&, Client::Callback done) {
    client.watch({.resume = token, .wait = 0ns}, [done = std::move(done)](Watched watched) {
      if (!watched.changes.empty()) watched.result.outcome = Outcome::kNo;
      done(std::move(watched.result));
    });
  };
  return Call::of(Call::Kind::kOther, {.make = make});
}

}  // namespace

void Transactor::start(Call call, std::string owner, Duration timeout, Client::Callback done) {
  const auto [place, is_new] = lanes_.try_emplace(call.operation->keys_in_order);
  Lane& lane = place->second;
  lane.waiting.push_back({.call = std::move(call),
                          .owner = std::move(owner),
                          .deadline = clock_.now() + timeout,
                          .done = std::move(done)});
  if (!is_new) return;
  lane.keys = place->first;
  new_lanes_.push_back(&lane);
}

void Transactor::run() {
  if (!has_work()) return;
  for (Lane* lane : std::exchange(new_lanes_, {})) begin(*lane);
  Instant began = clock_.now();
  for (const Instant until = began + kTimeForBodies; !ready_.empty() && began < until;) {
    const auto [owner, number] = ready_.pop();
    attempt(*ready_lanes_.extract(number).mapped(), until);
    const Instant ended = clock_.now();
    ready_.charge(owner, ended - std::exchange(began, ended));
  }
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
  put_back_the_patient(lane);
  check_watches(lane);
  const bool only_reads = std::ranges::none_of(
      lane.running, [](const Transaction& each) { return each.call.is_write(); });
  if (only_reads && std::ranges::count_if(lane.keys, is_key) > 1) return read_at_one_instant(lane);
  read_each(lane);
}

void Transactor::put_back_the_patient(Lane& lane) const {
  const Instant latest = clock_.now() + kMostPatienceAmongSharers * time_left(lane);
  while (lane.running.size() > 1 && lane.running.back().deadline > latest) lane.put_back_last();
}

void Transactor::ask(Lane& lane, Call call, Client::Callback take) {
  lane.answers_missing++;
  make_(std::move(call), time_left(lane), [this, &lane, take = std::move(take)](Result result) {
    if (result.outcome > Outcome::kNo) {
      lane.failure = std::move(result);
    } else {
      take(std::move(result));
    }
    lane.answers_missing--;
    note_if_ready(lane);
  });
}

void Transactor::check_watches(Lane& lane) {
  for (const Transaction& transaction : lane.running) {
    for (const std::shared_ptr<WatchedKey>& watched : transaction.call.operation->watched) {
      if (watched->token.empty() || watched->has_changed) continue;
      ask(lane, is_unchanged_since(watched->token),
          [watched](const Result& result) { watched->has_changed = !result.ok(); });
    }
  }
}

void Transactor::read_each(Lane& lane) {
  lane.records.assign(lane.keys.size(), {});
  lane.are_of_one_instant = false;
  for (size_t index = 0; index < lane.keys.size(); index++) {
    if (!is_key(lane.keys[index])) continue;
    ask(lane, {.key = lane.keys[index]},
        [&lane, index](Result result) { lane.records[index] = record_of(std::move(result)); });
  }
  note_if_ready(lane);
}

void Transactor::read_at_one_instant(Lane& lane) {
  lane.records.assign(lane.keys.size(), {});
  lane.are_of_one_instant = true;
  std::vector<AtomicStep> steps;
  for (const std::string& key : lane.keys) {
    if (is_key(key)) steps.push_back(AtomicStep::get(key));
  }
  ask(lane, Call::atomic(std::move(steps)), [&lane](const Result& result) {
    size_t index = 0;
    for (const RowView row : result.rows) {
      while (lane.keys.at(index) != row.key) index++;
      lane.records[index] = {.value = std::string(row.value), .expires_at = row.expires_at};
    }
  });
}

void Transactor::note_if_ready(Lane& lane) {
  if (lane.answers_missing > 0) return;
  if (std::optional<Result> failure = std::exchange(lane.failure, std::nullopt)) {
    // Nothing has been committed.
    if (failure->outcome == Outcome::kUnknown) failure = refusal_to_read();
    return finish(lane, *failure);
  }
  ready_lanes_.emplace(++last_ready_, &lane);
  ready_.push({lane.running.front().owner, last_ready_}, net::FairQueue::Stage::kContinues);
}

void Transactor::attempt(Lane& lane, Instant until) {
  if (gives_up(lane.running.front())) {
    lane.running.pop_front();
    return lane.running.empty() ? begin(lane) : note_if_ready(lane);
  }
  put_back_the_patient(lane);
  View view(prefixes_);
  for (size_t index = 0; index < lane.keys.size(); index++) {
    view.load(lane.keys[index], std::move(lane.records[index]));
  }
  size_t count = 0;
  do {
    Transaction& transaction = lane.running[count++];
    transaction.reply = view.run(transaction.call.operation->body);
  } while (count < lane.running.size() && !view.has_created_or_erased() && clock_.now() < until);
  while (lane.running.size() > count) lane.put_back_last();
  if (view.lacked_ttl()) return read_each(lane);
  std::vector<AtomicStep> steps = view.steps(lane.keys);
  const bool is_settled =
      lane.are_of_one_instant || steps.empty() || steps.front().key == steps.back().key;
  if (is_settled && !view.has_writes()) return finish(lane, {});
  commit(lane, std::move(steps));
}

void Transactor::commit(Lane& lane, std::vector<AtomicStep> steps) {
  std::vector<std::function<bool()>> tests;
  tests.reserve(lane.running.size());
  for (const Transaction& each : lane.running) tests.push_back(each.call.write.should_give_up);
  Call call = Call::atomic(std::move(steps));
  call.write.should_give_up = [tests = std::move(tests)] {
    return std::ranges::all_of(tests, [](const auto& test) { return test && test(); });
  };
  make_(std::move(call), time_left(lane), [this, &lane](Result result) {
    if (result.outcome == Outcome::kNo) return retry(lane, std::move(result));
    finish(lane, result);
  });
}

void Transactor::retry(Lane& lane, Result conflict) {
  for (Transaction& each : std::exchange(lane.running, {})) {
    each.has_had_conflict = true;
    if (!gives_up(each)) lane.running.push_back(std::move(each));
  }
  if (lane.running.empty() || lane.keys.size() > 1) return begin(lane);
  // The conflict tells what the key holds. So the loser's next commit comes before the winner's,
  // which must read first, and no gateway keeps a hot key to itself.
  lane.records.front() = record_of(std::move(conflict));
  put_back_the_patient(lane);
  check_watches(lane);
  note_if_ready(lane);
}

void Transactor::finish(Lane& lane, const Result& result) {
  for (Transaction& each : std::exchange(lane.running, {})) {
    const bool is_harmless = result.outcome == Outcome::kUnknown && !each.call.is_write();
    each.done(is_harmless ? refusal_to_read()
                          : Result{.outcome = result.outcome,
                                   .value = std::move(each.reply),
                                   .message = result.message});
  }
  begin(lane);
}

bool Transactor::gives_up(Transaction& transaction) const {
  const auto& has_left = transaction.call.write.should_give_up;
  if (clock_.now() < transaction.deadline && !(has_left && has_left())) return false;
  transaction.done({.outcome = Outcome::kRefused,
                    .message = transaction.has_had_conflict
                                   ? "Other commands kept changing its keys; try again."
                                   : "It waited too long for other transactions; try again."});
  return true;
}

Duration Transactor::time_left(const Lane& lane) const {
  const Instant deadline =
      std::ranges::min_element(lane.running, {}, &Transaction::deadline)->deadline;
  return std::max<Duration>(std::chrono::ceil<std::chrono::milliseconds>(deadline - clock_.now()),
                            1ms);
}

}  // namespace roamtree::gateway
