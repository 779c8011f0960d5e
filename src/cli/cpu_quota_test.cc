#include "cli/cpu_quota.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

namespace roamtree::cli {
namespace {

TEST(CpuQuota, IsTheTightestOfTheGroupAndThoseAboveIt) {
  std::string name = testing::TempDir() + "roamtree-quota-XXXXXX";
  const std::filesystem::path root = mkdtemp(name.data());
  const auto write = [&](const char* file, const char* text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  EXPECT_TRUE(std::isinf(cpu_quota(root)));
  write("proc/self/cgroup", "1:name=systemd:/other\n0::/slice/service\n");
  write("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  EXPECT_TRUE(std::isinf(cpu_quota(root)));
  write("sys/fs/cgroup/cpu.max", "300000 100000\n");
  EXPECT_EQ(cpu_quota(root), 3);
  write("sys/fs/cgroup/slice/cpu.max", "150000 100000\n");
  EXPECT_EQ(cpu_quota(root), 1.5);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace roamtree::cli
