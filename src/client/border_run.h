// A run that no one home can judge, because its keys, or their neighbours, are in more than one
// branch. The claim tries it as an ordinary write of several steps (home/atomic/coordinator.h): an
// insert for each key, followed by the claim's own steps. Each try is one visit, with a retry
// record of its own, so a retry of the claim makes the same tries and gets the same answers.
//
// To leave no single absent key, each side of the run needs a present neighbour, or else two absent
// ones. Steps cannot say "or", so a try expects one of those, and the next try the other. A failure
// names only one step, so before the run is passed over, a *check* confirms at one instant that it
// would leave a single.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "proto/travel.pb.h"
#include "walk/steps.h"

namespace roamtree::client {

class BorderRun {
 public:
  // The run at the travel's place. The travel must outlive this, and stay on its page.
  explicit BorderRun(const pb::Travel& travel);
  // The same for the keys that a claim of keys apart has found. If one has been taken, the search
  // goes back to the first.
  BorderRun(const pb::Travel& travel, const std::vector<std::string>& keys);

  // If so, the steps below are all. They only read, and if they pass, the run is passed over.
  bool is_check() const { return checked_side_.has_value(); }
  // The steps of the present try that come before the claim's own. The last is a get of the run's
  // first key, which tells when the holds end.
  const std::string& packed_steps() const { return packed_; }
  uint32_t step_count() const { return travel_.count() + expectations_.size() + 1; }
  // Takes the failure of one of those, or else the success of a check. Returns the offset at which
  // the search goes on, or nothing if this run is to be tried again.
  std::optional<uint32_t> take(std::optional<uint32_t> failed_step);

 private:
  struct Side {
    // The offsets of the run's neighbour, and of the key beyond that.
    int64_t neighbour = 0;
    int64_t beyond = 0;
    bool expects_absent = false;
  };
  struct Expectation {
    size_t side = 0;
    bool is_beyond = false;
  };

  bool is_in_span(int64_t offset) const;
  void add_step(walk::StepView step, int64_t offset);
  void pack();

  const pb::Travel& travel_;
  const pb::Span& span_;
  const uint32_t start_;
  std::array<Side, 2> sides_;
  std::optional<size_t> checked_side_;
  std::vector<Expectation> expectations_;
  std::string packed_;
};

}  // namespace roamtree::client
