#include "backup/overlay.h"

#include <gtest/gtest.h>

#include <map>

#include "backup/change_buffer.h"
#include "base/random.h"

namespace roamtree::backup {
namespace {

using Kind = walk::Change::Kind;
using Index = std::map<std::string, std::string>;

class Patches : public testing::Test {
 protected:
  void take(uint64_t mark) {
    buffer.take(mark, [this](pb::Patch patch) {
      EXPECT_TRUE(is_well_formed(patch));
      overlay_.add(patch);
      patches_.push_back(std::move(patch));
    });
  }

  Index read(const KeyRange& range = {}) {
    Index index;
    Overlay::Reading reading(overlay_, range, [&](size_t place) { return patches_[place].rows(); });
    while (const std::optional<tree::Row> row = reading.next()) {
      EXPECT_TRUE(index.empty() || index.rbegin()->first < row->key);
      if (row->expiry != kErased) index.emplace(row->key, row->value);
    }
    return index;
  }

  ChangeBuffer buffer;

 private:
  Overlay overlay_;
  std::vector<pb::Patch> patches_;
};

TEST_F(Patches, GiveTheIndexAtEachMark) {
  Random random(1);
  const auto draw_key = [&] { return std::to_string(1000 + random.below(300)); };
  Index index;
  for (uint64_t label = 1; label < 60; label++) {
    const Index at_last_mark = index;
    for (int step = 0; step < 100; step++) {
      const std::string key = draw_key();
      const std::string other = random.chance(0.1) ? "" : draw_key();
      if (random.chance(0.7)) {
        index[key] = other + std::string(random.below(3000), 'v');
        buffer.add({.label = label, .row = {key, index[key]}});
      } else if (random.chance(0.9) || !is_below(key, other)) {
        index.erase(key);
        buffer.add({.kind = Kind::kDelete, .label = label, .row = {key}});
      } else {
        std::erase_if(index, [&](const auto& row) {
          return KeyRange{key, other}.contains(row.first);
        });
        buffer.add({.kind = Kind::kEraseRange, .label = label, .row = {key}, .high = other});
      }
    }
    take(label - 1);
    ASSERT_EQ(read(), at_last_mark);
    ASSERT_EQ(read({"1100", "1200"}),
              Index(at_last_mark.lower_bound("1100"), at_last_mark.lower_bound("1200")));
  }
}

TEST_F(Patches, ARetimingOfAPinnedRowDoesNotUndoItsResolution) {
  buffer.add({.kind = Kind::kRetime, .label = 8, .row = {"seat", "held", 5000}});
  buffer.add({.label = 7, .row = {"seat", "sold"}});
  for (const uint64_t mark : {7, 8}) {
    take(mark);
    EXPECT_EQ(read(), (Index{{"seat", "sold"}}));
  }
}

}  // namespace
}  // namespace roamtree::backup
