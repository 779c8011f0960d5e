// What a search over several keys may do next.
//
// It looks only at the keys that are *blamed* for the failures so far, as if the history had no
// others. If every move fails in that smaller history, so does the whole. Within it, moves are left
// out only if one that is tried is as good:
//  - Those that nothing connects to the due access, which can as well come after it.
//  - An optional write or an expiry that makes no difference to any open access.
//  - All but the most urgent of several writes that do the same.
// The one exception is an access past its `stale_from`, which is tried at most where a definite one
// asks for it. So a history with such hints may have an order that is not found.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "check/partial_order.h"

namespace roamtree::check {

// Sorted.
using KeySet = absl::InlinedVector<KeyId, 2>;

void add_to(KeySet& keys, KeyId key);

struct Move {
  // An access to place, or a key whose row expires.
  uint32_t index = 0;
  bool expires = false;

  bool operator==(const Move&) const = default;
};

// What has been learned at one state of the search.
struct Choice {
  KeySet blamed;
  absl::InlinedVector<Move, 1> tried;
};

class MoveFinder {
 public:
  MoveFinder(const JointHistory& history, const PartialOrder& order);

  // The likeliest move that is not yet tried. It may blame more keys. If there is none, the state
  // has no completion, for reasons that lie in the blamed keys alone.
  std::optional<Move> next(Choice& choice);
  // Whether an access past its `stale_from` is not tried at all.
  void set_stale_is_void(bool is_void) { stale_is_void_ = is_void; }
  // How many accesses it has looked at.
  uint64_t work() const { return work_; }

 private:
  struct Candidate {
    Move move;
    // Its only blamed part, if it has just one.
    const Part* only_part = nullptr;
  };
  // The least is tried first.
  using Rank = std::tuple<int, uint64_t, bool, Instant, size_t>;

  bool is_blamed(KeyId key) const { return blamed_in_[key] == round_; }
  void set_goal(const Part& part);
  void aim_at_due_access(KeySet& blamed);
  void gather(const KeySet& blamed);
  void reach(KeyId key);
  void consider(uint32_t index);
  const Part* only_blamed_part(const JointAccess& access) const;
  bool is_useful(KeyId key, const Cell& next, std::optional<uint32_t> maker);
  bool is_asked_for(const Part& write) const;
  void drop_repeats();
  Rank rank_of(const Move& move) const;

  const JointHistory& history_;
  const PartialOrder& order_;
  uint64_t work_ = 0;
  bool stale_is_void_ = false;

  // For each key, the part that most needs it to change, if any.
  std::vector<const Part*> goals_;
  std::vector<KeyId> keys_with_goals_;

  // Each of these holds the last round of gather() in which it was true.
  uint64_t round_ = 0;
  std::vector<uint64_t> blamed_in_;
  std::vector<uint64_t> reached_in_;
  std::vector<uint64_t> considered_in_;
  std::vector<KeyId> to_visit_;
  std::vector<Candidate> candidates_;
};

}  // namespace roamtree::check
