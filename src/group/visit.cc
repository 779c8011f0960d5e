#include "group/visit.h"

#include <set>

#include "base/bound.h"
#include "base/check.h"
#include "base/probes.h"
#include "group/run_search.h"
#include "roamtree/client.h"
#include "tree/rows.h"
#include "walk/spans.h"
#include "walk/travel.h"

namespace roamtree::group {
namespace {

using Found = RunFound::Verdict;

// Each of these takes a few milliseconds at most.
const Bound kLeavesPerSearch{"leaves in a visit of a claim or a take", 256, /*least=*/1};
const Bound kPagesPerErasure{"pages in a visit of a delete-range", 2048, /*least=*/1};
// Cutting and joining a branch costs about as much as reading this many pages.
constexpr size_t kPagesPerBranch = 16;
// No more is cleared ahead of its turn once the list of such parts is this long.
constexpr size_t kMostPlaceBytes = 16 << 10;
// What a packed row or a range takes besides its keys and value, and a result besides its rows.
constexpr size_t kFramingBytes = 16;

class ClaimSearch final : private SpanKeys {
 public:
  ClaimSearch(const pb::Travel& travel, const Visited& group) : travel_(travel), group_(group) {}

  VisitPlan plan() {
    VisitPlan plan = search_spans();
    for (walk::StepReader steps(plan.inserts); const auto step = steps.next();) {
      ended_neighbours_.erase(std::string(step->key));
    }
    for (const std::string& key : ended_neighbours_)
      plan.erased.push_back({key, successor_of(key)});
    return plan;
  }

  // Whether the present span has a run at its far end, in the branch of its place.
  bool ends_with_run() {
    const pb::Place& place = travel_.place();
    span_ = walk::span_at(travel_, place.span());
    if (span_ == nullptr || travel_.apart() || !begin_run(place.offset()) ||
        place.offset() + run_length() > walk::size_of(*span_)) {
      return false;
    }
    const tree::Branch* const first = branch_;
    return search(place.span(), walk::size_of(*span_) - run_length()).verdict == Found::kFree &&
           branch_ == first;
  }

 private:
  VisitPlan search_spans() {
    pb::Place place = travel_.place();
    place.clear_at_border();
    for (; walk::span_at(travel_, place.span()) != nullptr; place.set_span(place.span() + 1)) {
      if (walk::has_passed(place, place.span())) continue;
      const RunFound found = travel_.apart() ? gather(place) : search(place.span(), place.offset());
      place.set_offset(found.offset);
      switch (found.verdict) {
        case Found::kNone:
          continue;
        case Found::kFree:
          return claim(place);
        case Found::kAtBorder:
          RT_REACHED("claim: a run reached beyond its branch");
          place.set_at_border(true);
          return pass(place);
        case Found::kLeftToNextVisit:
          if (!look_ahead(place)) return {.verdict = Verdict::kNodeMissing};
          return pass(place);
        case Found::kPinned:
          RT_REACHED("claim: a run was pinned by an intent");
          return {.verdict = Verdict::kHeldUp};
        case Found::kMissing:
          return {.verdict = Verdict::kNodeMissing};
      }
    }
    return pass(place);
  }

  RunFound search(uint32_t span, uint32_t from) {
    span_ = walk::span_at(travel_, span);
    return find_run(*this, {walk::size_of(*span_), run_length(), travel_.leave_no_single()}, from);
  }

  uint32_t run_length() const { return travel_.apart() ? 1 : travel_.count(); }

  // Adds the absent keys of the place's span to those that have been found, until they are enough.
  RunFound gather(pb::Place& place) {
    for (uint32_t from = place.offset();;) {
      const RunFound found = search(place.span(), from);
      if (found.verdict != Found::kFree) return found;
      from = found.offset + 1;
      // Spans may overlap.
      if (!gathered_.insert(walk::key_of(*span_, found.offset)).second) continue;
      place.add_found_spans(place.span());
      place.add_found_offsets(found.offset);
      if (static_cast<uint32_t>(place.found_spans_size()) < travel_.count()) continue;
      return {gathered_.size() == travel_.count() ? Found::kFree : Found::kAtBorder, found.offset};
    }
  }

  // Notes the later spans that are full here, as far as the first that may not be. False if a node
  // is missing.
  bool look_ahead(pb::Place& place) {
    for (uint32_t span = place.span() + 1; walk::span_at(travel_, span) != nullptr; span++) {
      if (walk::has_passed(place, span)) continue;
      const Found verdict = search(span, 0).verdict;
      if (verdict == Found::kLeftToNextVisit) continue;
      if (verdict != Found::kNone) return verdict != Found::kMissing;
      RT_REACHED("claim: a full span was passed ahead of its turn");
      walk::note_passed(place, span);
    }
    return true;
  }

  VisitPlan claim(const pb::Place& place) const {
    VisitPlan plan{.ttl_ms = travel_.ttl_ms()};
    pb::Place& claimed = *plan.result.mutable_claimed();
    claimed.set_span(place.span());
    claimed.set_offset(place.offset());
    if (travel_.apart()) {
      *claimed.mutable_found_spans() = place.found_spans();
      *claimed.mutable_found_offsets() = place.found_offsets();
    }
    RT_CHECK(walk::append_inserts(travel_, claimed, plan.inserts));
    return plan;
  }

  static VisitPlan pass(const pb::Place& place) {
    VisitPlan plan;
    *plan.result.mutable_next() = place;
    plan.result.mutable_next()->set_visits(place.visits() + 1);
    return plan;
  }

  bool begin_run(uint32_t offset) override {
    if (kLeavesPerSearch.is_reached_by(leaves_ + ended_neighbours_.size())) return false;
    run_start_ = offset;
    walk::spell_key(*span_, offset, key_);
    if (branch_ != nullptr && branch_->range.contains(key_)) return true;
    const OwnedBranch* owned = group_.branches.find(Position{key_});
    branch_ = owned == nullptr || owned->sealed_for ? nullptr : &owned->branch;
    return branch_ != nullptr;
  }

  // Rivals fill a span without gaps, so in each new leaf this guesses where the keys are, and needs
  // no search. It must skip only what `probe` would find present in this same leaf.
  uint32_t skip_taken_runs(uint32_t start) override {
    if (std::exchange(leaves_skimmed_, leaves_) == leaves_ || !leaf_->covers(Position{key_}) ||
        leaf_->summary().has_expired_rows(group_.now_ms) ||
        group_.intents.blocks(key_, leaf_->high(), Access::kRead)) {
      return start;
    }
    const uint32_t count = run_length();
    const uint32_t size = walk::size_of(*span_);
    size_t last = leaf_->lower_bound(key_, index_ + 1) + count - 1;
    for (; last < leaf_->count() && start + count <= size; last += count, start += count) {
      walk::advance_key(*span_, start + count - 1, key_);
      if (!leaf_->key_is(last, key_)) break;
    }
    index_ = std::min(last, leaf_->count());
    if (start == run_start_) return start;
    RT_REACHED("claim: taken runs were skipped without a search");
    if (last < leaf_->count()) return start;
    return skip_gapless_leaves(start, start + count - 1 - (last - leaf_->count()));
  }

  // The run at `start` ends beyond this leaf, and the next leaf is guessed to begin at `offset`.
  // Replicas have different leaves at hand, so this must count leaves just as `probe` would.
  uint32_t skip_gapless_leaves(uint32_t start, uint32_t offset) {
    const uint32_t count = run_length();
    while (!kLeavesPerSearch.is_reached_by(leaves_ + 1 + ended_neighbours_.size())) {
      const tree::Node* next = group_.nodes.peek(leaf_->right());
      if (next == nullptr || next->count() < count || !branch_->range.contains(next->low()) ||
          next->summary().has_expired_rows(group_.now_ms) ||
          group_.intents.blocks(next->low(), next->high(), Access::kRead) ||
          !group_.gapless_leaves.is_filled_from(*next, *span_, offset)) {
        break;
      }
      offset += next->count();
      start += (offset - start) / count * count;
      leaf_ = next;
      leaves_skimmed_ = ++leaves_;
    }
    return start;
  }

  State probe(uint32_t offset) override {
    walk::spell_key(*span_, offset, key_);
    if (!branch_->range.contains(key_)) return State::kElsewhere;
    if (leaf_ == nullptr || !leaf_->covers(Position{key_})) {
      leaf_ = group_.nodes.peek(leaf_ == nullptr ? group_.leaf_hint : leaf_->right());
      if (leaf_ == nullptr || !leaf_->is_leaf() || !leaf_->covers(Position{key_})) {
        leaf_ = tree::descend(group_.nodes, *branch_, Position{key_});
      }
      if (leaf_ == nullptr) return State::kMissing;
      leaves_++;
    }
    index_ = leaf_->lower_bound(key_, index_);
    const std::optional<tree::Row> row = leaf_->row_at(index_, key_);
    const bool is_present = row && !RT_REACHED_IF("claim: a hold had ended",
                                                  tree::has_expired(row->expiry, group_.now_ms));
    if (group_.intents.has_pins() &&
        group_.intents.blocks(key_, is_present ? Access::kRead : Access::kWrite)) {
      return planted(Bug::kClaimPastIntents) ? State::kPresent : State::kPinned;
    }
    if (row && !is_present && (offset < run_start_ || offset >= run_start_ + run_length())) {
      RT_REACHED("claim: a hold beside a run had ended");
      ended_neighbours_.insert(key_);
    }
    return is_present ? State::kPresent : State::kAbsent;
  }

  const pb::Travel& travel_;
  const Visited& group_;
  const pb::Span* span_ = nullptr;
  // Where the run that is being tested begins.
  uint32_t run_start_ = 0;
  const tree::Branch* branch_ = nullptr;
  const tree::Node* leaf_ = nullptr;
  // A guess at the place of the next key to be probed.
  size_t index_ = SIZE_MAX;
  size_t leaves_ = 0;
  size_t leaves_skimmed_ = 0;
  std::string key_;
  // Whether a run would leave a single has been judged as if these were absent. So they are erased,
  // since a key that was seen gone must not return.
  std::set<std::string> ended_neighbours_;
  // For a claim of keys apart: those that this visit has found absent.
  std::set<std::string> gathered_;
};

// Shortens the range to end at its first pinned key. False if nothing is left.
bool stop_at_pin(KeyRange& range, const Intents& intents) {
  const std::optional<std::string_view> pinned = intents.first_pinned(range);
  if (!RT_REACHED_IF("travel: a range held a pinned key", pinned.has_value())) return true;
  if (*pinned == range.low) return false;
  range.high = *pinned;
  return true;
}

// Erases these ranges, and goes on with the keys that are then left.
VisitPlan clear(KeyRanges erased, const pb::Travel& travel) {
  VisitPlan plan{.erased = std::move(erased)};
  pb::Place& next = *plan.result.mutable_next();
  next.set_visits(travel.place().visits() + 1);
  KeyRanges left = difference_of(walk::keys_ahead(travel), plan.erased);
  // A part between two bounds that are longer than any key may have room for none.
  for (auto part = left.begin(); part != left.end() && next.key().empty(); ++part) {
    const std::string key = walk::first_key_from(part->low);
    if (is_below(key, part->high)) next.set_key(key);
  }
  if (next.key().empty()) return plan;
  for (const KeyRange& cleared : difference_of({{next.key(), travel.bound()}}, left)) {
    pb::Place::Range& part = *next.add_cleared();
    part.set_low(cleared.low);
    part.set_high(cleared.high);
  }
  return plan;
}

VisitPlan plan_erasure(const pb::Travel& travel, const Visited& group) {
  KeyRanges served;
  for (const auto& [low, owned] : group.branches.all()) {
    if (!owned.sealed_for) served.push_back(owned.branch.range);
  }
  KeyRanges erased;
  size_t pages = 0;
  size_t place_bytes = travel.place().ByteSizeLong();
  for (KeyRange& range : intersection_of(walk::keys_ahead(travel), served)) {
    if (!stop_at_pin(range, group.intents)) {
      if (erased.empty()) return {.verdict = Verdict::kHeldUp};
      continue;
    }
    const tree::Branch& branch = group.branches.find(Position{range.low})->branch;
    const std::optional<std::string> furthest = tree::key_pages_away(
        group.nodes, branch, Position{range.low}, kPagesPerErasure.value() - pages);
    if (!furthest) return {.verdict = Verdict::kNodeMissing};
    range.high = std::string(lower_high(range.high, *furthest));
    if (!erased.empty()) RT_REACHED("delete-range: a part was cleared ahead of its turn");
    pages += kPagesPerBranch + branch.summary.pages;
    place_bytes += kFramingBytes + range.low.size() + range.high.size();
    erased.push_back(std::move(range));
    if (kPagesPerErasure.is_reached_by(pages) || place_bytes >= kMostPlaceBytes) break;
  }
  return clear(std::move(erased), travel);
}

// The rows that a take has found so far.
class TakenRows {
 public:
  explicit TakenRows(size_t limit) : limit_(limit) {}

  // Adds the leaf's rows in the range that have not ended. False if there is no room for more.
  bool add(const tree::Node& leaf, const KeyRange& range, uint64_t now_ms) {
    const size_t end = leaf.count_below(range.high);
    for (size_t index = leaf.lower_bound(range.low); index < end; index++) {
      const tree::Node::Entry entry = leaf.entry_at(index);
      if (RT_REACHED_IF("take: a hold had ended", tree::has_expired(entry.expiry, now_ms)))
        continue;
      const std::string key = leaf.key_at(index);
      bytes_ += kFramingBytes + key.size() + entry.value.size();
      if (bytes_ > kMaxResultBytes) return false;
      writer_.add({key, entry.value, entry.expiry});
      if (writer_.count() == limit_) return false;
    }
    return true;
  }

  bool empty() const { return writer_.count() == 0; }
  // Erases these rows, and those before them from `low` on, which have all ended.
  VisitPlan plan(const std::string& low) {
    VisitPlan plan{.erased = {{low, successor_of(writer_.last_key())}}};
    plan.result.set_taken(std::move(packed_));
    return plan;
  }

 private:
  const size_t limit_;
  std::string packed_;
  tree::RowWriter writer_{packed_};
  size_t bytes_ = kFramingBytes;
};

// The ended holds that a take passes are erased, since a key that was seen gone must not return.
VisitPlan plan_take(const pb::Travel& travel, const Visited& group) {
  const tree::Branch& branch = group.branches.find(Position{travel.place().key()})->branch;
  KeyRange range{travel.place().key(), std::string(lower_high(travel.bound(), branch.range.high))};
  if (!stop_at_pin(range, group.intents)) return {.verdict = Verdict::kHeldUp};
  TakenRows rows(travel.count());
  std::string_view reached = range.low;
  size_t leaves = 0;
  do {
    const tree::Node* leaf = tree::descend(group.nodes, branch, Position{reached});
    if (leaf == nullptr) return {.verdict = Verdict::kNodeMissing};
    if (!rows.add(*leaf, range, group.now_ms)) break;
    reached = lower_high(leaf->high(), range.high);
  } while (reached != range.high && !kLeavesPerSearch.is_reached_by(++leaves));
  if (!rows.empty()) return rows.plan(range.low);
  const KeyRange passed{range.low, std::string(reached)};
  if (is_below(group.empty_until, reached)) return clear({passed}, travel);
  RT_REACHED("take: branches that scouts had found empty were skipped");
  VisitPlan plan = clear({{range.low, std::string(group.empty_until)}}, travel);
  plan.erased = {passed};
  return plan;
}

}  // namespace

VisitPlan plan_visit(pb::Write::Kind kind, const pb::Travel& travel, const Visited& group) {
  if (kind == pb::Write::CLAIM) return ClaimSearch(travel, group).plan();
  return kind == pb::Write::TAKE ? plan_take(travel, group) : plan_erasure(travel, group);
}

bool seems_to_stop_here(const pb::Travel& claim, const Visited& group) {
  return ClaimSearch(claim, group).ends_with_run() ||
         !ClaimSearch(claim, group).plan().result.has_next();
}

}  // namespace roamtree::group
