// Lists every host that a name stands for, where a Resolver would choose one of them.
#pragma once

#include <future>
#include <string>
#include <vector>

namespace roamtree::net {

// Gives each distinct NUMBER:PORT of a HOST:PORT, or none if the lookup fails. Neither this call
// nor the future's destruction blocks.
std::future<std::vector<std::string>> look_up_hosts(const std::string& address);

}  // namespace roamtree::net
