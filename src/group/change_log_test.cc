#include "group/change_log.h"

#include <gtest/gtest.h>

namespace roamtree::group {
namespace {

TEST(ChangeLog, ReadsOnFromWhereItStopped) {
  ChangeLog log;
  for (size_t size = 0; size < 2000; size++) log.append(std::string(size, 'x'));
  size_t read = 0;
  for (Cursor cursor; cursor != log.end();) {
    ASSERT_TRUE(log.has(cursor));
    cursor = log.read(cursor, [&, last = read + 7](uint64_t, std::string_view record) {
      EXPECT_EQ(record.size(), read);
      return read < last && ++read > 0;
    });
  }
  EXPECT_EQ(read, 2000);
}

TEST(ChangeLog, HasNoCursorOfAnotherHistory) {
  ChangeLog one;
  ChangeLog other;
  one.append("sold to ann");
  other.append("sold to bob");
  EXPECT_FALSE(other.has(one.end()));
  one.append("the same");
  for (int times = 0; times < 2; times++) other.append("the same");
  EXPECT_FALSE(other.has(one.end()));
}

TEST(ChangeLog, HasNoCursorWithinARecord) {
  ChangeLog log;
  log.append(std::string(100, '\0'));
  for (uint64_t offset = 1; offset < log.end().offset; offset++) {
    EXPECT_FALSE(log.has({.offset = offset, .digest = 0})) << offset;
  }
}

TEST(ChangeLog, AReplicaThatStartsLaterAgreesOnLaterCursors) {
  ChangeLog early;
  early.append("first");
  ChangeLog late(early.end());
  const Cursor start = early.end();
  for (ChangeLog* log : {&early, &late}) log->append("second");
  EXPECT_EQ(late.end(), early.end());
  EXPECT_TRUE(late.has(start));
  EXPECT_FALSE(late.has({}));
}

TEST(ChangeLog, DropsTheOldestRecordsAtItsBound) {
  ChangeLog log;
  const std::string record(1000, 'x');
  while (log.end().offset < 2 * most_bytes_of_changes()) log.append(record);
  EXPECT_GE(log.bytes(), most_bytes_of_changes());
  EXPECT_LT(log.bytes(), most_bytes_of_changes() * 101 / 100);
  EXPECT_FALSE(log.has({}));
}

}  // namespace
}  // namespace roamtree::group
