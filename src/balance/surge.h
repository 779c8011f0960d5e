// What a server does when it is asked for more than it can do: it deals its hot keys out at once,
// in small slices, to the servers that have the most room. See journal/openings.md.
//
// The usual plan (balance/plan.h) fills a few servers as far as is economical. In a surge that
// fails in three ways. The demand is only estimated, since most of it waits at the callers. The
// targets must also clear the backlog, and have only their spare time for that. And each further
// step stops the keys again. So a surge is spread far wider than its steady traffic needs, and the
// usual plan gathers it later if that pays.
//
// Keys are dealt out only once. The backlog of any stall or move looks like a surge too, and if
// each cut its slice into a dozen again, the range would soon be in single leaves. So slices that
// were moved for their traffic are left to the usual plan. See journal/rare-moves.md.
#pragma once

#include "balance/plan.h"

namespace roamtree::balance {

struct SurgePlan {
  std::vector<Move> moves;
  // Groups that could stand in for a target that declines or is silent, the best first.
  std::vector<Situation::Target> spares;
};

// Has no moves if every other server is saturated, or if most of the work is in keys that are
// scattered or were dealt out before.
SurgePlan deal_out(const Situation& situation, const PlanSettings& settings);

// The stretches of keys that have had traffic.
std::vector<KeyRange> hot_spans(const Situation& situation);
// Whether most of the work is where it was a round earlier. That of an appended tail, a queue or a
// set that slides is not, and would have left any slice before it arrived.
bool has_stayed_in(std::span<const KeyRange> earlier_spans, const Situation& situation);

}  // namespace roamtree::balance
