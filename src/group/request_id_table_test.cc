#include "group/request_id_table.h"

#include <gtest/gtest.h>

namespace roamtree::group::request_id_table {
namespace {

std::string first_row_value(const LoggedWrite& write, const pb::WriteResult& result) {
  std::vector<std::string> rows;
  set_row_values(write, kNewestFeatureLevel, result, rows);
  return rows.front();
}

TEST(RequestIdTable, AnotherRequestWithTheSameFingerprintGetsNothingOfTheResult) {
  for (const pb::Write::Kind kind : {pb::Write::ATOMIC, pb::Write::CLAIM, pb::Write::TAKE}) {
    for (const size_t size : {size_t{6}, 3 * kMaxValueBytes}) {
      const LoggedWrite owners{.key = "shared", .kind = kind, .value = "the owner's keys"};
      const LoggedWrite forged{.key = "shared", .kind = kind, .value = "the forger's keys"};
      pb::WriteResult secret;
      secret.set_value(std::string(size, 's'));
      std::string row = first_row_value(owners, secret);
      pb::WriteResult found;
      EXPECT_TRUE(read_result(row, owners, found));
      EXPECT_TRUE(found.value().starts_with("ssssss"));

      row.replace(0, sizeof(uint64_t), first_row_value(forged, {}), 0, sizeof(uint64_t));
      EXPECT_FALSE(read_result(row, forged, found));
      EXPECT_FALSE(found.has_value());
    }
  }
}

}  // namespace
}  // namespace roamtree::group::request_id_table
