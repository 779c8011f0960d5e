// What each kind of call asks for, and what it makes of the answers. Attempts, request IDs and
// deadlines are the engine's business.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/discovery.h"
#include "net/transport.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "walk/reading.h"

namespace roamtree::client {

// A call is a series of requests; most have only one.
class Call {
 public:
  enum class Next {
    kFinish,
    // The same, and the answer that `read` found is no.
    kFinishWithNo,
    // The request has been answered, and the call has another.
    kRequest,
    // More of the answer is on its way.
    kWait,
    // The reply or the copies brought nothing new.
    kNothing,
  };

  virtual ~Call() = default;

  // A sentence on what is wrong with the arguments, or "".
  virtual std::string objection() const = 0;
  // True if there is nothing to ask at all.
  virtual bool is_vacuous() const { return false; }
  // True for a write that leaves it to the engine to make a caller's ID.
  virtual bool wants_request_id() const { return false; }
  virtual void set_request_id(const RequestId& /*id*/) {}
  // True if it would rather wait out an overload than be refused.
  virtual bool is_bulk() const { return false; }
  // Writes the present request into an empty continuation.
  virtual void describe(pb::Continuation& continuation) const = 0;
  // Takes a DONE or NO to the present request.
  virtual Next take(pb::Reply& reply) = 0;
  // For a lookup or a scan: answers the present request from copies, as far as there are any.
  virtual Next read(walk::LeafAt /*leaf_at*/, const pb::Trace* /*trace*/) { return Next::kNothing; }
  // Just before `finish`: works out how long what it found has left to live.
  virtual void count_down(const Discovery& /*contact*/) {}
  virtual void finish(Outcome outcome, std::string message) = 0;
};

std::unique_ptr<Call> lookup_call(std::string key, Client::Callback done);
std::unique_ptr<Call> write_call(pb::Write::Kind kind, std::string key, std::string value,
                                 WriteOptions options, Client::Callback done);
std::unique_ptr<Call> scan_call(ScanOptions options, Client::Callback done);
std::unique_ptr<Call> load_call(std::vector<Row> rows, size_t chunk_bytes, Client::Callback done);
// The transport puts names to the servers on the path.
std::unique_ptr<Call> explain_call(std::string key, const net::Transport& transport,
                                   std::function<void(Explanation)> done);
std::unique_ptr<Call> inspect_call(std::string from,
                                   std::function<void(Result, pb::Inspection)> done);

}  // namespace roamtree::client
