#include "cli/local_cluster.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/admin.h"
#include "base/keys.h"
#include "base/text.h"
#include "cli/certs.h"
#include "cli/durable_files.h"
#include "cli/failure.h"
#include "cli/roster.h"
#include "cli/terminal.h"
#include "net/credentials.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kDefaultServers = 3;
constexpr int kDefaultBasePort = 7400;
// How long one question to the cluster may keep us from noticing that a server has failed.
constexpr Duration kQuestionTimeout = 3s;
constexpr Duration kPollPeriod = 20ms;
constexpr const char* kCredentialsFlag = "--credentials";

fs::path certs_in(const fs::path& directory) { return directory / "certs"; }

void turn_tls_on(const fs::path& directory, Roster& roster) {
  const auto runs = [](const Daemon& server) { return server.state() != Daemon::State::kGone; };
  if (!roster.flags.contains(kCredentialsFlag) && std::ranges::any_of(roster.servers, runs)) {
    throw bad_input(
        "The cluster in {0} is running without TLS; run `roamtree down --dir {0}` first.",
        directory.string());
  }
  make_certificates({.directory = certs_in(directory)});
  roster.flags[kCredentialsFlag] = certs_in(directory) / name_of(Role::kServer);
}

Roster updated_roster(const fs::path& directory, const UpRequest& request) {
  Roster roster = Roster::read(directory).value_or(Roster());
  if (roster.servers.empty()) {
    roster.base_port = request.base_port.value_or(kDefaultBasePort);
    roster.servers.resize(kDefaultServers);
  }
  const int had = static_cast<int>(roster.servers.size());
  const int wanted = request.servers.value_or(std::max(had, request.replicas.value_or(0)));
  if (wanted < request.replicas) {
    throw bad_input("{0} replicas need {0} servers; raise --servers.", *request.replicas);
  }
  if (request.base_port.value_or(roster.base_port) != roster.base_port) {
    throw bad_input("The cluster in {} has base port {}; keep that, or use another directory.",
                    directory.string(), roster.base_port);
  }
  if (wanted < had) {
    throw bad_input("The cluster in {} has {} servers; ask for as many, or use another directory.",
                    directory.string(), had);
  }
  if (roster.base_port + wanted - 1 > UINT16_MAX) {
    throw bad_input("The last server's port would be over 65535; lower --base-port.");
  }
  roster.http_port = request.http_port.value_or(roster.http_port);
  if (roster.http_port + wanted - 1 > UINT16_MAX) {
    throw bad_input("The last status page's port would be over 65535; lower --http-port.");
  }
  roster.servers.resize(wanted);
  for (const auto& [flag, value] : request.flags) roster.flags[flag] = value;
  if (!request.cpus.empty()) roster.cpus = request.cpus;
  if (request.tls) turn_tls_on(directory, roster);
  return roster;
}

std::string last_line_of(const fs::path& path) {
  std::ifstream file(path);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// Quotes a path for a shell.
std::string quoted_path(const std::string& path) {
  return '\'' + absl::StrReplaceAll(path, {{"'", R"('\'')"}}) + '\'';
}

class LocalCluster {
 public:
  LocalCluster(fs::path directory, Roster roster)
      : directory_(std::move(directory)),
        former_(Roster::read(directory_).value_or(Roster())),
        roster_(std::move(roster)) {
    for (size_t i = 0; i < roster_.servers.size(); i++) {
      addresses_.push_back(fmt::format("127.0.0.1:{}", roster_.base_port + i));
    }
    if (roster_.flags.contains(kCredentialsFlag)) {
      credentials_ = certs_in(directory_) / roamtree::name_of(Role::kOperator);
    }
    tls_ = load_tls(credentials_, Role::kOperator);
  }

  // Waits until every replica is healthy, so that the next failure is survived too. At the deadline
  // it settles for a cluster that serves. A new cluster gets `replicas`.
  void bring_up(std::optional<int> replicas, Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    ProgressLine progress;
    for (;; std::this_thread::sleep_for(kPollPeriod)) {
      start_those_down();
      const admin::AdminResult result = ask(replicas);
      const bool serving = result.outcome == Outcome::kDone && result.status.all_groups_led();
      for (const auto& server : result.status.servers) pages_[server.address] = server.page;
      replicas_ = result.status.replicas;
      if (serving && is_settled(result.status)) return;
      if (std::chrono::steady_clock::now() < deadline) {
        progress.show("Waiting for the servers");
      } else if (serving) {
        return;
      } else {
        throw Failure(Outcome::kRefused,
                      fmt::format("The servers run but do not serve yet; see the logs in {}, or "
                                  "`roamtree status --cluster {}`.",
                                  directory_.string(), cluster()));
      }
    }
  }

  void set_replicas(int replicas, Duration timeout) const {
    if (replicas == replicas_) return;
    const admin::AdminResult result = admin::set_cluster_replicas(
        {.cluster = addresses_, .timeout = timeout, .tls = tls_}, replicas, nullptr);
    if (result.outcome != Outcome::kDone) throw Failure(result.outcome, result.message);
  }

  std::string to_json() const {
    nlohmann::ordered_json json = {{"cluster", cluster()}, {"page", first_page()}};
    if (tls_) json["credentials"] = credentials_;
    for (size_t i = 0; i < addresses_.size(); i++) {
      json["servers"].push_back({{"address", addresses_[i]},
                                 {"pid", roster_.servers[i].pid},
                                 {"dir", data_of(i).string()},
                                 {"log", log_of(i).string()},
                                 {"page", page_of(i)}});
    }
    return json.dump() + '\n';
  }

  std::string to_text() const {
    std::string text = fmt::format(
        "# {} servers are serving from {}.\n# To watch them, open {}\n# To use them:\n"
        "export ROAMTREE_CLUSTER={}\n",
        addresses_.size(), directory_.string(), first_page(), cluster());
    if (tls_) {
      text += fmt::format("export {}={}\n", net::kCredentialsVariable, quoted_path(credentials_));
    }
    return text;
  }

 private:
  std::string cluster() const { return fmt::to_string(fmt::join(addresses_, ",")); }
  static std::string name_of(size_t i) { return fmt::format("server-{}", i); }
  fs::path data_of(size_t i) const { return directory_ / name_of(i); }
  fs::path log_of(size_t i) const { return directory_ / (name_of(i) + ".log"); }

  // "" for a server that is paused.
  std::string page_of(size_t i) const {
    const auto page = pages_.find(addresses_[i]);
    return page == pages_.end() ? "" : page->second;
  }

  // Every server's page shows the whole cluster.
  std::string first_page() const {
    size_t i = 0;
    while (i + 1 < addresses_.size() && page_of(i).empty()) i++;
    return page_of(i);
  }

  std::span<const int> cpus_of(size_t i) const {
    if (roster_.cpus.empty()) return {};
    const size_t share = std::max<size_t>(roster_.cpus.size() / addresses_.size(), 1);
    return std::span(roster_.cpus).subspan(i * share % roster_.cpus.size(), share);
  }

  void start_those_down() {
    std::vector<size_t> down;
    for (size_t i = 0; i < addresses_.size(); i++) {
      if (roster_.servers[i].state() != Daemon::State::kGone) continue;
      if (started_.contains(i)) fail_to_start(i);
      // Checked before any is started, or they would join whatever cluster holds the port.
      const auto listener = net::listen_on(addresses_[i]);
      if (const auto* problem = std::get_if<std::string>(&listener)) {
        throw bad_input("{}", *problem);
      }
      down.push_back(i);
    }
    for (const size_t i : down) start(i);
  }

  void start(size_t i) {
    std::vector<std::string> arguments = {"serve",    "--dir",       data_of(i),
                                          "--listen", addresses_[i], "--join",
                                          cluster(),  "--machine",   name_of(i)};
    if (roster_.http_port != 0) {
      arguments.insert(arguments.end(),
                       {"--http", fmt::format("127.0.0.1:{}", roster_.http_port + i)});
    }
    for (const auto& [flag, value] : roster_.flags) {
      arguments.insert(arguments.end(), {flag, value});
    }
    roster_.servers[i] = Daemon::start(arguments, log_of(i), cpus_of(i));
    roster_.write(directory_);
    started_.insert(i);
  }

  // Stops the servers that this command started, forgets its flags, and reports why one ended.
  [[noreturn]] void fail_to_start(size_t failed) {
    std::vector<Daemon> daemons;
    for (const size_t i : started_) daemons.push_back(roster_.servers[i]);
    stop_all(daemons);
    roster_.http_port = former_.http_port;
    roster_.flags = former_.flags;
    roster_.cpus = former_.cpus;
    roster_.write(directory_);
    throw bad_input("{} ends: {}", log_of(failed).string(), last_line_of(log_of(failed)));
  }

  admin::AdminResult ask(std::optional<int> replicas) {
    const admin::AdminSettings settings{
        .cluster = addresses_, .timeout = kQuestionTimeout, .tls = tls_};
    if (roster_.initialised) return admin::cluster_status(settings);
    admin::AdminResult result = admin::init_cluster(settings, replicas);
    // An earlier `up` that was cut short may have created it with another number of replicas.
    roster_.initialised = result.outcome == Outcome::kDone ||
                          (result.outcome == Outcome::kBadInput && result.status.all_groups_led());
    if (roster_.initialised) roster_.write(directory_);
    return result;
  }

  // Somebody paused a server on purpose, so it is not waited for.
  bool is_settled(const admin::ClusterStatus& status) const {
    bool any_paused = false;
    for (size_t i = 0; i < addresses_.size(); i++) {
      const Daemon::State state = roster_.servers[i].state();
      const auto seen =
          std::ranges::find(status.servers, addresses_[i], &admin::ClusterStatus::Server::address);
      const bool answers = seen != status.servers.end() && seen->up;
      if (state == Daemon::State::kGone || (state == Daemon::State::kRunning && !answers)) {
        return false;
      }
      any_paused |= state == Daemon::State::kPaused;
    }
    return any_paused || status.under_replicated.empty();
  }

  const fs::path directory_;
  const Roster former_;
  Roster roster_;
  std::vector<std::string> addresses_;
  std::map<std::string, std::string> pages_;
  int replicas_ = 0;
  // The operator's credentials, if the cluster uses TLS.
  std::string credentials_;
  std::shared_ptr<const net::TlsContext> tls_;
  // The servers that this command has started.
  std::set<size_t> started_;
};

}  // namespace

void up(const UpRequest& request) {
  // The servers would inherit what was meant for commands, perhaps to another cluster.
  unsetenv(net::kCredentialsVariable);
  const fs::path directory = fs::weakly_canonical(fs::absolute(request.directory));
  // The roster is JSON too, and names the folder of the credentials.
  if ((request.json || request.tls) && !is_utf8(directory.string())) {
    throw bad_input(
        "With --json or --tls, the folder's path must be UTF-8; give another --dir than '{}'.",
        escape(directory.string()));
  }
  // The lock refuses anything else that has this name.
  if (!fs::exists(directory)) make_folders(directory);
  const net::Descriptor lock = lock_directory(directory);
  LocalCluster cluster(directory, updated_roster(directory, request));
  cluster.bring_up(request.replicas, request.timeout);
  if (request.replicas) cluster.set_replicas(*request.replicas, request.timeout);
  print(request.json ? cluster.to_json() : cluster.to_text());
}

void down(const fs::path& directory) {
  const net::Descriptor lock = lock_directory(directory);
  const std::optional<Roster> roster = Roster::read(directory);
  if (!roster) {
    throw bad_input("No cluster was started in {}; give the --dir that `roamtree up` was given.",
                    directory.string());
  }
  print(fmt::format("Stopped {} servers.\n", stop_all(roster->servers)));
}

}  // namespace roamtree::cli
