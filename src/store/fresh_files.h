// Renews the times of a running server's files, so that jobs which delete old files pass them by.
// The server could not tell such a job from a move, and would confirm no more writes
// (store/data_folder.h).
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "store/file.h"

namespace roamtree::store {

// Other jobs take empty folders. So one that is empty gets a placeholder, which is removed when the
// folder gets its first real file. Nothing depends on these, so they report no failure.
void add_placeholder_if_empty(const Path& folder);
void remove_placeholder(const Path& folder);

class FreshFiles {
 public:
  // Covers these folders, and the identity, the lock, the log's files and the stores in them.
  // Its thread also calls `each_turn`, every few seconds.
  FreshFiles(std::vector<Path> folders, std::function<void()> each_turn);

 private:
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace roamtree::store
