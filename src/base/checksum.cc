#include "base/checksum.h"

#include <xxhash.h>
// No other file may include this. See below.
#ifdef __x86_64__
#include <immintrin.h>
#include <xxh_x86dispatch.h>
#endif

namespace roamtree {
namespace {

// Debian 12's library returns with the upper halves of the vector registers in use, which slows all
// ordinary code until they are cleared (journal/node-format.md).
#ifdef __x86_64__
[[gnu::target("avx")]] void clear_upper_halves() { _mm256_zeroupper(); }
#endif

}  // namespace

uint64_t xxh3_of(std::string_view bytes, uint64_t seed) {
  const uint64_t hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) clear_upper_halves();
#endif
  return hash;
}

}  // namespace roamtree
