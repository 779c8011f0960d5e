#include "client/pings.h"

#include <utility>
#include <vector>

namespace roamtree::client {

void Pings::finish_due(Instant now) {
  if (waiting_.empty()) return;
  Result result{.outcome = Outcome::kDone};
  if (!input_error_.empty()) {
    result = {.outcome = Outcome::kBadInput, .message = input_error_};
  } else if (!discovery_.is_in_contact()) {
    result = {.outcome = Outcome::kRefused, .message = discovery_.failure_message()};
  }
  // They are taken out first, since a callback may add another.
  const auto end = result.outcome == Outcome::kRefused ? waiting_.upper_bound(now) : waiting_.end();
  std::vector<Client::Callback> due;
  for (auto ping = waiting_.begin(); ping != end; ping = waiting_.erase(ping)) {
    due.push_back(std::move(ping->second));
  }
  for (Client::Callback& done : due) guard_.run([&] { std::exchange(done, nullptr)(result); });
}

Instant Pings::turn() {
  if (waiting_.empty()) return kNever;
  if (is_decided()) return Instant{};
  discovery_.hurry();
  return waiting_.begin()->first;
}

}  // namespace roamtree::client
