// A command's client, which cancels its writes before SIGINT, SIGTERM or SIGHUP ends the process.
// Otherwise one of those might take effect after the user's next command (client/giving_up.h).
#pragma once

#include "roamtree/client.h"

namespace roamtree::cli {

// There may be one at a time. It leaves alone a signal that is ignored, or that the command
// catches.
class InterruptibleClient : public Client {
 public:
  explicit InterruptibleClient(ClientOptions options);
  InterruptibleClient(const InterruptibleClient&) = delete;
  ~InterruptibleClient();
};

}  // namespace roamtree::cli
