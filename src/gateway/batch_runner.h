// Runs as many of the first parts of a batch (batch.h) as it can in a few writes, and at least one.
// It does no I/O, and belongs to the gateway's thread.
//
// If a step fails, it tries the parts before that one, and failing that the first by itself. All of
// that is one running call to the sequencer, since a write that began afresh with no reply before
// it could overtake a sale.
//
// Writes across groups that share a key wait for each other, which is far slower than plain writes
// to it. So a batch stops short of the first part that would contend with another of this
// gateway's.
//
// A batch of lookups needs no `atomic`, unless their leaves keep changing (ordered_reader.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/clock.h"
#include "gateway/call.h"
#include "gateway/ordered_reader.h"

namespace roamtree::gateway {

class BatchRunner {
 public:
  BatchRunner(const Clock& clock, MakeCall make)
      : clock_(clock), make_(std::move(make)), reader_(clock, make_) {}

  // The result's `count` is the number of parts that it covers, and its outcome is then kDone or
  // kUnknown. If that is zero, it is the first part's own result.
  void start(Call batch, Duration timeout, Client::Callback done);

 private:
  struct Run {
    Call batch;
    Duration timeout{};
    Instant deadline{};
    Client::Callback done;
    bool has_had_failure = false;
  };
  struct Users {
    int readers = 0;
    int writers = 0;
  };

  size_t uncontended_parts(const Operation& batch) const;
  void count_users(const Operation& attempt, int change);
  void attempt(const std::shared_ptr<Run>& run, size_t parts);
  void conclude(const std::shared_ptr<Run>& run, size_t parts, bool writes, Result result);
  Duration time_left(const Run& run) const;

  const Clock& clock_;
  const MakeCall make_;
  OrderedReader reader_;
  // The keys of the attempts that are running, by their hashes.
  absl::flat_hash_map<size_t, Users> users_;
  // After an attempt has found no service, commands run by themselves until then.
  Instant rests_until_ = Instant::min();
};

}  // namespace roamtree::gateway
