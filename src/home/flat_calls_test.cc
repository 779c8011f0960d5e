#include "home/flat_calls.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace roamtree::home {
namespace {

// A retry may come in the other spelling, and must then meet its first attempt's record.
TEST(FlatWrite, IsLoggedAsItsContinuationWouldBe) {
  Random random(1);
  for (int round = 0; round < 1000; round++) {
    const net::CallSection section{
        .header = {.has_session = 1, .session = random.next(), .acknowledged = random.next()}};
    net::FlatCall call{.kind = net::FlatCall::kind_of(static_cast<pb::Write::Kind>(round % 3)),
                       .if_present = random.chance(0.5),
                       .return_previous = random.chance(0.5),
                       .key = "seat",
                       .value = "alice",
                       .ttl_ms = random.below(2) * 60'000,
                       .nonce = random.next(),
                       .caller_id = random.chance(0.5) ? "sixteen bytes ID" : "",
                       .sequence = random.next(),
                       .created_ms = random.next()};
    if (random.chance(0.5)) call.if_value = random.chance(0.5) ? "bob" : "";
    std::string bytes;
    net::append_call(bytes, call);

    pb::Continuation inflated;
    inflate({.section = section}, bytes, inflated);
    ASSERT_EQ(write_of(section.header, call_in(bytes)),
              group::LoggedWrite::of(inflated.key(), inflated.write()));
  }
}

}  // namespace
}  // namespace roamtree::home
