// The steps of RT.ATOMIC and RT.CLAIM, as words of a command and as a part of its reply.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "gateway/arguments.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

// Takes EX or PX with its number, if one comes next.
Ttl take_ttl_option(Arguments& arguments);
// Takes a prefix, a first number and a last.
Span take_span(Arguments& arguments);
// Takes all the words that are left.
std::vector<AtomicStep> take_steps(Arguments& arguments);

// A step that has an element in the reply.
struct ValuedStep {
  // From 1.
  uint32_t number = 0;
  // Its element lists the keys that it inserted.
  bool gives_keys = false;
};

std::vector<ValuedStep> steps_with_values(std::span<const AtomicStep> steps);
// An array with an element for each of those.
std::string render_step_values(const Result& result, std::span<const ValuedStep> steps,
                               Protocol protocol);
// The whole reply, for a result that names a step that failed.
std::string render_failed_step(const Result& result, Protocol protocol);

}  // namespace roamtree::gateway
