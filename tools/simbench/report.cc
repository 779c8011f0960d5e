#include "simbench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "sim/world/scheduler.h"
#include "traffic/shape.h"

namespace roamtree::sim {
namespace {

using Json = nlohmann::ordered_json;
using Processes = std::span<const Snapshot::Process>;
using traffic::kCategoryNames;
using traffic::Tick;

constexpr size_t kBusiestListed = 6;
constexpr size_t kTicksPerSecond = 1s / traffic::kTickLength;
// Those of a server's counters that are shown for each operation.
constexpr std::array kServerCounters = {"relayed", "mirrored_reads", "mirrored_changes",
                                        "checks",  "fetches",        "rejected"};

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

// How much something grew, over all these processes. Nothing is counted for one that went down.
double growth(Processes before, Processes after, const auto& figure) {
  double sum = 0;
  for (size_t index = 0; index < before.size(); index++) {
    sum += std::max(figure(after[index]) - figure(before[index]), 0.0);
  }
  return sum;
}

auto counter(std::string name) {
  return [name = std::move(name)](const Snapshot::Process& process) {
    const auto found = process.counters.find(name);
    return found == process.counters.end() ? 0 : found->second;
  };
}

auto usage(double Usage::*field) {
  return [field](const Snapshot::Process& process) { return process.usage.*field; };
}

auto usage(Duration Usage::*field) {
  return [field](const Snapshot::Process& process) { return to_seconds(process.usage.*field); };
}

auto work_done(Work work) {
  return [work](const Snapshot::Process& process) { return process.usage.counts[work]; };
}

Json latencies(const traffic::Latencies& all) {
  constexpr std::pair<const char*, double> kQuantiles[] = {
      {"p50_ms", 0.5}, {"p99_ms", 0.99}, {"p999_ms", 0.999}, {"max_ms", 1}};
  Json json;
  for (const auto& [field, share] : kQuantiles) {
    for (size_t category = 0; category < all.size(); category++) {
      json[field][kCategoryNames[category]] = all[category].quantile_ms(share);
    }
  }
  return json;
}

Json per_operation(Processes before, Processes after, double operations) {
  const auto each = [&](const auto& figure) {
    return ratio(growth(before, after, figure), operations);
  };
  Json json = {{"cpu_us", 1e6 * each(usage(&Usage::cpu))},
               {"busy_us", 1e6 * each(usage(&Usage::busy))},
               {"packets_sent", each(usage(&Usage::packets_sent))},
               {"packets_received", each(usage(&Usage::packets_received))},
               {"bytes_sent", each(usage(&Usage::bytes_sent))}};
  for (size_t kind = 0; kind < ByWork::kKinds; kind++) {
    const auto work = static_cast<Work>(kind);
    json["work"][std::string(name_of(work))] = each(work_done(work));
  }
  return json;
}

Json per_operation(const Report& report) {
  const Snapshot& first = report.snapshots.front();
  const Snapshot& last = report.snapshots.back();
  const auto simulated = static_cast<double>(report.tally.total(&Tick::served));
  const double served = simulated * report.fleet.scale;
  Json json = {{"clients", per_operation(first.clients, last.clients, served)},
               {"servers", per_operation(first.servers, last.servers, served)}};
  for (const auto& [name, total] : last.clients.front().counters) {
    json["clients"][name] = ratio(growth(first.clients, last.clients, counter(name)), simulated);
  }
  for (const char* name : kServerCounters)
    json["servers"][name] = ratio(report.count(name), simulated);
  return json;
}

// The greatest share of its cores that any of these machines used in a second.
double fullest(const std::vector<Duration>& before, const std::vector<Duration>& after,
               size_t cores) {
  Duration most{};
  for (size_t index = 0; index < before.size(); index++)
    most = std::max(most, after[index] - before[index]);
  return to_seconds(most) / static_cast<double>(cores);
}

// The busiest first.
Json servers_by_load(const Snapshot& first, const Snapshot& last, double seconds) {
  std::vector<Json> servers;
  for (size_t index = 0; index < first.servers.size(); index++) {
    const auto rate = [&](const auto& figure) {
      return growth({&first.servers[index], 1}, {&last.servers[index], 1}, figure) / seconds;
    };
    servers.push_back({{"server", index},
                       {"busy", rate(usage(&Usage::busy))},
                       {"arrivals_per_s", rate(work_done(Work::kContinuationIn))},
                       {"at_home_per_s", rate(work_done(Work::kAtHome))},
                       {"proposed_per_s", rate(work_done(Work::kProposal))},
                       {"applied_per_s", rate(work_done(Work::kApplication))},
                       {"packets_in_per_s", rate(usage(&Usage::packets_received))},
                       {"packets_out_per_s", rate(usage(&Usage::packets_sent))}});
  }
  std::ranges::stable_sort(servers, std::greater(),
                           [](const Json& server) { return server.at("busy").get<double>(); });
  return servers;
}

Json one_second(const Report& report, const traffic::Latencies& window, size_t second) {
  const auto ticks =
      std::span(report.tally.ticks).subspan(second * kTicksPerSecond, kTicksPerSecond);
  Tick sum;
  for (const Tick& tick : ticks) {
    sum.offered += tick.offered;
    sum.served += tick.served;
    sum.errors += tick.errors;
    sum.max_us = std::max(sum.max_us, tick.max_us);
  }
  const Snapshot& before = report.snapshots[second];
  const Snapshot& after = report.snapshots[second + 1];
  const double served = static_cast<double>(sum.served) * report.fleet.scale;
  const Json servers = servers_by_load(before, after, 1);
  const size_t cores = report.fleet.machine.cores;
  Json json = {
      {"offered", static_cast<double>(sum.offered) * report.fleet.scale},
      {"served", served},
      {"errors", sum.errors},
      {"slowest_ms", static_cast<double>(sum.max_us) / 1e3},
      {"moves", growth(before.servers, after.servers, counter("moves"))},
      {"server_packets_in",
       ratio(growth(before.servers, after.servers, usage(&Usage::packets_received)), served)},
      {"server_cpu_us",
       ratio(1e6 * growth(before.servers, after.servers, usage(&Usage::cpu)), served)},
      {"most_busy", servers.front().at("busy")},
      {"half_busy_servers",
       std::ranges::count_if(servers, [](const Json& server) { return server.at("busy") > 0.5; })},
      {"fullest_server_machine", fullest(before.server_machines, after.server_machines, cores)},
      {"fullest_client_machine", fullest(before.client_machines, after.client_machines, cores)}};
  json.update(latencies(window));
  return json;
}

double number(const Json& json, const char* field) { return json.at(field).get<double>(); }

std::string seconds_table(const Json& seconds) {
  std::string text =
      "            a second      p50 ms        p99 ms  slowest                 servers, per op"
      "   busy servers  fullest machine\n"
      " s   offered   served   read write   read write      ms  errors  moves  packets  cpu us"
      "   most  >half  server  client\n";
  for (size_t second = 0; const Json& row : seconds) {
    const auto of_reads = [&](const char* field) {
      return std::max(number(row.at(field), "lookup"), number(row.at(field), "scan"));
    };
    text += fmt::format(
        "{:>2}{:>10.0f}{:>9.0f}{:>7.1f}{:>6.1f}{:>7.0f}{:>6.0f}{:>8.0f}{:>8.0f}{:>7.0f}{:>9.2f}"
        "{:>8.1f}{:>7.2f}{:>7.0f}{:>8.2f}{:>8.2f}\n",
        second++, number(row, "offered"), number(row, "served"), of_reads("p50_ms"),
        number(row.at("p50_ms"), "write"), of_reads("p99_ms"), number(row.at("p99_ms"), "write"),
        number(row, "slowest_ms"), number(row, "errors"), number(row, "moves"),
        number(row, "server_packets_in"), number(row, "server_cpu_us"), number(row, "most_busy"),
        number(row, "half_busy_servers"), number(row, "fullest_server_machine"),
        number(row, "fullest_client_machine"));
  }
  return text;
}

std::string latency_table(const Json& json, std::string_view suffix) {
  std::string text;
  for (const char* category : kCategoryNames) {
    if (number(json.at("max_ms"), category) == 0) continue;
    text += fmt::format("{:<18}", category + std::string(suffix));
    for (const char* field : {"p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
      text += fmt::format("{:>10.1f}", number(json.at(field), category));
    }
    text += '\n';
  }
  return text;
}

// The numbers in an object, on one line.
std::string line_of(const Json& object) {
  std::vector<std::string> parts;
  for (const auto& item : object.items()) {
    if (!item.value().is_number()) continue;
    const auto value = item.value().get<double>();
    parts.push_back(value >= 100 ? fmt::format("{} {:.0f}", item.key(), value)
                                 : fmt::format("{} {:.3g}", item.key(), value));
  }
  return fmt::format("{}\n", fmt::join(parts, ", "));
}

}  // namespace

traffic::Limits Report::limits() const {
  return {1e3 * to_seconds(fleet.p99_limit), traffic::rule_of(workload.name)};
}

std::optional<std::string> Report::why_not_served() const {
  return traffic::why_not_served(tally, limits());
}

double Report::served_per_s() const {
  return static_cast<double>(tally.total(&Tick::served)) * fleet.scale / tally.seconds();
}

double Report::quantile_ms(traffic::Category category, double share) const {
  return tally.judged_by(limits().opening).overall[category].quantile_ms(share);
}

double Report::count(const std::string& counter_name) const {
  return growth(snapshots.front().servers, snapshots.back().servers, counter(counter_name));
}

Json to_json(const Report& report) {
  const traffic::JudgedLatencies judged = report.tally.judged_by(report.limits().opening);
  const std::optional<std::string> why_not = report.why_not_served();
  Json json = {{"workload", report.workload.name},
               {"policy", name_of(report.policy)},
               {"rate", report.rate},
               {"seed", report.workload.seed},
               {"servers", report.fleet.servers},
               {"clients", report.fleet.clients},
               {"cores", report.fleet.machine.cores},
               {"keys", report.workload.keys},
               {"scale", report.fleet.scale},
               {"within_limit", !why_not},
               {"why_not", why_not.value_or("")},
               {"served_per_s", report.served_per_s()},
               {"errors", report.errors()},
               {"warmup_errors", report.tally.warmup_errors},
               {"wrong_answers", report.tally.wrong_answers},
               {"audited_calls", report.audited_calls},
               {"moves", report.count("moves")},
               {"late_seconds", traffic::late_seconds(report.tally, report.limits())}};
  if (report.workload.name == "random") json["shape"] = report.workload.shape;
  json.update(latencies(judged.overall));
  json["opening"] = latencies(judged.opening);
  json["per_operation"] = per_operation(report);
  for (size_t second = 0; second < judged.windows.size(); second++) {
    json["seconds"].push_back(one_second(report, judged.windows[second], second));
  }
  json["servers_by_load"] =
      servers_by_load(report.snapshots.front(), report.snapshots.back(), report.tally.seconds());
  json["examples"] = report.tally.examples;
  return json;
}

std::string to_text(const Report& report) {
  const Json json = to_json(report);
  std::string text = fmt::format(
      "{} at {:.0f}/s, policy {}, seed {}: {} servers, {} clients, {} cores a machine, scale "
      "{}\n\n",
      report.workload.name, report.rate, name_of(report.policy), report.workload.seed,
      report.fleet.servers, report.fleet.clients, report.fleet.machine.cores, report.fleet.scale);
  if (report.workload.name == "random") {
    text += fmt::format("shape {}{}: {}\n\n", report.workload.shape,
                        report.workload.held_still ? ", held still" : "",
                        describe(traffic::draw_shape(report.workload.shape), report.workload.keys));
  }
  text += seconds_table(json.at("seconds"));
  text += fmt::format("\n{:<18}{:>10}{:>10}{:>10}{:>10}\n", "", "p50 ms", "p99 ms", "p99.9 ms",
                      "max ms");
  text += latency_table(json, "") + latency_table(json.at("opening"), " at opening") + '\n';
  for (const auto& side : json.at("per_operation").items()) {
    text += fmt::format("{}, per operation: {}", side.key(), line_of(side.value()));
  }
  for (size_t rank = 0; rank < std::min(kBusiestListed, report.fleet.servers); rank++) {
    text += line_of(json.at("servers_by_load").at(rank));
  }
  text += fmt::format("{} errors and {} wrong answers among the simulated calls; {} audited\n",
                      report.errors(), report.tally.wrong_answers, report.audited_calls);
  for (const std::string& example : report.tally.examples) text += "  " + example + '\n';
  const std::optional<std::string> why_not = report.why_not_served();
  return text +
         (why_not ? fmt::format("not within the limit: {}\n", *why_not) : "within the limit\n");
}

}  // namespace roamtree::sim
