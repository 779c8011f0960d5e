// What commands know besides their arguments. It all belongs to the gateway's thread.
#pragma once

#include <cstdint>
#include <string>

#include "gateway/cursors.h"
#include "gateway/job.h"
#include "gateway/reply.h"
#include "gateway/settings.h"

namespace roamtree::gateway {

// For INFO.
struct Counters {
  uint64_t connected = 0;
  uint64_t connections = 0;
  uint64_t connections_rejected = 0;
  uint64_t commands = 0;
  uint64_t calls_refused = 0;
  uint64_t calls_unknown = 0;
};

// One for the gateway.
struct SharedState {
  SharedState(Settings chosen, Random random)
      : settings(std::move(chosen)), cursors(settings.cursors, random) {}

  const Settings settings;
  Cursors cursors;
  RowBudget rows{.limit = settings.max_rows_in_flight};
  Counters counters;
};

// One for each connection. A command changes it when it is read, so that the change holds for just
// those that were sent after it.
struct Context {
  SharedState& shared_state;
  uint64_t id = 0;
  Protocol protocol = Protocol::kResp2;
  Overlap overlap = shared_state.settings.overlap;
  std::string name;

  bool authenticated = shared_state.settings.password.empty();
  int wrong_passwords = 0;
  // By the role in the client's certificate.
  bool read_only = false;
  // Between a MULTI, which is refused, and its EXEC or DISCARD.
  bool in_transaction = false;
  // Nothing after this command is read.
  bool closing = false;
};

}  // namespace roamtree::gateway
