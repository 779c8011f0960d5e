// Applies files of changes to a cluster that nobody else writes to.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "cli/checked_backup.h"
#include "cli/eraser.h"

namespace roamtree::cli {

// No key may be given twice.
//
// A load skips a hold that has ended, and so leaves the row that the hold had replaced. It does not
// say which it has skipped. So all its holds are then *doubtful*, and are erased and loaded again.
class ChangeLoader {
 public:
  explicit ChangeLoader(Client& client) : client_(client), eraser_(client) {}
  ChangeLoader(const ChangeLoader&) = delete;
  // After a failure, no load must be left to overwrite a later instant's rows.
  ~ChangeLoader() {
    for (const Load& load : loads_) {
      if (load.result.valid()) load.result.wait();
    }
  }

  void put(Row row) {
    if (row.expires_at) holds_.push_back(row);
    add(std::move(row));
    if (doubtful_.size() >= kRowsPerLoad * kLoadsInFlight) reload_doubtful();
  }

  void finish() {
    await_all();
    reload_doubtful();
    await_all();
  }

 private:
  // Changes are scattered, and a load visits their branches in turn. So many small ones run at
  // once.
  static constexpr size_t kRowsPerLoad = 256;
  static constexpr size_t kLoadsInFlight = 32;

  struct Load {
    std::vector<Row> holds;
    std::future<Result> result;
  };

  void add(Row row) {
    rows_.push_back(std::move(row));
    if (rows_.size() == kRowsPerLoad) send();
  }

  void send() {
    if (loads_.size() == kLoadsInFlight) await_oldest();
    loads_.push_back({.holds = std::exchange(holds_, {})});
    client_.load(std::exchange(rows_, {}), {}, fulfilling(loads_.back().result));
  }

  void await_oldest() {
    const Result result = loads_.front().result.get();
    if (!result.ok()) throw Failure(result.outcome, result.message);
    if (result.ended_rows != 0)
      std::ranges::move(loads_.front().holds, std::back_inserter(doubtful_));
    loads_.pop_front();
  }

  void await_all() {
    if (!rows_.empty()) send();
    while (!loads_.empty()) await_oldest();
  }

  void reload_doubtful() {
    for (const Row& hold : doubtful_) eraser_.erase(hold.key);
    eraser_.finish();
    for (Row& hold : std::exchange(doubtful_, {})) add(std::move(hold));
  }

  Client& client_;
  Eraser eraser_;
  // The rows of the next load, and those of them that could become doubtful.
  std::vector<Row> rows_;
  std::vector<Row> holds_;
  std::deque<Load> loads_;
  std::vector<Row> doubtful_;
};

// If it throws a Failure, some of the changes may have been made. `client` must have its own
// thread.
void load_changes(Client& client, CheckedBackup& changes, const KeyRange& range);

}  // namespace roamtree::cli
