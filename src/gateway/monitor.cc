#include "gateway/monitor.h"

#include <fmt/format.h>

#include "monitor/exposition.h"
#include "net/exposure.h"

namespace roamtree::gateway {
namespace {

using monitor::Answer;

// A thread that has missed several snapshots in a row is stuck.
constexpr Duration kOldestSnapshot = 3s;

}  // namespace

std::optional<std::string> Monitor::listen(const Settings& settings) {
  if (settings.http.empty()) return std::nullopt;
  if (settings.tls.empty() && !settings.insecure && net::is_exposed(settings.http)) {
    return fmt::format(
        "Will not listen on {} without TLS, since other machines may reach it; use 127.0.0.1, give "
        "--tls, or give --insecure on a network that you trust.",
        settings.http);
  }
  return http_.listen(settings.http, settings.tls);
}

Answer Monitor::answer(const std::string& path) {
  if (path != "/metrics" && path != "/healthz" && path != "/readyz") {
    return Answer::text(monitor::kNotFound, "There are /metrics, /healthz and /readyz.\n");
  }
  const Gateway::Snapshot snapshot = gateway_.snapshot();
  if (std::chrono::steady_clock::now() - snapshot.taken_at > kOldestSnapshot) {
    return Answer::text(monitor::kUnavailable, "The event loop is stuck.\n");
  }
  if (path == "/healthz") return Answer::text(monitor::kOk, "Running.\n");
  const Result ping = gateway_.ping();
  const bool is_ready = ping.outcome == Outcome::kDone;
  if (path == "/metrics") return metrics(snapshot, is_ready);
  if (is_ready) return Answer::text(monitor::kOk, "Ready.\n");
  return Answer::text(monitor::kUnavailable, fmt::format("Not ready.\n{}\n", ping.message));
}

Answer Monitor::metrics(const Gateway::Snapshot& snapshot, bool is_ready) const {
  const Counters& counters = snapshot.counters;
  monitor::Exposition out;
  out.gauge("roamtree_gateway_ready", "What /readyz says.", is_ready);
  out.gauge("roamtree_gateway_connections", "Clients that are connected.", counters.connected);
  out.counter("roamtree_gateway_accepted_connections_total", "Connections that were admitted.",
              counters.connections);
  out.counter("roamtree_gateway_rejected_connections_total", "Connections beyond a limit.",
              counters.connections_rejected);
  out.counter("roamtree_gateway_commands_total", "Commands that were read.", counters.commands);
  for (const auto& [outcome, count] :
       {std::pair("refused", counters.calls_refused), {"unknown", counters.calls_unknown}}) {
    out.counter("roamtree_gateway_failed_calls_total", "Calls to the cluster that had no result.",
                count, {{"outcome", outcome}});
  }
  out.gauge("roamtree_gateway_rows_in_flight", "Keys and rows of the commands that are running.",
            snapshot.rows_in_flight);
  out.gauge("roamtree_gateway_buffered_bytes", "Unanswered commands and unread replies.",
            snapshot.buffered_bytes);
  if (credentials_.cluster) out.end_of_credentials("credentials", credentials_.cluster->ends_at());
  if (credentials_.clients) out.end_of_credentials("tls", credentials_.clients->ends_at());
  return out.answer();
}

}  // namespace roamtree::gateway
