#include "home/reader.h"

#include "base/bound.h"
#include "base/probes.h"
#include "group/top.h"
#include "home/atomic/pin_gate.h"
#include "tree/inspect.h"
#include "walk/continuation.h"
#include "walk/travel.h"

namespace roamtree::home {
namespace {

// A scan that has been through this many processes pauses, so that its replies' way back is short.
const Bound kLongestScanPath{"processes in a scan's path", 6, /*least=*/1};
// Entering another branch counts as this much of a scan's window. If that branch is on the same
// server the calls nest, and this bounds how deep.
constexpr uint32_t kBranchBytes = 4096;
// A long scan that misses a leaf asks for this many, which it will soon need.
const Bound kLeavesReadAhead{"leaves read ahead", 32, /*least=*/1};
constexpr uint64_t kShortScanRows = 256;
// A count is answered once it has read this many leaves, which takes about a millisecond.
const Bound kLeavesPerCount{"leaves in a count", 4096, /*least=*/1};

// The keys that a scan or a count passes over in this leaf, until its bound or its limit.
KeyRange keys_read_in(const tree::Node& leaf, const pb::Continuation& read) {
  const std::string& cursor = read.key();
  const std::string_view bound = read.has_count() ? read.count().bound() : read.scan().bound();
  const uint64_t limit = read.scan().limit();
  KeyRange keys = read.before() ? KeyRange{std::string(std::max(leaf.low(), bound)), cursor}
                                : KeyRange{cursor, std::string(lower_high(leaf.high(), bound))};
  const size_t begin = leaf.lower_bound(keys.low);
  const size_t end = leaf.count_below(keys.high);
  if (limit == 0 || end < begin || end - begin < limit) return keys;
  if (read.before()) {
    keys.low = leaf.key_at(end - limit);
  } else {
    keys.high = successor_of(leaf.key_at(begin + limit - 1));
  }
  return keys;
}

}  // namespace

bool Reader::look_up(pb::Continuation& continuation, const group::OwnedBranch& owned,
                     tree::Place place, Instant now) {
  const tree::Node* leaf = place.leaf != nullptr ? place.leaf : descend(continuation, owned);
  if (leaf == nullptr) return false;
  const std::string_view key = continuation.key();
  const std::optional<tree::Row> row =
      place.leaf != nullptr ? leaf->row_at(place.index, key) : leaf->find(key);
  if (row && waits_for_time(continuation, *leaf, row->expiry)) return false;
  if (const group::Intents& intents = leadership_.group().intents();
      intents.has_pins() &&
      awaits_intents(continuation, continuation.key(), successor_of(continuation.key()), intents)) {
    return false;
  }
  counters_.lookups++;
  pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
  walk::answer_lookup(row, reply);
  if (reply.expiry_ms() != tree::kNoExpiry) {
    leadership_.clocks().tell_rows_time(reply);
  }
  if (planted(Bug::kExpireByOwnClock) &&
      tree::has_expired(reply.expiry_ms(), to_unix_ms(clock_.wall()))) {
    reply.set_status(pb::Reply::NO);
    reply.clear_value();
    reply.clear_expiry_ms();
  }
  mirror_service_.note_read(continuation, owned, *leaf, reply, now);
  return true;
}

bool Reader::fetch(pb::Continuation& continuation, const group::OwnedBranch& owned) {
  const tree::Node* node =
      if_readable(continuation, descend(continuation, owned, continuation.fetch().level()));
  if (node == nullptr) return false;
  walk::give_copy(continuation.fetch(), *node, responder_.answer(leadership_, continuation, owned));
  if (leadership_.group().id() == kTopGroup) {
    counters_.top_visits++;
  } else {
    counters_.fetches++;
  }
  return true;
}

bool Reader::inspect(pb::Continuation& continuation, const group::OwnedBranch& owned) {
  const auto found = tree::inspect(leadership_.nodes(), owned.branch, continuation.key());
  if (!found) return false;
  pb::Inspection& inspection =
      *responder_.answer(leadership_, continuation, owned).mutable_inspection();
  inspection.set_next(found->next);
  inspection.set_rows(found->rows);
  inspection.set_leaves(found->leaves);
  inspection.set_leaf_bytes(found->leaf_bytes);
  inspection.set_problem(found->problem);
  return true;
}

bool Reader::tell_used_dates(pb::Continuation& continuation, const group::OwnedBranch& owned) {
  const group::GroupTime& time = leadership_.group().time();
  if (!time.notes_dates()) return false;
  pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
  time.save_used(*reply.mutable_used_dates());
  const group::RestoreFences& fences = leadership_.group().fences();
  *reply.mutable_used_dates()->mutable_restore_fences() = fences.within(owned.branch.range);
  if (const uint64_t fence = fences.feeders_fence(); fence != 0) {
    reply.mutable_used_dates()->add_fences(fence);
  }
  if (const pb::Restores& list = leadership_.group().unfinished_restores();
      !list.restores().empty()) {
    *reply.mutable_used_dates()->mutable_unfinished() = list;
  }
  reply.set_value(owned.branch.range.high);
  return true;
}

bool Reader::scan(pb::Continuation& continuation, const group::OwnedBranch& owned,
                  tree::Place place, Instant now) {
  const tree::Node* leaf =
      if_readable(continuation, place.leaf != nullptr ? place.leaf : descend(continuation, owned));
  if (leaf == nullptr) {
    read_ahead(continuation, owned);
    return false;
  }
  counters_.scans++;
  pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
  mirror_service_.note_read(continuation, owned, *leaf, reply, now);

  walk::ChunkWriter sweep(continuation, *reply.mutable_chunk());
  for (; leaf != nullptr; leaf = next_leaf(continuation, owned, *leaf)) {
    if (!sweep.cross(*leaf, leaf == place.leaf ? std::optional(place.index) : std::nullopt))
      return true;
    if (continuation.scan().sent_bytes() >= scan_window_bytes_) {
      RT_REACHED("bound: a scan's window");
      return true;
    }
  }
  if (owned.branch.range.contains(walk::position_of(continuation))) {
    reply.mutable_chunk()->set_continues(true);
    read_ahead(continuation, owned);
    return false;
  }
  if (kLongestScanPath.is_reached_by(continuation.path_size())) return true;
  reply.mutable_chunk()->set_continues(true);
  continuation.mutable_scan()->set_sent_bytes(continuation.scan().sent_bytes() + kBranchBytes);
  walk::return_to_top(continuation);
  // The next branch may be this home's too.
  provisional_.end();
  walker_.walk(continuation);
  return true;
}

// A count that has got anywhere is answered rather than wait, since it would lose that if it were
// refused.
bool Reader::count(pb::Continuation& continuation, const group::OwnedBranch& owned) {
  pb::Count& count = *continuation.mutable_count();
  const tree::Node* leaf = if_readable(continuation, descend(continuation, owned));
  bool is_due = false;
  for (; leaf != nullptr && !is_due; leaf = is_due ? leaf : next_leaf(continuation, owned, *leaf)) {
    count.set_rows(count.rows() + leaf->count_below(count.bound()) -
                   leaf->lower_bound(continuation.key()));
    count.set_leaves(count.leaves() + 1);
    continuation.mutable_key()->assign(lower_high(leaf->high(), count.bound()));
    is_due = continuation.key() == count.bound() || kLeavesPerCount.is_reached_by(count.leaves());
  }
  if (!is_due && owned.branch.range.contains(continuation.key())) {
    read_ahead(continuation, owned);
    if (count.leaves() == 0) return false;
  } else if (!is_due && walk::may_go_onward(continuation)) {
    RT_REACHED("count: a home sent it on");
    walk::go_onward(continuation);
    walker_.walk(continuation);
    return true;
  }
  counters_.scans++;
  counters_.counts++;
  pb::Reply& reply = responder_.answer(leadership_, continuation, owned);
  reply.set_counted(count.rows());
  reply.set_value(continuation.key());
  return true;
}

bool Reader::route(pb::Continuation& continuation, const group::OwnedBranch& top) {
  const tree::Node* leaf = descend(continuation, top);
  if (leaf == nullptr) return false;
  const routing::Owner owner = group::top::owner_at(*leaf, walk::position_of(continuation));
  // The continuation has already tried this route, and ran into a move. It waits for the new route,
  // which will be recorded in a moment.
  if (owner.epoch <= continuation.epoch()) return false;
  counters_.top_visits++;
  continuation.set_group(raw(owner.group));
  continuation.set_epoch(owner.epoch);
  walker_.walk(continuation);
  return true;
}

const tree::Node* Reader::descend(pb::Continuation& continuation, const group::OwnedBranch& owned,
                                  uint32_t level) {
  const Position at = walk::position_of(continuation);
  if (!continuation.has_trace()) {
    return tree::descend(leadership_.nodes(), owned.branch, at, level);
  }
  tree::Path path;
  const tree::Node* found = tree::descend(leadership_.nodes(), owned.branch, at, level, &path);
  if (found == nullptr) return nullptr;
  for (const tree::Node* node : path) {
    walk::trace(continuation, self_, pb::Step::HOME, node->level(),
                "this server leads the node's group");
  }
  return found;
}

// The scan's next leaf. Null at the branch's edge, or if that leaf cannot be read yet. Leaves have
// no links to the left, so a reverse scan descends again.
const tree::Node* Reader::next_leaf(pb::Continuation& continuation, const group::OwnedBranch& owned,
                                    const tree::Node& leaf) {
  const Position at = walk::position_of(continuation);
  if (!owned.branch.range.contains(at)) return nullptr;
  tree::NodeSource& nodes = leadership_.nodes();
  return if_readable(continuation,
                     at.before ? tree::descend(nodes, owned.branch, at) : nodes.get(leaf.right()));
}

const tree::Node* Reader::if_readable(pb::Continuation& continuation, const tree::Node* node) {
  if (node == nullptr || !node->is_leaf()) return node;
  const group::Intents& intents = leadership_.group().intents();
  KeyRange keys;
  if (intents.has_pins() && !continuation.has_fetch()) {
    keys = keys_read_in(*node, continuation);
    if (awaits_intents(continuation, keys.low, keys.high, intents)) return nullptr;
  }
  const uint32_t age_ms = continuation.age_ms();
  if (provisional_.has_begun()) {
    return provisional_.may_rest_on(node->summary().earliest_expiry, age_ms) ? node : nullptr;
  }
  const bool must_wait = continuation.has_fetch()
                             ? expirer_.delays_fetch(*node, age_ms)
                             : expirer_.delays_read(*node, keys.low, keys.high, age_ms);
  return must_wait ? nullptr : node;
}

bool Reader::waits_for_time(const pb::Continuation& lookup, const tree::Node& leaf,
                            uint64_t expiry_ms) {
  return provisional_.has_begun() ? !provisional_.may_rest_on(expiry_ms, lookup.age_ms())
                                  : expirer_.delays_lookup(leaf, lookup.key());
}

void Reader::read_ahead(const pb::Continuation& continuation, const group::OwnedBranch& owned) {
  const uint64_t limit = continuation.scan().limit();
  if (limit != 0 && limit <= kShortScanRows) return;
  const Position at = walk::position_of(continuation);
  const tree::Node* parent = tree::descend(leadership_.nodes(), owned.branch, at, 1);
  if (parent == nullptr || parent->is_leaf()) return;
  const size_t next = parent->child_index(at);
  const size_t first = at.before ? next - kLeavesReadAhead.clamp(next) : next;
  const size_t end = at.before ? next : next + kLeavesReadAhead.clamp(parent->count() - next);
  for (size_t index = first; index < end; index++) {
    leadership_.nodes().get(parent->child_id(index));
  }
}

}  // namespace roamtree::home
