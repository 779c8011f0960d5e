#include "client/border_run.h"

#include "base/check.h"
#include "base/probes.h"
#include "walk/spans.h"
#include "walk/travel.h"

namespace roamtree::client {

using walk::StepKind;

// Spans fill from their first keys, so the likeliest is a present key before and absent ones after.
BorderRun::BorderRun(const pb::Travel& travel)
    : travel_(travel),
      span_(*walk::span_at(travel, travel.place().span())),
      start_(travel.place().offset()) {
  const int64_t start = start_;
  const int64_t end = start + travel.count();
  sides_ = {Side{start - 1, start - 2, false}, Side{end, end + 1, is_in_span(end + 1)}};
  pack();
}

BorderRun::BorderRun(const pb::Travel& travel, const std::vector<std::string>& keys)
    : travel_(travel),
      span_(*walk::span_at(travel, travel.place().span())),
      start_(travel.place().found_offsets(0)) {
  for (const std::string& key : keys) walk::append_insert(travel_, key, packed_);
  walk::append_step({.kind = StepKind::kGet, .key = keys.front()}, packed_);
}

bool BorderRun::is_in_span(int64_t offset) const {
  return offset >= 0 && offset < walk::size_of(span_);
}

void BorderRun::add_step(walk::StepView step, int64_t offset) {
  const std::string key = walk::key_of(span_, static_cast<uint32_t>(offset));
  step.key = key;
  walk::append_step(step, packed_);
}

void BorderRun::pack() {
  packed_.clear();
  expectations_.clear();
  if (checked_side_) {
    add_step({.kind = StepKind::kExpectAbsent}, sides_[*checked_side_].neighbour);
    add_step({.kind = StepKind::kExpectPresent}, sides_[*checked_side_].beyond);
    return;
  }
  RT_CHECK(walk::append_inserts(travel_, travel_.place(), packed_));
  for (size_t index = 0; index < sides_.size() && travel_.leave_no_single(); index++) {
    const Side& side = sides_[index];
    if (!is_in_span(side.neighbour)) continue;
    add_step({.kind = side.expects_absent ? StepKind::kExpectAbsent : StepKind::kExpectPresent},
             side.neighbour);
    expectations_.push_back({index, /*is_beyond=*/false});
    if (!side.expects_absent) continue;
    add_step({.kind = StepKind::kExpectAbsent}, side.beyond);
    expectations_.push_back({index, /*is_beyond=*/true});
  }
  add_step({.kind = StepKind::kGet}, start_);
}

std::optional<uint32_t> BorderRun::take(std::optional<uint32_t> failed_step) {
  if (travel_.apart()) return start_;
  if (!failed_step) return start_ + 1;
  if (checked_side_) {
    sides_[*checked_side_].expects_absent = *failed_step != 0;
    checked_side_.reset();
  } else if (*failed_step < travel_.count()) {
    return start_ + *failed_step + 1;
  } else {
    const Expectation failed = expectations_.at(*failed_step - travel_.count());
    Side& side = sides_[failed.side];
    if (!is_in_span(side.beyond)) return start_ + 1;
    side.expects_absent = !side.expects_absent;
    if (failed.is_beyond) checked_side_ = failed.side;
  }
  RT_REACHED("claim: a run at a border was tried with other neighbours");
  pack();
  return std::nullopt;
}

}  // namespace roamtree::client
