// The sampled traces (net/tracer.h), as the library's callers see them.
#pragma once

#include <vector>

#include "net/tracer.h"
#include "roamtree/client.h"

namespace roamtree::client {

std::vector<CallTrace> take_traces(net::Tracer& tracer);
// For an attempt whose answer has just come. Empty if it was not traced.
std::vector<Wait> waits_of(const net::Tracer& tracer, uint64_t call);

}  // namespace roamtree::client
