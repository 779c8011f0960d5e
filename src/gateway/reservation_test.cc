#include "gateway/reservation.h"

#include <gtest/gtest.h>

namespace roamtree::gateway {
namespace {

TEST(Reservation, EndsOnceItsKeysHaveBeenWrittenThoughByOneCall) {
  std::vector<std::string> keys;
  std::vector<AtomicStep> steps;
  for (char name = 'a'; name <= 'z'; name++) {
    steps.push_back(AtomicStep::put(keys.emplace_back(1, name), "sold"));
  }
  const Instant now{};
  Reservation reservation;
  reservation.begin(now, 1, keys);
  reservation.note_write(now, 1, {Call::Kind::kPut, "held"});
  EXPECT_GT(reservation.ends_at(), now);
  reservation.note_write(now, 1, Call::atomic(steps));
  EXPECT_EQ(reservation.ends_at(), now);
}

}  // namespace
}  // namespace roamtree::gateway
