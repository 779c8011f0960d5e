// The calls by which a backup takes the dates of a cluster's request IDs to another cluster, so
// that no retry runs again there (group/group_time.h). They are not part of the public interface.
//
// Dates are the bytes of a pb::DateSet. The first two calls block, and visit every branch in turn.
#pragma once

#include <string>

#include "base/keys.h"
#include "roamtree/client.h"

namespace roamtree {

namespace client {
class Engine;
}  // namespace client

struct RequestDates {
  // The result's value holds the date of every ID that had been run when the call began. Its
  // intervals are in no order, and may overlap.
  static Result find_used(Client& client, const KeyRange& keys);
  // After kDone, an ID of one of these dates is too old to run, unless it has a retry record.
  static Result bar(Client& client, std::string dates);
  // The load of a restore, which leaves present keys alone. The result's value is a decimal count
  // of those that hold other values. With `next_key`, which is as in pb::Write, the groups can note
  // which keys it has stored.
  static void load_absent(Client& client, std::vector<Row> rows,
                          std::optional<std::string> next_key, Client::Callback done);
  // Begins any other call of the client's engine, on that one's thread, and waits for its result.
  using EngineCall = std::function<void(client::Engine&, Client::Callback done)>;
  static Result on_engine(Client& client, EngineCall call);
};

}  // namespace roamtree
