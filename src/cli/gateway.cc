#include "cli/gateway.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "base/keys.h"
#include "cli/certs.h"
#include "cli/failure.h"
#include "cli/listening.h"
#include "cli/paths.h"
#include "cli/text_reader.h"
#include "gateway/gateway.h"
#include "gateway/monitor.h"
#include "net/socket.h"

namespace roamtree::cli {
namespace {

// A password this long fits easily in the longest command that an unauthenticated client may send.
constexpr size_t kMaxPasswordBytes = 1024;

std::atomic<gateway::Gateway*> signalled_gateway = nullptr;

void stop_gateway(int /*signal*/) {
  if (gateway::Gateway* gateway = signalled_gateway) gateway->stop();
}

}  // namespace

std::string read_password(std::string_view flag, const std::string& file) {
  std::ifstream lines(parse_path(flag, file));
  TextReader reader(lines, fmt::format("{} '{}'", flag, escape(file)), kMaxPasswordBytes);
  std::string password(reader.next().value_or(""));
  if (password.starts_with(' ') || password.ends_with(' ') || password.ends_with('\t')) {
    spdlog::warn(
        "{}",
        reader.describe("begins or ends with a space or a tab, which is a part of the password"));
  }
  if (!password.empty()) return password;
  throw bad_input("{} needs a readable file whose first line is of 1 to {} bytes; '{}' is not one.",
                  flag, kMaxPasswordBytes, escape(file));
}

void run_gateway(gateway::Settings settings, const ClientOptions& cluster) {
  // Checks the credentials now. The library would only report bad ones at each call.
  const auto cluster_tls = load_tls_of_service(cluster.credentials, Role::kReadOnly);
  const auto port_tls =
      load_tls_of_service(settings.tls, Role::kReadOnly, net::TlsUse::kOnlyListening);
  settings.has_read_only_credentials = cluster_tls && cluster_tls->role() < Role::kReadWrite;
  if (cluster_tls) settings.prefixes = cluster_tls->prefixes();
  require_addresses_are_up({settings.listen, settings.http});
  net::allow_many_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  gateway::Gateway gateway(settings, cluster);
  if (const auto problem = gateway.listen()) throw bad_input("{}", *problem);
  gateway::Monitor monitor(gateway, {cluster_tls, port_tls});
  if (const auto problem = monitor.listen(settings)) throw bad_input("{}", *problem);
  signalled_gateway = &gateway;
  for (const int number : {SIGTERM, SIGINT}) std::signal(number, stop_gateway);
  spdlog::info("Serving the Redis protocol on {}.", settings.listen);
  gateway.run();
  signalled_gateway = nullptr;
  spdlog::info("Stopped.");
}

}  // namespace roamtree::cli
