// Reads several keys as if one after another, though it looks them up all at once and logs nothing.
// It does no I/O, and belongs to the gateway's thread. See journal/pipelines-as-batches.md.
//
// A *round* looks up all the keys that are left, with stamps (client/stamped_lookups.h). A key
// whose stamp was known before the round began had its value when the round began. So the round
// serves the first keys with known stamps, as of its beginning, and the one key behind those, as of
// its own lookup. It learns all its stamps, so the next round serves the rest unless their leaves
// change.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "base/clock.h"
#include "gateway/call.h"

namespace roamtree::gateway {

class OrderedReader {
 public:
  OrderedReader(const Clock& clock, MakeCall make) : clock_(clock), make_(std::move(make)) {}

  // The steps are all gets. After kDone the result has their rows and the numbers of their steps,
  // as an `atomic`'s does. It is kNo if a few rounds have not served them all.
  void start(std::span<const AtomicStep> steps, Duration timeout, Client::Callback done);

 private:
  struct Read {
    StampedLookups left;
    Instant deadline{};
    Client::Callback done;
    int rounds = 0;
    uint32_t served = 0;
    Result result;
  };

  void begin_round(const std::shared_ptr<Read>& read);
  void end_round(const std::shared_ptr<Read>& read, uint64_t round);
  // Returns whether the stamp was known before that round began.
  bool learn(uint64_t stamp, uint64_t round);

  const Clock& clock_;
  const MakeCall make_;
  // Rounds are numbered from one as they begin.
  uint64_t last_round_ = 0;
  // For each stamp, the last round that had begun when it was learnt.
  absl::flat_hash_map<uint64_t, uint64_t> stamps_;
};

}  // namespace roamtree::gateway
