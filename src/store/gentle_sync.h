// LMDB's syncs are made in small steps, to leave room for the log's: see gentle_sync.cc.
#pragma once

#include <cstdint>

namespace roamtree::store {

// How many syncs LMDB has begun on this thread.
uint64_t lmdb_syncs_begun();

// While one exists, its thread syncs in a single step. That is for a long run of small commits: the
// steps cover the whole file each time, so their cost would grow with the square of its size.
class SyncAtOnce {
 public:
  SyncAtOnce();
  SyncAtOnce(const SyncAtOnce&) = delete;
  SyncAtOnce& operator=(const SyncAtOnce&) = delete;
  ~SyncAtOnce();
};

}  // namespace roamtree::store
