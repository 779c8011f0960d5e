#include "group/logged_write.h"

#include <gtest/gtest.h>

namespace roamtree::group {
namespace {

using namespace std::string_view_literals;

const LoggedWrite kInsert{.key = "seat",
                          .kind = pb::Write::INSERT,
                          .value = "ann",
                          .session_id = {1, 300, 2, 3},
                          .leaf_hint = NodeId{7}};
const LoggedWrite kSwap{.key = "k",
                        .if_present = true,
                        .return_previous = true,
                        .if_value = "",
                        .caller_id = "0123456789abcdef",
                        .ttl_ms = 5,
                        .ttl_from_ms = 6};
// As docs/formats/replica.md has it.
constexpr std::string_view kBatch =
    "\0\x09"
    "\x01\7\0\0\0\0\0\0\0\4seat\3ann\1\0\0\0\0\0\0\0\xac\2\2\3"
    "\x7c\0\0\0\0\0\0\0\0\1k\0\0\5\6"
    "0123456789abcdef"sv;

TEST(WriteBatch, HasTheDocumentedBytes) {
  std::string batch = batch_header(9);
  for (const LoggedWrite& write : {kInsert, kSwap}) append_to_batch(write, batch);
  EXPECT_EQ(batch, kBatch);

  BatchReader reader(kBatch);
  EXPECT_EQ(reader.time_ms(), 9);
  EXPECT_EQ(reader.next(), kInsert);
  EXPECT_EQ(BatchReader(kBatch, reader.position()).next(), kSwap);
  EXPECT_EQ(reader.next(), kSwap);
  EXPECT_FALSE(reader.next() || reader.malformed());
  EXPECT_EQ(LoggedWrite::of(to_command(kSwap, 9).write()), kSwap);
}

TEST(WriteBatch, IsMalformedIfAWriteIsCutShort) {
  size_t whole = 0;
  for (size_t size = 0; size <= kBatch.size(); ++size) {
    BatchReader reader(kBatch.substr(0, size));
    while (reader.next()) continue;
    whole += reader.malformed() ? 0 : 1;
  }
  EXPECT_EQ(whole, 3);
}

}  // namespace
}  // namespace roamtree::group
