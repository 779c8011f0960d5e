// Tells an answer that is still on its way from one that is lost.
//
// On a narrow link, requests and answers queue for longer than an attempt's timeout. A repeated
// attempt would join the same queue, and so keep it long. So an attempt is not repeated while its
// link is seen to work through a queue that the attempt may be in. There are two signs of that:
// a long transfer is under way, or results of reads come in late. A home answers a read promptly
// or refuses it, so those have waited on the way.
//
// A link keeps its order. Once it has brought the answer to a request that left well after the
// attempt, the attempt is not in its queue. A dead or paused server gives neither sign, so a
// fail-over is no slower for this, except that a scan waits longer for the rest of a packet.
//
// The same goes for a queue on the way to one group, such as behind a relay whose other homes are
// quick. Its sign is that the answers in that group's window come in late, but in their order.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/clock.h"
#include "client/windows.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::client {

class Transit {
 public:
  Transit(Duration attempt_timeout, const net::Transport& transport,
          const routing::Directory& directory)
      : attempt_timeout_(attempt_timeout), transport_(transport), directory_(directory) {}

  // Notes a reply that came from `server`. Returns whether it shows a queue on the way.
  bool note_reply(PeerId server, Instant asked_at, bool is_result_of_read, Instant now);
  // How long ago the queue last moved in which a request of that time, or its answer, may be.
  // Duration::max() if there is none. With kNobody, the answer may come from any server.
  Duration time_since_progress(PeerId server, Instant asked_at, Instant now) const;
  // The same for the queue that the window's attempts are in.
  Duration time_since_progress(const Windows::Window& window, Instant asked_at, Instant now) const;
  // Whether part of a packet has come from `server`, or with kNobody from any.
  bool is_mid_packet(PeerId server) const;

 private:
  struct Replies {
    // When the latest request left that has been answered.
    Instant asked_at{};
    std::optional<Instant> late_at;
  };

  Duration on_link_to(PeerId server, Instant asked_at, Instant now) const;

  const Duration attempt_timeout_;
  const net::Transport& transport_;
  const routing::Directory& directory_;
  absl::flat_hash_map<PeerId, Replies> replies_;
};

}  // namespace roamtree::client
