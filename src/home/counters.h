// What the homes on one server have done since it started, for metrics and for measuring load.
#pragma once

#include <cstdint>

#include "proto/walk.pb.h"

namespace roamtree::home {

struct Counters {
  uint64_t lookups = 0;
  uint64_t scans = 0;
  uint64_t writes = 0;
  uint64_t fetches = 0;
  uint64_t checks = 0;
  // Continuations and fetches that reached the top branch's home.
  uint64_t top_visits = 0;
  uint64_t rejected = 0;
  uint64_t moves = 0;
  // Batches of replies that were sent for their shipper to confirm (home/provisional_answers.h).
  uint64_t witnessed_batches = 0;
  // Of the writes, those of each kind that works on several keys.
  uint64_t atomics = 0;
  uint64_t prepares = 0;
  uint64_t claims = 0;
  uint64_t takes = 0;
  uint64_t range_deletions = 0;
  // Of the scans, the pieces of counts.
  uint64_t counts = 0;
  // Attempts at writes that span groups, and those of them that gave way to an earlier one.
  uint64_t attempts = 0;
  uint64_t attempts_that_gave_way = 0;
  // Requests for contended keys, each on behalf of many attempts.
  uint64_t fetches_of_keys = 0;
  // Answers to readers of the stream of changes, the changes in them, and the cursors that could
  // not be read from.
  uint64_t stream_reads = 0;
  uint64_t streamed_changes = 0;
  uint64_t stream_cursors_lost = 0;

  void count_write(pb::Write::Kind kind) {
    writes++;
    if (kind == pb::Write::ATOMIC) atomics++;
    if (kind == pb::Write::PREPARE) prepares++;
    if (kind == pb::Write::CLAIM) claims++;
    if (kind == pb::Write::TAKE) takes++;
    if (kind == pb::Write::DELETE_RANGE) range_deletions++;
  }
};

}  // namespace roamtree::home
