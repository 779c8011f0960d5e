// Runs a home's part of a batch of flat calls (batch.h).
//
// The gates are asked once for the batch (gates.h). The Reader then writes each answer straight
// into the buffer that will be sent, and the Writer logs each write with its return address.
//
// A call stays flat while it waits for a majority, as a write does that takes or may meet a hold,
// and for a node that is not in memory. It also stays flat through what a full home meets most: it
// is *held* for a move or while the home cannot serve, is forwarded if its key has left
// (forwarder.h), and is refused for overload. Each queue is run again as a batch, and only when
// what it waits for has come.
//
// Whatever else a call meets, or if it has waited long, it is *inflated*: it becomes a
// continuation, and goes through the gates by itself. Up to then it has had no effect, so that is
// as if it had come a little later. Outages and corrections of routes are therefore found by
// continuations.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "home/batch.h"
#include "home/forwarder.h"
#include "home/gates.h"
#include "home/reader.h"

namespace roamtree::home {

class BatchRunner {
 public:
  struct Parts {
    const Clock& clock;
    Batch& batch;
    net::Transport& transport;
    Responder& responder;
    Leadership& leadership;
    const Gates& gates;
    const Mover& mover;
    Forwarder& forwarder;
    MirrorService& mirror_service;
    ProvisionalAnswers& provisional;
    Reader& reader;
    const Writer& writer;
    AtomicWrites& atomic_writes;
  };
  // Goes on with a call that has been inflated.
  using Take = std::function<void(pb::Continuation&, const ArrivedCalls&)>;

  BatchRunner(const Parts& parts, const WaitSettings& settings, std::shared_ptr<WaitBudget> budget,
              Take take)
      : parts_(parts), settings_(settings), budget_(std::move(budget)), take_(std::move(take)) {}
  BatchRunner(const BatchRunner&) = delete;
  BatchRunner& operator=(const BatchRunner&) = delete;
  ~BatchRunner() { budget_->bytes -= counted_bytes_; }

  // The steps of a batch, in their order. The second and the third are repeated.
  void begin(Instant now);
  // Sets each call's branch and its descent. There are at most tree::kMostDescents.
  void find_branches(std::span<BatchedCall> calls, tree::Descent* descents);
  // For a call that has a branch. Returns whether to count it in the server's costs.
  bool run(const BatchedCall& call, tree::Place located);
  void end();
  void inflate_others();

  // Runs the calls that need wait no longer. Returns when it should next be called.
  Instant turn(Instant now);
  // Adds the calls that wait.
  void step_down(std::vector<pb::Continuation>& waiting);

 private:
  struct ToInflate {
    const ArrivedCalls* from;
    std::string_view bytes;
    // Whether its reply is to offer a mirror, if that has been decided.
    std::optional<bool> offers;
  };
  struct Held {
    CallQueue calls;
    // When the first of them will have waited too long.
    Instant due = kNever;
  };
  // In place of a move's serial number, for the calls that wait until the home can serve.
  static constexpr uint64_t kCannotServe = 0;

  // If not, the call has been dealt with.
  bool may_pass(const BatchedCall& call);
  void hold(const BatchedCall& call, uint64_t holder);
  void refuse(const BatchedCall& call);
  tree::Place place_of(const BatchedCall& call, tree::Place located) const;
  Progress read(const BatchedCall& call, tree::Place place);
  bool is_due_offer(const net::CallSection& section, const tree::Node& leaf);
  Progress write(const BatchedCall& call, tree::Place place);
  net::AnswerWriter* provisional_answers_to(const ArrivedCalls& from);
  void end_provisional_answers();
  bool has_room_for_answers(const net::CallSection& section) const;
  bool is_confirmed(const ArrivedCalls& from) const;
  void put_off(const BatchedCall& call, Progress progress);
  bool has_room_in(const CallQueue& queue) const;
  bool has_room() const;
  size_t queued_bytes() const;
  void trace(const BatchedCall& call, net::Stage stage) {
    parts_.transport.tracer().note(call.from->section.header, call.flat.call, stage);
  }

  Instant release_confirmed(Instant now);
  Instant release_cold(Instant now);
  Instant release_held(Instant now);
  // Runs the oldest calls of the queue, for as long as `is_due`. False if the turn's time ran out.
  bool run_from(CallQueue& queue, Instant now, absl::FunctionRef<bool(ArrivedCalls&)> is_due);
  void count_bytes();

  const Parts parts_;
  const WaitSettings& settings_;
  const std::shared_ptr<WaitBudget> budget_;
  const Take take_;

  // These last for one batch.
  Instant now_;
  Gates::Openings open_;
  std::vector<ToInflate> to_inflate_;
  std::optional<raft::ReadTicket> ticket_;
  // The calls that the open section of provisional answers is for, and where it lies.
  const ArrivedCalls* answering_ = nullptr;
  std::string* fields_ = nullptr;
  size_t fields_full_at_ = 0;
  std::optional<net::AnswerWriter> answers_;

  // Calls that wait for a majority, in the order of their tickets.
  CallQueue unconfirmed_;
  // Calls that wait for a node; and those of them that are being run again.
  CallQueue cold_;
  CallQueue thawing_;
  uint64_t loads_seen_ = 0;
  // When the first of them will have waited too long to stay flat.
  Instant cold_due_ = kNever;
  // Calls that are held, by what holds them; and those that are being run again.
  std::map<uint64_t, Held> held_;
  std::deque<CallQueue> freed_;
  // How much of the queues the budget counts.
  size_t counted_bytes_ = 0;

  std::vector<ArrivedCalls> released_;
  size_t flat_in_a_row_ = 0;
  // How many reads are to get no offer of a mirror, since one got one at this time.
  size_t reads_to_pass_ = 0;
  Instant offered_at_;
};

}  // namespace roamtree::home
