// The restores that have begun and not finished, for commands that go by the rules from before the
// level kRestoreJobs. A restore refuses a range that holds any key, and
// by this list it tells the rows of an interrupted restore from equal rows that users wrote.
//
// A restore visits every branch at its start and at its end, so every group that holds keys has the
// list. The list does not travel with moves. If it is lost, a second run is refused, which is safe.
#pragma once

#include <string_view>

#include "proto/walk.pb.h"

namespace roamtree::group {

// `dates` is the value of a BAR_DATES write. The restore that it names is added to the list. Or, if
// that has finished, its range is taken out of every restore that is listed.
void note_restore(std::string_view dates, pb::Restores& unfinished);

}  // namespace roamtree::group
