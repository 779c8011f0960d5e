// What an operator may choose about a gateway. docs/gateway.md has the reasons.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/prefixes.h"
#include "gateway/cursors.h"

namespace roamtree::gateway {

// Which of a connection's commands may run at the same time. Two that share a key never do.
enum class Overlap {
  // A pipeline's commands take effect in the order that they were sent in, as in Redis.
  kNone,
  // Reads that follow one another. Writes take effect in the order that they were sent in.
  kReads,
  // Writes too, so that order holds only for each key.
  kAll,
};

// "none", "reads" or "all", in either case.
std::optional<Overlap> parse_overlap(std::string_view name);
std::string_view name_of(Overlap overlap);

struct Settings {
  std::string listen = "127.0.0.1:6379";
  // Listens beyond loopback without TLS and a way to know the clients, which suits clients that can
  // do neither. It saves the cost of TLS, given below (journal/gateway.md). It is off because
  // whoever connects then has all the gateway's rights. Turn it on only in a network that no
  // stranger can reach.
  bool insecure = false;
  // A folder of credentials to show to clients. Empty for no TLS. TLS keeps rows and the password
  // from eavesdroppers; that gain has no figure. It is off because it needs certificates, and takes
  // an unpipelined command from 6-9 to 11-15 microseconds of the gateway's CPU. Turn it on beyond
  // loopback (journal/gateway.md).
  std::string tls;
  // Whether clients must show a certificate from that folder's authority. Each then keeps to its
  // own role, so some can be read-only; the cost was not measured. It is off because every client
  // needs a certificate. Turn it on if clients differ in their rights, or cannot keep a shared
  // password (journal/security.md).
  bool client_certificates = false;
  // Empty if AUTH is not needed. A password keeps out those who can reach the port, with no
  // certificate for each client; there is no figure for that. It is off because no default would be
  // secret. Turn it on beyond loopback, or on a shared machine
  // (journal/bugs/guesses-of-the-password.md).
  std::string password;
  // Where the metrics and health checks are served, with `tls` if there is one. Empty for nowhere.
  // They let a load balancer leave a gateway that is cut off; the gain was not measured. It is off
  // because it opens another port. Turn it on to probe or monitor (journal/deploying.md).
  std::string http;
  // Whether the gateway's own credentials let it only read. No flag sets this.
  bool has_read_only_credentials = false;
  // The prefixes to which they are limited, or null. No flag sets this either.
  std::shared_ptr<const Prefixes> prefixes;

  // The default for new connections, each of which may choose for itself. The other two spare a
  // pipeline the cost of its batches, and overlap what no batch can hold. They are off, since they
  // give up an order that users of Redis rely on. Choose them where a pipeline's commands are
  // unrelated. See journal/pipelines-as-batches.md for the gain.
  Overlap overlap = Overlap::kNone;
  CursorSettings cursors;

  size_t max_connections = 10'000;
  // A limit for each host, so that one host cannot take all the connections.
  size_t max_connections_per_host = 2'000;
  // A limit for all connections together. Each row may take 17 KiB, so commands wait beyond this
  // many rows.
  size_t max_rows_in_flight = 8192;
  // The memory for commands not yet answered and replies not yet read. Beyond it, the owner that
  // holds the most loses its fullest connection.
  size_t max_buffered_bytes = 512 << 20;
  // How long a client may take to prove who it is, or leave its replies unread.
  Duration client_timeout = 30s;
};

}  // namespace roamtree::gateway
