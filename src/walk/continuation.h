// Operations on a continuation (proto/walk.proto) that every process needs: reading its fields,
// validating it, tracing it, and running a read at a leaf. walker.h tells how a continuation
// travels.
#pragma once

#include "base/era.h"
#include "base/ids.h"
#include "base/keys.h"
#include "proto/atomic.pb.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "tree/changes.h"
#include "tree/node.h"
#include "tree/rows.h"

namespace roamtree::walk {

// As the level of a fetch, this asks for the root, whatever its real level.
inline constexpr uint32_t kRootLevel = 255;
// A continuation is refused after this many hops, and its caller tries again. That ends a cycle of
// stale hints.
inline constexpr int kMaxHops = 12;
// A scan resumes at the successor of a key, which is one byte longer.
inline constexpr size_t kMaxCursorBytes = kMaxKeyBytes + 1;
// Bounds the work of answering a check.
inline constexpr int kMaxItemsPerCheck = 256;

inline Position position_of(const pb::Continuation& continuation) {
  return {continuation.key(), continuation.before()};
}

inline Policy policy_of(const pb::Continuation& continuation) {
  return static_cast<Policy>(continuation.policy());
}

// The earliest era whose homes may serve the continuation, for a process that knows of `known`.
inline Era least_era_for(const pb::Continuation& continuation, Era known) {
  return std::max(Era{continuation.era()}, known);
}

inline bool is_in_top(const pb::Continuation& continuation) {
  return GroupId{continuation.group()} == kTopGroup;
}

// Restarts at the top branch a scan that has moved on to a key whose route is not known.
inline void return_to_top(pb::Continuation& continuation) {
  continuation.set_group(raw(kTopGroup));
  continuation.set_epoch(0);
}

inline bool is_lookup(const pb::Continuation& continuation) {
  return continuation.operation_case() == pb::Continuation::OPERATION_NOT_SET;
}

inline bool is_read(const pb::Continuation& continuation) {
  return is_lookup(continuation) || continuation.has_scan();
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

// The limits that continuations share with flat calls (flat_calls.h).
inline bool is_well_formed_scan(Position from, std::string_view bound) {
  if (from.key.size() > kMaxCursorBytes || bound.size() > kMaxCursorBytes) return false;
  return from.before ? is_below(bound, from.key) : is_below(from.key, bound);
}
inline bool is_well_formed_ttl(uint64_t ttl_ms) {
  return ttl_ms <= static_cast<uint64_t>(kMaxTtl.count());
}
inline bool are_well_formed_values(std::string_view value, std::string_view if_value) {
  return value.size() <= kMaxValueBytes && if_value.size() <= kMaxValueBytes;
}

// Whether a continuation from outside is one that a client of ours could have sent.
bool is_well_formed(const pb::Continuation& continuation);
bool is_well_formed_row(const pb::FetchedRow& row);
// The most in a forecast.
inline constexpr int kMostSamples = 256;

// Roughly the memory that a continuation takes, which may be many times its size on the wire. Every
// queue of continuations is bounded by this measure.
size_t footprint(const pb::Continuation& continuation);

// Adds a step to the trace of a continuation that `roamtree explain` sent. Does nothing to any
// other.
void trace(pb::Continuation& continuation, PeerId process, pb::Step::Move move, uint32_t level,
           std::string_view why);

// Answers a lookup with what the key's leaf holds.
void answer_lookup(const std::optional<tree::Row>& row, pb::Reply& reply);
inline void look_up(const tree::Node& leaf, std::string_view key, pb::Reply& reply) {
  answer_lookup(leaf.find(key), reply);
}
// Answers a fetch, with no bytes if its sender holds this version already.
void give_copy(const pb::Fetch& fetch, const tree::Node& node, pb::Reply& reply);

// Writes one chunk of a scan, gathered from neighbouring leaves.
class ChunkWriter {
 public:
  // Begins an empty chunk at the continuation's position.
  ChunkWriter(pb::Continuation& continuation, pb::Chunk& chunk);

  // Takes the rows of the leaf that covers the continuation's position, and moves the continuation
  // past it. Returns false if that ends the scan.
  bool cross(const tree::Node& leaf);

 private:
  pb::Continuation& continuation_;
  pb::Chunk& chunk_;
  tree::RowWriter rows_;
};

}  // namespace roamtree::walk
