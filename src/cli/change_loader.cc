#include "cli/change_loader.h"

#include <deque>
#include <utility>
#include <vector>

#include "cli/eraser.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

// Changes are scattered, and a load visits their branches in turn. So many small ones run at once.
constexpr size_t kRowsPerLoad = 256;
constexpr size_t kLoadsInFlight = 32;

void require(const Result& result) {
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

// No key may be given twice.
class ChangeLoader {
 public:
  explicit ChangeLoader(Client& client) : client_(client), eraser_(client) {}

  void add(const tree::Row& row) {
    if (row.expiry == backup::kErased) return eraser_.erase(std::string(row.key));
    rows_.push_back({std::string(row.key), std::string(row.value), client::expires_at(row.expiry)});
    if (rows_.size() == kRowsPerLoad) send();
  }

  void finish() {
    if (!rows_.empty()) send();
    while (!loads_.empty()) await_oldest();
    eraser_.finish();
  }

 private:
  struct Load {
    std::vector<Row> holds;
    std::future<Result> result;
  };

  void send() {
    if (loads_.size() == kLoadsInFlight) await_oldest();
    Load& load = loads_.emplace_back();
    for (const Row& row : rows_) {
      if (row.expires_at) load.holds.push_back(row);
    }
    client_.load(std::exchange(rows_, {}), {}, fulfilling(load.result));
  }

  // A load skips a hold that has ended, and so leaves the row that the hold had replaced. It does
  // not say which it has skipped.
  void await_oldest() {
    Load load = std::move(loads_.front());
    loads_.pop_front();
    const Result result = load.result.get();
    require(result);
    if (result.ended_rows == 0) return;
    for (const Row& hold : load.holds) eraser_.erase(hold.key);
    eraser_.finish();
    require(client_.load(std::move(load.holds)));
  }

  Client& client_;
  Eraser eraser_;
  std::vector<Row> rows_;
  std::deque<Load> loads_;
};

}  // namespace

void load_changes(Client& client, CheckedBackup& changes, const KeyRange& range) {
  try {
    for (const KeyRange& cleared : intersection_of(changes.cleared(), {range})) {
      require(client.erase_range(cleared.low, cleared.high));
    }
    ChangeLoader loader(client);
    for (auto reading = changes.read(range); const auto row = reading.next();) loader.add(*row);
    loader.finish();
  } catch (const Failure& failure) {
    throw Failure(Outcome::kUnknown,
                  fmt::format("The standby is between two instants: {}", failure.what()));
  }
}

}  // namespace roamtree::cli
