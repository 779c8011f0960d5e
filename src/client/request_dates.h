// Lets the command reach a client's engine, for the calls that are not part of the public
// interface. Among them are those by which a backup takes the dates of a cluster's request IDs to
// another cluster, so that no retry runs again there (group/group_time.h).
#pragma once

#include <functional>

#include "roamtree/client.h"

namespace roamtree {

namespace client {
class Engine;
}  // namespace client

struct RequestDates {
  // Begins a call of the client's engine, on that one's thread, and waits for its result.
  using EngineCall = std::function<void(client::Engine&, Client::Callback done)>;
  static Result on_engine(Client& client, EngineCall call);
  // The same, but it returns at once. `done` runs on the engine's thread.
  static void start_on_engine(Client& client, EngineCall call, Client::Callback done);
};

}  // namespace roamtree
