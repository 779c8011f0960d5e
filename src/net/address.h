// Addresses as people write them, and as sockets want them.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roamtree::net {

// HOST:PORT, with an IPv6 host in brackets.
struct Address {
  std::string host;
  uint16_t port = 0;

  static std::optional<Address> parse(std::string_view text);
  std::string to_string() const;
  // Whether the host stands for every interface, in which case nobody can dial it.
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
};

// An address that has been resolved for the socket calls.
struct Endpoint {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  // Empty unless the host is a number. Never blocks.
  static std::optional<Endpoint> from_number(const Address& address);
  // May block for seconds. Prefers IPv4, so that a listener and its diallers choose alike.
  static std::optional<Endpoint> look_up(const Address& address);
  // That one, and then the name's others, with IPv4 first.
  static std::vector<Endpoint> look_up_all(const Address& address);

  Address address() const;
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

}  // namespace roamtree::net
