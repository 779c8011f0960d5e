#include "net/address.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "base/text.h"

namespace roamtree::net {
namespace {

std::optional<uint16_t> parse_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return port;
}

std::vector<Endpoint> find_endpoints(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  const std::string port = std::to_string(address.port);
  addrinfo* found = nullptr;
  if (getaddrinfo(address.host.c_str(), port.c_str(), &hints, &found) != 0) return {};

  std::vector<Endpoint> endpoints;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back(Endpoint{.size = each->ai_addrlen});
    std::memcpy(&endpoint.storage, each->ai_addr, each->ai_addrlen);
  }
  freeaddrinfo(found);
  // A name is listened on at its first address, so every program must prefer the same family.
  std::ranges::stable_partition(
      endpoints, [](const Endpoint& each) { return each.storage.ss_family == AF_INET; });
  return endpoints;
}

std::optional<Endpoint> first_of(const std::vector<Endpoint>& endpoints) {
  return endpoints.empty() ? std::nullopt : std::optional(endpoints.front());
}

}  // namespace

std::optional<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const std::optional<uint16_t> port = parse_port(text.substr(colon + 1));
  const std::string_view forbidden = bracketed ? "[]/, \t" : "[]/, \t:";
  if (!port || host.empty() || !is_printable(host) ||
      host.find_first_of(forbidden) != std::string_view::npos) {
    return std::nullopt;
  }
  return Address{std::string(host), *port};
}

std::string Address::to_string() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

std::optional<Endpoint> Endpoint::from_number(const Address& address) {
  return first_of(find_endpoints(address, AI_NUMERICHOST));
}

std::optional<Endpoint> Endpoint::look_up(const Address& address) {
  return first_of(look_up_all(address));
}

std::vector<Endpoint> Endpoint::look_up_all(const Address& address) {
  return find_endpoints(address, 0);
}

Address Endpoint::address() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), parse_port(port.data()).value_or(0)};
}

}  // namespace roamtree::net
