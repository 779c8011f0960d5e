// Packs a range of one log's entries, and merges it into another log with the consistency check of
// the paper's AppendEntries. A leader's appends and a recovering replica's copies both use this.
#pragma once

#include "proto/raft.pb.h"
#include "raft/log.h"

namespace roamtree::raft {

pb::LogPosition to_proto(LogPosition position);
LogPosition from_proto(const pb::LogPosition& message);

// The last index of a batch after `previous` that fits in `max_bytes`, or that holds one entry.
Index end_of_batch(const Log& log, Index previous, size_t max_bytes);

// Packs the entries in (previous, through].
void pack(const Log& log, Index previous, Index through, pb::RaftMessage::Entries& message);

struct Merged {
  enum Outcome {
    // The log now matches the sender's up to `position`.
    kMatches,
    // Nothing changed. The logs may agree up to `position`.
    kMismatch,
    // Nothing changed. No correct member sends such a thing.
    kMalformed,
  };
  Outcome outcome;
  LogPosition position;
};

// Adds the entries that the log lacks, in place of any that conflict, and commits what the sender
// has committed. The caller has made sure that the sender's log takes precedence over this one.
Merged merge(const pb::RaftMessage::Entries& message, Term senders_term, Log& log);

}  // namespace roamtree::raft
