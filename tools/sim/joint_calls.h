// Between the operations of several steps as a history holds them, and as the client library takes
// and answers them.
#pragma once

#include "check/history.h"
#include "client/engine.h"

namespace roamtree::sim {

void submit_joint_call(client::Engine& engine, const check::Call& call, Timeout timeout,
                       client::Engine::Callback done);

// Gives a call of any kind its result.
void record_result(Result result, check::Call& call);

}  // namespace roamtree::sim
