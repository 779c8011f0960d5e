#include "walk/reading.h"

#include "base/probes.h"

namespace roamtree::walk {
namespace {

// What a leaf counts towards a scan's window even if it is empty, so that no sweep is endless.
constexpr uint32_t kLeafBytes = 32;

}  // namespace

void look_up(const tree::Node& leaf, std::string_view key, pb::Reply& reply) {
  if (const auto row = leaf.find(key)) {
    reply.mutable_value()->assign(row->value);
    reply.set_expiry_ms(row->expiry);
  } else {
    reply.set_status(pb::Reply::NO);
  }
}

void advise(const tree::Node& leaf, float writes_per_s, pb::Advice& advice) {
  advice.mutable_low()->assign(leaf.low());
  advice.mutable_high()->assign(leaf.high());
  advice.set_writes_per_s(writes_per_s);
}

Sweep::Sweep(pb::Continuation& continuation, pb::Chunk& chunk)
    : continuation_(continuation), chunk_(chunk), rows_(*chunk.mutable_rows()) {
  *(continuation.before() ? chunk.mutable_high() : chunk.mutable_low()) = continuation.key();
}

bool Sweep::cross(const tree::Node& leaf) {
  pb::Scan& scan = *continuation_.mutable_scan();
  const bool reverse = continuation_.before();
  const std::string_view cursor = continuation_.key();
  const std::string_view bound = scan.bound();
  const std::string_view edge =
      reverse ? std::max(leaf.low(), bound) : lower_high(leaf.high(), bound);

  const size_t rows_before = rows_.count();
  const size_t bytes_before = chunk_.rows().size();
  const size_t limit = scan.limit() == 0 ? tree::kAllRows : scan.limit();
  const bool is_new_sibling = leaf.right() != kNoNode && leaf.id() > leaf.right();
  if (planted(Bug::kSkipNewSiblingInScan) && rows_before > 0 && is_new_sibling) {
    // Takes nothing.
  } else if (reverse) {
    rows_.add_leaf(leaf, edge, cursor, tree::Direction::kBackwards, limit);
  } else {
    rows_.add_leaf(leaf, cursor, edge, tree::Direction::kForwards, limit);
  }
  const size_t taken = rows_.count() - rows_before;

  std::string& reached = *(reverse ? chunk_.mutable_low() : chunk_.mutable_high());
  if (taken == limit) {
    reached = rows_.last_key();
    if (!reverse) reached.push_back('\0');
    return false;
  }
  reached = edge;
  if (edge == bound) return false;
  continuation_.set_key(reached);
  if (scan.limit() != 0) scan.set_limit(scan.limit() - taken);
  scan.set_sent_bytes(scan.sent_bytes() + (chunk_.rows().size() - bytes_before) + kLeafBytes);
  return true;
}

}  // namespace roamtree::walk
