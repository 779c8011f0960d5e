#include "cli/change_loader.h"

#include <deque>
#include <utility>
#include <vector>

#include "cli/eraser.h"

namespace roamtree::cli {
namespace {

// Changes are scattered, and a load visits their branches in turn. So many small ones run at once.
constexpr size_t kRowsPerLoad = 256;
constexpr size_t kLoadsInFlight = 32;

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

// `saved` is null if the key is to be erased.
void for_each_change(Client& client, CheckedBackup& changes, const KeyRange& range,
                     const std::function<void(std::string_view key, const Row* saved)>& visit) {
  // Most rows of a range that was copied afresh are as they were.
  const KeyRanges cleared = intersection_of(changes.cleared(), {range});
  for (const KeyRange& part : cleared) {
    changes.compare(client, part, [&](const Row* present, const Row* saved) {
      if (saved == nullptr) return visit(present->key, nullptr);
      if (present == nullptr || *present != *saved) visit(saved->key, saved);
    });
  }
  for (auto reading = changes.read(range); const std::optional<tree::Row> row = reading.next();) {
    if (contains_key(cleared, row->key)) continue;
    const Row saved = backup::copy_of(*row);
    visit(row->key, row->expiry == backup::kErased ? nullptr : &saved);
  }
}

}  // namespace

void load_changes(Client& client, CheckedBackup& changes, const KeyRange& range) {
  try {
    // Erasures go first, since the disks may lack the room for two instants.
    Eraser eraser(client);
    for_each_change(client, changes, range, [&](std::string_view key, const Row* saved) {
      if (saved == nullptr) eraser.erase(std::string(key));
    });
    eraser.finish();
    ChangeLoader loader(client);
    for_each_change(client, changes, range, [&](std::string_view /*key*/, const Row* saved) {
      if (saved != nullptr) loader.put(*saved);
    });
    loader.finish();
  } catch (const Failure& failure) {
    throw Failure(Outcome::kUnknown,
                  fmt::format("The standby is between two instants: {}", failure.what()));
  }
}

}  // namespace roamtree::cli
