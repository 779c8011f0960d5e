// One connection's jobs, from their arrival until their replies leave. It decides which may run at
// the same time, and does no I/O. See journal/gateway.md.
//
// - Jobs start in order, and replies leave in order.
// - Two running jobs never touch the same key, and no job overlaps one that runs alone.
// - Such jobs may be *joined* to the one before them, in a batch (batch.h). They count as started
//   only once its result has covered them.
// - No job starts after a write has ended in "unknown", since that write might yet come after it.
// - A job that fails by closing gets no reply, nor does any behind it. So no write starts behind it
//   until its reply has left, or a client that sends unanswered commands again would write twice.
// - A client that has left unseen is noticed only by a reply (presence.h). So a write that has had
//   to wait starts only as a reply leaves, and a job's later waves keep their places meanwhile.
// - While the gateway's budget of rows is spent, a job starts only if it is for one key and nothing
//   else of this connection's is running. So no connection can stop the simple commands of another.
// - A write that waits for that budget keeps its places meanwhile. Once a call waits for one,
//   the write starts regardless, since that call may hold the budget. Its rows hold no values, and
//   then do not count, or such writes could keep the budget spent for good.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/keys.h"
#include "gateway/job.h"

namespace roamtree::gateway {

// Makes a call. Its result is given to `complete` later, never from inside.
using StartCall = std::function<void(Ticket, Call)>;

// Keeps other connections' calls behind the writes of a job that takes several waves, or waits for
// the budget of rows.
struct Places {
  std::function<void(Ticket, const Call&)> take = [](Ticket, const Call&) {};
  // For a call that will not be made after all.
  std::function<void(Ticket)> give_up = [](Ticket) {};
};

class Pipeline {
 public:
  Pipeline(RowBudget& budget, Places places) : budget_(budget), places_(std::move(places)) {}

  // `bytes` is the size of the job's command.
  void add(Job job, size_t bytes);
  void start_ready(const StartCall& start);
  // Call it after `start_ready` and `take_replies`, once the replies have been noted.
  void take_places_if_waiting();
  // Another call waits for one of the places. Follow it with `start_ready`.
  void note_place_awaited();
  // This may start the job's next wave. Returns whether the job has ended in a refusal, and then
  // follow it with `refuse_waiting`.
  bool complete(Ticket ticket, Result result, const StartCall& start);
  // Appends the replies whose turn has come. Returns whether any job has left.
  bool take_replies(std::string& output);
  // Answers the jobs that have not started with an error, and never runs them. In that error,
  // `reason` follows "because".
  void refuse_waiting(std::string_view reason);
  // Keeps no replies from now on, since nobody will read them.
  void discard_replies();

  // Add no job while the pipeline is full.
  bool is_full() const;
  // Those of the jobs that have not started.
  std::vector<std::string> keys_to_write() const;
  bool is_empty() const { return entries_.empty(); }
  // Whether a write has ended in "unknown". Add no job after that.
  bool is_in_doubt() const { return in_doubt_; }
  // Whether a job has failed by closing. Add no job after that either.
  bool is_broken_off() const { return broken_off_; }
  bool has_calls_in_flight() const { return running_ > 0; }
  bool runs_a_job_alone() const { return running_ > 0 && one_runs_alone_; }
  size_t last_reply_bytes() const { return last_reply_bytes_; }
  bool waits_for_budget() const { return started_ < entries_.size() && budget_.is_spent(); }
  // The size of the commands held, and of the replies that wait for their turn.
  size_t bytes() const { return bytes_; }

 private:
  struct Entry {
    Job job;
    size_t bytes = 0;
    size_t rows = 0;
    // Those that count against the budget.
    size_t budget_rows = 0;
    std::vector<KeyRange> ranges;
    // One for each call that has been started.
    std::vector<Result> results;
    size_t results_missing = 0;
    // The size of the values that earlier waves have found.
    size_t value_bytes = 0;
    bool has_places = false;
    bool is_awaited = false;
    bool is_finished = false;
    bool is_refused = false;
  };

  bool may_start(const Entry& entry) const;
  bool is_busy(const KeyRange& range) const;
  void take_places(uint64_t job);
  // Those of the calls that have not been made.
  void give_up_places(uint64_t job);
  // Returns false if no job can be joined to this one.
  bool start_batch(uint64_t job, const StartCall& start);
  // As `complete`.
  bool complete_batch(uint64_t job, Result result);
  void start_wave(uint64_t job, const StartCall& start);
  // Returns whether the job may go on.
  bool end_wave(Entry& entry);
  void finish(uint64_t job);

  RowBudget& budget_;
  const Places places_;
  // The jobs that have started, followed by the jobs that wait.
  std::deque<Entry> entries_;
  uint64_t first_job_ = 0;
  size_t started_ = 0;
  // The jobs from this one on have not had to wait for a reply.
  uint64_t first_fresh_job_ = 0;
  bool has_just_replied_ = false;
  size_t last_reply_bytes_ = 0;
  size_t bytes_ = 0;
  // The rows that the started entries hold, or may come to.
  size_t rows_ = 0;

  // The batch that is running, if any, and the reason to refuse the parts that it does not cover.
  std::shared_ptr<const Operation> batch_;
  std::optional<std::string> refusal_behind_batch_;
  // A batch that is cut short has wasted work. So the next is smaller, and comes after some jobs.
  size_t most_parts_ = kMaxSteps;
  size_t jobs_before_next_batch_ = 0;

  size_t running_ = 0;
  bool one_runs_alone_ = false;
  // The started entries that fail by closing.
  size_t may_close_ = 0;
  // The key ranges of the running jobs, which are disjoint, as a map from low end to high end.
  absl::btree_map<std::string, std::string> busy_;
  bool in_doubt_ = false;
  bool broken_off_ = false;
  bool discards_replies_ = false;
};

}  // namespace roamtree::gateway
