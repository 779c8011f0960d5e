// The parts of a home that the classes of this folder work with.
#pragma once

#include "home/atomic/hold_ends.h"
#include "home/atomic/pin_gate.h"
#include "home/atomic/requests.h"
#include "home/atomic/resolver.h"
#include "home/marks/mark_gate.h"
#include "home/writer.h"

namespace roamtree::home {

struct Collaborators {
  bool serves(std::string_view key) const {
    return leadership.group().owned_branches().find_served(key) != nullptr;
  }
  // Call this when a part has found that the key has moved.
  void refresh_route(std::string_view key) const {
    // A walk may close a home that has been deposed, and this one must outlive the call.
    if (leadership.is_held()) walker.refresh_routes_at(Position{key});
  }
  Duration allowance_for_disks() const {
    return requests.allowance_for_disks(leadership.group().id());
  }

  Leadership& leadership;
  Writer& writer;
  PinGate& gate;
  HoldEnds& hold_ends;
  MarkGate& mark_gate;
  Resolver& resolver;
  Requests& requests;
  Responder& responder;
  // A write whose attempt has given way goes back here.
  WaitQueue& waiting;
  walk::Walker& walker;
  const Clock& clock;
  Random& random;
};

}  // namespace roamtree::home
