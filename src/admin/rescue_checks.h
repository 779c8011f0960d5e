// What a rescue (rescue_task.cc) makes sure of before it begins, and how it is dated.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/status.h"

namespace roamtree::admin {

// The median of the operator's and the servers' clocks, if most of them are close to it.
std::optional<WallTime> time_of_most_clocks(const ClusterStatus& status, WallTime own);
// An era later than `heard`, and than any that the servers know of.
Era era_for_rescue(const ClusterStatus& status, Era heard, std::optional<WallTime> now);

// Each returns a sentence for the operator if `lost` cannot be right, and otherwise "".
std::string check_lost_servers(const ClusterStatus& status, const std::vector<std::string>& lost);
std::string find_running_lost_server(const ClusterStatus& status,
                                     const std::vector<std::string>& lost);

// Names a copy that a rescue could choose, and that may still turn out to be damaged; or is "".
std::string find_unread_copy(const ClusterStatus& status);

}  // namespace roamtree::admin
