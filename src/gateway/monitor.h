// What a gateway shows over HTTP: its metrics, its health and its readiness. docs/monitoring.md
// says what each means. It runs on threads of its own, and the gateway never waits for it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/gateway.h"
#include "monitor/http_server.h"
#include "net/tls.h"

namespace roamtree::gateway {

class Monitor {
 public:
  // What the gateway shows to the cluster and to its clients. Either may be null.
  struct Credentials {
    std::shared_ptr<const net::TlsContext> cluster;
    std::shared_ptr<const net::TlsContext> clients;
  };

  Monitor(Gateway& gateway, Credentials credentials)
      : gateway_(gateway), credentials_(std::move(credentials)) {}

  // Empty on success; otherwise a sentence that says what is wrong and what to do.
  [[nodiscard]] std::optional<std::string> listen(const Settings& settings);

 private:
  monitor::Answer answer(const std::string& path);
  monitor::Answer metrics(const Gateway::Snapshot& snapshot, bool is_ready) const;

  Gateway& gateway_;
  const Credentials credentials_;
  // Declared last, so that no request outlives the other members.
  monitor::HttpServer http_{
      [this](const monitor::Request& request) { return answer(request.path); }};
};

}  // namespace roamtree::gateway
