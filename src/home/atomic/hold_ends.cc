#include "home/atomic/hold_ends.h"

#include <algorithm>

#include "home/atomic/part_holds.h"
#include "walk/operation.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::home {
namespace {

// Calls are confirmed for this much longer than a write needs, which spares the next a round trip.
constexpr Duration kConfirmingTime = 100ms;

// Whether the write does and answers the same, whatever its key holds.
bool is_blind(const group::LoggedWrite& write) {
  return write.kind == pb::Write::PUT && !write.if_value && !write.if_present &&
         !write.return_previous;
}

// All ends up to this one have the same consequences for a write that is logged now.
bool is_near(uint64_t end_ms, const Leadership& group) {
  return tree::has_expired(end_ms, group.time_ms() + kLongestUnseenPause / 1ms);
}

// The first end after the group's time among these keys below a node, in which no hold ends before
// `earliest_ms`. It may be too early, since only the nodes at the edges of the keys are read,
// and the search stops at any end that is near.
uint64_t first_end_below(NodeId id, uint64_t earliest_ms, const KeyRange& keys,
                         const Leadership& group) {
  if (earliest_ms == tree::kNoExpiry) return earliest_ms;
  const tree::Node* node = group.nodes().get(id);
  if (node == nullptr) return earliest_ms;
  const size_t begin =
      node->is_leaf() ? node->lower_bound(keys.low) : node->floor(Position{keys.low}).value_or(0);
  const size_t end = node->count_below(keys.high);
  const uint64_t time_ms = group.time_ms();
  uint64_t first_ms = tree::kNoExpiry;
  for (size_t place = begin; place < end; place++) {
    // The edges come last, since they take a descent.
    const size_t index = place + 1 < end ? place + 1 : begin;
    uint64_t end_ms =
        node->is_leaf() ? node->expiry_at(index) : node->child_summary(index).earliest_expiry;
    if (node->is_leaf()) {
      if (tree::has_expired(end_ms, time_ms)) continue;
    } else if (index == begin || index + 1 == end) {
      end_ms = first_end_below(node->child_id(index), end_ms, keys, group);
    }
    if (is_near(end_ms, group)) return std::min(end_ms, time_ms);
    first_ms = tree::earlier_expiry(first_ms, end_ms);
  }
  return first_ms;
}

// The same for all the keys that a travelling write may yet visit in this group.
uint64_t first_end_ahead(const pb::Continuation& write, const Leadership& leadership) {
  const group::Group& group = leadership.group();
  uint64_t first_ms = tree::kNoExpiry;
  if (group.earliest_expiry_ms() == tree::kNoExpiry && !group.intents().has_pins()) return first_ms;
  const auto travel = walk::parse_travel(write.write().kind(), write.key(), write.write().value());
  const KeyRanges ahead = travel ? walk::keys_ahead(*travel) : KeyRanges();
  if (ahead.empty()) return first_ms;
  const KeyRange keys{ahead.front().low, ahead.back().high};
  for (const auto& [low, owned] : group.owned_branches().all()) {
    const tree::Branch& branch = owned.branch;
    if (!is_below(low, keys.high)) break;
    if (!is_below(keys.low, branch.range.high)) continue;
    first_ms = tree::earlier_expiry(
        first_ms, first_end_below(branch.root, branch.summary.earliest_expiry, keys, leadership));
    if (is_near(first_ms, leadership)) return first_ms;
  }
  // A pin's resolution may be ahead of the write in the log.
  group.intents().visit_pins(keys.low, keys.high, group::Access::kRead,
                             [&](const pb::Pin& pin, uint64_t /*arrival*/) {
                               first_ms = tree::earlier_expiry(first_ms, pin.expiry_ms());
                             });
  return first_ms;
}

}  // namespace

HoldEnds::Doubt HoldEnds::doubt_about(pb::Continuation& write, std::vector<PartView> parts) {
  if (const Doubt doubt = doubt_about_time(write); doubt != Doubt::kNone) return doubt;
  if (parts.empty() &&
      !leadership_.group().given_ends().may_be_out_of_order(leadership_.time_ms())) {
    return Doubt::kNone;
  }
  const std::optional<pb::HoldsMet> met = met_here(write, parts);
  if (!met) return Doubt::kPassing;
  parts.push_back({&*met, leadership_.present_ms()});
  return RT_REACHED_IF("atomic: holds were half ended", is_half_ended(parts)) ? Doubt::kRecurring
                                                                              : Doubt::kNone;
}

// Empty if a leaf is not in memory.
std::optional<pb::HoldsMet> HoldEnds::met_here(const pb::Continuation& write,
                                               std::span<const PartView> parts) const {
  const group::Group& group = leadership_.group();
  const uint64_t time_ms = leadership_.time_ms();
  std::optional<pb::HoldsMet> met = group.given_ends().met_by(walk::steps_of(write), time_ms);
  if (!met || write.write().kind() != pb::Write::CLAIM ||
      (parts.empty() && met->standing().empty())) {
    return met;
  }
  // A claim also finds the keys of its run absent.
  group::VisitPlan plan =
      group.plan_visit(group::LoggedWrite::of(write.key(), write.write()), time_ms);
  if (plan.verdict == group::Verdict::kNodeMissing) return std::nullopt;
  return group.given_ends().met_by(plan.inserts.append(walk::steps_of(write)), time_ms);
}

HoldEnds::Doubt HoldEnds::doubt_about_time(pb::Continuation& write) {
  const group::Group& group = leadership_.group();
  if (group.earliest_expiry_ms() == tree::kNoExpiry ||
      !tree::has_expired(group.earliest_expiry_ms(), expirer_.latest_ms())) {
    return Doubt::kNone;
  }
  const tree::Node* leaf = nullptr;
  const bool is_in_doubt = walk::any_key_of(write, [&](std::string_view key) {
    const group::OwnedBranch* owned = group.owned_branches().find_served(key);
    if (owned == nullptr) return false;
    leaf = tree::descend(leadership_.nodes(), owned->branch, {key});
    return expirer_.is_about_to_end(leaf, key);
  });
  if (!is_in_doubt) return Doubt::kNone;
  // Without most members' votes, the latest time is the end of time.
  if (leaf == nullptr || leadership_.clocks().earliest_ms() == 0) return Doubt::kPassing;
  if (write.began_by_ms() == 0) write.set_began_by_ms(expirer_.latest_ms());
  if (leadership_.time_ms() >= write.began_by_ms()) return Doubt::kRecurring;
  expirer_.ask_for_clocks();
  return Doubt::kPassing;
}

bool HoldEnds::awaits_time(const pb::Continuation& prepare, uint64_t as_of_ms) {
  const uint64_t end_ms = first_end_ms(prepare, leadership_, leadership_.time_ms());
  if (!tree::has_expired(end_ms, as_of_ms)) return false;
  expirer_.ask_for_clocks();
  return true;
}

uint64_t HoldEnds::first_end_under(const group::LoggedWrite& write, const LoggedWrites& others) {
  return is_blind(write) ? tree::kNoExpiry : others.first_end_on(write.key);
}

uint64_t HoldEnds::first_end_under(const pb::Continuation& write,
                                   const LoggedWrites& others) const {
  if (walk::traits_of(write.write().kind()).reach == walk::Reach::kOneKey) {
    return first_end_under(group::LoggedWrite::of(write.key(), write.write()), others);
  }
  uint64_t first_ms = tree::kNoExpiry;
  bool has_other_keys = walk::travels(write.write().kind());
  if (has_other_keys) {
    first_ms = tree::earlier_expiry(first_end_ahead(write, leadership_), others.earliest_end_ms());
  } else {
    walk::any_key_of(write, [&](std::string_view key) {
      first_ms = tree::earlier_expiry(first_ms, others.first_end_on(key));
      has_other_keys |= key != write.key();
      return has_other_keys && !others.has_holds();
    });
  }
  // The reads of a single key wait for the end of its hold anyway, once that is in the tree.
  if (!has_other_keys) return first_ms;
  return tree::earlier_expiry(first_ms, first_end_ms(write, leadership_, leadership_.time_ms()));
}

bool HoldEnds::may_be_overtaken(const pb::Continuation& write, uint64_t end_ms, Instant now) {
  if (end_ms == tree::kNoExpiry || walk::traits_of(write).reach == walk::Reach::kOneKey ||
      end_ms > expirer_.latest_ms() + kLongestUnseenPause / 1ms) {
    return false;
  }
  if (!confirms_until_) asked_time_ = leadership_.take_read_ticket();
  confirms_until_ = now + kConfirmingTime;
  return asked_time_.has_value();
}

void HoldEnds::note_logged(const LoggedWrites::Entry& write, uint64_t end_ms,
                           Instant parts_stand_until) {
  Instant at = parts_stand_until;
  if (end_ms != tree::kNoExpiry) {
    at = std::min(at, stands_until(end_ms, expirer_.latest_ms(), write.at));
  }
  if (at == kNever) return;
  // Reads that are waiting already do not wait for this write too, or they might wait for ever.
  at = std::max(at - kLongestUnseenPause, write.at);
  while (!ends_.empty() && ends_.back().at >= at) ends_.pop_back();
  ends_.push_back({write.index, at});
}

Instant HoldEnds::end_turn(Instant now) {
  if (!asked_time_ && confirms_until_ <= now) confirms_until_.reset();
  return has_been_told_time() ? now : kNever;
}

void HoldEnds::begin_turn() {
  if (has_been_told_time()) {
    asked_time_.reset();
    leadership_.reread_clocks();
  }
  while (!ends_.empty() && leadership_.has_applied(ends_.front().index)) ends_.pop_front();
}

}  // namespace roamtree::home
