// Hides other keys from the holder of a certificate with prefixes (prefix_check.h).
//
// Branches are divided at keys, so a boundary in a route may be another's key. A holder is
// therefore shown an index in which all the boundaries in a *gap* between its readable ranges lie
// at one end of that gap: the low end, or in the first gap the high end. Its own keys have the same
// owners there, and it needs no others.
//
// Both directions are translated at the holder's first server. Questions about a place in a gap
// must be, or their answers would let the holder search for a boundary.
#pragma once

#include <string>

#include "base/prefixes.h"
#include "proto/packet.pb.h"

namespace roamtree::server {

// For what comes from a holder.
void translate_places(const Prefixes& prefixes, pb::Continuation& continuation);
void translate_places(const Prefixes& prefixes, pb::ControlMessage& message);
// For an encoded packet that goes to one.
void hide_boundaries(const Prefixes& prefixes, std::string& packet);

}  // namespace roamtree::server
