// A note about some of a group's holds, filed under their expiry times: how far those times are
// from the ones that the holds were first given.
//
// A row has no room for that. The note's size is bounded, so it may cover more ends than were
// added, and give them wider bounds, but never fewer or narrower. Replicas that add the same get
// the same.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/features.h"
#include "base/ids.h"
#include "proto/move.pb.h"
#include "tree/encoding.h"

namespace roamtree::group {

class EndSpans {
 public:
  using Saved = google::protobuf::RepeatedPtrField<pb::EndSpan>;

  // The ends from the first to the last have moved ahead by between the least and the most.
  struct Span {
    uint64_t first_ms = 0;
    uint64_t last_ms = 0;
    int64_t least_ms = 0;
    int64_t most_ms = 0;

    Span only(uint64_t end_ms) const { return {end_ms, end_ms, least_ms, most_ms}; }
    bool is_unmoved() const { return least_ms == 0 && most_ms == 0; }
    Span moved_by(int64_t by_ms) const;
  };

  explicit EndSpans(size_t most_spans) : most_spans_(most_spans) {}

  // In order, and apart.
  const std::vector<Span>& all() const { return spans_; }
  // Null unless a span has the end.
  const Span* find(uint64_t end_ms) const;
  // Joins spans that overlap, and then the closest, until there are few enough.
  void add(std::vector<Span> spans);
  void add(const Saved& saved) { add(parse(saved)); }
  // These may come from a peer.
  static std::vector<Span> parse(const Saved& saved);
  void save(Saved& saved) const;
  void append_to(Saved& saved) const;
  void drop_before(uint64_t end_ms);
  void clear() { spans_.clear(); }

 private:
  // Joins the neighbours that are closer than the gap, and the first so many that are just as
  // close.
  void join(uint64_t gap_ms, int64_t equal_gaps);

  size_t most_spans_;
  std::vector<Span> spans_;
};

// The origin of an end that has just been made of a time to live.
inline tree::Origin origin_of_new_hold(FeatureLevel level) {
  return level >= kHoldOrigins ? tree::Origin::kGiven : tree::Origin::kUnknown;
}
// The pin may come from a peer.
inline tree::Origin origin_of(const pb::Pin& pin) {
  return pin.origin() <= raw(tree::kLastOrigin) ? static_cast<tree::Origin>(pin.origin())
                                                : tree::Origin::kUnknown;
}
// What becomes of an origin when its end is moved by so much.
inline tree::Origin shifted(tree::Origin origin, int64_t by_ms) {
  if (origin == tree::Origin::kLoadedAndMoved && by_ms < 0) return tree::Origin::kUnknown;
  return origin == tree::Origin::kGiven && by_ms != 0 ? tree::Origin::kMoved : origin;
}
// An expiry time, moved by so much.
uint64_t shifted(uint64_t expiry, int64_t by_ms);
// The same distance, or the farthest that two ends can be apart.
int64_t bounded_distance(int64_t distance_ms);

}  // namespace roamtree::group
