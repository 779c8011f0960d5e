// Uses one Client before a fork, and then in the parent and in several children at once.
//
//   forking_client ADDRESS PREFIX own_thread|no_thread
//
// Each process inserts keys of its own under PREFIX, and tries for the key PREFIXseat. It exits
// with 0 if every answer was possible and exactly one process won the seat.
#include <sys/wait.h>
#include <unistd.h>

#include <optional>
#include <string>

#include "roamtree/client.h"

namespace {

constexpr int kChildren = 4;
constexpr int kKeysEach = 50;

enum Verdict { kLostSeat, kWonSeat, kWrong };

Verdict buy(roamtree::Client& client, const std::string& prefix, int buyer) {
  for (int i = 0; i < kKeysEach; i++) {
    const std::string key = prefix + std::to_string(buyer) + "/" + std::to_string(i);
    if (!client.insert(key, key).ok() || client.get(key).value != key) return kWrong;
  }
  const roamtree::Outcome outcome = client.insert(prefix + "seat", "mine").outcome;
  if (outcome == roamtree::Outcome::kNo) return kLostSeat;
  return outcome == roamtree::Outcome::kDone ? kWonSeat : kWrong;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string prefix = argv[2];
  std::optional<roamtree::Client> client(
      roamtree::ClientOptions{.cluster = {argv[1]},
                              .timeout = std::chrono::seconds(60),
                              .own_thread = std::string(argv[3]) == "own_thread"});
  if (!client->put(prefix + "before", "").ok()) return 1;
  for (int child = 0; child <= kChildren; child++) {
    if (fork() != 0) continue;
    // The last one destroys the client without having used it.
    const Verdict verdict = child < kChildren ? buy(*client, prefix, child) : kLostSeat;
    client.reset();
    _exit(verdict);
  }
  int total = buy(*client, prefix, kChildren);
  for (int status = 0; wait(&status) > 0;)
    total += WIFEXITED(status) ? WEXITSTATUS(status) : kWrong;
  return total == kWonSeat && client->get(prefix + "before").ok() ? 0 : 1;
}
