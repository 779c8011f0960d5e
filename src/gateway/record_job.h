// Makes the job of a command on named keys. Such a command is written once, as calls and a way to
// render their results. The calls go to the cluster if the command runs by itself, and are made on
// a View if it is part of a transaction.
#pragma once

#include "gateway/commands.h"

namespace roamtree::gateway {

using Render = std::string (*)(Results results, Protocol protocol);

std::string as_value(Results results, Protocol protocol);
// How many of the calls succeeded.
std::string as_count(Results results, Protocol protocol);
std::string as_ok_or_null(Results results, Protocol protocol);

// No step of an `atomic` among the calls may be able to fail after another has written.
Job job_of(std::vector<Call> calls, Render render, const Context& context);
Job job_of(Call call, Render render, const Context& context);

// Returns a job that runs `body` on a view of these keys, all at one instant. There may be none, or
// repeats. Unless `may_write`, the body must not write.
Job transact(const std::vector<std::string>& keys, bool may_write, Body body);
// The same, for an operation that has its keys and its body.
Job transact(Operation operation);

// Does to the view what the cluster would do for the call.
Result make_on(View& view, const Call& call, bool needs_value);
// Does the whole of a job that `fits_view`, and returns its reply.
std::string run_on(View& view, const Job& job);

}  // namespace roamtree::gateway
