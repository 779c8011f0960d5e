// The ranges that a walker has been offered mirrors of, each with its mirror and with the history
// that the policy decides by (policy.h).
//
// Only the holder sees its own reads, and only the home sees everybody's changes. So each offer and
// update says how many changes the range has had, and the holder sets those against the reads that
// it has made since the one before. That needs no clock and no rate.
//
// The ranges are disjoint. Together they keep to a bound on memory, and one that is no longer read
// is forgotten.
//
// While no mirror is held and none promises to pay, finding each read's range is wasted work.
// So flat reads are then looked at only in a sample of the turns.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <limits>
#include <memory>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/era.h"
#include "base/ids.h"
#include "flow/meter.h"
#include "routing/interval_index.h"
#include "walk/environment.h"
#include "walk/mirror.h"
#include "walk/policy.h"

namespace roamtree::walk {

struct RangeSettings {
  // The choice goes by about this many of a range's latest reads, and waits for at least this many.
  float reads_remembered = 256;
  float least_reads = 16;
  // Multiplies all that a mirror costs. Tests lower it, to have mirrors where none would pay.
  float cost_factor = 1;
};

// One range's recent reads, checks and changes.
class History {
 public:
  void note_read(uint64_t turn, uint32_t weight);
  // Counts the changes since the last offer, and the reads since then.
  void note_offer(const pb::Offer& offer, float reads_remembered);

  float reads() const { return reads_; }
  const Upkeep& upkeep() const { return upkeep_; }
  uint64_t change_count() const { return change_count_; }

 private:
  uint64_t feed_ = 0;
  uint64_t change_count_ = 0;
  uint64_t last_turn_ = 0;
  uint64_t new_reads_ = 0;
  uint64_t new_checks_ = 0;
  // Each of these sums fades as new reads are added.
  float reads_ = 0;
  float checks_ = 0;
  float changes_ = 0;
  Upkeep upkeep_;
};

struct Range {
  static constexpr float kNoQuote = std::numeric_limits<float>::max();

  Mirror mirror;
  GroupId group = kTopGroup;

  History history;
  pb::Prices quoted;
  // The lowest price of a read that was quoted since the last sweep, and in the sweep before.
  float least_quote = kNoQuote;
  float earlier_least_quote = kNoQuote;
  Prices prices;
  // How long a read waits for its check to leave. It is halved at each sweep, unless it is renewed.
  Duration wait{};
  float savings = 0;
  // Its reads, halved at each sweep, and the number of sweeps since the last of them.
  float heat = 0;
  int idle_sweeps = 0;
  // Since the last sweep.
  bool is_updated_lately = false;
  // A check has failed since the range's home was last heard from. The range may have left a group
  // that cannot say so, and so reads no longer keep it from being forgotten.
  bool is_in_doubt = false;

  // The latest check that has confirmed the mirror, and the times and era that came with it.
  uint64_t confirmed_by = 0;
  uint64_t overdue_ms = 0;
  uint64_t rows_time_ms = 0;
  uint64_t earlier_rows_time_ms = 0;
  Era era{};
  // It also named these keys, which the mirror must not answer for.
  std::vector<KeyRange> pinned;
  // For checks.h: the open check that lists the range, its place there, and the leaves it asks for.
  uint64_t listed_in = 0;
  size_t listed_at = 0;
  size_t leaves_wanted = 0;
  // And the last request that has named it, and its item there.
  uint64_t described_in = 0;
  int described_at = 0;
};

class Ranges {
 public:
  Ranges(const RangeSettings& settings, size_t capacity_bytes, flow::Meter& meter,
         WalkerCounters& counters)
      : settings_(settings), capacity_bytes_(capacity_bytes), meter_(meter), counters_(counters) {}

  // Null unless a range covers the position. It is valid until ranges are next added or forgotten.
  Range* find(Position at);
  // The same for several, which is quicker than one by one.
  static constexpr size_t kMostFoundAtOnce = 16;
  using Found = std::array<Range*, kMostFoundAtOnce>;
  void find_all(std::span<const Position> places, Found& found);
  // What the policy needs to know of a range, for a read of `leaf`, which is null if it is not
  // held.
  Access describe(const Range& range, const Mirror::Leaf* leaf) const;
  // Counts a read that begins in the range, wherever it is answered.
  void note_read(Range& range, Mirror::Leaf* leaf, uint32_t weight = 1);
  // For how many turns this one's flat reads stand. If for none, they may be shipped unseen.
  uint32_t weight_of_turn() const { return weight_of_turn_; }

  // Each returns the range, or null if the message names no keys.
  Range* take_offer(const pb::Offer& offer);
  // The update came in answer to the check with this number.
  Range* take_update(const pb::Update& update, uint64_t check, Era era = {});

  void give_up(Range& range, const Mirror::Leaf& leaf, bool with_the_rest);
  void forget(Position at);
  // Forgets what is idle or beyond the bound. Call it once in each turn.
  void end_turn(Instant now);

  bool empty() const { return ranges_.empty(); }
  size_t bytes() const { return bytes_; }
  // The range that has been read most of late, or null.
  const Range* busiest() const;

 private:
  Range* find_or_add(const pb::Offer& offer);
  void set_prices(Range& range, const pb::Prices& quoted);
  void sweep();
  void evict();
  size_t comfortable_bytes() const;

  const RangeSettings settings_;
  const size_t capacity_bytes_;
  flow::Meter& meter_;
  WalkerCounters& counters_;

  absl::btree_map<std::string, std::unique_ptr<Range>> ranges_;
  routing::IntervalIndex<decltype(ranges_)> index_;
  size_t bytes_ = 0;
  uint64_t turn_ = 1;
  uint32_t weight_of_turn_ = 1;
  // Whether some range has leaves or savings, or has gained by a read since the last sweep.
  bool is_any_promising_ = false;
  Instant next_sweep_{};
  // Among the ranges that held leaves at the last sweep.
  float least_heat_ = 0;
};

}  // namespace roamtree::walk
