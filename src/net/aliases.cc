#include "net/aliases.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "base/prefixes.h"

namespace roamtree::net {

void Aliases::apply(const Principal& principal, pb::Packet& packet) {
  packet.set_sender(peer_.alias_of(principal, packet.sender()));
}

void Aliases::apply(const Principal& principal, pb::Continuation& continuation) {
  if (!continuation.write().has_session_id()) return;
  pb::SessionId& id = *continuation.mutable_write()->mutable_session_id();
  id.set_session(session_.alias_of(principal, id.session()));
}

void Aliases::apply(const Principal& principal, CallHeader& header) {
  if (header.has_session != 0) header.session = session_.alias_of(principal, header.session);
}

uint64_t Aliases::Latest::alias_of(const Principal& principal, uint64_t claimed) {
  if (alias != 0 && claim == claimed) return alias;
  std::string text = fmt::format("{} {} {}", claimed, name_of(principal.role), principal.name);
  // Holders of one name may have different prefixes, and must not get each other's replies.
  if (principal.prefixes) text += '\0' + principal.prefixes->text();
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::memcpy(&alias, digest.data(), sizeof(alias));
  // Every server's ID is odd.
  alias &= ~uint64_t{1};
  claim = claimed;
  return alias;
}

}  // namespace roamtree::net
