// report: merges the parts of a run, and draws it.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <span>

#include "bench/commands.h"
#include "bench/plot.h"
#include "bench/summary.h"

namespace roamtree::bench {
namespace {

Run read_run(const std::string& path) {
  try {
    std::ifstream in(path);
    return nlohmann::json::parse(in).at("raw").get<Run>();
  } catch (const std::exception&) {
    throw Failure(Outcome::kBadInput,
                  fmt::format("Cannot read {}. Give the output of `run --json`.", path));
  }
}

Run merge_parts(const std::vector<std::string>& paths) {
  Run whole = read_run(paths.front());
  for (const std::string& path : std::span(paths).subspan(1)) {
    const Run part = read_run(path);
    if (part.setup != whole.setup ||
        std::ranges::find_first_of(whole.parts_present, part.parts_present) !=
            whole.parts_present.end()) {
      throw Failure(
          Outcome::kBadInput,
          fmt::format("{} is not another part of the run in {}. Report one run at a time.", path,
                      paths.front()));
    }
    std::ranges::copy(part.parts_present, std::back_inserter(whole.parts_present));
    whole.client_cores += part.client_cores;
    whole.audited_calls += part.audited_calls;
    whole.servers_left_out += part.servers_left_out;
    whole.tally.merge(part.tally);
  }
  return whole;
}

Chart p99_chart(const Run& run) {
  const Tally& tally = run.tally;
  const std::vector<Latencies> windows = tally.judged_by(run.setup.limits().opening).windows;
  Chart chart{"p99 in each second, openings apart (ms)", "seconds", true};
  for (size_t category = 0; category < kCategoryNames.size(); ++category) {
    Series& series = chart.series.emplace_back(Series{kCategoryNames[category]});
    for (size_t second = 0; second < tally.seconds(); ++second) {
      const Histogram& window = windows[second][category];
      if (window.count() > 0) series.points.push_back({second + 0.5, window.quantile_ms(0.99)});
    }
  }
  const double limit = run.setup.p99_limit_ms;
  chart.series.push_back({"limit", {{0, limit}, {1.0 * tally.seconds(), limit}}});
  return chart;
}

std::vector<Chart> timeline_charts(const Run& run) {
  const double tick_s = to_seconds(kTickLength);
  const auto series = [&](std::string name, uint64_t Tick::*field, double scale) {
    Series line{std::move(name)};
    for (const Tick& tick : run.tally.ticks) {
      line.points.push_back({(line.points.size() + 0.5) * tick_s, tick.*field * scale});
    }
    return line;
  };
  return {
      {"Operations a second",
       "seconds",
       false,
       {series("offered", &Tick::offered, 1 / tick_s), series("served", &Tick::served, 1 / tick_s),
        series("over the limit", &Tick::slow, 1 / tick_s),
        series("errors", &Tick::errors, 1 / tick_s)}},
      p99_chart(run),
      {"The slowest operation due in each 100 ms (ms)",
       "seconds",
       true,
       {series("slowest", &Tick::max_us, 1e-3)}},
      {"Operations in flight", "seconds", false, {series("in flight", &Tick::in_flight, 1)}}};
}

Chart distribution_chart(const Run& run) {
  Chart chart{"Latency by percentile (ms)", "nines: 1 is p90, 2 is p99, 3 is p99.9", true};
  const Latencies overall = run.tally.judged_by(run.setup.limits().opening).overall;
  for (size_t category = 0; category < overall.size(); ++category) {
    const Histogram& histogram = overall[category];
    Series& series = chart.series.emplace_back(Series{kCategoryNames[category]});
    for (double nines = 0.05; nines < std::log10(histogram.count()); nines += 0.05) {
      series.points.push_back({nines, histogram.quantile_ms(1 - std::pow(10, -nines))});
    }
  }
  return chart;
}

Chart search_chart(Run run) {
  std::ranges::sort(run.steps, {}, &SearchStep::rate);
  Series p99{"worst p99"};
  for (const SearchStep& step : run.steps) p99.points.push_back({step.rate, step.p99_ms});
  const double limit = run.setup.p99_limit_ms;
  return {"The search for the capacity (ms)",
          "operations offered a second",
          true,
          {p99, {"limit", {{0, limit}, {run.steps.back().rate, limit}}}}};
}

void write_plot(const std::filesystem::path& path, const std::vector<Chart>& charts) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  if (!std::ofstream(path)) {
    throw Failure(Outcome::kBadInput,
                  fmt::format("Cannot write {}. Choose another --plots.", path.string()));
  }
  if (draw(charts, path)) {
    std::cerr << fmt::format("wrote {}\n", path.string());
    return;
  }
  // The table is the result, and a machine that only measures may have no gnuplot.
  std::filesystem::remove(path, ignored);
  std::cerr << fmt::format("Could not draw {}; check that gnuplot is installed.\n", path.string());
}

}  // namespace

int report(const std::vector<std::string>& paths, const std::string& plot_directory, bool json) {
  const Run run = merge_parts(paths);
  fmt::print("{}", json ? summarise(run).dump() + '\n' : to_table(run));
  const std::filesystem::path first = paths.front();
  const std::filesystem::path stem =
      (plot_directory.empty() ? first.parent_path() : std::filesystem::path(plot_directory)) /
      first.stem();
  write_plot(stem.string() + "-timeline.svg", timeline_charts(run));
  write_plot(stem.string() + "-latency.svg", {distribution_chart(run)});
  if (!run.steps.empty()) write_plot(stem.string() + "-search.svg", {search_chart(run)});
  return run.tally.wrong_answers == 0 ? 0 : kExitWrongAnswer;
}

}  // namespace roamtree::bench
