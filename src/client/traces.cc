#include "client/traces.h"

#include <algorithm>

namespace roamtree::client {
namespace {

std::vector<Wait> named_waits(const net::Waits& waits) {
  std::vector<Wait> named;
  for (size_t stage = 0; stage < waits.size(); stage++) {
    if (waits[stage] > 0ns) named.push_back({std::string(net::kStageNames[stage]), waits[stage]});
  }
  return named;
}

}  // namespace

std::vector<CallTrace> take_traces(net::Tracer& tracer) {
  std::vector<CallTrace> traces;
  for (const net::FinishedTrace& trace : tracer.finished()) {
    traces.push_back({trace.is_write, named_waits(trace.waits)});
  }
  tracer.forget_finished();
  return traces;
}

std::vector<Wait> waits_of(const net::Tracer& tracer, uint64_t call) {
  const auto found = std::ranges::find(tracer.finished(), call, &net::FinishedTrace::call);
  return found != tracer.finished().end() ? named_waits(found->waits) : std::vector<Wait>{};
}

}  // namespace roamtree::client
