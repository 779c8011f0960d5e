#include "cli/serve.h"

#include <absl/cleanup/cleanup.h>
#include <google/protobuf/stubs/logging.h>
#include <jemalloc/jemalloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <ctime>
#include <fstream>

#include "base/keys.h"
#include "base/text.h"
#include "cli/certs.h"
#include "cli/cpu_quota.h"
#include "cli/failure.h"
#include "cli/listening.h"
#include "control/stolen_time.h"
#include "monitor/monitor.h"
#include "net/event_loop.h"
#include "net/exposure.h"
#include "net/name_hosts.h"
#include "net/socket.h"
#include "net/warnings.h"
#include "server/memory.h"
#include "server/server.h"
#include "store/directory.h"
#include "store/token_file.h"
#include "version/version.h"

// Null under the sanitizers, which bring their own allocator.
#pragma weak mallctl

namespace roamtree::cli {
namespace {

std::atomic<net::EventLoop*> signalled_loop = nullptr;
std::atomic<int> last_signal = 0;

// Runs a server until it can go no further, or a signal comes.
class Supervisor final : public Process {
 public:
  Supervisor(net::EventLoop& loop, server::Server& server) : loop_(loop), server_(server) {
    signalled_loop = &loop;
    for (const int number : {SIGTERM, SIGINT}) std::signal(number, stop_loop);
  }
  ~Supervisor() override { signalled_loop = nullptr; }

  void run() {
    loop_.run(*this);
    if (last_signal != SIGTERM || server_.fatal_error()) return;
    spdlog::info("Handing over, and waiting until the others can do without this server.");
    server_.begin_stop();
    loop_.post([] {});
    loop_.run(*this);
  }

  void receive(LinkId from, std::string_view packet) override { server_.receive(from, packet); }
  void link_closed(LinkId link, bool connected) override { server_.link_closed(link, connected); }
  void head_start() override { server_.head_start(); }
  Instant turn() override {
    const Instant next = server_.turn();
    if (server_.fatal_error() || server_.has_stopped()) loop_.stop();
    return next;
  }

 private:
  static void stop_loop(int signal) {
    last_signal = signal;
    if (net::EventLoop* loop = signalled_loop) loop->stop();
  }

  net::EventLoop& loop_;
  server::Server& server_;
};

// The parser complains of every string that is not UTF-8, which any caller can send.
void log_for_protobuf(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/,
                      const std::string& message) {
  if (level == google::protobuf::LOGLEVEL_FATAL || net::may_warn()) spdlog::warn("{}", message);
}

// Speed costs memory: about 70 MiB for huge pages, and as much again for keeping freed ones.
constexpr size_t kLeastMemoryForHugePages = 512 << 20;
constexpr size_t kLeastMemoryForKeeping = 1024 << 20;

// A page that was given back must be faulted in again when the load next leaps, just when the event
// loop has no time for it. A virtual machine may take 8 ms or more to supply a huge one.
void keep_freed_pages() {
  ssize_t never = -1;
  if (mallctl != nullptr) mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &never, sizeof never);
}

// Suits how the heap gets and returns its pages to a server's memory budget (journal/memory.md).
void tune_heap(size_t memory_bytes) {
  if (memory_bytes < kLeastMemoryForHugePages) prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  if (memory_bytes >= kLeastMemoryForKeeping) keep_freed_pages();
}

Duration from_ms(double ms) { return std::chrono::round<Duration>(ms * 1.0ms); }

size_t memory_bytes_of(const ServeRequest& request) {
  return request.memory_mib ? size_t{*request.memory_mib} << 20 : server::kUsualMemoryBytes;
}

size_t usable_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  return static_cast<size_t>(std::min<double>(CPU_COUNT(&allowed), cpu_quota()));
}

net::LoopSettings loop_settings(const ServeRequest& request) {
  net::LoopSettings settings;
  if (request.pace_ms) settings.pace = from_ms(*request.pace_ms);
  if (request.rtt_ms) settings.links.round_trip = from_ms(*request.rtt_ms);
  settings.links.tls = load_tls_of_service(request.credentials, Role::kServer);
  settings.links.spares_descriptors = true;
  // So that one host cannot take all the descriptors that clients may have.
  size_t& per_host = settings.links.per_host.max_links;
  per_host = std::min(per_host, net::descriptor_limit() / 2);
  server::fit_in_memory(memory_bytes_of(request), settings.links.per_host);
  return settings;
}

std::string advertised_address(const ServeRequest& request) {
  if (!request.advertise.empty()) return request.advertise;
  const net::Address listening = net::Address::parse(request.listen).value();
  if (!listening.is_wildcard()) return request.listen;
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  if (!is_printable(name.data())) {
    throw bad_input("This host's name, '{}', is not text in UTF-8; give --advertise.",
                    escape(name.data()));
  }
  return net::Address{name.data(), listening.port}.to_string();
}

server::ServerSettings server_settings(const ServeRequest& request) {
  server::ServerSettings settings{.control_plane = {.address = advertised_address(request),
                                                    .machine = request.machine,
                                                    .zone = request.zone,
                                                    .join = request.join}};
  settings.control_plane.stolen_share = [stolen = control::StolenTime()]() mutable {
    std::ifstream stat("/proc/stat");
    return stolen.update(stat);
  };
  settings.control_plane.cpu_seconds = [] {
    return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  };
  settings.control_plane.look_up_hosts = net::look_up_hosts;
  settings.replica.trust_disk = request.trust_disk;
  if (request.lend_above) settings.home.comfortable_load = static_cast<float>(*request.lend_above);
  if (request.node_bytes) settings.home.node_bytes = *request.node_bytes;
  server::fit_in_memory(memory_bytes_of(request), settings);
  if (request.cache_mib) settings.replica.cache_bytes = size_t{*request.cache_mib} << 20;
  if (request.demote_after) settings.replica.raft.demote_after = *request.demote_after;
  if (request.clock_jump_wait_s) {
    settings.home.jump_wait = std::chrono::round<Duration>(*request.clock_jump_wait_s * 1.0s);
  }
  if (request.repair_after) settings.control_plane.placement.repair_after = *request.repair_after;
  if (request.feature_level) {
    settings.control_plane.feature_level =
        std::max(FeatureLevel{*request.feature_level}, kOldestFeatureLevel);
  }
  if (request.scrub_pause) settings.replica.scrub.pause = *request.scrub_pause;
  if (request.stop_wait) settings.control_plane.stop_timeout = *request.stop_wait;
  return settings;
}

Failure failure_of(const store::Status& fatal) {
  return fatal.may_pass ? Failure(Failure::kDiskFailed, fatal.sentence)
                        : Failure(Outcome::kBadInput, fatal.sentence);
}

// Returns the status page's URL, or "" if none is wanted.
std::string start_monitor(monitor::Monitor& monitor, const ServeRequest& request) {
  if (request.http.empty()) return "";
  std::optional<std::string> problem =
      net::check_exposure(request.http, !request.credentials.empty(), request.insecure);
  if (!problem) problem = monitor.listen();
  if (problem) throw bad_input("{}", *problem);
  return monitor.url();
}

}  // namespace

ServeRequest as_instance(ServeRequest request, int instance) {
  for (std::string* text : {&request.listen, &request.advertise, &request.http}) {
    std::optional<net::Address> address = net::Address::parse(*text);
    if (!address || address->port == 0) continue;
    if (address->port + instance > UINT16_MAX) {
      throw bad_input("The port of {} would be over 65535; lower it, or --instance.", *text);
    }
    address->port += instance;
    *text = address->to_string();
  }
  std::filesystem::path folder = std::filesystem::absolute(request.directory).lexically_normal();
  if (!folder.has_filename()) folder = folder.parent_path();
  request.directory = (folder += "-instances") / std::to_string(instance);
  return request;
}

void serve(const ServeRequest& request) {
  const bool has_tls = !request.credentials.empty();
  if (const auto problem = net::check_exposure(request.listen, has_tls, request.insecure)) {
    throw bad_input("{}", *problem);
  }
  require_addresses_are_up({request.listen, request.http});
  net::allow_many_descriptors();
  google::protobuf::SetLogHandler(log_for_protobuf);
  const net::LoopSettings looping = loop_settings(request);
  tune_heap(memory_bytes_of(request));
  monitor::Monitor monitor({.listen = request.http,
                            .credentials = request.credentials,
                            .links_tls = looping.links.tls,
                            .address = advertised_address(request),
                            .directory = request.directory});
  // The ports come first, so that a server which cannot have them leaves no directory behind.
  net::EventLoop loop(looping);
  if (const auto problem = loop.network().listen(request.listen)) throw bad_input("{}", *problem);
  const std::string page = start_monitor(monitor, request);
  server::ServerSettings settings = server_settings(request);
  store::DirectorySettings directory{.held_segment_bytes = store::LogSettings().max_segment_bytes,
                                     .token_folder = store::usual_token_folder()};
  server::fit_disk_work(memory_bytes_of(request), usable_cores(), settings.replica, directory);
  const auto disk = store::open_directory(
      request.directory, [&loop](store::Task task) { loop.post(std::move(task)); }, directory);
  if (!disk.ok()) throw failure_of(disk.status);

  settings.page = page;
  settings.program_version = version::full();
  Random random = Random::from_entropy();
  server::Server server(settings, loop.network(), loop.clock(), random, *disk.value);
  if (!server.fatal_error()) {
    Supervisor supervisor(loop, server);
    spdlog::info("Serving as {} from {}.", settings.control_plane.address,
                 request.directory.string());
    if (!page.empty()) spdlog::info("The status page is at {}", page);
    monitor.attach(loop, server);
    const absl::Cleanup detach = [&monitor] { monitor.detach(); };
    supervisor.run();
  }
  if (const auto problem = server.fatal_error()) throw failure_of(*problem);
  spdlog::info("Stopped.");
}

}  // namespace roamtree::cli
