// How flat calls wait for their windows, and are refused. flat_calls.h has the whole story.
#include "client/flat_calls.h"

#include <algorithm>

#include "base/probes.h"
#include "client/callback_run.h"
#include "client/engine.h"

namespace roamtree::client {
namespace {

// A call that is refused once more backs off, and may try another way (routing::way_after), unless
// other calls are being served by this way.
static const int kXf = getenv("RT_X") ? atoi(getenv("RT_X")) : 0;
constexpr uint8_t kMostFlatRefusals = 2;

}  // namespace

// The slot must have the name of its next attempt. It leaves any section that it was sent in, and
// the caller must tell that.
void FlatCalls::hold(FlatSlot& slot, net::FlatCall& call, std::string_view bytes, Instant since) {
  FlatNote& note = engine_.pending_calls_.note_of(slot);
  if (!std::exchange(slot.has_waited, true)) {
    note.started_at = since;
    note.refusals = 0;
  }
  Section& held = sections_.holding();
  call.call = slot.on_wire;
  append(held, slot, call, bytes);
  sections_.set_timer(held, std::min(held.due, end_of_flat_life(slot, note.started_at)));
}

void FlatCalls::queue(const FlatSlot& slot, Windows::Window& window, bool is_new, Instant now) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  const FlatNote& note = pending_calls.note_of(slot);
  const Windows::Ticket ticket{
      .serial = pending_calls.serial_of(slot.on_wire),
      .attempt = PendingCall::first_attempt_of(slot.on_wire, note.refusals) + note.refusals,
      .timeout = slot.timeout,
      .began_at = note.started_at};
  engine_.windows_.queue(window, ticket, is_new, now);
}

bool FlatCalls::may_repeat(const FlatSlot& slot) const {
  const Section& section = *slot.section;
  if (!section.is_shipped()) return false;
  const uint8_t refusals = slot.has_waited ? engine_.pending_calls_.note_of(slot).refusals : 0;
  if (refusals < kMostFlatRefusals) return true;
  const Windows::Window& window = *section.window_of(slot.heading == walk::Heading::kWrite);
  return (kXf & 2) && refusals < UINT8_MAX && engine_.heard_at_ - window.served_at < section.attempt_timeout;
}

// The refusal narrows the window, and that is all the backing off that the call does.
void FlatCalls::repeat(FlatSlot& slot) {
  RT_REACHED("client: a refused call stayed flat");
  const Section& section = *slot.section;
  net::FlatCall call;
  const std::string_view bytes = read_call_in(slot, call);
  slot.on_wire = PendingCall::next_on_wire(slot.on_wire);
  hold(slot, call, bytes, section.to.at);
  engine_.pending_calls_.note_of(slot).refusals++;
  engine_.retries_++;
  queue(slot, *section.window_of(call.is_write()), /*is_new=*/false, engine_.heard_at_);
}

bool FlatCalls::should_give_up(uint64_t serial) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  const FlatSlot* slot = pending_calls.find_open(serial);
  if (slot == nullptr || !slot->is_polled) return false;
  // It may start calls, which moves the slots and their notes.
  std::function<bool()> ask = std::exchange(pending_calls.note_of(*slot).should_give_up, nullptr);
  const bool gives_up = ask();
  if (gives_up) ask = [] { return true; };
  pending_calls.note_of(*pending_calls.find_open(serial)).should_give_up = std::move(ask);
  return gives_up;
}

bool FlatCalls::take_turn(const Windows::Called& called, Instant now) {
  const bool is_unwanted = should_give_up(called.ticket.serial);
  FlatSlot* slot = engine_.pending_calls_.find_held(called.ticket.serial);
  if (slot == nullptr) return false;
  if (called.is_refused) {
    refused_.push_back(called.ticket.serial);
    return true;
  }
  if (engine_.is_too_late(engine_.pending_calls_.time_left(*slot, now), slot->timeout)) return true;
  if (filling_.empty()) begin_launch();
  net::FlatCall call;
  const std::string_view bytes = read_call_in(*slot, call);
  const std::optional<routing::Owner> owner = engine_.walker_.routes().find(call.position());
  walk::Range* range =
      may_fetch_ ? engine_.walker_.mirror_reader().ranges().find(call.position()) : nullptr;
  if (!is_unwanted && owner && are_possible() && launch(*slot, call, bytes, {*owner, range}, now)) {
    return true;
  }
  inflate(*slot);
  return false;
}

void FlatCalls::end_turns(Instant now) {
  end_launch();
  if (refused_.empty()) return;
  // Once for all the callbacks. What runs between them takes no lock.
  const net::Idle idle;
  const CallbackRun callbacks;
  for (const uint64_t serial : refused_) {
    refuse(*engine_.pending_calls_.find_held(serial), /*is_overloaded=*/true, now);
  }
  refused_.clear();
}

std::optional<Windows::Key> FlatCalls::window_for(uint64_t serial) const {
  const FlatSlot* slot = engine_.pending_calls_.find_held(serial);
  if (slot == nullptr) return std::nullopt;
  net::FlatCall call;
  read_call_in(*slot, call);
  const std::optional<routing::Owner> owner = engine_.walker_.routes().find(call.position());
  return owner ? std::optional(Windows::Key{owner->group, call.is_write()}) : std::nullopt;
}

void FlatCalls::end_long_waits(Section& held, Instant now) {
  PendingCalls& pending_calls = engine_.pending_calls_;
  for_each_slot_in(held, [&](FlatSlot& slot) {
    const FlatNote& note = pending_calls.note_of(slot);
    if (const Instant end = end_of_flat_life(slot, note.started_at); now < end) {
      sections_.set_timer(held, std::min(held.due, end));
    } else if (pending_calls.time_left(slot, now) > 0ns) {
      inflate(slot);
    } else {
      refuse(slot, /*is_overloaded=*/note.refusals > 0, now);
    }
  });
}

// Every attempt of a call that is held has been refused, so none can take effect.
void FlatCalls::refuse(FlatSlot& slot, bool is_overloaded, Instant now) {
  RT_REACHED("client: a flat call was refused as it waited");
  net::FlatCall call;
  read_call_in(slot, call);
  const Instant started_at = engine_.pending_calls_.note_of(slot).started_at;
  Result result{.outcome = Outcome::kRefused,
                .message = engine_.explain_refusal(is_overloaded, now)};
  engine_.add_circumstances(result.message, call.position(), call.is_write(), started_at);
  if (slot.makes_request_id) {
    result.request_id =
        make_request_id(engine_.discovery_.cluster_time(), engine_.random_, engine_.drawn_);
  }
  engine_.report_.note(slot.heading, Outcome::kRefused, now - started_at);
  sections_.note_ended(*slot.section, 1);
  engine_.callback_guard_.run([&] {
    const FlatSlot ended = engine_.pending_calls_.remove(slot);
    ended.done(std::move(result));
  });
}

}  // namespace roamtree::client
