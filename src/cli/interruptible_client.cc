#include "cli/interruptible_client.h"

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>

#include "client/giving_up.h"

namespace roamtree::cli {
namespace {

// A shell reports a signal as its number plus this.
constexpr int kExitCodeOfSignals = 128;

std::atomic<Client*> open_client = nullptr;
std::atomic<int> caught = 0;

void die_of_signal() {
  std::signal(caught, SIG_DFL);
  std::raise(caught);
  // The first process of a container survives that.
  std::_Exit(kExitCodeOfSignals + caught);
}

void interrupt(int number) {
  caught = number;
  if (Client* client = open_client.exchange(nullptr)) GivingUp::give_up_all(*client, die_of_signal);
}

void replace_handlers(void (*before)(int), void (*after)(int)) {
  for (const int number : std::array{SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    if (action.sa_handler == before) std::signal(number, after);
  }
}

}  // namespace

InterruptibleClient::InterruptibleClient(ClientOptions options) : Client(std::move(options)) {
  open_client = this;
  replace_handlers(SIG_DFL, interrupt);
}

InterruptibleClient::~InterruptibleClient() {
  open_client = nullptr;
  // Closing sends cancellations too, so a signal must wait for it.
  { const Client closing = std::move(*this); }
  replace_handlers(interrupt, SIG_DFL);
  if (caught != 0) die_of_signal();
}

}  // namespace roamtree::cli
