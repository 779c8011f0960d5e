// Looks up host names on threads of its own, since the C library can only block. A name that hangs
// holds up neither the others nor the Resolver's destruction. Safe to share between threads.
//
// If a name has several hosts, each lookup gives the next, so that one which is down is passed
// over. It begins with IPv4, and keeps to one family for as long as connections succeed.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/address.h"

namespace roamtree::net {

class Resolver {
 public:
  // Called on another thread, and never after the Resolver is gone. It must not call the Resolver.
  using Answer = std::function<void(const Address&, std::optional<Endpoint>)>;

  explicit Resolver(Answer answer);
  ~Resolver();

  // If this address is being looked up already, that answer serves for both. Returns false, and
  // gives no answer, if no thread can be started.
  bool look_up(const Address& address);
  // The latest answer for this HOST:PORT has led to a connection.
  void note_connected(const std::string& address);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace roamtree::net
