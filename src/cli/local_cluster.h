// The up and down commands: a cluster on this machine, each server standing for a machine.
//
// DIR holds the roster, and for each server a data directory, server-N, and a log, server-N.log.
// With TLS it also holds certs, as the command of that name makes it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace roamtree::cli {

// A setting that is left out keeps its value from the last `up`.
struct UpRequest {
  std::filesystem::path directory;
  std::optional<int> servers;
  std::optional<int> replicas;
  std::optional<int> base_port;
  std::optional<int> http_port;
  // Flags for the servers that are started from now on.
  std::map<std::string, std::string> flags;
  // Dealt out among the servers, evenly.
  std::vector<int> cpus;
  Duration timeout = 60s;
  // Once a cluster uses TLS, it always does.
  bool tls = false;
  bool json = false;
};

// Starts the servers that are down, and returns once the cluster serves.
void up(const UpRequest& request);
// Stops the processes that `up` started, and keeps their data.
void down(const std::filesystem::path& directory);

}  // namespace roamtree::cli
