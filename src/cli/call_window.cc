#include "cli/call_window.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cli/failure.h"
#include "client/engine.h"

namespace roamtree::cli {
namespace {

// A group has one call to work on while the answer to another is on its way.
constexpr size_t kCallsPerGroup = 2;
// This holds until the client has heard how many groups there are.
constexpr size_t kLeastWindowWidth = 8;

size_t width_for(const client::Engine& engine) {
  const size_t groups = engine.directory().get().groups_size();
  return std::clamp(groups * kCallsPerGroup, kLeastWindowWidth, CallWindow::kGreatestWidth);
}

void require_client(const Result& result) {
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

}  // namespace

// Only the client's thread uses it.
struct CallWindow::Mailbox {
  using Ended = std::vector<std::pair<Client::Callback, Result>>;

  Ended ended;
  // Set while the command's thread waits.
  std::function<void()> wake;
};

CallWindow::CallWindow(Client& client)
    : client_(client), mailbox_(std::make_shared<Mailbox>()), width_(kLeastWindowWidth) {
  require_client(RequestDates::on_engine(client_, [&](client::Engine& engine, const auto& done) {
    width_ = width_for(engine);
    done({});
  }));
}

void CallWindow::start(RequestDates::EngineCall call, Client::Callback then) {
  under_way_++;
  auto done = [mailbox = mailbox_, then = std::move(then)](Result result) mutable {
    mailbox->ended.emplace_back(std::move(then), std::move(result));
    if (mailbox->wake) std::exchange(mailbox->wake, nullptr)();
  };
  RequestDates::start_on_engine(client_, std::move(call), std::move(done));
}

void CallWindow::collect(bool waits) {
  Mailbox::Ended ended;
  const auto empty_mailbox = [&](client::Engine& engine, Client::Callback done) {
    auto hand_over = [&, done = std::move(done)] {
      ended.swap(mailbox_->ended);
      width_ = width_for(engine);
      done({});
    };
    if (!waits || !mailbox_->ended.empty()) return hand_over();
    mailbox_->wake = std::move(hand_over);
  };
  require_client(RequestDates::on_engine(client_, empty_mailbox));
  under_way_ -= ended.size();
  for (auto& [then, result] : ended) then(std::move(result));
}

}  // namespace roamtree::cli
