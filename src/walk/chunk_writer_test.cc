#include "walk/continuation.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "routing/testing.h"

namespace roamtree::walk {
namespace {

using Keys = std::vector<std::string>;

// Three leaves, of which the middle one is empty.
pb::Chunk sweep(const KeyRange& range, bool reverse, uint64_t limit) {
  const std::vector<tree::NodeRef> leaves = {routing::leaf_of({"", "d"}, {"a", "c"}),
                                             routing::leaf_of({"d", "f"}),
                                             routing::leaf_of({"f", ""}, {"f", "g"})};
  pb::Continuation scan;
  scan.set_key(reverse ? range.high : range.low);
  scan.set_before(reverse);
  scan.mutable_scan()->set_bound(reverse ? range.low : range.high);
  scan.mutable_scan()->set_limit(limit);
  pb::Chunk chunk;
  const auto is_next = [&](const tree::NodeRef& leaf) { return leaf->covers(position_of(scan)); };
  for (ChunkWriter sweep(scan, chunk); sweep.cross(**std::ranges::find_if(leaves, is_next));) {
  }
  return chunk;
}

Keys keys_in(const pb::Chunk& chunk) {
  Keys keys;
  for (tree::RowReader rows(chunk.rows()); const auto row = rows.next();) {
    keys.emplace_back(row->key);
  }
  return keys;
}

Keys stored_keys(const KeyRange& range, bool reverse) {
  Keys keys = {"a", "c", "f", "g"};
  std::erase_if(keys, [&](const std::string& key) { return !range.contains(key); });
  if (reverse) std::ranges::reverse(keys);
  return keys;
}

void check_sweep(const KeyRange& range, bool reverse, size_t limit) {
  SCOPED_TRACE(::testing::Message() << range.low << ".." << range.high << reverse << limit);
  const pb::Chunk chunk = sweep(range, reverse, limit);
  const KeyRange stated{chunk.low(), chunk.high()};
  Keys wanted = stored_keys(range, reverse);
  if (limit != 0 && wanted.size() >= limit) {
    wanted.resize(limit);
    EXPECT_EQ(reverse ? stated.high : stated.low, reverse ? range.high : range.low);
  } else {
    EXPECT_EQ(stated, range);
  }
  EXPECT_EQ(keys_in(chunk), wanted);
  EXPECT_EQ(stored_keys(stated, reverse), wanted);
}

TEST(ChunkWriter, EveryChunkEvenAnEmptyOneStatesTheIntervalThatItCovers) {
  const Keys bounds = {"", "a", "b", "c", "d", "e", "f", "g", "h"};
  for (const std::string& low : bounds) {
    for (const std::string& high : bounds) {
      if (!is_below(low, high)) continue;
      for (size_t limit = 0; limit <= 5; limit++) {
        check_sweep({low, high}, false, limit);
        check_sweep({low, high}, true, limit);
      }
    }
  }
}

}  // namespace
}  // namespace roamtree::walk
