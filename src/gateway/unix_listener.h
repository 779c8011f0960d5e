// A Unix socket on which the gateway listens, and its file.
#pragma once

#include <optional>
#include <string>

#include "net/socket.h"

namespace roamtree::gateway {

class UnixListener {
 public:
  UnixListener() = default;
  UnixListener(const UnixListener&) = delete;
  ~UnixListener() { close(); }

  // Only the gateway's own user may connect, and the members of `group` unless that is empty. It
  // replaces a socket that a dead process has left, and no other file. On failure, it returns a
  // sentence that says why.
  [[nodiscard]] std::optional<std::string> listen(const std::string& path,
                                                  const std::string& group);
  // Removes the file too.
  void close();

  // Empty unless it is listening.
  const net::Descriptor& socket() const { return socket_; }
  // As net::accept_from. It sets `host` to a name for the client's user.
  net::Descriptor accept(std::string& host) const;

 private:
  net::Descriptor socket_;
  std::string path_;
};

}  // namespace roamtree::gateway
