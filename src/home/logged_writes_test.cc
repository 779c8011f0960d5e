#include "home/logged_writes.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace roamtree::home {
namespace {

// A session of zero stands for a caller's ID.
pb::Continuation write_of(uint64_t session, uint64_t number) {
  pb::Continuation continuation;
  pb::Write& write = *continuation.mutable_write();
  if (session == 0) {
    write.set_caller_id(std::to_string(number));
  } else {
    write.mutable_session_id()->set_session(session);
    write.mutable_session_id()->set_sequence(number);
  }
  return continuation;
}

TEST(LoggedWrites, KnowsJustTheRequestsThatAreInTheLog) {
  Random random(1);
  LoggedWrites logged;
  std::deque<std::pair<uint64_t, uint64_t>> requests;
  for (uint64_t step = 10; step < 5000; ++step) {
    if (random.chance(0.45) && !requests.empty()) {
      logged.take(replica::LogIndex{1}, [&](LoggedWrites::Entry&) { requests.pop_front(); });
      continue;
    }
    const std::pair request{random.below(4), random.chance(0.7) ? step : step - random.below(10)};
    pb::Continuation write = write_of(request.first, request.second);
    const bool is_logged = std::ranges::count(requests, request) > 0;
    ASSERT_EQ(logged.has_attempt_at(write), is_logged);
    if (is_logged) continue;
    logged.add(replica::LogIndex{1}, write, {}, 0);
    requests.push_back(request);
  }
}

}  // namespace
}  // namespace roamtree::home
