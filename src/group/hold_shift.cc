#include "group/hold_shift.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probes.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

// A step reads no more leaves than this, and may rewrite fewer (tree::Edit::put_some_sorted).
constexpr size_t kLeavesPerStep = 32;
// These two are for the entries of release 0.4.0.
// A time that a home logs lags its members' clocks by the delay of a packet. Holds go back by this
// much less than the time does, so that the lag cannot shorten them.
constexpr uint64_t kResetMarginMs = 500;
// An advance up to this is no gap. Less the margin, it hides no more than a step of a clock does.
constexpr uint64_t kLongestAdvanceMs = 1500;

// Gathers the next leaves that have holds, from the one that covers `from`. A node that is missing
// is gathered as null, so that a step asks for all its leaves at once.
void find_leaves(tree::NodeSource& nodes, NodeId id, std::string_view from,
                 std::vector<const tree::Node*>& leaves) {
  const tree::Node* node = nodes.get(id);
  if (node == nullptr || node->is_leaf()) return leaves.push_back(node);
  size_t index = node->covers(Position{from}) ? node->child_index(Position{from}) : 0;
  for (; index < node->count() && leaves.size() < kLeavesPerStep; index++) {
    if (node->child_summary(index).earliest_expiry == tree::kNoExpiry) continue;
    find_leaves(nodes, node->child_id(index), from, leaves);
  }
}

// Shifts some of a branch's holds. Returns the key from which the rest remain.
std::optional<std::string> shift_some(
    tree::Edit& edit, tree::Branch& branch, std::string_view from,
    absl::FunctionRef<std::pair<int64_t, tree::Origin>(uint64_t end_ms, tree::Origin)> shift_of,
    GivenEnds& given_ends) {
  std::vector<const tree::Node*> leaves;
  find_leaves(edit, branch.root, from, leaves);
  if (std::ranges::count(leaves, nullptr) != 0) return std::nullopt;
  std::string packed;
  tree::RowWriter writer(packed, tree::RowWriter::Origins::kKept);
  std::vector<EndSpans::Span> moved_ends;
  for (const tree::Node* leaf : leaves) {
    for (size_t index = leaf->lower_bound(from); index < leaf->count(); index++) {
      const tree::Node::Entry entry = leaf->entry_at(index);
      if (entry.expiry == tree::kNoExpiry) continue;
      const auto [by_ms, origin] = shift_of(entry.expiry, entry.origin);
      const uint64_t end_ms = shifted(entry.expiry, by_ms);
      writer.add({leaf->key_at(index), entry.value, end_ms, origin});
      // The notes of a hold that had moved before were shifted when the relabelling began.
      if (by_ms != 0 && entry.origin != tree::Origin::kMoved)
        moved_ends.push_back({end_ms, end_ms, by_ms, by_ms});
    }
  }
  const std::string gathered_to(leaves.size() < kLeavesPerStep ? branch.range.high
                                                               : leaves.back()->high());
  const std::optional<std::string> put_to = edit.put_some_sorted(branch, packed);
  if (!put_to) return std::nullopt;
  for (tree::RowReader rows(packed); const std::optional<tree::Row> row = rows.next();) {
    if (is_below(row->key, *put_to)) edit.note({tree::RowChange::Kind::kPut, *row});
  }
  given_ends.note_moved(std::move(moved_ends));
  return std::string(lower_high(gathered_to, *put_to));
}

void widen(pb::Doubt& doubt, uint64_t owed_ms, int64_t end_ms) {
  const bool is_first = doubt.owed_ms() == 0;
  doubt.set_first_end_ms(is_first ? end_ms : std::min(doubt.first_end_ms(), end_ms));
  doubt.set_last_end_ms(is_first ? end_ms : std::max(doubt.last_end_ms(), end_ms));
  doubt.set_owed_ms(std::max(doubt.owed_ms(), owed_ms));
}

// Moves the end of the hold that a pin would write, if any (intents.h).
void shift_hold(pb::Pin& pin, int64_t by_ms) {
  if (pin.expiry_ms() != tree::kNoExpiry) pin.set_expiry_ms(shifted(pin.expiry_ms(), by_ms));
  pin.set_origin(raw(shifted(origin_of(pin), by_ms)));
  if (pin.holds_from_ms() != 0) pin.set_holds_from_ms(shifted(pin.holds_from_ms(), by_ms));
}

// Makes the slice's notes of ends fit its rows, of which those that end by `until_ms` will be
// moved.
void shift_notes(pb::Slice& slice, int64_t by_ms, uint64_t until_ms) {
  EndShifts moved(GivenEnds::kMostSpans);
  LoadedEnds loaded;
  moved.add(EndSpans::parse(slice.moved_ends()));
  loaded.add(slice.loaded_ends());
  std::vector<EndSpans::Span> moved_ends;
  std::vector<EndSpans::Span> loaded_ends;
  for (tree::RowReader rows(slice.rows()); const std::optional<tree::Row> row = rows.next();) {
    const uint64_t end_ms = row->expiry;
    const int64_t shift_ms = tree::has_expired(end_ms, until_ms) ? by_ms : 0;
    if (end_ms == tree::kNoExpiry) continue;
    for (const EndSpans::Span& span : moved.readings_of(end_ms, end_ms, row->origin)) {
      // A hold that is not known to have moved has that reading anyway.
      const bool is_implied =
          shift_ms == 0 && span.is_unmoved() && row->origin != tree::Origin::kMoved;
      if (!is_implied) moved_ends.push_back(span.moved_by(shift_ms));
    }
    for (const EndSpans::Span& span : loaded.readings_of(end_ms, row->origin)) {
      loaded_ends.push_back(span.moved_by(shift_ms));
    }
  }
  const auto save = [](auto notes, const std::vector<EndSpans::Span>& ends,
                       EndSpans::Saved& saved) {
    notes.add(ends);
    notes.save(saved);
  };
  save(EndShifts(GivenEnds::kMostSpans), moved_ends, *slice.mutable_moved_ends());
  save(LoadedEnds(), loaded_ends, *slice.mutable_loaded_ends());
}

}  // namespace

void HoldShift::save(pb::SavedGroup& saved) const {
  saved.set_shift_ms(by_ms_);
  saved.set_withheld_shift_ms(withheld_ms_);
  saved.set_shift_from_key(from_key_);
  saved.set_total_shift_ms(total_ms());
  saved.set_shifted_ahead_ms(ahead_ms_);
  saved.set_shifted_since_gap_ms(since_gap_ms_);
  saved.set_gaps_since_shift_ms(gaps_ms_);
  saved.set_shifted_at_ms(shifted_at_ms_);
  saved.set_loaded_until_ms(loaded_until_ms_);
  loaded_.save(*saved.mutable_loaded_ends());
  if (doubt_.owed_ms() != 0) *saved.mutable_doubt() = doubt_;
}

void HoldShift::restore(const pb::SavedGroup& saved) {
  by_ms_ = saved.shift_ms();
  withheld_ms_ = saved.withheld_shift_ms();
  from_key_ = saved.shift_from_key();
  finished_ms_ = saved.total_shift_ms() - by_ms_;
  ahead_ms_ = saved.shifted_ahead_ms();
  since_gap_ms_ = saved.shifted_since_gap_ms();
  gaps_ms_ = saved.gaps_since_shift_ms();
  shifted_at_ms_ = saved.shifted_at_ms();
  loaded_until_ms_ = saved.loaded_until_ms();
  loaded_.add(saved.loaded_ends());
  doubt_ = saved.doubt();
}

void HoldShift::begin_ahead(uint64_t from_ms, uint64_t to_ms) {
  RT_REACHED("time: a group's time leapt");
  by_ms_ = static_cast<int64_t>(std::min(to_ms - from_ms, kLatestExpiryMs));
  ahead_ms_ = std::min(ahead_ms_ + by_ms_, kLatestExpiryMs);
  since_gap_ms_ = std::min(since_gap_ms_ + by_ms_, kLatestExpiryMs);
  shifted_at_ms_ = to_ms;
  if (loaded_until_ms_ != 0) loaded_until_ms_ = shifted(loaded_until_ms_, by_ms_);
}

void HoldShift::begin_back(uint64_t from_ms, uint64_t to_ms, FeatureLevel level) {
  loaded_.drop_before(from_ms + 1);
  if (loaded_until_ms_ <= from_ms) loaded_until_ms_ = 0;
  const uint64_t back_ms = std::min(from_ms - to_ms, loaded_until_ms_ != 0 ? ahead_ms_ : from_ms);
  withheld_ms_ = level >= kHoldOrigins ? from_ms - to_ms - back_ms : 0;
  by_ms_ = -static_cast<int64_t>(back_ms + withheld_ms_);
  ahead_ms_ -= std::min(ahead_ms_, back_ms);
  shifted_at_ms_ = to_ms;
  if (loaded_until_ms_ != 0)
    loaded_until_ms_ = shifted(loaded_until_ms_, -static_cast<int64_t>(back_ms));
}

std::pair<int64_t, tree::Origin> HoldShift::shift_of(uint64_t end_ms, tree::Origin origin) const {
  if (origin == tree::Origin::kGiven || origin == tree::Origin::kMoved) {
    return {by_ms_, shifted(origin, by_ms_)};
  }
  const std::optional<int64_t> distance_ms = loaded_.least_distance_ms(end_ms, origin);
  const int64_t by_ms = shift_of_loaded(distance_ms);
  const bool is_ahead = distance_ms && by_ms > 0 && *distance_ms + by_ms > 0;
  return {by_ms, is_ahead ? tree::Origin::kLoadedAndMoved : shifted(origin, by_ms)};
}

int64_t HoldShift::shift_of_loaded(std::optional<int64_t> distance_ms) const {
  const int64_t by_ms = by_ms_ + static_cast<int64_t>(withheld_ms_);
  return distance_ms ? std::max(by_ms, -std::max<int64_t>(*distance_ms, 0)) : by_ms;
}

void HoldShift::shift(pb::Pin& pin) const {
  if (pin.holds_from_ms() != 0) return shift_hold(pin, by_ms_);
  const auto [by_ms, origin] = shift_of(pin.expiry_ms(), origin_of(pin));
  shift_hold(pin, by_ms);
  pin.set_origin(raw(origin));
}

void HoldShift::finish() {
  std::vector<EndSpans::Span> spans = loaded_.all();
  for (EndSpans::Span& span : spans) span = span.moved_by(shift_of_loaded(span.least_ms));
  loaded_ = {};
  loaded_.add(spans);
  finished_ms_ += std::exchange(by_ms_, 0);
  withheld_ms_ = 0;
}

void HoldShift::note_load(std::string_view rows, std::string_view end, uint64_t now_ms) {
  std::vector<EndSpans::Span> ends;
  for (tree::RowReader reader(rows); const std::optional<tree::Row> row = reader.next();) {
    if (row->expiry > now_ms && is_below(row->key, end)) ends.push_back({row->expiry, row->expiry});
  }
  loaded_.drop_before(now_ms + 1);
  loaded_.add(ends);
}

void HoldShift::note_old_load(uint64_t until_ms) {
  forget_leaps();
  loaded_until_ms_ = std::max(loaded_until_ms_, until_ms);
}

void HoldShift::note_advance(uint64_t by_ms, bool had_holds) {
  if (!had_holds) {
    since_gap_ms_ = ahead_ms_;
    gaps_ms_ = 0;
  } else if (can_go_back() && by_ms > kLongestAdvanceMs) {
    since_gap_ms_ = 0;
    gaps_ms_ += by_ms;
  }
}

void HoldShift::export_to(pb::Slice& slice) const {
  slice.set_shifted_ahead_ms(ahead_ms_);
  slice.set_shifted_since_gap_ms(since_gap_ms_);
  slice.set_gaps_since_shift_ms(gaps_ms_);
  slice.set_loaded_until_ms(loaded_until_ms_);
  loaded_.save_for(slice.rows(), *slice.mutable_loaded_ends());
}

uint64_t HoldShift::owed_ms(uint64_t now_ms) const {
  return std::cmp_less(now_ms, doubt_.last_end_ms() + total_ms()) ? doubt_.owed_ms() : 0;
}

uint64_t HoldShift::due_ms(uint64_t time_ms) const {
  if (std::cmp_less(time_ms, doubt_.first_end_ms() + total_ms())) return 0;
  return owed_ms(time_ms - doubt_.owed_ms());
}

void HoldShift::import_from(const pb::Slice& slice, uint64_t now_ms) {
  if (owed_ms(now_ms) == 0) doubt_.Clear();
  if (slice.has_doubt()) {
    for (const int64_t end_ms : {slice.doubt().first_end_ms(), slice.doubt().last_end_ms()}) {
      widen(doubt_, slice.doubt().owed_ms(),
            std::clamp<int64_t>(end_ms, 0, kLatestExpiryMs) - total_ms());
    }
  }
  ahead_ms_ = std::min(ahead_ms_, slice.shifted_ahead_ms());
  loaded_until_ms_ = std::max(loaded_until_ms_, slice.loaded_until_ms());
  loaded_.drop_before(now_ms + 1);
  loaded_.add(slice.loaded_ends());
  since_gap_ms_ = std::min({since_gap_ms_, slice.shifted_since_gap_ms(), ahead_ms_});
  gaps_ms_ = can_go_back() ? std::max(gaps_ms_, slice.gaps_since_shift_ms()) : 0;
}

void HoldShift::begin_old_reset(uint64_t from_ms, uint64_t to_ms) {
  const uint64_t back_ms = from_ms - std::min(from_ms, to_ms + kResetMarginMs);
  // A reset that is far smaller than the leaps, and stops short of them, mends some later error.
  const bool undoes_leaps = to_ms < shifted_at_ms_ || back_ms >= ahead_ms_ / 2;
  const uint64_t beyond_gaps_ms = back_ms - std::min(back_ms, gaps_ms_);
  const uint64_t undone_ms =
      std::max(std::min(back_ms, since_gap_ms_), std::min(beyond_gaps_ms, ahead_ms_));
  forget_leaps();
  by_ms_ = undoes_leaps ? -static_cast<int64_t>(undone_ms) : 0;
  shifted_at_ms_ = is_under_way() ? to_ms : std::min(shifted_at_ms_, to_ms);
}

bool HoldShift::take_step(tree::Edit& edit, OwnedBranches& branches, GivenEnds& given_ends) {
  if (!is_under_way()) return true;
  const auto next = std::ranges::find_if(branches.all(), [&](const auto& entry) {
    const tree::Branch& branch = entry.second.branch;
    return is_below(from_key_, branch.range.high) &&
           branch.summary.earliest_expiry != tree::kNoExpiry;
  });
  std::optional<std::string> rest = "";
  if (next != branches.all().end()) {
    tree::Branch branch = next->second.branch;
    const auto by_ms = [this](uint64_t end_ms, tree::Origin origin) {
      return shift_of(end_ms, origin);
    };
    rest = shift_some(edit, branch, from_key_, by_ms, given_ends);
    if (!rest) return false;
    branches.find(Position{next->first})->branch = std::move(branch);
  }
  from_key_ = std::move(*rest);
  if (from_key_.empty()) finish();
  return true;
}

void shift_holds(pb::Slice& slice, int64_t by_ms, uint64_t owed_after_ms) {
  slice.clear_doubt();
  if (by_ms == 0) return;
  shift_notes(slice, by_ms, owed_after_ms);
  std::string packed;
  tree::RowWriter writer(packed, tree::RowWriter::Origins::kKept);
  for (tree::RowReader rows(slice.rows()); std::optional<tree::Row> row = rows.next();) {
    if (row->expiry != tree::kNoExpiry && row->expiry > owed_after_ms) {
      widen(*slice.mutable_doubt(), by_ms, static_cast<int64_t>(row->expiry));
    } else if (row->expiry != tree::kNoExpiry) {
      row->expiry = shifted(row->expiry, by_ms);
      row->origin = shifted(row->origin, by_ms);
      slice.set_retimed_until_ms(std::max(slice.retimed_until_ms(), row->expiry));
    }
    writer.add(*row);
  }
  slice.set_rows(std::move(packed));
  if (slice.has_intents()) {
    for (pb::Pin& pin : *slice.mutable_intents()->mutable_pins()) {
      // Any other would write the end that its row has, which is owed the time.
      if (pin.holds_from_ms() != 0 || pin.expiry_ms() <= owed_after_ms) shift_hold(pin, by_ms);
    }
  }
  // Unsigned, since a peer gave the sum.
  slice.set_total_shift_ms(
      static_cast<int64_t>(static_cast<uint64_t>(slice.total_shift_ms()) + by_ms));
  if (slice.loaded_until_ms() != 0) {
    slice.set_loaded_until_ms(shifted(slice.loaded_until_ms(), by_ms));
  }
}

}  // namespace roamtree::group
