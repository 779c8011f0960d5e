// The serve command: one server, on a real disk and real sockets.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace roamtree::cli {

struct ServeRequest {
  std::filesystem::path directory;
  std::string listen = "127.0.0.1:7400";
  std::vector<std::string> join;
  // Empty for the listening address, with this machine's name in place of a wildcard.
  std::string advertise;
  std::string machine;
  std::string zone;
  std::optional<int> instance;
  bool trust_disk = false;
  // Where the status page and the metrics are served: port 0 is any that is free, and "" nowhere.
  std::string http = "127.0.0.1:0";
  // The folder of a server's credentials. Empty for no TLS.
  std::string credentials;
  bool insecure = false;

  // Each of these is empty unless its flag overrides the server's default.
  std::optional<double> rtt_ms;
  std::optional<double> pace_ms;
  std::optional<double> lend_above;
  std::optional<uint32_t> node_bytes;
  std::optional<uint32_t> memory_mib;
  std::optional<uint32_t> cache_mib;
  std::optional<Duration> demote_after;
  std::optional<double> clock_jump_wait_s;
  std::optional<Duration> repair_after;
  std::optional<Duration> scrub_pause;
  std::optional<Duration> stop_wait;
  std::optional<uint32_t> feature_level;
};

// With more, the usual ports of the servers would reach those of the gateway and the status pages.
inline constexpr int kMostInstances = 64;
// The request of one of several servers that share their settings. Its directory is beside the one
// that those name, and not in it, so that no server's directory holds another's.
ServeRequest as_instance(ServeRequest request, int instance);

// Returns after SIGTERM, once the server has handed its work over, and at once after SIGINT or a
// second SIGTERM. Throws a Failure if the server cannot start or must stop.
void serve(const ServeRequest& request);

}  // namespace roamtree::cli
