#include "traffic/tally.h"

#include <algorithm>

namespace roamtree::traffic {
namespace {

constexpr size_t kMaxExamples = 8;

void merge_into(Latencies& into, const Latencies& from) {
  for (size_t category = 0; category < into.size(); ++category) {
    into[category].merge(from[category]);
  }
}

void merge_into(Tick& into, const Tick& from) {
  into.offered += from.offered;
  into.errors += from.errors;
  into.slow += from.slow;
  into.max_us = std::max(into.max_us, from.max_us);
  into.max_error_us = std::max(into.max_error_us, from.max_error_us);
  into.served += from.served;
  into.in_flight += from.in_flight;
  into.ships += from.ships;
  into.fetches += from.fetches;
}

template <typename Element>
void merge_into(std::vector<Element>& into, const std::vector<Element>& from) {
  into.resize(std::max(into.size(), from.size()));
  for (size_t i = 0; i < from.size(); ++i) merge_into(into[i], from[i]);
}

}  // namespace

void Takings::merge(const Takings& other) {
  least_orders += other.least_orders;
  most_orders += other.most_orders;
  least_sum += other.least_sum;
  most_sum += other.most_sum;
  claims += other.claims;
  claims_won += other.claims_won;
}

void Tally::merge(const Tally& other) {
  takings.merge(other.takings);
  merge_into(windows, other.windows);
  merge_into(opening, other.opening);
  for (const auto& [second, latencies] : other.settling) merge_into(settling[second], latencies);
  merge_into(ticks, other.ticks);
  wrong_answers += other.wrong_answers;
  warmup_errors += other.warmup_errors;
  rows += other.rows;
  writes_answered += other.writes_answered;
  writes_done += other.writes_done;
  for (const auto& [kind, stages] : other.waits) {
    for (const auto& [stage, seconds] : stages) waits[kind][stage] += seconds;
  }
  for (const auto& [name, cost] : other.client_costs) client_costs[name] += cost;
  for (const auto& [name, cost] : other.server_costs) server_costs[name] += cost;
  for (const std::string& example : other.examples) add_example(example);
}

void Tally::add_example(std::string text) {
  if (std::ranges::count(examples, text) > 0) return;
  // Errors come last, so that a flood of them cannot hide a wrong answer.
  const auto is_error = [](const std::string& example) { return example.starts_with("error: "); };
  const auto place = is_error(text) ? examples.end() : std::ranges::find_if(examples, is_error);
  examples.insert(place, std::move(text));
  examples.resize(std::min(examples.size(), kMaxExamples));
}

uint64_t Tally::total(uint64_t Tick::*field) const {
  uint64_t sum = 0;
  for (const Tick& tick : ticks) sum += tick.*field;
  return sum;
}

Latencies& Tally::latencies_for(uint32_t second, Duration since_opening) {
  if (since_opening < kQuarterSecondRule.exempt) return opening;
  return since_opening < kFirstSecondRule.exempt ? settling[second] : windows[second];
}

JudgedLatencies Tally::judged_by(const OpeningRule& rule) const {
  JudgedLatencies judged{.windows = windows, .opening = opening};
  for (const auto& [second, latencies] : settling) {
    merge_into(rule == kFirstSecondRule ? judged.opening : judged.windows.at(second), latencies);
  }
  for (const Latencies& window : judged.windows) merge_into(judged.overall, window);
  return judged;
}

}  // namespace roamtree::traffic
