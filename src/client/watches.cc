#include "client/watches.h"

#include <algorithm>

#include "client/result_call.h"
#include "client/watch.h"

namespace roamtree::client {
namespace {

// A caller that is slower than this pays one more round trip.
constexpr Duration kKeptFor = 5s;
// Keeps a deadline from overflowing.
constexpr Duration kLongestWait = 24h;

}  // namespace

Watches::Watches(Engine& engine) : engine_(engine) {}
Watches::~Watches() = default;

void Watches::add(const WatchOptions& options, Callback done, GivingUp::Label label) {
  Waiting& call = waiting_.emplace_back();
  call.token = options.resume;
  call.whole_instants = options.whole_instants;
  call.until = engine_.timers().now() + std::clamp<Duration>(options.wait, 0s, kLongestWait);
  call.done = std::move(done);
  call.label = label;
  next_due_ = Instant{};
  find_watch(options, call);
}

void Watches::find_watch(const WatchOptions& options, Waiting& call) {
  const KeyRange range{options.from, options.to};
  call.input_error = range_error(range.low, range.high);
  if (!is_below(range.low, range.high)) {
    call.input_error = "The range is empty; give an end that is after its start.";
  }
  if (!call.input_error.empty()) return;

  const auto [first, end] = kept_.equal_range({options.resume, options.whole_instants});
  const auto kept = std::find_if(first, end, [&](const auto& entry) {
    return !options.resume.empty() || (entry.second.watch->wants_rows() == options.with_rows &&
                                       entry.second.watch->range() == range);
  });
  if (kept != end) {
    call.watch = std::move(kept_.extract(kept).mapped().watch);
  } else if (std::optional<ParsedToken> from =
                 options.resume.empty()
                     ? ParsedToken{StreamPlace(range), {.with_rows = options.with_rows}}
                     : StreamPlace::parse(options.resume)) {
    call.watch = std::make_unique<Watch>(engine_, std::move(*from), options.whole_instants,
                                         [this] { next_due_ = Instant{}; });
  } else {
    call.input_error = "That is not a whole token; give one exactly as a watch gave it.";
    return;
  }
  if (range == KeyRange{} || range == call.watch->range()) return call.watch->pause(false);
  call.watch.reset();
  call.input_error = "The token is for another range; give the same bounds, or none.";
}

void Watches::abandon() {
  for (Waiting& call : std::exchange(waiting_, {})) {
    finish(std::move(call),
           {{.outcome = Outcome::kRefused, .message = "The client has been closed."}});
  }
}

void Watches::give_up(GivingUp::Label label) {
  waiting_.remove_if([&](Waiting& call) {
    if (call.label != label) return false;
    finish(std::move(call), {{.outcome = Outcome::kRefused, .message = "The call was given up."}});
    next_due_ = Instant{};
    return true;
  });
}

void Watches::turn(Instant now) {
  next_due_ = kNever;
  std::erase_if(kept_, [&](const auto& entry) { return entry.second.until <= now; });
  // A callback may add calls, which wait for the next turn.
  auto call = waiting_.begin();
  for (size_t left = waiting_.size(); left > 0; left--) {
    std::optional<Watched> watched =
        call->watch != nullptr
            ? call->watch->answer(now >= call->until)
            : Watched{{.outcome = Outcome::kBadInput, .message = call->input_error}};
    if (watched) {
      finish(std::move(*call), std::move(*watched));
      call = waiting_.erase(call);
      continue;
    }
    if (call->until > now) next_due_ = std::min(next_due_, call->until);
    ++call;
  }
  if (!kept_.empty()) next_due_ = std::min(next_due_, now + kKeptFor);
}

void Watches::finish(Waiting call, Watched watched) {
  if (watched.result.ok()) call.token = watched.token;
  const bool may_be_repeated =
      watched.result.outcome == Outcome::kRefused && call.watch != nullptr &&
      (!call.token.empty() || call.watch->awaits_first_instant()) && !call.watch->holds_too_much();
  if (watched.result.ok() || may_be_repeated) {
    call.watch->pause(true);
    kept_.emplace(std::pair(std::move(call.token), call.whole_instants),
                  Kept{std::move(call.watch), engine_.timers().now() + kKeptFor});
  }
  engine_.callback_guard().run([&] { std::exchange(call.done, nullptr)(std::move(watched)); });
}

}  // namespace roamtree::client
