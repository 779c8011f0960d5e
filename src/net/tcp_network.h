// The Network over TCP: a process's listener and all its links. It belongs to one thread, whose
// loop calls `deliver` before each turn and `flush` after it.
//
// Clients cannot make a turn long, however many they are and whatever they ask. When their time is
// up, the packets that have not been delivered wait for the next turn. Then time is shared equally
// between the links' owners, and of one owner's links those that have had the least go first
// (start-time fair queueing). So costly requests mostly delay their own senders, on however many
// links they come.
//
// Clients cannot keep a server or an operator out either. Once they have all the links that they
// may, a new link goes to a small *reserve*, where it replaces the oldest. A server's leaves the
// reserve as soon as it is favoured, and an operator's question takes only a moment.
//
// A network that listens with TLS has one more thread, which computes all its handshakes
// (net/handshake_worker.h). One that only dials has none, and backs off when a handshake fails.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/network.h"
#include "net/clock_watch.h"
#include "net/fair_queue.h"
#include "net/handshake_worker.h"
#include "net/link.h"
#include "net/poller.h"
#include "net/quotas.h"
#include "net/redial_backoff.h"
#include "net/resolver.h"
#include "net/turns.h"

namespace roamtree::net {

struct LinkSettings {
  // Added to the round trip of every link, for experiments. It is enough that one end asks for it.
  Duration round_trip{};
  // The time allowed from dialling or accepting until the other side's greeting.
  Duration connect_timeout = 1s;
  // How long a connection is kept that takes longer, in case its ends are far apart
  // (tcp_network_handshakes.cc). With TLS it needs three round trips.
  Duration late_timeout = 90s;
  // How long TCP may retransmit in vain. With its first wait, a dead link ends in about 2 s. It is
  // longer on a machine that needs time to try smaller packets (time_to_find_smaller_mtu).
  Duration silence_timeout = 1500ms;
  // Room for a few of the largest packets.
  size_t max_backlog_bytes = 4 * kMaxPacketBytes;
  // Connections beyond these wait to be accepted.
  size_t max_links = 20'000;
  // The most links that may be accepted and not yet connected. Beyond this, an old one is closed.
  size_t max_handshakes = 2048;
  QuotaSettings per_host;
  // No more clients' links are read in a turn once they have taken this long. It is twice the time
  // for which a server admits operations, so under plain overload callers are refused, not ignored.
  Duration client_time_per_turn = 50ms;
  // Whether links that are dialled leave descriptors for files, as those accepted always do.
  bool spares_descriptors = false;
  // Whether a link that was dialled is reset when it closes, also by the death of the process.
  // Otherwise the kernel would go on sending the writes of a client that has left.
  bool resets_at_close = false;

  // Null for links in the clear.
  std::shared_ptr<const TlsContext> tls;
  // Added to connect_timeout, since many handshakes at once must wait for each other.
  Duration tls_timeout = 2s;
  // Added instead for a client in the clear that may be far from all the servers.
  Duration far_timeout = 2s;
  // What a turn may spend on reading and writing for others' handshakes, so that a flood of them
  // delays no heartbeat.
  Duration handshake_time_per_turn = 5ms;
};

class TcpNetwork final : public Network {
 public:
  TcpNetwork(const LinkSettings& settings, const Clock& clock, Poller& poller, Turns& turns);

  // Empty on success; otherwise a sentence that says what is wrong and what to do.
  [[nodiscard]] std::optional<std::string> listen(const std::string& address);
  // Where it listens, with the port that the kernel chose if it was given 0.
  Address address() const { return local_address(listener_); }

  LinkId dial(const std::string& address) override;
  void send(LinkId link, std::string_view packet) override { send_joined(link, packet, {}); }
  void send_joined(LinkId link, std::string_view start, std::string_view rest) override;
  size_t backlog(LinkId link) const override;
  Duration time_since_transfer(LinkId link) const override;
  size_t arriving_bytes(LinkId link) const override;
  void close(LinkId link) override;
  void favour(LinkId link) override;
  const Principal* principal_of(LinkId link) const override;
  std::string_view owner_of(LinkId link) const override;
  std::string last_refusal() const override { return last_refusal_; }
  LoopTimes loop_times() const override { return turns_.times(); }
  void set_pace(Duration pace) override { turns_.set_pace(pace); }

  // Takes note of what the poller reported.
  void note(std::span<const epoll_event> events);
  // Gives `process` what has arrived, a bounded amount from each link, and tells it of closed
  // links. Returns the number of packets.
  size_t deliver(Process& process);
  // The same for favoured links alone. The rest stay due.
  size_t deliver_favoured(Process& process);
  bool favours_any() const { return favours_any_; }
  // Writes once to each link that has something due.
  void flush();

  // When to call deliver and flush next, even if the poller reports nothing.
  Instant next_delivery() const;
  Instant next_flush() const { return next_flush_; }
  // Whether some link had more than its share, so that pausing would only hold it back.
  bool is_behind() const { return behind_; }

 private:
  struct Slot {
    Link link;
    // Whether it is listed in readable_, and in writable_.
    bool readable = false;
    bool was_reset = false;
    bool writable = false;
    // The process dialled it or has received from it, and so must be told when it closes.
    bool known = false;
    bool favoured = false;
    bool has_timed_out = false;
    // It is what is left of a dial that has timed out, and is listed in late_links_.
    bool is_late = false;
    // Empty if it was dialled.
    Quotas::Share share;
    // Who answers for an accepted link: its host, and the holder of its certificate if it has one.
    // Without TLS, a host's servers are told from its clients.
    std::string owner;
    // The time that this link has had in turns where links competed. Only the order matters.
    Duration time_served{};
    // When a read last ended in the middle of a packet.
    std::optional<Instant> partly_read_at;
    // When its time to connect began, and when it is closed unless it is connected by then.
    Instant connecting_since{};
    Instant connect_by{};

    bool is_from_client() const { return share && !favoured; }
  };
  struct Handshake {
    Instant deadline;
    LinkId link;
  };
  struct Resolved {
    std::string address;
    std::optional<Endpoint> endpoint;
  };
  struct LateAnswer {
    Endpoint endpoint;
    Instant at;
  };

  Slot* find(LinkId link) const;
  LinkId add_link(std::string peer);
  Duration time_to_connect(const Slot& slot) const;
  void set_deadline(LinkId link, Slot& slot);
  void set_deadline(LinkId link, Slot& slot, Instant deadline);
  // For a link whose deadline has come. The result has passed too, unless it may wait longer.
  Instant extended_deadline(const Slot& slot) const;
  // Destroys the slot of a failed dial, unless it can be its address's late link.
  void keep_as_late_link(std::unique_ptr<Slot> slot);
  LinkId late_link_to(const std::string& address) const;
  void give_to_waiting_dial(LinkId late);
  void put_under(LinkId link, std::unique_ptr<Slot> moved);
  bool is_current(const Handshake& handshake) const;
  void note_worker_steps();
  bool backs_off() const { return settings_.tls && !listener_; }
  void connect(LinkId link, const std::optional<Endpoint>& endpoint);
  void connect_resolved();
  void accept_waiting();
  void admit(Descriptor socket, const Address& from);
  void add_to_reserve(LinkId link);
  void end_an_old_handshake();
  size_t read_fairly(Process& process);
  // Delivers at least one packet, if one has come, and keeps those that `until` leaves no time for.
  size_t read(LinkId link, Process& process, Instant until = kNever);
  bool read_handshake(Slot& slot);
  void enforce_quota(Slot& slot);
  void mark_readable(LinkId link, Slot& slot);
  void mark_writable(LinkId link, Slot& slot);
  void expire_handshakes();
  void report_closed(Process& process);
  void note_refusal(const Link& dialled);
  // For a new link. The operator may have changed the kernel's setting since the last.
  Duration retransmission_limit() const;

  const LinkSettings settings_;
  const Clock& clock_;
  Poller& poller_;
  Turns& turns_;
  Descriptor listener_;
  Instant accept_at_ = kNever;

  Quotas quotas_;
  RedialBackoff backoff_;
  // Null unless it listens with TLS. It outlives the links, which may have steps in it.
  std::unique_ptr<HandshakeWorker> worker_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Slot>> slots_;
  uint64_t last_link_ = 0;
  // These may name links that are gone.
  std::vector<LinkId> readable_;
  std::vector<LinkId> reading_;
  std::vector<LinkId> writable_;
  std::vector<LinkId> failed_;
  absl::flat_hash_map<std::string, LinkId> late_links_;
  // The links in the reserve, oldest first.
  std::deque<LinkId> reserve_;
  // In the order of their deadlines.
  std::deque<Handshake> handshakes_;
  // A client's dial has timed out while it had no link at all, and none has been quick since.
  bool may_be_far_ = false;
  Duration handshake_time_this_turn_{};
  std::string last_refusal_;
  // Links that were closed while a packet of theirs may still be in use.
  std::vector<std::unique_ptr<Slot>> closed_;
  Instant next_flush_ = kNever;
  ClockWatch clock_watch_;
  bool behind_ = false;
  // Whether the last turn left some clients' links unread, and the least time served among them.
  bool contended_ = false;
  Duration least_time_served_{};
  // The time that each owner has had. It holds links only while they are being read.
  FairQueue owners_;
  bool favours_any_ = false;
  std::vector<char> read_buffer_;

  // By address, the answers that came after their links had been given up. Each serves the next
  // dial, whose own lookup might be just as late.
  absl::flat_hash_map<std::string, LateAnswer> late_answers_;
  std::mutex resolved_mutex_;
  std::vector<Resolved> resolved_;
  // Declared last, so that its threads stop calling back before the rest is destroyed.
  Resolver resolver_;
};

}  // namespace roamtree::net
