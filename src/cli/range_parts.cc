#include "cli/range_parts.h"

#include <algorithm>

#include "cli/call_window.h"
#include "client/engine.h"
#include "client/part_calls.h"
#include "tree/node.h"
#include "walk/continuation.h"

namespace roamtree::cli {
namespace {

// A job does without a node rather than wait for a group that is down.
constexpr Duration kLongestWaitForNode = 2s;
// A little less than a home sends at once.
constexpr uint64_t kPagesPerPart = 60;

RequestDates::EngineCall fetch_node(bool is_top, uint32_t level, std::string key) {
  return [is_top, level, key = std::move(key)](client::Engine& engine, Client::Callback done) {
    engine.start(client::node_call(is_top, level, key, std::move(done)),
                 std::min<Duration>(engine.settings().options.timeout, kLongestWaitForNode));
  };
}

// Null unless the call has brought a node that has the key.
tree::NodeRef node_in(const Result& fetched, const std::string& key) {
  tree::NodeRef node = tree::Node::parse(fetched.value.value_or(""));
  return node && node->covers(Position{key}) ? node : tree::NodeRef();
}

// Takes the keys below `cut` out of `rest`, which holds some of those. It may then be empty.
KeyRange take_below(std::string_view cut, std::optional<KeyRange>& rest) {
  KeyRange taken{rest->low, std::string(lower_high(cut, rest->high))};
  rest->low = taken.high;
  if (rest->low == rest->high) rest.reset();
  return taken;
}

std::string end_of_entry(const tree::Node& node, size_t index) {
  return index + 1 < node.count() ? node.key_at(index + 1) : std::string(node.high());
}

}  // namespace

std::optional<KeyRange> RouteParts::next() {
  if (parts_.empty() && rest_) {
    const Result fetched =
        RequestDates::on_engine(client_, fetch_node(/*is_top=*/true, 0, rest_->low));
    const tree::NodeRef leaf = node_in(fetched, rest_->low);
    const auto first = leaf ? leaf->floor(Position{rest_->low}) : std::nullopt;
    if (!first) return std::exchange(rest_, std::nullopt);
    for (size_t route = *first; route < leaf->count() && rest_; route++) {
      parts_.push_back(take_below(end_of_entry(*leaf, route), rest_));
    }
  }
  if (parts_.empty()) return std::nullopt;
  KeyRange part = std::move(parts_.front());
  parts_.pop_front();
  return part;
}

Result call_for_each_route(Client& client, const KeyRange& range, const PartCall& call,
                           const Client::Callback& take) {
  Result failure;
  CallWindow window(client);
  RouteParts routes(client, range);
  for (std::optional<KeyRange> part; failure.ok() && (part = routes.next());) {
    window.start([call, keys = *part](client::Engine& engine,
                                      auto done) { engine.start(call(keys, std::move(done)), {}); },
                 [&](Result result) {
                   if (result.ok()) return take(std::move(result));
                   if (failure.ok()) failure = std::move(result);
                 });
    while (!window.has_room()) window.await_any();
  }
  while (!window.is_idle()) window.await_any();
  return failure;
}

RequestDates::EngineCall fetch_node_for(const BranchPart& part) {
  return fetch_node(/*is_top=*/false, part.level, part.keys.low);
}

std::vector<BranchPart> divide(const BranchPart& part, const Result& fetched) {
  const tree::NodeRef node = node_in(fetched, part.keys.low);
  if (!node || node->level() > part.level) return {{part.keys}};
  std::vector<BranchPart> parts;
  std::optional<KeyRange> rest = part.keys;
  if (node->is_leaf()) {
    parts.push_back({take_below(node->high(), rest)});
  } else {
    for (size_t child = node->child_index(Position{rest->low}); child < node->count() && rest;) {
      uint64_t pages = node->child_summary(child).pages;
      while (++child < node->count() && pages + node->child_summary(child).pages <= kPagesPerPart) {
        pages += node->child_summary(child).pages;
      }
      parts.push_back({take_below(end_of_entry(*node, child - 1), rest),
                       pages > kPagesPerPart ? node->level() - 1 : 0});
    }
  }
  // The branch has been cut, or the node split, since the part was made.
  if (rest) parts.push_back({std::move(*rest), part.level});
  return parts;
}

}  // namespace roamtree::cli
