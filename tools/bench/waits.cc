#include "bench/waits.h"

#include <fmt/format.h>

#include "net/tracer.h"

namespace roamtree::bench {

void add_trace(const CallTrace& trace, Duration limit, WaitSums& sums) {
  const auto add_to = [&](traffic::Costs& kind) {
    kind["count"]++;
    for (const Wait& wait : trace.waits) kind[wait.stage] += wait.time / 1.0s;
  };
  add_to(sums[trace.is_write ? "writes" : "reads"]);
  Duration total{};
  for (const Wait& wait : trace.waits) total += wait.time;
  if (total > limit) add_to(sums["slow"]);
}

nlohmann::ordered_json mean_waits(const WaitSums& sums) {
  nlohmann::ordered_json means;
  for (const auto& [kind, seconds] : sums) {
    const double count = seconds.at("count");
    nlohmann::ordered_json stages = nlohmann::ordered_json::object();
    for (const std::string_view stage : net::kStageNames) {
      const auto sum = seconds.find(std::string(stage));
      if (sum != seconds.end()) stages[sum->first] = sum->second * 1e3 / count;
    }
    means[kind] = {{"traces", static_cast<uint64_t>(count)}, {"mean_ms", stages}};
  }
  return means;
}

std::string wait_rows(const nlohmann::ordered_json& means) {
  std::string text;
  for (const auto& kind : means.items()) {
    std::vector<std::string> stages;
    for (const auto& stage : kind.value().at("mean_ms").items()) {
      stages.push_back(fmt::format("{} {:.2f}", stage.key(), stage.value().get<double>()));
    }
    text += fmt::format("{} ({} traced), mean wait in ms: {}\n", kind.key(),
                        kind.value().at("traces").get<uint64_t>(), fmt::join(stages, ", "));
  }
  return text;
}

}  // namespace roamtree::bench
