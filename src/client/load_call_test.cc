#include <gtest/gtest.h>

#include "client/call.h"
#include "tree/rows.h"

namespace roamtree::client {
namespace {

// The client's reckoning of the time may be ahead of the home's, which would then store the row.
TEST(LoadCall, OfTwoRowsOfAKeyThatSeemToHaveEndedSendsTheLater) {
  const WallTime end = from_unix_ms(1000);
  const auto call = load_call({{"seat", "earlier", end}, {"seat", "later", end}},
                              /*chunk_bytes=*/1000, /*if_absent=*/false, nullptr);
  call->drop_ended_rows(end + 1h);
  pb::Continuation continuation;
  call->describe(continuation);
  tree::RowReader rows(continuation.write().value());
  EXPECT_EQ(rows.next().value_or(tree::Row{}).value, "later");
  EXPECT_FALSE(rows.next());
}

}  // namespace
}  // namespace roamtree::client
