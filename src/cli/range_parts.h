// Divides a range of keys into parts that can be worked on at once (call_window.h).
//
// The cuts come from copies of the tree's upper nodes, which are only hints. The parts always cover
// the range exactly, so a copy that is stale or cannot be had costs only time.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/keys.h"
#include "client/call.h"
#include "client/request_dates.h"

namespace roamtree::cli {

// Gives a part for each route, in order.
class RouteParts {
 public:
  RouteParts(Client& client, KeyRange range) : client_(client), rest_(std::move(range)) {}

  // Empty at the end. Now and then it waits for a leaf of the top branch.
  std::optional<KeyRange> next();

 private:
  Client& client_;
  std::deque<KeyRange> parts_;
  // What lies beyond those.
  std::optional<KeyRange> rest_;
};

// Makes one call for each route of the range, many at once, and gives `take` each result that is
// kDone. At any other result it begins no more calls, and returns that once the rest have ended.
using PartCall = std::function<std::unique_ptr<client::Call>(KeyRange, Client::Callback done)>;
Result call_for_each_route(
    Client& client, const KeyRange& range, const PartCall& call,
    const Client::Callback& take = [](const Result& /*result*/) {});

// Some keys of one branch.
struct BranchPart {
  KeyRange keys;
  // The level of the node by which they can be divided further. Zero once they fit in one page
  // (client/part_calls.h), or nothing more can be learned.
  uint32_t level = 0;
};

// Fetches that node.
RequestDates::EngineCall fetch_node_for(const BranchPart& part);
// Divides the part by the result of that call.
std::vector<BranchPart> divide(const BranchPart& part, const Result& fetched);

}  // namespace roamtree::cli
