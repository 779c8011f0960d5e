// Says when a link between servers must carry a large packet.
//
// A network with a wrong MTU carries small packets and loses large ones. Heartbeats would then get
// through, and a server would go on leading groups whose rows it cannot send. So a link between
// servers begins with a large packet, and carries one every few seconds. A link keeps its order, so
// nothing gets past one that is lost, and the fault becomes a cut link, which the cluster survives.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace roamtree::net {

class Padding {
 public:
  // How many bytes to add to the next packet.
  size_t bytes_due(Instant now) const {
    if (now >= jumbo_due_at_) return kJumboBytes;
    return now >= large_due_at_ ? kLargeBytes : 0;
  }

  void note_sent(size_t bytes, Instant now) {
    if (bytes >= kLargeBytes) large_due_at_ = now + kLargePeriod;
    if (bytes >= kJumboBytes) jumbo_due_at_ = now + kJumboPeriod;
  }

 private:
  // A large packet does not fit in an ordinary frame, which finds nearly every wrong MTU. A jumbo
  // packet fills the largest frame. Together they add about 550 bytes a second to a quiet link.
  static constexpr size_t kLargeBytes = 2000;
  static constexpr Duration kLargePeriod = 5s;
  static constexpr size_t kJumboBytes = 9000;
  static constexpr Duration kJumboPeriod = 1min;

  Instant large_due_at_{};
  Instant jumbo_due_at_{};
};

}  // namespace roamtree::net
