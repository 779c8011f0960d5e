#include "bench/client_processes.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <iostream>

namespace roamtree::bench {
namespace {

void require(bool succeeded, std::string_view action) {
  if (succeeded) return;
  throw Failure(Outcome::kRefused, fmt::format("Could not {}: {}.", action, std::strerror(errno)));
}

// Repeats a call of send or recv, which being stopped and continued may cut short.
void transfer(size_t size, const auto& call) {
  for (size_t done = 0; done < size;) {
    const ssize_t moved = call(done);
    if (moved < 0 && errno == EINTR) continue;
    if (moved <= 0) throw Failure(Outcome::kRefused, "A client process died, so the run is void.");
    done += moved;
  }
}

void send_all(int socket, const void* data, size_t size) {
  transfer(size, [&](size_t done) {
    return send(socket, static_cast<const char*>(data) + done, size - done, MSG_NOSIGNAL);
  });
}

void receive_all(int socket, void* data, size_t size) {
  transfer(size, [&](size_t done) {
    return recv(socket, static_cast<char*>(data) + done, size - done, 0);
  });
}

void pin_to(int cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpu, &set);
  require(sched_setaffinity(0, sizeof set, &set) == 0, fmt::format("use CPU {} of --cpus", cpu));
}

[[noreturn]] void be_client(const Settings& settings, uint32_t client, const HistoryFile& history,
                            LiveCounts& live, int socket) {
  try {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (!settings.cpus.empty()) pin_to(settings.cpus[client % settings.cpus.size()]);
    Driver driver(settings, client, history, live);
    while (true) {
      Stage stage;
      receive_all(socket, &stage, sizeof stage);
      const std::vector<uint8_t> tally = nlohmann::json::to_cbor(driver.run(stage));
      const size_t size = tally.size();
      send_all(socket, &size, sizeof size);
      send_all(socket, tally.data(), size);
    }
  } catch (const std::exception& error) {
    std::cerr << fmt::format("Client {}: {}\n", client, error.what());
  }
  _exit(1);
}

}  // namespace

ClientProcesses::ClientProcesses(const Settings& settings, const HistoryFile& history) {
  const uint32_t first = settings.part.begin(settings.workload.clients);
  const size_t count = settings.part.end(settings.workload.clients) - first;
  void* shared = mmap(nullptr, count * sizeof(LiveCounts), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(shared != MAP_FAILED, "share memory with the clients");
  live_ = {static_cast<LiveCounts*>(shared), count};
  std::uninitialized_value_construct(live_.begin(), live_.end());

  for (size_t i = 0; i < count; ++i) {
    int sockets[2];
    require(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0, "start that many clients");
    const pid_t pid = fork();
    require(pid >= 0, "start that many clients");
    if (pid == 0) {
      close(sockets[0]);
      for (const Child& sibling : children_) close(sibling.socket);
      be_client(settings, first + i, history, live_[i], sockets[1]);
    }
    close(sockets[1]);
    children_.push_back({pid, sockets[0]});
  }
}

ClientProcesses::~ClientProcesses() {
  for (const Child& child : children_) kill(child.pid, SIGKILL);
  for (const Child& child : children_) {
    waitpid(child.pid, nullptr, 0);
    close(child.socket);
  }
  munmap(live_.data(), live_.size_bytes());
}

void ClientProcesses::begin(const Stage& stage) {
  for (LiveCounts& counts : live_) counts.dismissed = false;
  for (const Child& child : children_) send_all(child.socket, &stage, sizeof stage);
}

void ClientProcesses::dismiss() {
  for (LiveCounts& counts : live_) counts.dismissed = true;
}

Tally ClientProcesses::collect() {
  Tally all;
  for (const Child& child : children_) {
    size_t size;
    receive_all(child.socket, &size, sizeof size);
    std::vector<uint8_t> tally(size);
    receive_all(child.socket, tally.data(), size);
    all.merge(nlohmann::json::from_cbor(tally).get<Tally>());
  }
  return all;
}

uint64_t ClientProcesses::live_total(std::atomic<uint64_t> LiveCounts::*field) const {
  uint64_t total = 0;
  for (const LiveCounts& counts : live_) total += counts.*field;
  return total;
}

}  // namespace roamtree::bench
