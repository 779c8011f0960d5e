#include "net/late_address.h"

#include <fmt/format.h>
#include <netdb.h>

#include <cerrno>

#include "net/address.h"
#include "net/socket.h"

namespace roamtree::net {
namespace {

bool is_name_server_away(const std::string& host) {
  addrinfo* found = nullptr;
  const int error = getaddrinfo(host.c_str(), nullptr, nullptr, &found);
  if (error == 0) freeaddrinfo(found);
  return error == EAI_AGAIN;
}

}  // namespace

std::optional<std::string> why_not_yet(const std::string& address) {
  const std::optional<Address> parsed = Address::parse(address);
  if (!parsed) return std::nullopt;
  if (is_name_server_away(parsed->host)) {
    return fmt::format("Cannot listen on {} yet: no name server answers; try again.", address);
  }
  const std::optional<Endpoint> any_port = Endpoint::look_up({.host = parsed->host});
  if (!any_port) return std::nullopt;
  const Descriptor probe(socket(any_port->storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!probe || bind(probe.get(), any_port->get(), any_port->size) == 0 || errno != EADDRNOTAVAIL) {
    return std::nullopt;
  }
  return fmt::format(
      "Cannot listen on {}: that is not an address of this machine; try again once it is, or use "
      "one that is, or 0.0.0.0 for all.",
      address);
}

}  // namespace roamtree::net
