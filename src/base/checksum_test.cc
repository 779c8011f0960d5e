#include "base/checksum.h"

#include <gtest/gtest.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include <string>

namespace roamtree {
namespace {

TEST(Checksum, IsPlainXxh3AtEveryLength) {
  std::string bytes;
  for (; bytes.size() < 5000; bytes += static_cast<char>(bytes.size() * 7)) {
    ASSERT_EQ(xxh3_of(bytes), XXH3_64bits(bytes.data(), bytes.size()));
    ASSERT_EQ(xxh3_of(bytes, 42), XXH3_64bits_withSeed(bytes.data(), bytes.size(), 42));
  }
}

#ifdef __x86_64__
[[gnu::target("xsave")]] uint64_t registers_in_use() { return _xgetbv(1); }

TEST(Checksum, LeavesTheUpperHalvesOfTheVectorRegistersUnused) {
  constexpr unsigned kCanTell = 1 << 2;
  constexpr uint64_t kUpperHalves = 1 << 2 | 1 << 6;
  unsigned features = 0;
  unsigned unused = 0;
  __get_cpuid_count(0xd, 1, &features, &unused, &unused, &unused);
  if ((features & kCanTell) == 0) GTEST_SKIP() << "This processor does not tell.";
  const std::string bytes(4096, 'x');
  xxh3_of(bytes);
  EXPECT_EQ(registers_in_use() & kUpperHalves, 0);
}
#endif

}  // namespace
}  // namespace roamtree
