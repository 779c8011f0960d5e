#include "monitor/monitor.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <map>

#include "monitor/metrics.h"

namespace roamtree::monitor {
namespace {

Answer page_file(const std::string& path) {
  static const std::map<std::string_view, std::string_view> files = {
#include "page_files.inc"
  };
  static const std::map<std::string_view, std::string> types = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  const std::string name = path == "/" ? "index.html" : path.substr(path.starts_with('/'));
  const auto file = files.find(name);
  if (file == files.end()) {
    return Answer::text(kNotFound, "There are /, /metrics, /healthz and /readyz.\n");
  }
  return {kOk, types.at(name.substr(name.rfind('.'))), std::make_shared<std::string>(file->second)};
}

}  // namespace

Monitor::Monitor(MonitorSettings settings)
    : settings_(std::move(settings)),
      watcher_({.cluster = {settings_.address}, .tls = settings_.links_tls}) {}

std::optional<std::string> Monitor::listen() {
  return http_.listen(settings_.listen, settings_.credentials);
}

std::string Monitor::url() const {
  net::Address page = net::Address::parse(settings_.listen).value();
  if (page.is_wildcard()) page.host = net::Address::parse(settings_.address).value().host;
  page.port = http_.port();
  return fmt::format("{}://{}/", settings_.credentials.empty() ? "http" : "https",
                     page.to_string());
}

void Monitor::attach(net::EventLoop& loop, server::Server& server) {
  const std::scoped_lock lock(mutex_);
  loop_ = &loop;
  server_ = &server;
}

void Monitor::detach() {
  const std::scoped_lock lock(mutex_);
  loop_ = nullptr;
}

Answer Monitor::answer(const Request& request) {
  const std::string& path = request.path;
  if (path == "/metrics" || path == "/healthz" || path == "/readyz") {
    return answer_from_server_snapshot(path);
  }
  if (path == "/cluster.json") return answer_from_survey(request);
  return page_file(path);
}

Answer Monitor::answer_from_server_snapshot(const std::string& path) {
  const std::shared_future<ServerSnapshot> asked = ask_for_server_snapshot();
  // Killing a server that is replaying its log would only make it begin again.
  if (!asked.valid()) {
    return Answer::text(path == "/healthz" ? kOk : kUnavailable, "Starting or stopping.\n");
  }
  if (asked.wait_for(settings_.timeout) != std::future_status::ready) {
    return Answer::text(kUnavailable, fmt::format("The event loop has taken no turn for {} s.\n",
                                                  settings_.timeout / 1.0s));
  }
  if (path == "/healthz") return Answer::text(kOk, "Running.\n");
  if (path == "/metrics") {
    Exposition metrics;
    add_server(asked.get(), settings_.directory, metrics);
    if (settings_.links_tls)
      metrics.end_of_credentials("credentials", settings_.links_tls->ends_at());
    return metrics.answer();
  }
  const std::vector<std::string> obstacles = asked.get().obstacles();
  if (obstacles.empty()) return Answer::text(kOk, "Ready.\n");
  return Answer::text(kUnavailable, fmt::format("Not ready.\n{}\n", fmt::join(obstacles, "\n")));
}

// Of all the answers, only this one holds keys, or asks what only an operator may.
Answer Monitor::answer_from_survey(const Request& request) {
  if (!request.denial.empty()) return Answer::text(kForbidden, request.denial + '\n');
  uint32_t seconds = 1;
  if (!request.seconds.empty() && !absl::SimpleAtoi(request.seconds, &seconds)) {
    return Answer::text(kBadRequest, "Give ?seconds= a whole number.\n");
  }
  Watcher::Overview overview = watcher_.survey_now(seconds);
  if (overview == nullptr) return Answer::text(kUnavailable, "The server does not answer.\n");
  return {kOk, "application/json", std::move(overview)};
}

// Callers share a request that is still waiting, so the loop has at most one to answer in a turn.
std::shared_future<ServerSnapshot> Monitor::ask_for_server_snapshot() {
  const std::scoped_lock lock(mutex_);
  if (loop_ == nullptr) return {};
  if (server_snapshot_.valid() && server_snapshot_.wait_for(0s) != std::future_status::ready) {
    return server_snapshot_;
  }
  promise_ = std::make_shared<std::promise<ServerSnapshot>>();
  server_snapshot_ = promise_->get_future().share();
  loop_->post([promise = promise_, server = server_, self = server_id(settings_.address)] {
    promise->set_value(ServerSnapshot::of(*server, self));
  });
  return server_snapshot_;
}

}  // namespace roamtree::monitor
