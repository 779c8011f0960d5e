#include "client/row_unpacker.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "client/call.h"
#include "tree/rows.h"

namespace roamtree {
namespace {

// Keys and values of every size around those that are copied in a special way.
std::string draw_packed_rows(Random& random) {
  const auto draw_bytes = [&](std::string bytes) {
    for (size_t left = random.below(40); left > 0; left--)
      bytes += static_cast<char>(random.next());
    return bytes;
  };
  std::string packed;
  tree::RowWriter writer(packed);
  std::string key;
  for (size_t left = random.below(150); left > 0; left--) {
    key = draw_bytes(key.substr(0, random.below(key.size() + 1)));
    writer.add({key, draw_bytes(std::string(random.chance(0.1) ? 300 : 0, 'v')),
                random.chance(0.3) ? 1 + random.below(1 << 30) : tree::kNoExpiry});
  }
  return packed;
}

TEST(RowUnpacker, AppendsWhatARowReaderFindsEvenInDamagedBytes) {
  Random random(1);
  for (int trial = 0; trial < 500; trial++) {
    Rows rows;
    Rows expected;
    for (int chunk = 0; chunk < 3; chunk++) {
      std::string packed = draw_packed_rows(random);
      if (!packed.empty() && random.chance(0.3))
        random.pick(packed) = static_cast<char>(random.next());
      if (random.chance(0.2)) packed.resize(random.below(packed.size() + 1));
      size_t most = random.chance(0.5) ? tree::kAllRows : random.below(30);
      RowUnpacker::append(packed, most, rows);
      for (tree::RowReader reader(packed); const auto row = reader.next();) {
        if (most-- == 0) break;
        expected.push_back({row->key, row->value, client::expires_at(row->expiry)});
      }
    }
    ASSERT_EQ(rows, expected);
  }
}

}  // namespace
}  // namespace roamtree
