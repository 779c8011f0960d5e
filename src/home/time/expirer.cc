#include "home/time/expirer.h"

#include <algorithm>
#include <cmath>

#include "base/probes.h"

namespace roamtree::home {
namespace {

// The time can be relabelled, so nothing is scheduled further ahead than this.
constexpr std::chrono::milliseconds kLongestForecast = 1s;
// Even a saturated server sweeps, since each row that it leaves will make a read wait.
constexpr float kHighestPrice = 40;
// A cost that was timed across a stall is far too high, and only further erasures can correct it.
constexpr Duration kLongestSweepPause = 1s;
// Once a row is this far overdue, the highest price halves with each further such time.
constexpr Duration kPriceHalfLife = 1s;
// By this age of a backlog the sweep has all the time that it can get, and new holds are slowed.
constexpr Duration kLongBacklog = 10s;
// Writes wait behind the erasures in the log, so those that reads wait for have only this many.
constexpr size_t kMostAwaitedEntries = 4;
// A sweep is made smaller if it would cost a member more than this, down to this many leaves.
constexpr Duration kSweepWork = 2ms;
constexpr size_t kLeastSweptLeaves = 32;

Duration time_until(uint64_t expiry, uint64_t now_ms) {
  const uint64_t left_ms = expiry - std::min(expiry, now_ms);
  return std::chrono::milliseconds(std::min<uint64_t>(left_ms, kLongestForecast.count()));
}

}  // namespace

bool Expirer::prioritize_if_overdue(const tree::Node& leaf, uint64_t expiry, uint32_t age_ms) {
  const uint64_t overdue = overdue_ms();
  if (!tree::has_expired(expiry, overdue - std::min<uint64_t>(overdue, age_ms))) return false;
  RT_REACHED("expiry: a read waited for an overdue row to be erased");
  // The group's time has not reached the expiry, so an erasure would do nothing yet.
  if (!tree::has_expired(expiry, time_ms())) return true;
  wait_ = {Awaited::kErasures, awaited_.add(leaf)};
  return true;
}

// While holds are being shifted, their ends do not tell.
bool Expirer::may_have_ended_pin(uint64_t earliest) const {
  return leadership_.group().intents().has_pins() && !leadership_.is_shifting_holds() &&
         tree::has_expired(earliest, latest_ms());
}

uint64_t Expirer::first_unpinned_end(const tree::Node& leaf) const {
  if (!may_have_ended_pin(leaf.summary().earliest_expiry)) return leaf.summary().earliest_expiry;
  uint64_t first = tree::kNoExpiry;
  for (size_t index = 0; index < leaf.count(); index++) {
    const uint64_t earlier = tree::earlier_expiry(first, leaf.expiry_at(index));
    if (earlier != first && !leadership_.group().intents().keeps(leaf.key_at(index)))
      first = earlier;
  }
  return first;
}

uint64_t Expirer::first_awaited_end(const tree::Node& leaf, std::string_view low,
                                    std::string_view high) const {
  uint64_t first = first_unpinned_end(leaf);
  if (first == leaf.summary().earliest_expiry) return first;
  for (size_t index = leaf.lower_bound(low), end = leaf.count_below(high); index < end; index++) {
    first = tree::earlier_expiry(first, leaf.expiry_at(index));
  }
  return first;
}

// `earliest` is the first end below the node, pinned or not.
void Expirer::lower_to_unpinned_end(NodeId id, uint64_t earliest, uint64_t& first) const {
  if (tree::earlier_expiry(first, earliest) == first) return;
  const tree::Node* node = may_have_ended_pin(earliest) ? leadership_.nodes().get(id) : nullptr;
  if (node == nullptr || node->is_leaf()) {
    first = tree::earlier_expiry(first, node != nullptr ? first_unpinned_end(*node) : earliest);
    return;
  }
  // The child with the first end usually spares the search of all the others.
  for (const bool has_earliest : {true, false}) {
    for (size_t index = 0; index < node->count() && first != earliest; index++) {
      const uint64_t its_earliest = node->child_summary(index).earliest_expiry;
      if ((its_earliest == earliest) != has_earliest) continue;
      lower_to_unpinned_end(node->child_id(index), its_earliest, first);
    }
  }
}

// The rows of a sealed branch, which no sweep may touch, do not count either.
uint64_t Expirer::first_erasable_end() const {
  const uint64_t earliest = leadership_.group().earliest_expiry_ms();
  if (earliest == tree::kNoExpiry || !may_have_ended_pin(earliest)) return earliest;
  if (first_erasable_end_) return *first_erasable_end_;
  uint64_t& first = first_erasable_end_.emplace(tree::kNoExpiry);
  for (const auto& [low, owned] : leadership_.group().owned_branches().all()) {
    if (owned.sealed_for) continue;
    lower_to_unpinned_end(owned.branch.root, owned.branch.summary.earliest_expiry, first);
  }
  return first;
}

bool Expirer::is_about_to_end(const tree::Node* leaf, std::string_view key) {
  const uint64_t earliest =
      leaf == nullptr ? leadership_.group().earliest_expiry_ms() : leaf->summary().earliest_expiry;
  if (earliest == tree::kNoExpiry) return false;
  const uint64_t now_ms = latest_ms();
  if (!tree::has_expired(earliest, now_ms)) return false;
  if (leaf == nullptr) return true;
  const std::optional<tree::Row> row = leaf->find(key);
  return row && tree::has_expired(row->expiry, now_ms) &&
         !tree::has_expired(row->expiry, time_ms());
}

uint64_t Expirer::finished_leaves() {
  awaited_.applied(leadership_.replica().applied_index());
  return awaited_.finished();
}

Instant Expirer::turn(Instant now) {
  first_erasable_end_.reset();
  const uint64_t earliest = first_erasable_end();
  const Instant wake = erase_awaited(earliest, now);
  if (earliest == tree::kNoExpiry || is_sweep_in_log()) return wake;
  if (full_since_ != kNever && leadership_.replica().full_voters().empty()) {
    full_since_ = kNever;
    rest_until_ = now;
  }
  const Instant due = std::max(
      {now + time_until(earliest, leadership_.present_ms()), rest_until_, next_sweep_at()});
  if (now < due) return std::min(wake, due);
  if (may_log(earliest, now)) sweep(now);
  // Whatever stood in the way usually brings a turn of its own when it ends.
  return is_sweep_in_log() ? wake : now + settings_.interval;
}

bool Expirer::may_log(uint64_t earliest, Instant now) {
  return earliest != tree::kNoExpiry && leadership_.is_followed(now) &&
         leadership_.takes_proposals() && !leadership_.is_shifting_holds() && has_come(earliest);
}

// The reads of leaves that cannot be logged are run again in the next turn.
Instant Expirer::erase_awaited(uint64_t earliest, Instant now) {
  if (!awaited_.has_unlogged()) return kNever;
  if (!may_log(earliest, now)) awaited_.skip_unlogged();
  while (awaited_.has_unlogged() && awaited_.entries_in_log() < kMostAwaitedEntries) {
    awaited_.logged(erase(awaited_.take_unlogged(settings_.leaves_per_entry)));
  }
  return now + settings_.interval;
}

// Asks the members for their clocks, if most have not yet said that the time has come.
bool Expirer::has_come(uint64_t expiry) {
  if (!tree::has_expired(expiry, time_ms())) leadership_.reread_clocks();
  if (tree::has_expired(expiry, time_ms())) return true;
  ask_for_clocks();
  return false;
}

void Expirer::ask_for_clocks() {
  if (leadership_.confirmed_reads() >= clocks_asked_) clocks_asked_ = leadership_.ask_all_voters();
}

bool Expirer::admits_holds() const { return allowance_bytes_ > 0 || backlog_age() < kLongBacklog; }

void Expirer::note_holds(size_t bytes) {
  if (backlog_age() < kLongBacklog) return;
  allowance_bytes_ -= static_cast<int64_t>(bytes);
}

Duration Expirer::backlog_age() const {
  const uint64_t earliest = first_erasable_end();
  if (!tree::has_expired(earliest, time_ms())) return 0s;
  return std::chrono::milliseconds(std::min<uint64_t>(time_ms() - earliest, kLongBacklog / 1ms));
}

// Of a server's homes, the one that is furthest behind is the first to be due. Those with a long
// backlog are all due together, and one could take the whole budget. So none of them waits for more
// than the longest pause after its own last sweep.
Instant Expirer::next_sweep_at() const {
  const Duration age = backlog_age();
  const double halvings = 1.0 * age / kPriceHalfLife - 1;
  if (halvings <= 0) return budget_.next_sweep_at;
  const double price = std::max(1.0, kHighestPrice / std::exp2(halvings));
  return std::min({budget_.next_sweep_at,
                   budget_.swept_at + duration_cast<Duration>(budget_.cost * price),
                   age < kLongBacklog ? kNever : rest_until_ + kLongestSweepPause});
}

Duration Expirer::pause_per_leaf(float highest_price) const {
  // A sweep dirties leaves faster than checkpoints can write them, which would hold up every write.
  const bool has_room = leadership_.replica().has_room_for_background_changes();
  Duration pause = settings_.time_per_leaf;
  for (const PeerId member : leadership_.replica().members()) {
    const bool is_self = member == transport_.self();
    if (!is_self && transport_.silence_of(member) > kLongestForecast) continue;
    const flow::Signal& signal =
        is_self ? transport_.meter().signal() : transport_.signal_of(member);
    const float price = has_room ? std::min(signal.price(), highest_price) : highest_price;
    const auto worth = signal.cost(flow::Work::kErase) * price;
    pause = std::max(pause, duration_cast<Duration>(worth));
  }
  return pause;
}

size_t Expirer::leaves_per_sweep() const {
  const size_t most = settings_.leaves_per_entry;
  const Duration each = std::max<Duration>(pause_per_leaf(/*highest_price=*/1), 1ns);
  return std::clamp<size_t>(kSweepWork / each, std::min(most, kLeastSweptLeaves), most);
}

// Erases from the next leaves of this pass that have expired rows.
void Expirer::sweep(Instant now) {
  const size_t limit = leaves_per_sweep();
  std::vector<KeyRange> leaves;
  const uint64_t now_ms = time_ms();
  for (const auto& [low, owned] : leadership_.group().owned_branches().all()) {
    // A sealed branch must stay as it was offered. Its rows expire at their next home.
    if (owned.sealed_for) continue;
    tree::find_expired_leaves(leadership_.nodes(), owned.branch, cursor_, now_ms, limit, leaves);
  }
  const auto found = static_cast<int64_t>(leaves.size());
  cursor_ = RT_REACHED_IF("bound: leaves in an erasure", leaves.size() == limit)
                ? leaves.back().high
                : "";
  if (found == 0) return;
  budget_.next_sweep_at = now + std::min(found * pause_per_leaf(kHighestPrice), kLongestSweepPause);
  budget_.swept_at = now;
  budget_.cost = std::min(found * pause_per_leaf(/*highest_price=*/1), kLongestSweepPause);
  allowance_bytes_ =
      std::min<int64_t>(allowance_bytes_, 0) + found * leadership_.group().node_bytes() / 2;
  rest_until_ = cursor_.empty() ? now + settings_.interval : now;
  spare_full_disks(now);
  swept_at_ = erase(std::move(leaves));
}

// Each entry takes a block of the little room that is kept for reads. So while the disks are full,
// sweeps grow ever rarer: some 130 in the first day. A row that a read waits for is erased at once.
void Expirer::spare_full_disks(Instant now) {
  constexpr int kRestDivisor = 8;
  full_since_ = leadership_.replica().full_voters().empty() ? kNever : std::min(full_since_, now);
  if (full_since_ != kNever) rest_until_ += settings_.interval + (now - full_since_) / kRestDivisor;
}

// A pinned row stays until its intent is resolved, so to log its erasure would only fill the log.
bool Expirer::are_all_expired_rows_pinned(const KeyRange& keys) const {
  const group::Group& group = leadership_.group();
  const Position at{keys.low};
  const group::OwnedBranch* owned = group.owned_branches().find(at);
  const tree::Node* leaf =
      owned != nullptr ? tree::descend(leadership_.nodes(), owned->branch, at) : nullptr;
  if (leaf == nullptr) return false;
  for (size_t index = 0; index < leaf->count(); index++) {
    if (tree::has_expired(leaf->expiry_at(index), time_ms()) &&
        !group.intents().keeps(leaf->key_at(index))) {
      return false;
    }
  }
  return true;
}

replica::LogIndex Expirer::erase(std::vector<KeyRange> leaves) {
  if (leadership_.group().intents().has_pins()) {
    std::erase_if(leaves,
                  [this](const KeyRange& keys) { return are_all_expired_rows_pinned(keys); });
  }
  if (leaves.empty()) return {};

  pb::Command command;
  for (const KeyRange& leaf : leaves) {
    pb::Command::Expire::Leaf& logged = *command.mutable_expire()->add_leaves();
    logged.set_low(leaf.low);
    logged.set_high(leaf.high);
  }
  return leadership_.propose(command).value_or(replica::LogIndex{});
}

}  // namespace roamtree::home
