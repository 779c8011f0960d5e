// Runs transactions: EXEC, scripts, and other commands that no one operation of the library does.
// It does no I/O, and belongs to the gateway's thread. See journal/gateway-transactions.md.
//
// A transaction is optimistic. It reads its keys, runs its bodies on a View of them, and commits
// one `atomic` that expects whatever the bodies looked at. So it happens at the instant of that
// commit. If an expectation fails, nothing has changed, and it begins again until its deadline.
// One that writes nothing needs no commit if all that it looked at was read at one instant.
//
// Transactions with the same keys would only fail each other. So they wait in one *lane*, and those
// that have gathered there run one after another on the same view, and share its commit.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "gateway/call.h"

namespace roamtree::gateway {

class Transactor {
 public:
  // Makes a call, and gives its result to the callback later, on the same thread.
  using MakeCall = std::function<void(Call, Timeout, Client::Callback)>;

  Transactor(const Clock& clock, MakeCall make) : clock_(clock), make_(std::move(make)) {}

  // `done` may be called from inside, and must not start another. A call with several bodies ends
  // in kNo, having changed nothing, if they had better run one at a time.
  void start(Call call, Duration timeout, Client::Callback done);

 private:
  struct Transaction {
    Call call;
    Instant deadline{};
    Client::Callback done;
    int conflicts = 0;
    Rows replies;
  };
  struct Lane {
    std::vector<std::string> keys;
    std::deque<Transaction> waiting;
    // These all began before the present records were asked for.
    std::deque<Transaction> running;
    // One for each key.
    std::vector<Record> records;
    size_t records_missing = 0;
    std::optional<Result> failed_read;
  };

  void begin(Lane& lane);
  void read_each(Lane& lane);
  void read_at_one_instant(Lane& lane);
  void run(Lane& lane, bool is_one_instant);
  void run_bodies(Lane& lane, View& view);
  void commit(Lane& lane, std::vector<AtomicStep> steps);
  void retry(Lane& lane, Result conflict);
  void finish(Lane& lane, const Result& result);
  // Ends the transaction and returns true, if it should not be tried any more.
  bool gives_up(Transaction& transaction) const;
  Duration time_left(const Lane& lane) const;

  const Clock& clock_;
  const MakeCall make_;
  std::map<std::vector<std::string>, Lane> lanes_;
};

}  // namespace roamtree::gateway
