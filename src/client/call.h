// The kinds of call (lookup, write, scan, load and a few rarer ones): what each asks for, and what
// it makes of the answers. Attempts, request IDs and deadlines are left to the engine (engine.h).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/features.h"
#include "base/key_ranges.h"
#include "net/transport.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "tree/node.h"
#include "walk/continuation.h"

namespace roamtree::client {

class Scouts;

// A call is a series of requests; most have only one.
class Call {
 public:
  // What the engine should do after a call has taken an answer.
  enum class Next {
    kFinish,
    // The request has been answered, and the call has another.
    kRequest,
    // The same, but earlier attempts may still get further, so the request ID must stay.
    kResume,
    // More of the answer is on its way.
    kWait,
    // The reply brought nothing new.
    kNothing,
  };

  virtual ~Call() = default;

  // A sentence on what is wrong with the arguments, or "".
  virtual std::string input_error() const = 0;
  // For a call that could take effect in part before a server saw the rest of its keys: one of
  // those that is not among `allowed`, or "".
  virtual std::string_view find_key_outside(const KeyRanges& /*allowed*/) const { return {}; }
  // True if there is nothing to ask at all.
  virtual bool is_empty() const { return false; }
  // In a cluster below its operation's feature level, a call asks nothing and is refused. If this
  // is true it ends in kNo instead, and its caller does without it.
  virtual bool is_optional() const { return false; }
  // Called before a load begins. Of its rows with one key, it keeps the last that has not ended.
  // Other rows that have ended are left to the homes, which know the time exactly.
  virtual void drop_ended_rows(WallTime /*now*/) {}
  // True for a write whose caller has asked the engine to make its RequestId.
  virtual bool wants_request_id() const { return false; }
  virtual void set_request_id(const RequestId& /*id*/) {}
  // True if that ID should be replaced only when a home refuses its date.
  virtual bool keeps_request_id() const { return false; }
  // Makes `wants_request_id` true from now on. Every call that writes overrides this.
  virtual void switch_to_request_id() {}
  // True if the present request repeats a write that has been cancelled, only to read its retry
  // record. `take` then also gets the replies which say that its ID has none.
  virtual bool seeks_record() const { return false; }
  // How the call ends if its credentials do not allow its request.
  virtual Outcome outcome_if_forbidden() const { return Outcome::kBadInput; }
  // True if the caller no longer wants any attempt to be made.
  virtual bool should_give_up() const { return false; }
  // True for a write whose `should_give_up` may come to be true.
  virtual bool may_be_given_up() const { return false; }
  // True if the call should wait out an overload rather than be refused.
  virtual bool is_bulk() const { return false; }
  // True if the call's timeout counts from its last progress.
  virtual bool renews_deadline() const { return true; }
  // True if an answer may be so long that a needless second copy would hold up the call.
  virtual bool has_long_answers() const { return false; }
  // Writes the present request into an empty continuation.
  virtual void describe(pb::Continuation& continuation) const = 0;
  // Takes a DONE or NO reply to the present request.
  virtual Next take(pb::Reply& reply) = 0;
  // Null unless the call may cross empty branches.
  virtual Scouts* scouts() { return nullptr; }
  // Called just before `finish`, if the value that was found expires.
  virtual void set_ttl(std::chrono::milliseconds /*ttl*/) {}
  virtual void finish(Outcome outcome, std::string message) = 0;
};

// A sentence on what is wrong with the arguments of a put, an insert or an erase, or "".
std::string write_error(pb::Write::Kind kind, std::string_view key, std::string_view value,
                        const WriteOptions& options);
// A bound may be a byte longer than a key, so that a caller can resume just after the longest.
inline bool are_scan_bounds(std::string_view one, std::string_view other) {
  return std::max(one.size(), other.size()) <= kMaxKeyBytes + 1;
}

std::unique_ptr<Call> lookup_call(std::string key, Client::Callback done);
std::unique_ptr<Call> write_call(pb::Write::Kind kind, std::string key, std::string value,
                                 WriteOptions options, Client::Callback done);
std::unique_ptr<Call> scan_call(ScanOptions options, Client::Callback done);
// Sorts rows by key, and keeps the order of equal keys. A load does this itself, but quickly if it
// has been done.
void sort_for_load(std::vector<Row>& rows);
std::unique_ptr<Call> load_call(std::vector<Row> rows, size_t chunk_bytes, bool if_absent,
                                Client::Callback done, std::optional<std::string> next_key = {});
// The transport supplies the addresses of the servers on the path.
std::unique_ptr<Call> explain_call(std::string key, const net::Transport& transport,
                                   std::function<void(Explanation)> done);
std::unique_ptr<Call> inspect_call(std::string from,
                                   std::function<void(Result, pb::Inspection)> done);
// These two visit each branch of the range in turn. Dates are the bytes of a pb::DateSet.
//
// The result's value holds the date of every ID that had been run when the call began. Its
// intervals are in no order, and may overlap.
std::unique_ptr<Call> used_dates_call(KeyRange range, Client::Callback done);
// After kDone, an ID of one of these dates is too old to run there, unless it has a retry record.
std::unique_ptr<Call> bar_dates_call(std::string dates, KeyRange range, Client::Callback done);
// Joins the dates that were found in two ranges.
void add_used_dates(const pb::DateSet& found, pb::DateSet& all);
// The range whose branches must all be given these dates.
KeyRange keys_to_bar(const std::string& dates);

// These two convert between expiry times as callers see them, and as rows and messages hold them.
inline std::optional<WallTime> expires_at(uint64_t expiry_ms) {
  if (expiry_ms == tree::kNoExpiry) return std::nullopt;
  return from_unix_ms(std::min(expiry_ms, kLatestExpiryMs));
}

// A time before the earliest that a row can hold is clamped to it, which is just as much in the
// past.
inline uint64_t expiry_ms(std::optional<WallTime> time) {
  if (!time) return tree::kNoExpiry;
  return to_unix_ms(std::clamp(*time, from_unix_ms(1), from_unix_ms(kLatestExpiryMs)));
}

}  // namespace roamtree::client
