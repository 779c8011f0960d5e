// A shape: one kind of traffic for the `random` workload, drawn from its number alone.
//
// The draw is frozen, so that a number means the same in every version; shape_test.cc holds it to
// that. Never narrow it because a shape fails. Each property is drawn from a stream of its own, so
// that a new one can be added without changing the others.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"

namespace roamtree::traffic {

// From `least` to `most`, both included.
struct Sizes {
  uint32_t least = 0;
  uint32_t most = 0;

  uint32_t pick(uint64_t bits) const {
    return least == most ? least : least + bits % (most - least + 1);
  }
};

struct Shape {
  struct Keys {
    // A key is longer than this only where its number needs more digits.
    Sizes bytes;
    bool text = false;
    // All keys begin with the same bytes.
    uint32_t prefix_bytes = 0;
  };

  struct Reads {
    // The rest are lookups.
    uint32_t scan_percent = 0;
    Sizes rows;
    // Of the scans: those in reverse, and those that have an end as well as a limit.
    uint32_t reverse_percent = 0;
    uint32_t bounded_percent = 0;
    // Of the reads of the hot set, those that ask for a key that was not loaded.
    uint32_t miss_percent = 0;
    // Those that go to the ends of the lanes, if there are any, and not to the hot set.
    uint32_t lane_percent = 0;
  };

  // The first four go to the hot set. The others advance along lanes: stretches of the index that
  // are written in the order of their keys.
  enum class Pattern {
    // Puts of loaded keys.
    kOverwrite,
    // Inserts and deletes that contend for the same keys.
    kToggle,
    // Inserts of new keys, which are soon deleted again.
    kHold,
    // Inserts of new keys, which stay.
    kScatteredFill,
    // Inserts at the tail of a lane.
    kFill,
    // Inserts at the tail, and deletes at the head.
    kQueue,
    // Inserts at the tail for a period, and deletes for the next.
    kFillAndEmpty,
    // Deletes of the loaded keys. A lane that has been drained is filled again.
    kDrain,
    // Puts of the loaded keys.
    kRewrite,
  };

  struct Writes {
    // Of all operations.
    uint32_t percent = 0;
    Pattern pattern = Pattern::kOverwrite;
    // Those that change nothing: inserts of a key that is present, and deletes of one that is not.
    uint32_t losing_percent = 0;
    // Whether they have a hot set of their own, away from that of the reads.
    bool apart = false;
    uint32_t lanes = 1;
    bool descending = false;
    // Whether the first lane of new keys is at an end of the index.
    bool at_edge = false;
    // The keys in a queue, over all lanes.
    uint32_t backlog = 0;
    // For kFillAndEmpty.
    Duration period{};
    bool newest_first = false;

    bool has_lanes() const { return percent > 0 && pattern >= Pattern::kFill; }
  };

  enum class Motion { kStays, kJumps, kSlides };

  struct Heat {
    // The hot set has (keys of the index) ^ (this / 100) keys: from one key to all of them.
    uint32_t size_exponent_percent = 0;
    // It lies in so many runs of neighbouring keys. With zero, each key lies on its own.
    uint32_t places = 1;
    // What it gets of the operations that do not go to a lane. The rest are uniform.
    uint32_t percent = 100;
    // Its ranks follow Zipf's law with the exponent (this / 100). Zero makes it uniform.
    uint32_t skew_percent = 0;
    bool ranks_scattered = false;
    Motion motion = Motion::kStays;
    Duration jump_period{};
    // How far it slides in a second, in hundredths of the width of a place. Negative is downwards.
    int32_t slide_percent = 0;

    uint64_t size(uint64_t index_keys) const;
  };

  enum class Profile { kFlat, kSteps, kSwings, kBursts };

  struct Rate {
    Profile profile = Profile::kFlat;
    // The lowest rate, as a share of the highest.
    uint32_t low_percent = 100;
    Duration period{};
    Duration burst{};
    // Whether the busiest client sends nine times as much as the idlest.
    bool uneven_clients = false;
  };

  Keys keys;
  Sizes value_bytes;
  Reads reads;
  Writes writes;
  Heat heat;
  Rate rate;
};

Shape draw_shape(uint64_t number);
// One line, for an index that was loaded with so many keys.
std::string describe(const Shape& shape, uint64_t keys);

}  // namespace roamtree::traffic
