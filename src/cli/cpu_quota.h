// The CPU time that a container or a service manager allows this process (cgroup v2).
#pragma once

#include <filesystem>

namespace roamtree::cli {

// In cores, by the tightest limit of its control group and those above it. Infinite if none has
// one.
double cpu_quota(const std::filesystem::path& root = "/");

}  // namespace roamtree::cli
