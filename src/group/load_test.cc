#include "group/testing.h"

namespace roamtree::group {
namespace {

pb::Write load_of(const std::vector<tree::Row>& rows, uint64_t sequence) {
  pb::Write load = session_write(pb::Write::LOAD, "", sequence);
  tree::RowWriter writer(*load.mutable_value());
  for (const tree::Row& row : rows) writer.add(row);
  return load;
}

std::string value_at(TestGroup& group, const std::string& key, uint64_t sequence) {
  return group.write(key, session_write(pb::Write::INSERT, "", sequence)).result.value();
}

TEST(Load, ARowThatHasEndedByTheGroupsTimeErasesNothingAndARetryCountsItAgain) {
  TestGroup group{kFirstGroup};
  group.write("a", session_write(pb::Write::PUT, "sold", 1));
  const pb::Write load = load_of({{"a", "held", kStartMs - 1}, {"b", "new"}}, 2);
  EXPECT_EQ(group.write("a", load).result.ended_rows(), 1);
  EXPECT_EQ(group.write("a", load).result.ended_rows(), 1);
  EXPECT_EQ(value_at(group, "a", 3), "sold");
  EXPECT_EQ(value_at(group, "b", 4), "new");
}

TEST(Load, IfAbsentCountsOnlyTheKeysOfItsBranchThatKeepAnotherValue) {
  TestGroup group{kFirstGroup};
  TestGroup other{GroupId{2}};
  group.write("a", load_of({{"a", "sold"}, {"b", "saved"}, {"z", "sold"}}, 1));
  group.move({"m", ""}, other);
  pb::Write load = load_of({{"a", "saved"}, {"b", "saved"}, {"c", "saved"}, {"z", "saved"}}, 2);
  load.set_if_absent(true);
  const pb::WriteResult result = group.write("a", load).result;
  EXPECT_EQ(result.kept_keys(), 1);
  EXPECT_EQ(result.value(), "m");
  EXPECT_EQ(value_at(group, "a", 3), "sold");
  EXPECT_EQ(value_at(group, "c", 4), "saved");
}

}  // namespace
}  // namespace roamtree::group
