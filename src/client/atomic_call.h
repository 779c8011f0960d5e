// The calls that are one write of several steps: `atomic`, and `add` and `touch`, which are small
// cases of it. The client has no part in the protocol (home/atomic/coordinator.h).
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "client/call.h"
#include "proto/travel.pb.h"

namespace roamtree::client {

// `order` is as in hot_keys.h.
std::unique_ptr<Call> atomic_call(std::vector<AtomicStep> steps, AtomicOptions options,
                                  Client::Callback done, std::vector<uint32_t> order = {});
std::unique_ptr<Call> add_call(std::string key, int64_t delta, const AddOptions& options,
                               Client::Callback done);
std::unique_ptr<Call> touch_call(std::string key, Ttl ttl, TouchOptions options,
                                 Client::Callback done);

pb::Span to_message(Span span);
// A sentence on what is wrong with the steps, which names the first that is, or "".
std::string steps_error(std::span<const AtomicStep> steps);
std::string pack_steps(std::span<const AtomicStep> steps);
// Which of the caller's steps a packed step comes from, and which of its keys it has.
struct Unpacked {
  size_t index = 0;
  size_t offset = 0;
  size_t packed_before = 0;
};
// The search begins at `from`, which must not be beyond that step.
Unpacked find_packed(std::span<const AtomicStep> steps, size_t packed_index, Unpacked from = {});
// Makes the continuation an ATOMIC write of these packed steps, of which there must be some.
void describe_steps(const std::string& packed, pb::Continuation& continuation);
// Sets the result's rows, or its failed step and what stood in the way of that. Returns a sentence
// if the failure is bad input, and otherwise "".
std::string read_results(const pb::StepResults& results, std::span<const AtomicStep> steps,
                         Result& result);

}  // namespace roamtree::client
