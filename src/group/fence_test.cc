// The fence that keeps a standby's earlier feeders out (cli/standby.h).
#include "base/fence.h"
#include "group/testing.h"

namespace roamtree::group {
namespace {

TEST(Fence, StopsOnlyLowerFencesAndMovesWithKeys) {
  TestGroup source(kFirstGroup);
  TestGroup target(GroupId{2});
  uint64_t serial = 0;
  const auto fenced = [&](pb::Write::Kind kind, uint64_t fence, const std::string& value = "") {
    pb::Write write = caller_write(kind, value, ++serial);
    write.set_fence(fence);
    return write;
  };
  EXPECT_EQ(source.write("k", fenced(pb::Write::BAR_DATES, 2)).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::BAR_DATES, 1)).status, pb::Reply::ID_REUSED);
  EXPECT_EQ(source.write("k", fenced(pb::Write::PUT, 2, "fed")).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::PUT, 0, "sold")).status, pb::Reply::DONE);
  EXPECT_EQ(source.write("k", fenced(pb::Write::DELETE, 1)).status, pb::Reply::ID_REUSED);
  source.move({"k", "l"}, target);
  EXPECT_EQ(target.write("k", fenced(pb::Write::DELETE, 1)).status, pb::Reply::ID_REUSED);
  EXPECT_EQ(target.get("k"), "sold");
}

TEST(Fence, ARescueStopsAllEarlierOnesThoughTheGroupNeverHadAny) {
  TestGroup group(kFirstGroup);
  pb::Command command;
  command.mutable_rescue()->set_era(1);
  command.mutable_rescue()->mutable_freeze();
  group.apply(command);
  command.mutable_rescue()->mutable_settle();
  group.apply(command);
  for (const uint32_t era : {0, 1}) {
    pb::Write write = caller_write(pb::Write::PUT, "fed", era + 1);
    write.set_fence(fence_above(0, Era{era}, UINT64_MAX));
    EXPECT_EQ(group.write("k", write).status, era == 0 ? pb::Reply::ID_REUSED : pb::Reply::DONE);
  }
}

}  // namespace
}  // namespace roamtree::group
