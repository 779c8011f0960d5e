// Where in the key space a home's recent work has fallen: a sample of its keys, round by round.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "balance/tail.h"
#include "base/keys.h"

namespace roamtree::balance {

// Work is counted in lookups. A write costs its home about three.
inline constexpr uint32_t kReadWork = 1;
inline constexpr uint32_t kWriteWork = 3;

struct HotSpot {
  KeyRange range;
  // In one round.
  float work = 0;
};

// Where a branch may be cut.
class Cuts {
 public:
  virtual ~Cuts() = default;
  // The largest slice that could be moved now, from the leaf that holds `key` on, if any could.
  virtual std::optional<KeyRange> reach(const std::string& key) const = 0;
  // The low fence of that leaf; "" if it is not at hand.
  virtual std::string_view fence_before(const std::string& key) const = 0;
};

class Heat {
 public:
  void note(std::string_view key, uint32_t work) {
    gathering_.work += work;
    credit_ += work;
    if (credit_ >= stride_) sample(key);
  }
  void end_round();

  // These speak of the last round that ended.
  float work() const { return last_.work; }
  // Unless the work has leapt, so that the round before says little of where it falls now.
  bool is_steady() const { return last_.work <= kMostGrowth * before_last_.work; }
  float work_within(const KeyRange& range) const { return last_.work_within(range); }

  bool has_tail_in(const KeyRange& range) const { return tail_.overlaps(range); }

  // A hot spot has been hot for two rounds, and is no part of a tail. The one with the most work,
  // up to `most`.
  std::optional<HotSpot> hottest(float most, const Cuts& cuts) const;
  // All those with `least`, the hottest first. None has over `most`, unless it is a single leaf.
  std::vector<HotSpot> hot_spots(float least, float most, const Cuts& cuts) const;

 private:
  static constexpr float kMostGrowth = 3;

  struct Round {
    float work = 0;
    // Sorted once the round has ended.
    std::vector<std::string> keys;

    float work_within(const KeyRange& range) const;
  };

  std::optional<HotSpot> spot_from(const std::string& key, float most, const Cuts& cuts) const;
  void sample(std::string_view key);

  Round gathering_;
  Round last_;
  Round before_last_;
  Tail tail_;
  // One key is sampled for this much work.
  uint32_t stride_ = 1;
  uint32_t credit_ = 0;
};

}  // namespace roamtree::balance
