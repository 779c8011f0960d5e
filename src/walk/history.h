// The rates that the policy decides by, for each leaf that a client reads and that a home has said
// might be worth copying. Only the client sees its own reads. Only the home sees everybody's
// writes, and it passes their rate on in its replies, as advice.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/decaying_rate.h"
#include "base/keys.h"

namespace roamtree::walk {

struct LeafHistory {
  KeyRange range;
  Rate own_reads;
  float writes_per_s = 0;
  Instant advised_at;
  Instant counted_since;

  float own_reads_per_s(Instant now) const;
};

class History {
 public:
  // Records a home's advice about the leaf that covers [low, high).
  void advise(std::string_view low, std::string_view high, float writes_per_s, Instant now);
  void forget(Position at);
  // Counts a read. Returns null unless there is fresh advice about the leaf. The result is valid
  // until the next call.
  const LeafHistory* note_read(Position at, Instant now);

  // Records the round trip of a check, or of a shipped read whose reply carried advice.
  void note_round_trip(Duration took);
  float round_trip_s() const { return round_trip_s_; }

 private:
  float round_trip_s_ = 0;
  absl::btree_map<std::string, LeafHistory> leaves_;
};

}  // namespace roamtree::walk
