#include "cli/cpu_quota.h"

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

namespace roamtree::cli {

double cpu_quota(const std::filesystem::path& root) {
  constexpr std::string_view kUnified = "0::/";
  std::filesystem::path group;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with(kUnified)) group = line.substr(kUnified.size());
  }
  double cores = std::numeric_limits<double>::infinity();
  for (;; group = group.parent_path()) {
    std::ifstream limit(root / "sys/fs/cgroup" / group / "cpu.max");
    double time = 0;
    double period = 0;
    if (limit >> time >> period) cores = std::min(cores, time / period);
    if (!group.has_relative_path()) return cores;
  }
}

}  // namespace roamtree::cli
