// Remembers which leaves hold nothing but consecutive keys of a span, so that a claim (visit.h) can
// pass such a leaf without reading its rows. Rivals leave many behind them, and each would
// otherwise search all that the others have taken since its caller last looked.
//
// It is only a cache of what the leaves' bytes say, and so is not part of the replicated state.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "proto/travel.pb.h"
#include "tree/node.h"

namespace roamtree::group {

class GaplessLeaves {
 public:
  // Whether the leaf's rows are the span's keys from this offset on, with none left out, and the
  // span's next key is in a later leaf.
  bool is_filled_from(const tree::Node& leaf, const pb::Span& span, uint32_t offset);

 private:
  struct Finding {
    NodeId leaf = kNoNode;
    uint64_t checksum = 0;
    // The leaf's first key, as one of a span. That tells what all the others should be.
    std::string prefix;
    uint64_t number = 0;
    uint32_t width = 0;
    bool big_endian = false;
    bool is_gapless = false;
  };

  // By a hash of the leaf's ID.
  std::vector<Finding> findings_;
  std::string key_;
};

}  // namespace roamtree::group
