// What a caller knows of the warm leaves that it reads: its own reads, which only it sees, and
// everybody's writes, which only the home sees and passes on as advice.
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
  void advise(std::string_view low, std::string_view high, float writes_per_s, Instant now);
  void forget(Position at);
  // Counts a read. Null unless there is fresh advice about the leaf; lasts until the next call.
  const LeafHistory* note_read(Position at, Instant now);

  // Of a check, or of a shipped read of a warm leaf.
  void note_round_trip(Duration took);
  float round_trip_s() const { return round_trip_s_; }

 private:
  float round_trip_s_ = 0;
  absl::btree_map<std::string, LeafHistory> leaves_;
};

}  // namespace roamtree::walk
