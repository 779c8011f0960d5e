#include "group/given_ends.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/bound.h"
#include "group/fingerprint.h"
#include "tree/rows.h"
#include "walk/steps.h"

namespace roamtree::group {
namespace {

const Bound kMostEndedKeys{"keys whose holds have just ended", 7000, /*least=*/1};

void describe(const EndSpans::Span& reading, pb::HoldEnd& end) {
  end.set_end_ms(reading.last_ms);
  end.set_length_ms(reading.last_ms - reading.first_ms);
  end.set_earliest_given_ms(static_cast<int64_t>(reading.last_ms - reading.most_ms));
  end.set_latest_given_ms(static_cast<int64_t>(reading.last_ms - reading.least_ms));
}

}  // namespace

void GivenEnds::Ended::cover(uint64_t end_ms, tree::Origin its_origin) {
  if (last_ms == 0) *this = {end_ms, end_ms, its_origin};
  first_ms = std::min(first_ms, end_ms);
  last_ms = std::max(last_ms, end_ms);
  if (origin != its_origin) origin = tree::Origin::kUnknown;
}

uint64_t GivenEnds::first_recent_ms() const {
  return time_.now_ms() - std::min<uint64_t>(time_.now_ms(), kMostApartMs);
}

void GivenEnds::restore(const pb::SavedGroup& saved) {
  moved_.add(EndSpans::parse(saved.moved_ends()));
  std::vector<EndSpans::Span> readings;
  recall({first_recent_ms(), time_.now_ms()}, readings);
  ended_on_any_key_.add(readings);
}

void GivenEnds::export_to(pb::Slice& slice) const {
  std::vector<EndSpans::Span> readings;
  if (!moved_.within(0).empty()) {
    for (tree::RowReader rows(slice.rows()); const std::optional<tree::Row> row = rows.next();) {
      if (row->origin == tree::Origin::kGiven) continue;
      std::ranges::copy(moved_.within(row->expiry, row->expiry), std::back_inserter(readings));
    }
  }
  EndShifts of_rows(kMostSpans);
  of_rows.add(readings);
  of_rows.save(*slice.mutable_moved_ends());

  readings = recall_on_any_key();
  for (const Generation& generation : ended_) {
    for (const auto& [hash, ended] : generation.by_key) recall(ended, readings);
  }
  EndShifts ended(kMostEndedSpans);
  ended.add(readings);
  ended.save(*slice.mutable_ended());
}

void GivenEnds::import_from(const pb::Slice& slice) {
  note_moved(EndSpans::parse(slice.moved_ends()));
  EndShifts ended(kMostEndedSpans);
  ended.add(EndSpans::parse(slice.ended()));
  std::vector<EndSpans::Span> readings = ended.within(0);
  // The source's time may be ahead.
  for (EndSpans::Span& span : readings) {
    span = span.moved_by(std::min<int64_t>(0, static_cast<int64_t>(time_.now_ms() - span.last_ms)));
  }
  ended_on_any_key_.drop_before(first_recent_ms());
  ended_on_any_key_.add(readings);
}

void GivenEnds::note_moved(const std::vector<EndSpans::Span>& ends) {
  if (level_ < kGivenEnds || ends.empty()) return;
  moved_.drop_before(first_recent_ms());
  moved_.add(ends);
}

void GivenEnds::begin_relabelling(int64_t by_ms) {
  moved_.move_by(by_ms);
  ended_on_any_key_.move_by(by_ms);
  // This is for the holds that have just ended.
  note_moved({{first_recent_ms(), time_.now_ms(), by_ms, by_ms}});
  const auto shift = [by_ms](Ended& ended) {
    if (ended.last_ms == 0) return;
    ended = {shifted(ended.first_ms, by_ms), shifted(ended.last_ms, by_ms), tree::Origin::kMoved};
  };
  for (Generation& generation : ended_) {
    for (auto& [hash, ended] : generation.by_key) shift(ended);
    shift(generation.on_any_key);
    if (generation.last_ms != 0) generation.last_ms = shifted(generation.last_ms, by_ms);
  }
}

void GivenEnds::note_expiry(const tree::Node& leaf, size_t index) {
  const tree::Node::Entry row = leaf.entry_at(index);
  if (!is_recent(row.expiry)) return;
  auto& [newer, older] = ended_;
  if (!is_recent(older.last_ms)) older = std::exchange(newer, {});
  Ended& ended = kMostEndedKeys.is_reached_by(newer.by_key.size())
                     ? newer.on_any_key
                     : newer.by_key[hash_of(leaf.key_at(index))];
  ended.cover(row.expiry, row.origin);
  newer.last_ms = std::max(newer.last_ms, row.expiry);
}

void GivenEnds::recall(const Ended& ended, std::vector<EndSpans::Span>& readings) const {
  if (!is_recent(ended.last_ms)) return;
  const uint64_t first_ms = std::max(ended.first_ms, first_recent_ms());
  std::ranges::copy(moved_.readings_of(first_ms, ended.last_ms, ended.origin),
                    std::back_inserter(readings));
}

std::vector<EndSpans::Span> GivenEnds::recall_on_any_key() const {
  std::vector<EndSpans::Span> readings = ended_on_any_key_.within(first_recent_ms());
  for (const Generation& generation : ended_) recall(generation.on_any_key, readings);
  return readings;
}

std::optional<pb::HoldsMet> GivenEnds::met_by(std::string_view steps, uint64_t as_of_ms) const {
  pb::HoldsMet met;
  std::vector<EndSpans::Span> gone = recall_on_any_key();
  const bool has_any_ended =
      !gone.empty() || is_recent(std::max(ended_[0].last_ms, ended_[1].last_ms));
  bool has_read = false;
  bool is_complete = true;
  for (walk::StepReader reader(steps); const std::optional<walk::StepView> step = reader.next();) {
    const OwnedBranch* owned = step->is_blind() ? nullptr : branches_.find_served(step->key);
    if (owned == nullptr) continue;
    if (!has_any_ended && owned->branch.summary.earliest_expiry == tree::kNoExpiry) continue;
    const tree::Node* leaf = tree::descend(nodes_, owned->branch, Position{step->key});
    is_complete &= leaf != nullptr;
    if (leaf == nullptr) continue;
    has_read = true;
    // A row may have been written since the key's hold ended.
    for (const Generation& generation : ended_) {
      const auto found = generation.by_key.find(hash_of(step->key));
      if (found != generation.by_key.end()) recall(found->second, gone);
    }
    const std::optional<tree::Row> row = leaf->find(step->key);
    if (!row || row->expiry == tree::kNoExpiry) continue;
    for (const auto& reading : moved_.readings_of(row->expiry, row->expiry, row->origin)) {
      if (tree::has_expired(row->expiry, as_of_ms)) {
        gone.push_back(reading);
      } else {
        describe(reading, *met.add_standing());
      }
    }
  }
  if (!is_complete) return std::nullopt;
  if (!has_read || gone.empty()) return met;
  EndShifts ended(kMostEndedSpans);
  ended.add(gone);
  for (const EndSpans::Span& reading : ended.within(0)) describe(reading, *met.add_ended());
  return met;
}

bool GivenEnds::may_be_out_of_order(uint64_t time_ms) const {
  return !moved_.within(first_recent_ms(), time_ms + kMostApartMs).empty() ||
         !std::ranges::all_of(ended_on_any_key_.within(first_recent_ms()),
                              &EndSpans::Span::is_unmoved);
}

}  // namespace roamtree::group
