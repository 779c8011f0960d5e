#include "home/forwarder.h"

#include <algorithm>

#include "base/features.h"
#include "base/probes.h"
#include "home/flat_calls.h"

namespace roamtree::home {
namespace {

// A correction has reached its sender within this time, unless it was lost.
constexpr Duration kCorrectionInterval = 50ms;

}  // namespace

bool Forwarder::to_new_owner(const ArrivedCalls& from, std::string_view call, Instant now) {
  const net::CallHeader& header = from.section.header;
  const std::optional<routing::Owner> owner = walker_.routes().find(call_in(call).position());
  return owner && owner->group != header.group && owner->epoch > header.epoch &&
         RT_REACHED_IF("home: a flat call was forwarded after its key",
                       add(from, call, *owner, now));
}

bool Forwarder::to_leader(const ArrivedCalls& from, std::string_view call, Instant now) {
  const net::CallHeader& header = from.section.header;
  return RT_REACHED_IF("home: a flat call was forwarded to its leader",
                       add(from, call, {header.group, header.epoch}, now));
}

bool Forwarder::add(const ArrivedCalls& from, std::string_view call, routing::Owner owner,
                    Instant now) {
  const net::CallSection& section = from.section;
  if (section.was_forwarded || directory_.get().feature_level() < raw(kForwardedSections)) {
    return false;
  }
  net::CallHeader header = section.header;
  header.peer = section.caller();
  header.relay = section.is_relayed() ? section.sender : transport_.self();
  header.way = net::CallHeader::Way::kForwarded;
  header.group = owner.group;
  header.epoch = owner.epoch;
  header.timeout_ms = timeout_left_ms(from, now - from.at);

  if (!outgoing_.empty() && outgoing_.front().header.peer != header.peer) send();
  auto outgoing = std::ranges::find(outgoing_, header, &Outgoing::header);
  if (outgoing == outgoing_.end()) {
    const PeerId home = homes_.leader_of(owner.group);
    if (directory_.is_retired(owner.group) || !is_way_open(home, section) ||
        is_due_correction(section.sender, owner, now)) {
      return false;
    }
    outgoing = outgoing_.insert(outgoing, {.header = header, .home = home});
  }
  outgoing->calls += call;
  if (++outgoing->count == net::kMostCallsInSection) send();
  return true;
}

bool Forwarder::is_way_open(PeerId home, const net::CallSection& section) {
  walk::Shipper& shipper = walker_.shipper();
  return shipper.can_relay_to(home) && !shipper.detours().has_stopped_answering(home) &&
         !transport_.is_backlogged(home) && !transport_.would_clog(home, section);
}

bool Forwarder::is_due_correction(PeerId sender, routing::Owner owner, Instant now) {
  if (now >= forget_at_) {
    corrected_.clear();
    forget_at_ = now + kCorrectionInterval;
  }
  return corrected_.emplace(sender, owner.group, owner.epoch).second;
}

// The calls have lost time already, so they wait for no gap.
void Forwarder::send() {
  for (Outgoing& outgoing : outgoing_) {
    // What else their caller has queued is for it to state.
    outgoing.header.demand = outgoing.count;
    transport_.post_section(outgoing.home, flow::Urgency::kAtOnce, outgoing.header, outgoing.calls,
                            outgoing.count);
  }
  outgoing_.clear();
}

}  // namespace roamtree::home
