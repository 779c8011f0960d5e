#include "check/history_file.h"

#include <gmock/gmock.h>

#include <sstream>

namespace roamtree::check {
namespace {

using testing::HasSubstr;

TEST(HistoryFileTest, KeepsEveryFieldAndEveryByte) {
  const std::string odd("\0\xff\\\"\n", 5);
  const History written{.preloaded = true,
                        .calls = {{.client = 7,
                                   .kind = Kind::kPut,
                                   .start = Instant(1s),
                                   .end = Instant(2s),
                                   .key = odd,
                                   .value = "",
                                   .if_value = "",
                                   .if_present = true,
                                   .return_previous = true,
                                   .ttl = 5ms,
                                   .request_id = "id",
                                   .result = {Outcome::kNo, odd}},
                                  {.kind = Kind::kLoad, .start = Instant(3s), .rows = {{"a", odd}}},
                                  {.kind = Kind::kScan,
                                   .end = Instant(4s),
                                   .scan = {.from = "a", .to = "z", .limit = 3, .reverse = true},
                                   .final = true,
                                   .result = {.outcome = Outcome::kRefused, .rows = {{"b", "c"}}}}},
                        .isolations = {{7, Instant(1s), Instant(2s)}},
                        .clocks_wrong_from = Instant(3s)};
  std::stringstream file;
  write_history(written, file);
  History read;
  ASSERT_EQ(read_history(file, read), std::nullopt);
  EXPECT_TRUE(read.preloaded);
  EXPECT_EQ(read.clocks_wrong_from, Instant(3s));
  ASSERT_EQ(read.isolations.size(), 1);
  EXPECT_EQ(read.isolations[0].end, Instant(2s));
  ASSERT_EQ(read.calls.size(), written.calls.size());
  for (size_t i = 0; i < read.calls.size(); ++i) {
    EXPECT_EQ(describe(read.calls[i]), describe(written.calls[i]));
  }
}

TEST(HistoryFileTest, SaysWhichLineIsBadAndWhy) {
  const auto problem = [](std::string text) {
    std::istringstream file("\n" + text);
    History history;
    return read_history(file, history).value_or("");
  };
  EXPECT_THAT(problem(R"({"op":"get","start":1,"end")"), HasSubstr("line 2"));
  EXPECT_THAT(problem(R"({"op":"header","version":3})"), HasSubstr("newer"));
  EXPECT_THAT(problem(R"({"op":"gte","start":1})"), HasSubstr("no op \"gte\""));
  EXPECT_THAT(problem(R"({"op":"put","ifvalue":"a"})"), HasSubstr("no field \"ifvalue\""));
  EXPECT_THAT(problem(R"({"op":"get","start":1.5})"), HasSubstr("whole"));
  EXPECT_THAT(problem(R"({"op":"get","start":1,"key":"k","outcome":"no"})"), HasSubstr("end"));
  EXPECT_THAT(problem(R"({"op":"get","start":1,"key":"\\x4","outcome":"unknown"})"),
              HasSubstr("backslash"));
}

}  // namespace
}  // namespace roamtree::check
