// Small readings of a continuation (proto/walk.proto), shared by all who handle one.
#pragma once

#include "base/ids.h"
#include "base/keys.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "tree/changes.h"

namespace roamtree::walk {

// Asks for the root, whatever its level.
inline constexpr uint32_t kRootLevel = 255;
// Hints that point at each other end here, and the caller tries again.
inline constexpr int kMaxHops = 12;
// Bounds the reply to a check.
inline constexpr int kMaxLeavesPerCheck = 32;

inline Position position_of(const pb::Continuation& continuation) {
  return {continuation.key(), continuation.before()};
}

inline Policy policy_of(const pb::Continuation& continuation) {
  return static_cast<Policy>(continuation.policy());
}

inline bool is_in_top(const pb::Continuation& continuation) {
  return GroupId{continuation.group()} == kTopGroup;
}

// For a scan that has moved on to a key whose route it does not know.
inline void return_to_top(pb::Continuation& continuation) {
  continuation.set_group(raw(kTopGroup));
  continuation.set_epoch(0);
}

inline bool is_lookup(const pb::Continuation& continuation) {
  return continuation.operation_case() == pb::Continuation::OPERATION_NOT_SET;
}

inline bool is_load(const pb::Continuation& continuation) {
  return continuation.write().kind() == pb::Write::LOAD;
}

inline GroupId group_of(NodeId node) {
  return static_cast<GroupId>(raw(node) >> tree::Counters::kSerialBits);
}

inline bool is_version(const pb::NodeVersion& version, const tree::Node& node) {
  return NodeId{version.id()} == node.id() && version.version() == node.version();
}

inline void set_version(pb::NodeVersion& version, const tree::Node& node) {
  version.set_id(raw(node.id()));
  version.set_version(node.version());
}

// Whether a continuation from outside is one that a client of ours could have sent.
bool is_well_formed(const pb::Continuation& continuation);

// About the memory that a continuation takes, which may be many times its size on the wire. Whoever
// keeps continuations bounds them by this.
size_t footprint(const pb::Continuation& continuation);

// Adds a line to the trace of a continuation that `roamtree explain` sent; else does nothing.
void trace(pb::Continuation& continuation, PeerId process, pb::Step::Move move, uint32_t level,
           std::string_view why);

}  // namespace roamtree::walk
