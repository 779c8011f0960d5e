// Turns a round's sample of keys into what the plan must know of a home's ranges (balance/plan.h):
// its branches, where they may be cut, and how much work falls in or crosses each part.
#pragma once

#include "balance/load_meter.h"
#include "home/home.h"

namespace roamtree::home {

// Adds the home's branches, pieces and heat to the situation, whose `slice_pages`
// must be set, and leaves their neighbours out. Keys that are in a move count for nothing. A leaf
// is divided only if it alone is more than a comfortable load.
void survey(const Home& home, const balance::Round& round, const Settings& settings,
            balance::Situation& situation);

}  // namespace roamtree::home
