#include "home/stream/stream_service.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/atomic/pin_gate.h"
#include "home/stream/stream_reading.h"
#include "tree/rows.h"

namespace roamtree::home {
namespace {

// A token is promised to be good for this long.
constexpr Duration kTokenLife = 60s;
// A change of leader puts the next review off by its election, and by at most this.
constexpr Duration kLongestUnloggedWait = 1s;
// A subscription lasts for between one and two of these after it was last read.
const Bound kReviewIntervalMs{"milliseconds between reviews of subscriptions", 75'000,
                              /*least=*/1000};
// What a range or a leaf counts towards a window, besides its bytes.
constexpr size_t kFramingBytes = 32;

}  // namespace

bool StreamService::has_cursor(const pb::Continuation& continuation) {
  return change_request_of(continuation).has_cursor();
}

bool StreamService::needs_confirmation(const pb::Continuation& continuation) const {
  return !find_cursor(change_request_of(continuation), leadership_.group());
}

void StreamService::renew(const KeyRange& range) {
  if (stream_.is_renewed(range)) return;
  group::add_subscription(wanted_, {range}, leadership_.group().level());
}

bool StreamService::begin(pb::Continuation& continuation, const group::OwnedBranch& owned) {
  const group::Group& group = leadership_.group();
  const pb::ChangeRequest request = change_request_of(continuation);
  const KeyRange range{continuation.key(), request.bound()};
  renew(range);
  if (!stream_.is_subscribed(range)) return false;

  pb::ChangeBatch batch;
  const KeyRanges keys = request.with_rows() ? pack_rows(range, owned.branch, continuation.age_ms(),
                                                         *batch.mutable_rows())
                                             : served_keys(range);
  if (keys.empty()) return false;
  if (request.with_rows() && group.intents().has_pins() &&
      awaits_intents(continuation, range.low, keys.back().high, group.intents())) {
    return false;
  }
  *batch.mutable_ranges() = routing::to_routes(keys);
  batch.set_group(raw(group.id()));
  batch.set_last_mark(group.marks().last());
  set_cursor(stream_, stream_.log().end(), batch);
  describe_end({range.low, keys.back().high}, batch);
  serialize(batch, *responder_.answer(leadership_, continuation, owned).mutable_value());
  return true;
}

KeyRanges StreamService::pack_rows(const KeyRange& range, const tree::Branch& branch,
                                   uint32_t age_ms, std::string& packed) const {
  tree::NodeSource& nodes = leadership_.nodes();
  const std::string_view high = lower_high(range.high, branch.range.high);
  tree::RowWriter writer(packed);
  std::string_view reached = range.low;
  size_t leaves = 0;
  for (const tree::Node* leaf = tree::descend(nodes, branch, {range.low}); leaf != nullptr;
       leaf = nodes.get(leaf->right())) {
    if (expirer_.delays_read(*leaf, reached, high, age_ms)) break;
    writer.add_leaf(*leaf, reached, high, tree::Direction::kForwards);
    reached = lower_high(leaf->high(), high);
    if (reached == high || packed.size() + ++leaves * kFramingBytes >= window_bytes_) {
      return {{range.low, std::string(reached)}};
    }
  }
  // If a leaf is missing, those after it probably are too.
  if (const std::optional<std::string> ahead =
          tree::key_pages_away(nodes, branch, {reached}, window_bytes_ / tree::kPageBytes)) {
    tree::for_each_leaf(nodes, branch.root,
                        {std::string(reached), std::string(lower_high(*ahead, high))},
                        [](const tree::Node& /*leaf*/) {});
  }
  if (leaves == 0) return {};
  return {{range.low, std::string(reached)}};
}

KeyRanges StreamService::served_keys(const KeyRange& range) const {
  const group::OwnedBranches::Map& branches = leadership_.group().owned_branches().all();
  KeyRanges served;
  size_t bytes = 0;
  for (auto each = std::prev(branches.upper_bound(range.low));
       each != branches.end() && is_below(each->first, range.high) && bytes < window_bytes_;
       ++each) {
    const KeyRange& keys = each->second.branch.range;
    if (!each->second.sealed_for) append(served, keys);
    bytes += kFramingBytes + keys.low.size() + keys.high.size();
  }
  return intersection_of(served, {range});
}

void StreamService::read(const pb::Continuation& continuation) {
  Counters& counters = responder_.counters();
  const pb::ChangeRequest request = change_request_of(continuation);
  const std::optional<group::Cursor> from = find_cursor(request, leadership_.group());
  pb::Reply& reply = responder_.answer(leadership_, continuation);
  state_era(leadership_.group(), continuation, reply);
  if (!from) {
    counters.stream_cursors_lost++;
    const bool is_promised = is_new_ && request.cursor().offset() < stream_.missed_until();
    return deny_cursor(is_promised ? stream_.missed_until() : 0, reply);
  }
  const KeyRange range{continuation.key(), request.bound()};
  renew(range);
  pb::ChangeBatch batch;
  if (read_stream(stream_, *from, range, request, {window_bytes_, counters}, batch)) {
    describe_end(range, batch);
  }
  serialize(batch, *reply.mutable_value());
}

// A sealed key may be changing in another group already, and a pinned one may yet get a change that
// was decided at any time since it was pinned.
void StreamService::describe_end(const KeyRange& range, pb::ChangeBatch& batch) const {
  const group::Group& group = leadership_.group();
  batch.set_is_at_end(true);
  batch.set_is_settled(true);
  batch.set_complete_mark(group.marks().last());
  const auto hold_at = [&](uint64_t mark) {
    batch.set_is_settled(false);
    batch.set_complete_mark(std::min(batch.complete_mark(), mark));
  };
  group.intents().visit_pins(range.low, range.high, group::Access::kRead,
                             [&](const pb::Pin& pin, uint64_t) {
                               if (!planted(Bug::kCompleteMarksPastPins)) hold_at(pin.last_mark());
                             });
  for (const auto& [target, partner] : group.owned_branches().partners()) {
    if (!partner.sealed || !partner.sealed->overlaps(range)) continue;
    hold_at(0);
    // The stream will say so too, but only once group 0 has recorded the route.
    const pb::MoveOutcome* adoption = mover_.adoption_by(target);
    if (adoption == nullptr) continue;
    RT_REACHED("stream: a reader was told of a move before its end");
    add_change({.kind = walk::Change::Kind::kMovedAway,
                .row = {.key = partner.sealed->low},
                .high = partner.sealed->high,
                .target = target,
                .move = group::name_for_readers(*adoption)},
               range, batch);
  }
}

Instant StreamService::turn(Instant now) {
  first_turn_at_ = std::min(first_turn_at_, now);
  is_new_ = now - first_turn_at_ < kTokenLife;
  if (wanted_.empty() && !stream_.has_subscriptions()) return waiting_since_ = kNever;
  if (leadership_.group().level() < kOldestFeatureLevel || !leadership_.has_applied(logged_at_) ||
      !leadership_.has_applied_earlier_terms()) {
    return kNever;
  }
  waiting_since_ = std::min(waiting_since_, now);
  const std::chrono::milliseconds interval(kReviewIntervalMs.value());
  const Duration left = interval - std::chrono::milliseconds(stream_.waited_for_review_ms());
  const Instant due_at = waiting_since_ + std::min(left, kLongestUnloggedWait);
  std::erase_if(wanted_, [this](const KeyRange& range) { return stream_.is_renewed(range); });
  if (wanted_.empty() && now < due_at) return due_at;

  const Duration waited = now - waiting_since_;
  pb::Command command;
  *command.mutable_subscribe()->mutable_ranges() = routing::to_routes(wanted_);
  if (waited >= left) {
    kReviewIntervalMs.note_use(interval.count());
    command.mutable_subscribe()->set_is_review(true);
  } else {
    command.mutable_subscribe()->set_waited_ms(waited / 1ms);
  }
  const std::optional<replica::LogIndex> index = leadership_.propose(command);
  if (!index) return kNever;
  logged_at_ = *index;
  wanted_.clear();
  waiting_since_ = now;
  return now + kLongestUnloggedWait;
}

}  // namespace roamtree::home
