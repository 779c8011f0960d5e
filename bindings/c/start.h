// How every call of the C interface begins. An asynchronous call is the C++ library's, with a
// callback that pushes to a queue. A blocking call is an asynchronous one with a queue of its own.
#pragma once

#include <memory>
#include <utility>
#include <variant>

#include "client/giving_up.h"
#include "options.h"
#include "queue.h"

struct roamtree_client : roamtree::Client {
  using Client::Client;
};

namespace roamtree::c {

// The callback of every call.
struct Completion {
  std::shared_ptr<Queue> queue;
  uint64_t tag;

  void operator()(Result result) const {
    Queue::push(queue, std::make_unique<OwnedResult>(tag, std::move(result)));
  }
  void operator()(Watched ended) const {
    Queue::push(queue, std::make_unique<OwnedResult>(tag, std::move(ended)));
  }
  void operator()(Explanation ended) const {
    Queue::push(queue,
                std::make_unique<OwnedResult>(tag, std::move(ended.result), std::move(ended.path)));
  }
};

// Runs `begin(options, completion)` if the options are good, and otherwise ends the call at once.
template <typename Options, typename Begin>
void start(Converted<Options> options, roamtree_queue* queue, uint64_t tag, Begin begin) noexcept {
  Completion done{queue->own(), tag};
  if (const auto* problem = std::get_if<const char*>(&options)) {
    return done(Result{.outcome = Outcome::kBadInput, .message = *problem});
  }
  GivingUp::set_label({done.queue.get(), tag});
  begin(std::get<0>(std::move(options)), std::move(done));
  GivingUp::set_label({});
}

template <typename Function, typename... Arguments>
roamtree_result* await(Function asynchronous, Arguments... arguments) noexcept {
  roamtree_queue queue;
  asynchronous(arguments..., &queue, 0);
  roamtree_result* result = nullptr;
  roamtree_queue_take(&queue, &result, 1, /*wait_ms=*/-1);
  return result;
}

}  // namespace roamtree::c
