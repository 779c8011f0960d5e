// The two interfaces between the logic of a server or client and its network. The logic sends
// through a Network, and is driven as a Process. Real sockets and the simulator both stand behind
// these.
//
// A link carries whole packets both ways. Packets may be lost when a link closes, and the logic
// must also tolerate packets that are late or out of order. Everything here runs on one thread, and
// no call on a Network calls back into the Process before it returns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/roles.h"

namespace roamtree {

// Names one connection, and is never reused. Zero is no link.
enum class LinkId : uint64_t {};
inline constexpr LinkId kNoLink{0};

inline constexpr size_t kMaxPacketBytes = 16 << 20;

// How the loop that drives a process has fared since it began.
struct LoopTimes {
  // The time spent in turns and in writing their packets, and when the present turn began.
  Duration busy{};
  Instant turn_began = kNever;
  // How often it was due to wake at a set time, and by how much in all it woke later than that.
  int64_t timed_wake_ups = 0;
  Duration lateness{};

  void note_wake_up(Duration late) {
    timed_wake_ups++;
    lateness += late;
  }
};

class Network {
 public:
  virtual ~Network() = default;
  // Begins to connect to HOST:PORT. Packets sent meanwhile wait. Failure arrives as link_closed.
  virtual LinkId dial(const std::string& address) = 0;
  // Never blocks. Does nothing on a closed link, and closes a link whose backlog passes a fixed
  // bound.
  virtual void send(LinkId link, std::string_view packet) = 0;
  // The same for a packet that lies in two places.
  virtual void send_joined(LinkId link, std::string_view start, std::string_view rest) {
    send(link, std::string(start).append(rest));
  }
  // Bytes accepted by send that have not left this process yet.
  virtual size_t backlog(LinkId link) const = 0;
  // How long ago the link last moved a part of something long, in either direction. That is the
  // only sign of life on a narrow link until a large packet is whole.
  virtual Duration time_since_transfer(LinkId /*link*/) const { return Duration::max(); }
  // How much of the next packet has come so far.
  virtual size_t arriving_bytes(LinkId /*link*/) const { return 0; }
  // Closes the link. No call of link_closed follows.
  virtual void close(LinkId link) = 0;
  virtual LoopTimes loop_times() const { return {}; }
  // While the loop is busy, it should let arrivals gather for this long between turns.
  virtual void set_pace(Duration /*pace*/) {}
  // Marks a link to another server, whose packets are delivered early (see Process::head_start).
  virtual void favour(LinkId /*link*/) {}
  // Who sent the packet that is being delivered on this link. Null on a network without
  // certificates, where everybody is trusted.
  virtual const Principal* principal_of(LinkId /*link*/) const { return nullptr; }
  // Who answers for a link: its host, and the holder of its certificate if it has one. Empty if the
  // network does not tell callers apart. It is valid until the next call on this network.
  virtual std::string_view owner_of(LinkId /*link*/) const { return {}; }
  // Empty, or a sentence on why the last link that was dialled could not agree on certificates.
  virtual std::string last_refusal() const { return ""; }
};

// A server or a client. Its driver delivers every packet that has arrived, and then calls `turn`.
// One such round is called a turn.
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
