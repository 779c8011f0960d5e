#include "gateway/ordered_reader.h"

#include <algorithm>

namespace roamtree::gateway {
namespace {

// One to learn the stamps, one to serve the keys, and one for a leaf that has changed in between.
constexpr int kMostRounds = 3;
// They take 2 MiB, and are then all forgotten, which costs each running read a round.
constexpr size_t kMostStamps = 100'000;

}  // namespace

void OrderedReader::start(std::span<const AtomicStep> steps, Duration timeout,
                          Client::Callback done) {
  const auto read = std::make_shared<Read>();
  read->deadline = clock_.now() + timeout;
  read->done = std::move(done);
  read->left.lookups.reserve(steps.size());
  for (const AtomicStep& step : steps) read->left.lookups.push_back({.key = step.key});
  begin_round(read);
}

void OrderedReader::begin_round(const std::shared_ptr<Read>& read) {
  read->rounds++;
  make_(Call::of(Call::Kind::kLookups, {.lookups = {read, &read->left}}),
        std::max<Duration>(read->deadline - clock_.now(), 1ms),
        [this, read, round = ++last_round_](Result result) {
          result.ok() ? end_round(read, round) : read->done(std::move(result));
        });
}

void OrderedReader::end_round(const std::shared_ptr<Read>& read, uint64_t round) {
  if (stamps_.size() >= kMostStamps) stamps_.clear();
  std::vector<StampedLookups::Lookup>& lookups = read->left.lookups;
  bool is_in_order = true;
  auto unserved = lookups.begin();
  for (const StampedLookups::Lookup& lookup : lookups) {
    if (is_in_order) {
      ++unserved;
      read->served++;
      if (lookup.value) {
        read->result.rows.push_back({lookup.key, *lookup.value});
        read->result.row_steps.push_back(read->served);
      }
    }
    is_in_order &= learn(lookup.stamp, round);
  }
  lookups.erase(lookups.begin(), unserved);
  if (lookups.empty()) return read->done(std::move(read->result));
  if (read->rounds == kMostRounds) return read->done({.outcome = Outcome::kNo});
  begin_round(read);
}

bool OrderedReader::learn(uint64_t stamp, uint64_t round) {
  return stamp != 0 && stamps_.try_emplace(stamp, last_round_).first->second < round;
}

}  // namespace roamtree::gateway
