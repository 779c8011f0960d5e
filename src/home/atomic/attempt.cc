#include "home/atomic/attempt.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/serialize.h"
#include "group/retry_records.h"
#include "walk/steps.h"

namespace roamtree::home {
namespace {

// Most parts are smaller, and so allocate once.
constexpr size_t kUsualPartBytes = 256;

}  // namespace

void Part::add(uint32_t index, const walk::StepReader& reader) {
  if (steps.empty()) steps.reserve(kUsualPartBytes);
  indexes.push_back(index);
  steps += reader.packed();
}

void Attempt::write_decision(pb::Decision& scratch, std::string& written) const {
  scratch.Clear();
  for (const Intent& intent : intents) {
    if (!intent.behind_ms) continue;
    pb::Decision::Part& listed = *scratch.add_parts();
    listed.set_intent(intent.name);
    listed.mutable_steps()->Add(intent.part.indexes.begin(), intent.part.indexes.end());
    listed.set_behind_ms(*intent.behind_ms);
  }
  serialize(decision, written);
  RT_CHECK(scratch.AppendToString(&written));
}

uint32_t Attempt::timeout_ms() const {
  return std::min(std::max(write.timeout_ms(), write.age_ms()), kLongestPartMs);
}

uint64_t Attempt::date_ms() const {
  if (!write.write().has_caller_id()) return 0;
  return group::request_date_ms(group::LoggedWrite::of(write.key(), write.write()));
}

Part Attempt::steps_where(
    absl::FunctionRef<bool(uint32_t index, std::string_view key)> is_wanted) const {
  const auto& outputs = decision.results().outputs();
  Part part;
  uint32_t index = 0;
  uint16_t keys_left = 0;
  const std::string_view inserts = decision.run().inserts();
  for (const std::string_view packed : {walk::steps_of(write), inserts}) {
    for (walk::StepReader steps(packed); auto step = steps.next(); index++) {
      keys_left = step->wanted.value_or(keys_left);
      if (!is_wanted(index, step->key)) {
        if (step->is_candidate() && keys_left > 0) {
          keys_left -= std::ranges::count(outputs, index, &pb::StepResults::Output::step);
        }
        continue;
      }
      if (!step->is_candidate() || (!part.indexes.empty() && part.indexes.back() + 1 == index)) {
        part.add(index, steps);
        continue;
      }
      step->wanted = keys_left;
      part.indexes.push_back(index);
      walk::append_step(*step, part.steps);
    }
  }
  return part;
}

Part Attempt::steps_at(std::span<const uint32_t> indexes) const {
  return steps_where([&](uint32_t index, std::string_view /*key*/) {
    return std::ranges::binary_search(indexes, index);
  });
}

Part Attempt::unpinned_steps() const {
  absl::flat_hash_set<uint32_t> pinned;
  for (const Intent& intent : intents) {
    pinned.insert(intent.part.indexes.begin(), intent.part.indexes.end());
  }
  return steps_where(
      [&](uint32_t index, std::string_view /*key*/) { return !pinned.contains(index); });
}

void Attempt::take_results(const Part& part, pb::PartResult& result, FeatureLevel level) {
  const auto renumber = [&](auto& about_step) {
    about_step.set_step(part.indexes[std::min<size_t>(about_step.step(), part.indexes.size() - 1)]);
  };
  decision.set_holds_from_ms(std::max(decision.holds_from_ms(), result.holds_from_ms()));
  if (!result.has_results()) return;
  pb::StepResults& results = *result.mutable_results();
  for (pb::StepResults::Output& output : *results.mutable_outputs()) {
    output_bytes += output.value().size();
    if (output_bytes > walk::most_output_bytes(level)) {
      results.mutable_failure()->set_step(output.step());
      results.mutable_failure()->set_cause(pb::StepResults::Failure::RESULT_TOO_LARGE);
      break;
    }
    renumber(output);
    *decision.mutable_results()->add_outputs() = std::move(output);
  }
  if (!results.has_failure()) return;
  renumber(*results.mutable_failure());
  decision.mutable_results()->clear_outputs();
  decision.mutable_results()->mutable_failure()->Swap(results.mutable_failure());
}

std::vector<uint64_t> times_of(std::span<const Intent> intents, Instant now) {
  std::vector<PartTime> told(intents.size());
  std::ranges::transform(intents, told.begin(), &Intent::time);
  std::vector<uint64_t> times_ms(told.size());
  std::ranges::transform(told, times_ms.begin(),
                         [&](const PartTime& time) { return common_time_ms(time, told, now); });
  return times_ms;
}

void add_views(std::span<const Intent> intents, const Leadership& deciding, Instant now,
               std::vector<PartView>& views) {
  std::vector<uint64_t> times_ms;
  for (size_t index = 0; index < intents.size(); index++) {
    const pb::HoldsMet& met = intents[index].met;
    if (met.ended().empty() && met.standing().empty()) continue;
    if (times_ms.empty()) times_ms = times_of(intents, now);
    views.push_back({&met, times_ms[index] != 0 ? times_ms[index] : deciding.present_ms()});
  }
}

}  // namespace roamtree::home
