// How hard this server is working, as far as its callers' use of relays depends on that.
#pragma once

namespace roamtree::balance {

struct Load {
  float busy = 0;
  // How long an arrival waits, on average, for the turn that is under way. It is the long turns
  // that count, so this shows a machine that stalls, however little it has to do.
  float lag_ms = 0;
  // For each packet that it receives. While this is small, being busy is the packets' doing.
  float work_per_packet = 0;
  // Callers should come through relays.
  bool crowded = false;
};

}  // namespace roamtree::balance
