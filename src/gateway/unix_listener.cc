#include "gateway/unix_listener.h"

#include <fmt/format.h>
#include <grp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <vector>

namespace roamtree::gateway {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

net::Descriptor new_socket() {
  return net::Descriptor(::socket(AF_UNIX, SOCK_STREAM | kSocketFlags, 0));
}

const sockaddr* generic(const sockaddr_un& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

bool is_dead_socket(const sockaddr_un& address) {
  struct stat status {};
  if (lstat(address.sun_path, &status) != 0 || !S_ISSOCK(status.st_mode)) return false;
  const net::Descriptor probe = new_socket();
  return connect(probe.get(), generic(address), sizeof address) != 0 && errno == ECONNREFUSED;
}

std::optional<gid_t> find_group(const std::string& name) {
  // It must hold the names of all the members.
  std::vector<char> buffer(1 << 20);
  group entry{};
  group* found = nullptr;
  getgrnam_r(name.c_str(), &entry, buffer.data(), buffer.size(), &found);
  return found != nullptr ? std::optional(entry.gr_gid) : std::nullopt;
}

}  // namespace

std::optional<std::string> UnixListener::listen(const std::string& path, const std::string& group) {
  const auto refuse = [&](std::string_view why) {
    return fmt::format("Cannot listen on {}: {}.", path, why);
  };
  const auto failure = [&] { return refuse(std::generic_category().message(errno)); };
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) return refuse("use a path of at most 107 bytes");
  path.copy(address.sun_path, path.size());
  if (is_dead_socket(address)) unlink(path.c_str());
  net::Descriptor socket = new_socket();
  if (!socket || bind(socket.get(), generic(address), sizeof address) != 0) {
    return errno == EADDRINUSE ? refuse("another file or a running program has that path")
                               : failure();
  }
  socket_ = std::move(socket);
  path_ = path;
  // Nobody can connect before `listen`, so the permissions that the umask gave do not matter.
  if (!group.empty()) {
    const std::optional<gid_t> id = find_group(group);
    if (!id || lchown(path.c_str(), geteuid(), *id) != 0) {
      return refuse(fmt::format("the gateway's user must be in a group called '{}'", group));
    }
  }
  if (chmod(path.c_str(), group.empty() ? 0600 : 0660) != 0 ||
      ::listen(socket_.get(), SOMAXCONN) != 0) {
    return failure();
  }
  return std::nullopt;
}

void UnixListener::close() {
  if (socket_) unlink(path_.c_str());
  socket_ = {};
}

net::Descriptor UnixListener::accept(std::string& host) const {
  net::Descriptor connection(accept4(socket_.get(), nullptr, nullptr, kSocketFlags));
  if (!connection) return connection;
  ucred peer{};
  socklen_t size = sizeof peer;
  getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  host = fmt::format("user {}", peer.uid);
  return connection;
}

}  // namespace roamtree::gateway
