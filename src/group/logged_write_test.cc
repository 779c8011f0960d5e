#include "group/logged_write.h"

#include <gtest/gtest.h>

#include "group/fingerprint.h"
#include "group/group.h"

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

TEST(LoggedWrite, OfAKindThatThisProgramDoesNotKnowIsNeverApplied) {
  constexpr uint8_t kUnknownKind = 99;
  LoggedWrite write = kInsert;
  EXPECT_TRUE(Group::knows(to_command(write, 9)));
  write.kind = static_cast<pb::Write::Kind>(kUnknownKind);
  EXPECT_FALSE(Group::knows(to_command(write, 9)));

  std::string batch(kBatch);
  batch.replace(2, 1, {'\3', kUnknownKind});
  BatchReader reader(batch);
  EXPECT_FALSE(reader.next());
  EXPECT_TRUE(reader.malformed());
}

TEST(LoggedWrite, OfALaterKindHasAFingerprintThatNoFlagsOfAnotherKindGive) {
  const LoggedWrite later{.key = "k", .kind = static_cast<pb::Write::Kind>(5)};
  const LoggedWrite flagged{.key = "k", .kind = pb::Write::INSERT, .if_present = true};
  for (const FeatureLevel level : kFingerprintLevels) {
    EXPECT_NE(fingerprint(later, level), fingerprint(flagged, level));
  }
}

}  // namespace
}  // namespace roamtree::group
