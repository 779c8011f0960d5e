// Tells the cluster how long this client's calls take, which only the client can know.
//
// The report rides in a packet that is leaving anyway, for whichever server that is, so it costs no
// packet and no wake-up. A client that sends nothing more never makes its last one.
#pragma once

#include "base/clock.h"
#include "net/transport.h"
#include "roamtree/client.h"

namespace roamtree::client {

class CallReport {
 public:
  // Loads, inspections and calls that were never attempted are kOther, and are left out.
  enum class Kind : uint8_t { kOther, kLookup, kScan, kWrite };
  static Kind kind_of(const pb::Continuation& continuation);

  void note(Kind kind, Outcome outcome, Duration took);
  // Just before the transport's flush.
  void send_if_due(net::Transport& transport, Instant now);

 private:
  pb::Calls calls_;
  bool has_news_ = false;
  Instant due_{};
};

}  // namespace roamtree::client
