// Histograms of durations. They all have the same bounds, so any two can be added.
#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "proto/activity.pb.h"

namespace roamtree::balance {

// Each bucket's upper bound, inclusive. One more bucket holds the rest. They are part of the wire
// format, and are round numbers so that a limit such as 10 or 50 ms is one of them.
inline constexpr auto kBounds = std::to_array<Duration>(
    {50us, 100us, 200us, 300us, 500us, 700us, 1ms,   1500us, 2ms,   3ms, 5ms, 7ms, 10ms, 15ms,
     20ms, 30ms,  50ms,  70ms,  100ms, 150ms, 200ms, 300ms,  500ms, 1s,  2s,  5s,  10s});

void note(pb::Latencies& latencies, Duration took, uint64_t times = 1);
uint64_t count_of(const pb::Latencies& latencies);
// Interpolated within its bucket, as Prometheus does. Zero if there are none.
Duration quantile(const pb::Latencies& latencies, double share);

// `more` may have come from anybody: buckets that do not exist are ignored.
void add(pb::Latencies& sum, const pb::Latencies& more);
void add(pb::Calls& sum, const pb::Calls& more);
void add(pb::Tally& sum, const pb::Tally& more);

// An entry in a list of counts whose zeros at the end are left out.
using Counts = google::protobuf::RepeatedField<uint64_t>;
uint64_t& count_at(Counts& counts, int index);
uint64_t count_at(const Counts& counts, int index);

}  // namespace roamtree::balance
