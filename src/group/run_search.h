// The search of one span for its first run: so many consecutive keys that are all absent.
//
// A run is tested from its far end, so one present key rules out every run that holds it, and a
// full span costs one probe for each run's length. No key is probed more than twice, unless single
// absent keys are to be avoided.
#pragma once

#include <cstdint>

namespace roamtree::group {

// The keys of one span, by their offsets, as one group sees them.
class SpanKeys {
 public:
  enum class State {
    kAbsent,
    kPresent,
    // The key is not in the branch of the run's first key.
    kElsewhere,
    // An unresolved intent may change the key, or needs it to stay absent.
    kPinned,
    // Its leaf is not in memory.
    kMissing,
  };

  virtual ~SpanKeys() = default;
  // Says where the next run to be tested begins. False if this visit should leave it to the next.
  virtual bool begin_run(uint32_t offset) = 0;
  // Only a short cut. Returns the start of a later run, a whole number of runs on, if the last key
  // of each run before that is present.
  virtual uint32_t skip_taken_runs(uint32_t start) { return start; }
  virtual State probe(uint32_t offset) = 0;
};

struct RunWanted {
  uint32_t span_size = 0;
  uint32_t count = 1;
  // Pass over a run that would leave one absent key alone beside it. A span's ends count as
  // present.
  bool leave_no_single = false;
};

struct RunFound {
  enum class Verdict {
    // The span has no run from the given offset on.
    kNone,
    // The others are about the run at `offset`. Every run before that has been ruled out.
    kFree,
    kLeftToNextVisit,
    // Nothing here rules the run out, but it depends on keys that are elsewhere.
    kAtBorder,
    kPinned,
    kMissing,
  };

  Verdict verdict = Verdict::kNone;
  uint32_t offset = 0;

  bool operator==(const RunFound&) const = default;
};

RunFound find_run(SpanKeys& keys, const RunWanted& wanted, uint32_t from);

}  // namespace roamtree::group
