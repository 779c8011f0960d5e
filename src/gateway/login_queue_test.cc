#include "gateway/login_queue.h"

#include <gmock/gmock.h>

#include <cstring>

namespace roamtree::gateway {
namespace {

// Guessers send their next guess as soon as they hear of the last. Honest clients log in once.
struct Logins : testing::Test {
  enum class Kind { kGuesser, kOutdated, kHonest };
  struct Client {
    Kind kind;
    std::string host;
    bool is_in = false;
  };

  size_t add(Kind kind, const std::string& host) {
    clients.push_back({kind, host});
    queue.push(host, clients.size() - 1, now);
    return clients.size() - 1;
  }
  void add_guessers(int hosts, int connections_of_each) {
    for (int count = 0; count < hosts * connections_of_each; count++) {
      add(Kind::kGuesser, std::to_string(count % hosts));
    }
  }

  void step() {
    std::vector<uint64_t> refused;
    queue.run(now, [&](uint64_t id) -> std::optional<WrongGuess> {
      clients[id].is_in = clients[id].kind == Kind::kHonest;
      if (clients[id].is_in) return std::nullopt;
      refused.push_back(id);
      WrongGuess hash{};
      if (clients[id].kind == Kind::kGuesser) std::memcpy(&hash, &++guesses, sizeof guesses);
      return hash;
    });
    for (const uint64_t id : refused) queue.push(clients[id].host, id, now);
    now += 1ms;
  }
  void pass(Duration time) {
    for (const Instant end = now + time; now < end;) step();
  }
  Duration time_to_log_in(const std::string& host) {
    const Instant began = now;
    const size_t honest = add(Kind::kHonest, host);
    while (step(), !clients[honest].is_in && now - began < 1h) continue;
    return now - began - 1ms;
  }

  LoginQueue queue;
  std::vector<Client> clients;
  Instant now = Instant{} + 1h;
  uint64_t guesses = 0;
};

TEST_F(Logins, OneHostGetsTenGuessesASecondOnAnyNumberOfConnections) {
  add_guessers(1, 2000);
  pass(10s);
  EXPECT_NEAR(guesses, 110, 2);
  EXPECT_EQ(time_to_log_in("other"), 0ms);
}

TEST_F(Logins, ManyHostsShareAHundredAndNeverDelayOneThatIsKnown) {
  time_to_log_in("known");
  add_guessers(3000, 2);
  pass(10s);
  EXPECT_NEAR(guesses, 1100, 2);
  EXPECT_EQ(time_to_log_in("known"), 0ms);
  EXPECT_LE(time_to_log_in("new"), 3001 * 10ms);
}

TEST_F(Logins, AClientThatSharesAGuessersAddressHasItsTurn) {
  add_guessers(1, 100);
  pass(2s);
  EXPECT_LE(time_to_log_in("0"), 101 * 100ms);
  EXPECT_LE(time_to_log_in("0"), 101 * 10ms);
  guesses = 1'000'000;
  pass(10s);
  EXPECT_LE(guesses - 1'000'000, 1100);
}

TEST_F(Logins, AnOutdatedPasswordDelaysNobody) {
  for (int count = 0; count < 100; count++) add(Kind::kOutdated, "shared");
  pass(1s);
  EXPECT_EQ(time_to_log_in("shared"), 0ms);
}

TEST_F(Logins, LeavingShedsNoDebt) {
  const size_t guesser = add(Kind::kGuesser, "guesser");
  pass(1s);
  queue.erase("guesser", guesser);
  EXPECT_EQ(queue.next_due(), kNever);
  for (int host = 0; host < 5000; host++) {
    queue.push(std::to_string(host), 0, now);
    queue.erase(std::to_string(host), 0);
  }
  queue.push("guesser", guesser, now);
  const uint64_t before = guesses;
  pass(1s);
  EXPECT_LE(guesses - before, 11);
}

}  // namespace
}  // namespace roamtree::gateway
