// Depth-first search over partial orders. Trying every interleaving of unrelated keys would take
// for ever, so each dead end names the keys that are to blame for it (conflict-directed
// backjumping):
//  - The search goes straight back to the last move that wrote one of them.
//  - There it tries only the moves that matter to them (joint_moves.h).
//  - It remembers the dead end by the state of those keys alone.
// journal/checking-batches.md says why this loses nothing.
//
// A count blames all its keys, and proving that none of the latest moves is at fault may take for
// ever. So there is also a local search, as in WalkSAT. It keeps the longest order so far, changes
// one move on a random suspect key, and makes the same moves as before wherever it still can.
#include "check/joint_search.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <random>

#include "check/joint_moves.h"

namespace roamtree::check {
namespace {

// Looking at so many accesses takes about as long as a move.
constexpr uint64_t kWorkPerStep = 64;

// The local search gives a change up after so many dead ends, times a random power of two.
constexpr uint64_t kDeadEndsPerChange = 16;
// After so many changes in vain it also tries stale writes, and later accepts a shorter order.
constexpr uint64_t kChangesBeforeStale = 100;
constexpr uint64_t kChangesBeforeRetreat = 300;

// The states that have no completion.
class DeadEnds {
 public:
  explicit DeadEnds(const PartialOrder& order) : order_(order) {}

  void add(const KeySet& blamed) {
    std::vector<uint32_t>& spent =
        by_due_[order_.due()][blamed][order_.hash_of(blamed)].emplace_back();
    for (const KeyId key : blamed) {
      spent.insert(spent.end(), order_.spent_on(key).begin(), order_.spent_on(key).end());
    }
  }

  // The blamed keys, if the present state is a dead end. It does not help to have spent more
  // optional accesses.
  const KeySet* find() {
    const auto known = by_due_.find(order_.due());
    if (known == by_due_.end()) return nullptr;
    const auto is_spent = [&](uint32_t access) { return order_.is_placed(access); };
    for (const auto& [blamed, states] : known->second) {
      work_ += blamed.size();
      const auto alike = states.find(order_.hash_of(blamed));
      if (alike == states.end()) continue;
      for (const std::vector<uint32_t>& spent : alike->second) {
        if (std::ranges::all_of(spent, is_spent)) return &blamed;
      }
    }
    return nullptr;
  }

  void clear() { by_due_.clear(); }
  // How many keys it has looked at.
  uint64_t work() const { return work_; }

 private:
  // By hash, the optional accesses that each had spent.
  using States = absl::flat_hash_map<uint64_t, std::vector<std::vector<uint32_t>>>;

  const PartialOrder& order_;
  absl::flat_hash_map<uint32_t, std::map<KeySet, States>> by_due_;
  uint64_t work_ = 0;
};

class JointSearch {
 public:
  JointSearch(const JointHistory& history, Guess guess)
      : history_(history),
        dead_ends_per_move_(guess.dead_ends_per_move),
        order_(history),
        moves_(history, order_),
        dead_ends_(order_) {
    moves_.set_stale_is_void(guess.stale_is_void);
  }

  SearchResult run(uint64_t steps);
  // False proves nothing.
  bool run_locally(uint64_t steps);

 private:
  struct Frame {
    PartialOrder::Mark mark;
    Choice choice;
    // By the last move tried.
    KeySet written;
  };

  std::optional<KeySet> enter_state();
  std::optional<KeySet> try_next_move();
  bool go_back(const KeySet& blamed);
  void suspect(const KeySet& blamed);
  uint64_t extra_steps() const {
    return (moves_.work() + dead_ends_.work()) / kWorkPerStep + replayed_;
  }
  std::optional<KeyId> make(Move move) {
    return move.expires ? order_.expire(move.index) : order_.place(move.index);
  }

  void keep_as_best();
  std::optional<Move> move_as_in_best() const;
  bool change_best();
  // Zero half of the time, one a quarter of the time, and so on.
  int draw_geometric() { return std::countr_zero(random_() | uint64_t{1} << 16U); }

  const JointHistory& history_;
  const uint64_t dead_ends_per_move_;
  PartialOrder order_;
  MoveFinder moves_;
  DeadEnds dead_ends_;
  std::vector<Frame> frames_;
  SearchResult result_{Answer::kGaveUp, Instant::min()};
  KeySet suspected_;
  // Since the search last got further than ever: the fewest frames that it has gone back to, and
  // the dead ends that it has met since it was last there.
  size_t fewest_frames_ = SIZE_MAX;
  uint64_t dead_ends_met_ = 0;

  // For the local search: the longest order, and how many of its moves the present one begins with.
  std::vector<Frame> best_;
  size_t shared_frames_ = 0;
  uint64_t replayed_ = 0;
  std::mt19937_64 random_{history_.accesses.size()};
};

SearchResult JointSearch::run(uint64_t steps) {
  std::optional<KeySet> dead_end = enter_state();
  for (uint64_t step = 0; step + extra_steps() <= steps; ++step) {
    if (dead_end) {
      suspect(*dead_end);
      if (!go_back(*dead_end)) {
        result_.answer = Answer::kImpossible;
        break;
      }
    } else if (order_.complete()) {
      return {Answer::kPossible, kNever};
    }
    dead_end = try_next_move();
  }
  return result_;
}

bool JointSearch::run_locally(uint64_t steps) {
  Instant reached = Instant::min();
  bool is_changed = false;
  uint64_t changes = 0;
  uint64_t dead_ends_left = 0;
  std::optional<KeySet> dead_end = enter_state();
  for (uint64_t step = 0; step + extra_steps() <= steps; ++step, dead_end = try_next_move()) {
    if (!dead_end) {
      if (order_.complete()) return true;
      continue;
    }
    suspect(*dead_end);
    if (order_.horizon() > reached) {
      changes = 0;
      moves_.set_stale_is_void(true);
    }
    if (order_.horizon() > reached || (order_.horizon() == reached && is_changed)) {
      keep_as_best();
      reached = order_.horizon();
      is_changed = false;
      dead_ends_left = kDeadEndsPerChange << draw_geometric();
    }
    if (dead_ends_left-- > 0 && go_back(*dead_end)) continue;
    if (!change_best()) return false;
    is_changed = true;
    moves_.set_stale_is_void(++changes < kChangesBeforeStale || random_() % 2 == 0);
    if (changes % kChangesBeforeRetreat == 0) reached = result_.stuck_at = order_.horizon();
    dead_ends_left = kDeadEndsPerChange << draw_geometric();
  }
  return false;
}

void JointSearch::keep_as_best() {
  best_.resize(std::min(shared_frames_, frames_.size()));
  for (const Frame& frame : std::span(frames_).subspan(best_.size())) {
    best_.push_back({frame.mark, {.tried = {frame.choice.tried.back()}}, frame.written});
  }
  shared_frames_ = best_.size();
}

std::optional<Move> JointSearch::move_as_in_best() const {
  const auto due_in = [](const Frame& frame) { return frame.mark.due; };
  const uint32_t due = order_.mark().due;
  for (auto frame = std::ranges::lower_bound(best_, due, {}, due_in);
       frame != best_.end() && due_in(*frame) == due; ++frame) {
    const Move move = frame->choice.tried.back();
    const bool is_possible =
        move.expires ? order_.cell(move.index).expiry <= order_.horizon()
                     : !order_.is_placed(move.index) && order_.obstacle_of(move.index) == nullptr;
    if (is_possible) return move;
  }
  return std::nullopt;
}

// Goes to one of the best order's last writes of a suspect key, so that another move is tried
// there.
bool JointSearch::change_best() {
  if (best_.empty()) return false;
  // The first suspects are the likeliest.
  const KeyId key = result_.suspects[random_() % (1 + random_() % result_.suspects.size())];
  size_t changed = best_.size() - 1;
  for (size_t index = best_.size(), writes = 1 + draw_geometric(); index-- > 0 && writes > 0;) {
    if (std::ranges::count(best_[index].written, key) == 0) continue;
    changed = index;
    writes--;
  }
  frames_.resize(std::min({shared_frames_, frames_.size(), changed}));
  order_.rewind(best_[frames_.size()].mark);
  for (; frames_.size() < changed; ++replayed_) {
    make(frames_.emplace_back(best_[frames_.size()]).choice.tried.back());
    order_.pass_due_reads();
  }
  frames_.emplace_back(best_[changed]).choice.blamed = {key};
  shared_frames_ = changed;
  dead_ends_.clear();
  return true;
}

// This and the next return the blamed keys at a dead end.
std::optional<KeySet> JointSearch::enter_state() {
  order_.pass_due_reads();
  if (order_.complete()) return std::nullopt;
  if (order_.horizon() > result_.stuck_at) {
    result_.stuck_at = order_.horizon();
    result_.suspects.clear();
    suspected_.clear();
    fewest_frames_ = SIZE_MAX;
  }
  if (const KeySet* blamed = dead_ends_.find()) return *blamed;
  frames_.push_back({order_.mark()});
  return std::nullopt;
}

std::optional<KeySet> JointSearch::try_next_move() {
  Frame& frame = frames_.back();
  shared_frames_ = std::min(shared_frames_, frames_.size() - 1);
  std::optional<Move> move = frame.choice.tried.empty() ? move_as_in_best() : std::nullopt;
  if (!move) move = moves_.next(frame.choice);
  if (!move) {
    KeySet blamed = std::move(frame.choice.blamed);
    frames_.pop_back();
    dead_ends_.add(blamed);
    return blamed;
  }
  frame.choice.tried.push_back(*move);
  frame.written.clear();
  if (move->expires) {
    frame.written.push_back(move->index);
  } else {
    for (const Part& part : history_.accesses[move->index].parts) {
      if (part.writes() || order_.cell(part.key).content.is_open())
        frame.written.push_back(part.key);
    }
  }
  const std::optional<KeyId> spoiled = make(*move);
  return spoiled ? KeySet{*spoiled} : enter_state();
}

// Returns false if no move is to blame.
bool JointSearch::go_back(const KeySet& blamed) {
  const auto is_blamed = [&](KeyId key) { return std::ranges::binary_search(blamed, key); };
  std::optional<PartialOrder::Mark> first_doomed;
  for (; !frames_.empty() && std::ranges::none_of(frames_.back().written, is_blamed);
       frames_.pop_back()) {
    first_doomed = frames_.back().mark;
  }
  if (frames_.empty()) return false;
  if (frames_.size() <= fewest_frames_) {
    fewest_frames_ = frames_.size();
    dead_ends_met_ = 0;
  } else if (++dead_ends_met_ > dead_ends_per_move_) {
    frames_.resize(fewest_frames_);
    dead_ends_met_ = 0;
    order_.rewind(frames_.back().mark);
    return true;
  }
  if (first_doomed) {
    order_.rewind(*first_doomed);
    dead_ends_.add(blamed);
  }
  order_.rewind(frames_.back().mark);
  for (const KeyId key : blamed) add_to(frames_.back().choice.blamed, key);
  return true;
}

void JointSearch::suspect(const KeySet& blamed) {
  for (const KeyId key : blamed) {
    const size_t known = suspected_.size();
    add_to(suspected_, key);
    if (suspected_.size() > known) result_.suspects.push_back(key);
  }
}

// Returns the steps that a search may take.
uint64_t prepare(JointHistory& history, uint64_t spare_steps) {
  settle_sole_writers(history);
  merge_unseen_values(history);
  std::ranges::stable_sort(history.accesses, {}, &JointAccess::start);
  return kStepsPerAccess * history.accesses.size() + spare_steps;
}

}  // namespace

SearchResult find_order(JointHistory history, uint64_t spare_steps) {
  const uint64_t steps = prepare(history, spare_steps);
  return JointSearch(history, {}).run(steps);
}

bool has_likely_order(const History& calls, JointHistory history, Guess guess,
                      uint64_t spare_steps) {
  std::ranges::stable_sort(history.accesses, {}, &JointAccess::start);
  std::vector<std::vector<const JointAccess*>> definite(history.keys.size());
  for (const JointAccess& access : history.accesses) {
    if (access.is_optional() || access.sightings != 0) continue;
    for (const Part& part : access.parts) definite[part.key].push_back(&access);
  }
  for (JointAccess& access : history.accesses) {
    if (!access.is_optional()) continue;
    const Instant ended = calls.calls[access.call].end;
    for (const Part& part : access.parts) {
      const auto& others = definite[part.key];
      const auto later = std::ranges::upper_bound(others, ended != kNever ? ended : access.start,
                                                  {}, &JointAccess::start);
      if (static_cast<size_t>(others.end() - later) < guess.stale_after) continue;
      access.stale_from =
          std::min(access.stale_from, later[static_cast<ptrdiff_t>(guess.stale_after) - 1]->end);
    }
  }
  const uint64_t steps = prepare(history, spare_steps);
  JointSearch search(history, guess);
  return guess.is_local ? search.run_locally(steps) : search.run(steps).answer == Answer::kPossible;
}

}  // namespace roamtree::check
