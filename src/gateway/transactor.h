// Runs transactions: EXEC, scripts, and other commands that no one operation of the library does.
// It does no I/O, and belongs to the gateway's thread. See journal/gateway-transactions.md.
//
// A transaction is optimistic. It reads its keys, runs its body on a View of them, and commits one
// `atomic` that expects whatever the body looked at. So it happens at the instant of that commit.
// If an expectation fails, nothing has changed, and it begins again until its deadline. One that
// writes nothing needs no commit if all that it looked at was read at one instant. Each attempt
// also asks the cluster whether a watched key has changed since its WATCH.
//
// Transactions with the same keys would only fail each other. So they wait in one *lane*, and those
// that have gathered there run one after another on the same view, and share its commit. One that
// creates or erases a key is the last to share, so that a watch of the key misses neither.
//
// Bodies run on the thread that serves all connections, so their owners take turns.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/prefixes.h"
#include "gateway/call.h"
#include "gateway/view.h"
#include "net/fair_queue.h"

namespace roamtree::gateway {

class Transactor {
 public:
  // `prefixes` are those to which the gateway is limited, or null.
  Transactor(const Clock& clock, const Prefixes* prefixes, MakeCall make)
      : clock_(clock), prefixes_(prefixes), make_(std::move(make)) {}

  // The result's value is the body's reply. `done` must not start another from inside.
  void start(Call call, std::string owner, Duration timeout, Client::Callback done);
  // Begins the new lanes, and runs bodies for a short time. Call it at each turn.
  void run();
  bool has_work() const { return !new_lanes_.empty() || !ready_.empty(); }

 private:
  struct Transaction {
    Call call;
    std::string owner;
    Instant deadline{};
    Client::Callback done;
    bool has_had_conflict = false;
    std::string reply;
  };
  struct Lane {
    void put_back_last() {
      waiting.push_front(std::move(running.back()));
      running.pop_back();
    }

    std::vector<std::string> keys;
    std::deque<Transaction> waiting;
    // These all began before the present records were asked for.
    std::deque<Transaction> running;
    // One for each key.
    std::vector<Record> records;
    bool are_of_one_instant = false;
    size_t answers_missing = 0;
    std::optional<Result> failure;
  };

  void begin(Lane& lane);
  void put_back_the_patient(Lane& lane) const;
  // The lane is ready once every such call has been answered.
  void ask(Lane& lane, Call call, Client::Callback take);
  void check_watches(Lane& lane);
  void read_each(Lane& lane);
  void read_at_one_instant(Lane& lane);
  void note_if_ready(Lane& lane);
  void attempt(Lane& lane, Instant until);
  void commit(Lane& lane, std::vector<AtomicStep> steps);
  void retry(Lane& lane, Result conflict);
  void finish(Lane& lane, const Result& result);
  // Ends the transaction and returns true, if it should not be tried any more.
  bool gives_up(Transaction& transaction) const;
  Duration time_left(const Lane& lane) const;

  const Clock& clock_;
  const Prefixes* const prefixes_;
  const MakeCall make_;
  std::map<std::vector<std::string>, Lane> lanes_;
  std::vector<Lane*> new_lanes_;
  // The lanes whose records have come, by numbers.
  net::FairQueue ready_;
  std::map<uint64_t, Lane*> ready_lanes_;
  uint64_t last_ready_ = 0;
};

}  // namespace roamtree::gateway
