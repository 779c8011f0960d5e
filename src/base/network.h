// The network as logic sees it, and logic as the network sees it.
//
// A link carries whole packets both ways. Packets may be lost when a link closes, and logic must
// also bear their being late or out of order. Everything here runs on one thread, and no call on a
// Network calls back into the Process before it returns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/roles.h"

namespace roamtree {

// One connection. Never used for another. Zero is no link.
enum class LinkId : uint64_t {};
inline constexpr LinkId kNoLink{0};

inline constexpr size_t kMaxPacketBytes = 16 << 20;

class Network {
 public:
  virtual ~Network() = default;
  // Begins to connect to HOST:PORT. Packets sent meanwhile wait. Failure arrives as link_closed.
  virtual LinkId dial(const std::string& address) = 0;
  // Never blocks. Does nothing on a closed link. Closes one whose backlog passes a fixed bound.
  virtual void send(LinkId link, std::string_view packet) = 0;
  // Bytes accepted by send that have not left this process yet.
  virtual size_t backlog(LinkId link) const = 0;
  // No link_closed follows.
  virtual void close(LinkId link) = 0;
  // How far apart this process would have each client's packets, to keep up with them all.
  virtual Duration wanted_pace() const { return {}; }
  // The cluster is short of packets and wake-ups, so for a moment this process's turns should be
  // this far apart, even if it has time to spare.
  virtual void keep_pace(Duration /*pace*/) {}
  // The link leads to another server, so what it brings is worth a head start.
  virtual void favour(LinkId /*link*/) {}
  // Whom the packet being delivered on this link is from. Null on a network without certificates,
  // where everybody is believed.
  virtual const Principal* principal_of(LinkId /*link*/) const { return nullptr; }
  // Empty, or a sentence on why the last link that was dialled could not agree on certificates.
  virtual std::string last_refusal() const { return ""; }
};

// A server or a client. Its driver delivers all that has arrived, and then calls turn.
class Process {
 public:
  virtual ~Process() = default;
  // `from` may be a link that the other side dialled, seen here for the first time.
  virtual void receive(LinkId from, std::string_view packet) = 0;
  // If the link never connected, nothing that was sent on it has reached anybody.
  virtual void link_closed(LinkId link, bool ever_connected) = 0;
  // A busy driver calls this early in a turn, when it has delivered only what came from the disk
  // and over favoured links. Whatever is begun here may be done in time for `turn`.
  virtual void head_start() {}
  // Runs what is due and sends what is owed. Returns when to call it again if nothing arrives.
  virtual Instant turn() = 0;
};

}  // namespace roamtree
