// What a server does when it is asked for more than it can do: it deals its hot keys out at once,
// in small slices, to the servers that have the most room. See journal/openings.md.
//
// The usual plan (balance/plan.h) fills a few servers as far as is economical. In a surge that
// fails in three ways. The demand is only estimated, since most of it waits at the callers. The
// targets must also clear the backlog, and have only their spare time for that. And each further
// step stops the keys again. So a surge is spread far wider than its steady traffic needs, and the
// usual plan gathers it later if that pays.
#pragma once

#include "balance/plan.h"

namespace roamtree::balance {

struct SurgePlan {
  std::vector<Move> moves;
  // Groups that could stand in for a target that declines or is silent, the best first.
  std::vector<Situation::Target> spares;
};

// Has no moves if no other server has room.
SurgePlan deal_out(const Situation& situation, const PlanSettings& settings);

// Whether most of the work is in slices that were moved for their traffic. While a backlog clears,
// their homes see bursts that look like surges. If each cut its slice into a dozen again, the range
// would soon be in single leaves. So such a surge must last, and is cut no finer than it needs.
bool was_dealt_out_before(const Situation& situation);

// The stretches of keys that have had traffic.
std::vector<KeyRange> hot_spans(const Situation& situation);
// Whether most of the work is where it was a round earlier. That of an appended tail, a queue or a
// set that slides is not, and would have left any slice before it arrived.
bool has_stayed_in(std::span<const KeyRange> earlier_spans, const Situation& situation);

}  // namespace roamtree::balance
