// Everything that a server shows over HTTP: its metrics, its health and readiness, and the status
// page. docs/monitoring.md says what each means.
//
// It all runs on other threads than the event loop's. The loop is asked only for a ServerSnapshot,
// one request at a time, and never waits for anything here.
#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "monitor/http_server.h"
#include "monitor/server_snapshot.h"
#include "monitor/watcher.h"
#include "net/event_loop.h"

namespace roamtree::monitor {

struct MonitorSettings {
  // HOST:PORT, where port 0 is any that is free.
  std::string listen;
  // The folder of the server's own credentials, or "" without TLS.
  std::string credentials;
  // The same credentials, loaded, for asking the other servers.
  std::shared_ptr<const net::TlsContext> links_tls;
  // How others dial the server.
  std::string address;
  // The server's data directory.
  std::string directory;
  // An event loop that takes no turn for this long is not healthy.
  Duration timeout = 2s;
};

class Monitor {
 public:
  explicit Monitor(MonitorSettings settings);

  // Starts to answer requests, at first only to say that the server is starting. Returns a sentence
  // on what is wrong, if anything is.
  [[nodiscard]] std::optional<std::string> listen();
  // The URL of the status page.
  std::string url() const;
  // Both must last until `detach`, and the loop must take no turn after that.
  void attach(net::EventLoop& loop, server::Server& server);
  void detach();

 private:
  Answer answer(const Request& request);
  Answer answer_from_server_snapshot(const std::string& path);
  Answer answer_from_survey(const Request& request);
  // Invalid unless a server is attached.
  std::shared_future<ServerSnapshot> ask_for_server_snapshot();

  const MonitorSettings settings_;
  std::mutex mutex_;
  net::EventLoop* loop_ = nullptr;
  server::Server* server_ = nullptr;
  // Shared with the loop, which may end without keeping the promise.
  std::shared_ptr<std::promise<ServerSnapshot>> promise_;
  std::shared_future<ServerSnapshot> server_snapshot_;
  Watcher watcher_;
  // Declared last, so that no request outlives the other members.
  HttpServer http_{[this](const Request& request) { return answer(request); }};
};

}  // namespace roamtree::monitor
