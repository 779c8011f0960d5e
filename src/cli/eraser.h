// Erases many keys, without waiting for each.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <string>

#include "cli/failure.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// A callback that gives its result to `future`.
inline Client::Callback fulfilling(std::future<Result>& future) {
  const auto promise = std::make_shared<std::promise<Result>>();
  future = promise->get_future();
  return [promise](Result result) { promise->set_value(std::move(result)); };
}

class Eraser {
 public:
  // `client` must have its own thread.
  explicit Eraser(Client& client) : client_(client) {}
  Eraser(const Eraser&) = delete;
  // After a failure, no erase must be left to overtake what its caller writes next.
  ~Eraser() {
    for (const std::future<Result>& erase : in_flight_) erase.wait();
  }

  void erase(std::string key) {
    if (in_flight_.size() == kErasesInFlight) await_oldest();
    client_.erase(std::move(key), {}, fulfilling(in_flight_.emplace_back()));
  }

  // Returns how many keys were erased.
  uint64_t finish() {
    while (!in_flight_.empty()) await_oldest();
    return erased_;
  }

 private:
  // Enough to fill the homes' batches, and too few to be refused as an overload.
  static constexpr size_t kErasesInFlight = 512;

  void await_oldest() {
    const Result result = in_flight_.front().get();
    in_flight_.pop_front();
    if (result.outcome == Outcome::kNo) return;
    if (!result.ok()) throw Failure(result.outcome, result.message);
    erased_++;
  }

  Client& client_;
  std::deque<std::future<Result>> in_flight_;
  uint64_t erased_ = 0;
};

}  // namespace roamtree::cli
