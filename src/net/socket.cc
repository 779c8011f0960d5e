#include "net/socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <map>
#include <mutex>
#include <system_error>

namespace roamtree::net {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// Probes only reclaim idle links to machines that vanished, since a link in use notices by itself.
// A server has hundreds of links, so they should be rare.
constexpr int kIdleSecondsBeforeProbe = 10;
constexpr int kSecondsBetweenProbes = 2;

void set_option(const Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof(value));
}

// All zero on failure.
tcp_info info_of(const Descriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Left alone, TCP doubles its wait at every loss, so a link would stay mute long after a cut has
// healed. It is quicker to give the connection up and dial again.
void tune(const Descriptor& socket, Duration silence) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Where BBR is the default, it spaces packets out and now and then allows only four in flight.
  // That suits a bulk transfer, not a small packet every millisecond. Failure leaves the default.
  constexpr std::string_view kCongestionControl = "cubic";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  limit_silence(socket, silence);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kIdleSecondsBeforeProbe);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kSecondsBetweenProbes);
}

std::string why_not_listening(int error) {
  switch (error) {
    case EADDRINUSE:
      return "the port is in use; stop the program that holds it, or choose another port";
    case EADDRNOTAVAIL:
      return "that is not an address of this machine; use one that is, or 0.0.0.0 for all";
    case EACCES:
      return "the port is reserved for root; choose one above 1023";
    default:
      return std::generic_category().message(error) + "; choose another address";
  }
}

// A connection is reset only when its last descriptor closes, so a child of fork() closes its
// copies of these sockets. An entry outlives its socket, so the inode says if it is still the same.
struct ResetSocket {
  pid_t owner = 0;
  std::pair<dev_t, ino_t> inode;
};
// Only a Busy thread takes this, so it is free at a fork (fork_gate.h).
constinit std::mutex reset_sockets_mutex;
// By descriptor. It is never freed, since threads may connect while the process exits.
constinit std::map<int, ResetSocket>* reset_sockets = nullptr;

std::optional<std::pair<dev_t, ino_t>> inode_of(int descriptor) {
  struct stat status = {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return std::pair(status.st_dev, status.st_ino);
}

void close_in_children(const Descriptor& socket) {
  const auto inode = inode_of(socket.get());
  if (!inode) return;
  const std::scoped_lock lock(reset_sockets_mutex);
  if (reset_sockets == nullptr) reset_sockets = new std::map<int, ResetSocket>;
  (*reset_sockets)[socket.get()] = {getpid(), *inode};
}

void close_inherited_sockets() {
  const std::unique_lock lock(reset_sockets_mutex, std::try_to_lock);
  if (!lock || reset_sockets == nullptr) return;
  // An older handler may have used a client already, and so made sockets of the child's own.
  const pid_t self = getpid();
  for (const auto& [descriptor, socket] : *reset_sockets) {
    if (socket.owner != self && inode_of(descriptor) == socket.inode) ::close(descriptor);
  }
}

[[gnu::constructor]] void close_sockets_at_forks() {
  pthread_atfork(nullptr, nullptr, close_inherited_sockets);
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

void allow_many_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

size_t descriptor_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

bool can_be_spared(const Descriptor& socket, Use use) {
  const size_t eighths = use == Use::kClient ? 6 : 7;
  return static_cast<size_t>(socket.get()) < descriptor_limit() / 8 * eighths;
}

std::variant<Descriptor, std::string> listen_on(const std::string& address) {
  const auto refuse = [&](std::string_view why) {
    return fmt::format("Cannot listen on {}: {}.", address, why);
  };
  const std::optional<Address> parsed = Address::parse(address);
  if (!parsed) return refuse("write it as HOST:PORT, such as 127.0.0.1:7400");
  const std::optional<Endpoint> endpoint = Endpoint::look_up(*parsed);
  if (!endpoint) return refuse("no host has that name; check its spelling");

  Descriptor listener(socket(endpoint->storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  if (!listener) return refuse(why_not_listening(errno));
  // Without this, a server that restarts would have to wait for its old connections to time out.
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(listener.get(), endpoint->get(), endpoint->size) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return refuse(why_not_listening(errno));
  }
  return listener;
}

Address local_address(const Descriptor& socket) {
  Endpoint endpoint;
  getsockname(socket.get(), endpoint.get(), &endpoint.size);
  return endpoint.address();
}

Descriptor begin_connect(const Endpoint& to, Duration silence) {
  Descriptor connection(socket(to.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  if (!connection) return {};
  tune(connection, silence);
  // Without this, the ephemeral port of this end could keep a server from listening on that port.
  set_option(connection, SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(connection.get(), to.get(), to.size) != 0 && errno != EINPROGRESS) return {};
  return connection;
}

Descriptor accept_from(const Descriptor& listener, Endpoint& from, Duration silence) {
  Descriptor connection(accept4(listener.get(), from.get(), &from.size, kSocketFlags));
  if (connection) tune(connection, silence);
  return connection;
}

void limit_silence(const Descriptor& socket, Duration silence) {
  // A new connection takes three round trips to miss a segment, and one more to repeat it.
  constexpr int kRoundTrips = 5;
  const Duration round_trip = std::chrono::microseconds(info_of(socket).tcpi_rtt);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(std::max(silence, kRoundTrips * round_trip) / 1ms));
}

Duration time_to_find_smaller_mtu() {
  // Its fourth retransmission, after about 3 s, is the first with smaller packets.
  constexpr Duration kUntilSmallerPacketsArrive = 5s;
  const bool probes = std::ifstream("/proc/sys/net/ipv4/tcp_mtu_probing").get() == '1';
  return probes ? kUntilSmallerPacketsArrive : Duration{};
}

bool is_connecting(const Descriptor& socket) { return info_of(socket).tcpi_state == TCP_SYN_SENT; }

void reset_at_close(const Descriptor& socket) {
  const linger not_at_all{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &not_at_all, sizeof not_at_all);
  close_in_children(socket);
}

std::optional<size_t> send_some(int socket, std::string_view bytes) {
  const ssize_t sent = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent >= 0) return sent;
  return errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
}

Duration time_since_upload_moved(const Descriptor& socket) {
  // More than the ordinary requests of one round trip.
  constexpr int kManyBytes = 8 << 10;
  int queued = 0;
  if (ioctl(socket.get(), SIOCOUTQ, &queued) != 0 || queued < kManyBytes) return Duration::max();
  const tcp_info info = info_of(socket);
  if (info.tcpi_unacked == 0) return Duration::max();
  return std::chrono::milliseconds(info.tcpi_last_ack_recv);
}

}  // namespace roamtree::net
