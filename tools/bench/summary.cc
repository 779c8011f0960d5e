#include "bench/summary.h"

#include <fmt/format.h>

#include "bench/waits.h"

namespace roamtree::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::pair<const char*, double> kQuantiles[] = {
    {"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}};

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

void add_latencies(const Latencies& latencies, Json& json) {
  for (size_t category = 0; category < latencies.size(); ++category) {
    const char* name = kCategoryNames[category];
    json["operations"][name] = latencies[category].count();
    for (const auto& [field, share] : kQuantiles) {
      json[field][name] = latencies[category].quantile_ms(share);
    }
  }
}

void add_verdict(const Tally& tally, const Limits& limits, Json& json) {
  const std::optional<std::string> why_not = why_not_served(tally, limits);
  const JudgedLatencies latencies = tally.judged_by(limits.opening);
  json["within_limit"] = !why_not;
  json["why_not"] = why_not.value_or("");
  add_latencies(latencies.overall, json);
  add_latencies(latencies.opening, json["opening"]);
  json["late_seconds"] = late_seconds(tally, limits);
  for (size_t category = 0; category < kCategoryNames.size(); ++category) {
    Json& p99s = json["p99_ms_by_second"][kCategoryNames[category]];
    for (const Latencies& window : latencies.windows) {
      p99s.push_back(window[category].quantile_ms(0.99));
    }
  }
}

// `onsale` is judged by the stricter rule of `drop` as well as by its own.
bool has_second_verdict(const Run& run) { return run.setup.workload == "onsale"; }

bool is_random(const Run& run) { return run.setup.workload == "random"; }

std::string describe_shape(const Run& run) {
  return describe(draw_shape(run.setup.shape), run.setup.keys);
}

bool has_passed(const Run& run) {
  return run.capacity > 0 && !why_not_served(run.tally, run.setup.limits());
}

Json per_operation(const Costs& costs, double operations) {
  Json json = Json::object();
  for (const auto& [name, cost] : costs) {
    const size_t cpu = name.find("cpu_seconds");
    if (cpu == name.npos) {
      json[name] = ratio(cost, operations);
    } else {
      json[name.substr(0, cpu) + "cpu_us"] = ratio(cost * 1e6, operations);
    }
  }
  return json;
}

Json figures(const Run& run) {
  const Tally& tally = run.tally;
  const double served = tally.total(&Tick::served);
  Json json = nlohmann::json(run.setup);
  if (is_random(run)) json["shape_description"] = describe_shape(run);
  if (!run.steps.empty()) json["capacity_per_s"] = run.capacity;
  if (run.at_fair_rate) {
    json["fair_rate_per_s"] = fair_rate(run.capacity);
    json["passed"] = has_passed(run);
  }
  json["offered_per_s"] = ratio(tally.total(&Tick::offered), tally.seconds());
  json["served_per_s"] = ratio(served, tally.seconds());
  json["errors"] = tally.total(&Tick::errors);
  json["warmup_errors"] = tally.warmup_errors;
  json["wrong_answers"] = tally.wrong_answers;
  json["audited_calls"] = run.audited_calls;
  if (run.audited_keys > 0) json["audited_keys"] = run.audited_keys;
  if (const Takings& takings = tally.takings; takings.claims > 0) {
    json["claims_won_share"] = ratio(takings.claims_won, takings.claims);
  }
  add_verdict(tally, run.setup.limits(), json);
  if (has_second_verdict(run)) {
    add_verdict(tally, {run.setup.p99_limit_ms, kQuarterSecondRule}, json["by_drop_rule"]);
  }
  json["rows_per_s"] = ratio(tally.rows, tally.seconds());
  json["writes_changed_share"] = ratio(tally.writes_done, tally.writes_answered);
  json["per_operation"]["clients"] = per_operation(tally.client_costs, served);
  // The servers' totals hold the work of every part.
  if (run.parts_present.size() == run.setup.parts && tally.server_costs.contains("cpu_seconds")) {
    json["per_operation"]["servers"] = per_operation(tally.server_costs, served);
    json["servers_left_out"] = run.servers_left_out;
    json["operations_per_server_cpu_s"] = ratio(served, tally.server_costs.at("cpu_seconds"));
  }
  if (!tally.waits.empty()) json["waits"] = mean_waits(tally.waits);
  json["examples"] = tally.examples;
  if (!run.steps.empty()) json["steps"] = nlohmann::json(run.steps);
  return json;
}

std::string latency_rows(const Latencies& latencies, std::string_view suffix) {
  std::string text;
  for (size_t category = 0; category < latencies.size(); ++category) {
    const Histogram& histogram = latencies[category];
    if (histogram.count() == 0) continue;
    text += fmt::format("{:<20}{:>12}", kCategoryNames[category] + std::string(suffix),
                        histogram.count());
    for (const auto& [field, share] : kQuantiles) {
      text += fmt::format("{:>10.2f}", histogram.quantile_ms(share));
    }
    text += '\n';
  }
  return text;
}

std::string cost_rows(const Json& json) {
  std::string text;
  for (const auto& side : json.at("per_operation").items()) {
    std::vector<std::string> costs;
    for (const auto& cost : side.value().items()) {
      costs.push_back(fmt::format("{} {:.3g}", cost.key(), cost.value().get<double>()));
    }
    text += fmt::format("{}, per operation: {}\n", side.key(), fmt::join(costs, ", "));
  }
  if (const double speed = json.value("operations_per_server_cpu_s", 0.0); speed > 0) {
    text += fmt::format("{:.0f} operations for each CPU-second of the servers\n", speed);
  }
  if (const int left_out = json.value("servers_left_out", 0); left_out > 0) {
    text += fmt::format("those leave out {} servers that were down or restarted\n", left_out);
  }
  return text;
}

std::string verdict_rows(const Json& verdict, double p99_limit_ms) {
  const std::string why_not = verdict.at("why_not");
  const std::vector<uint32_t> late = verdict.at("late_seconds");
  return (why_not.empty() ? fmt::format("within the p99 limit of {} ms\n", p99_limit_ms)
                          : fmt::format("not within the limit: {}\n", why_not)) +
         (late.empty() ? "" : fmt::format("  late seconds: {}\n", fmt::join(late, " ")));
}

std::string heading(const Run& run) {
  const Setup& setup = run.setup;
  std::string text = fmt::format("{} on {}: {} {} keys, {} clients, policy {}, seed {}, {} s\n",
                                 setup.workload, setup.system, setup.keys, setup.records,
                                 setup.clients, setup.policy, setup.seed, setup.seconds);
  if (setup.counter) text += "each payment adds to one counter\n";
  if (setup.holds) text += "each insert is a hold\n";
  if (setup.request_ids) text += "each write has a request ID\n";
  if (is_random(run)) {
    text += fmt::format("shape {}{}: {}\n", setup.shape, setup.held_still ? ", held still" : "",
                        describe_shape(run));
  }
  if (run.parts_present.size() < setup.parts) {
    text += fmt::format("ONLY {} OF {} PARTS\n", run.parts_present.size(), setup.parts);
  }
  for (const SearchStep& step : run.steps) text += describe(step) + '\n';
  return text;
}

}  // namespace

Json summarise(const Run& run) {
  Json json = figures(run);
  json["raw"] = nlohmann::json(run);
  return json;
}

std::string describe(const SearchStep& step) {
  return fmt::format("{:<10} {:>9.0f}/s for {:>3} s: served {:>9.0f}/s, p99 {:>8.2f} ms, {}",
                     step.confirming ? "confirming" : "trying", step.rate, step.seconds,
                     step.served_per_s, step.p99_ms,
                     step.why_not.empty() ? "passed" : "failed: " + step.why_not);
}

std::string to_table(const Run& run) {
  const Json json = figures(run);
  const auto number = [&](const char* field) { return json.at(field).get<double>(); };
  std::string text = heading(run);
  text += fmt::format("\n{:<20}{:>12}{:>10}{:>10}{:>10}{:>10}\n", "", "operations", "p50 ms",
                      "p99 ms", "p99.9 ms", "max ms");
  const JudgedLatencies latencies = run.tally.judged_by(run.setup.limits().opening);
  text += latency_rows(latencies.overall, "") + latency_rows(latencies.opening, " at opening");
  if (has_second_verdict(run)) text += latency_rows(run.tally.opening, ", first 250ms");
  text += fmt::format(
      "\noffered {:.0f}/s, served {:.0f}/s, {:.0f} rows/s; {:.0f}% of writes changed something\n",
      number("offered_per_s"), number("served_per_s"), number("rows_per_s"),
      100 * number("writes_changed_share"));
  if (json.contains("claims_won_share")) {
    text += fmt::format("{:.0f}% of claims won\n", 100 * number("claims_won_share"));
  }
  if (run.audited_keys > 0)
    text += fmt::format("the books were audited: {} keys\n", run.audited_keys);
  if (json.contains("waits")) text += wait_rows(json.at("waits"));
  text += cost_rows(json);
  text += fmt::format("{:.0f} errors, {:.0f} wrong answers; {} recorded calls checked\n",
                      number("errors"), number("wrong_answers"), run.audited_calls);
  for (const std::string& example : run.tally.examples) text += "  " + example + '\n';
  text += verdict_rows(json, run.setup.p99_limit_ms);
  if (has_second_verdict(run) && !run.tally.settling.empty()) {
    text += "by the rule of drop, " + verdict_rows(json.at("by_drop_rule"), run.setup.p99_limit_ms);
  }
  if (run.at_fair_rate) {
    text += fmt::format("the shape {} at its fair rate of {:.0f} operations a second\n",
                        has_passed(run) ? "passes" : "fails", fair_rate(run.capacity));
  } else if (!run.steps.empty()) {
    text += run.capacity > 0 ? fmt::format("capacity: {:.0f} operations a second\n", run.capacity)
                             : "no capacity: no rate was confirmed\n";
  }
  return text;
}

}  // namespace roamtree::bench
