#include "replica/checkpoint.h"

#include <fmt/format.h>

#include "base/serialize.h"
#include "proto/replica.pb.h"
#include "raft/entries.h"

namespace roamtree::replica {
namespace {

std::optional<GroupId> group_of(const pb::CheckpointBlob& blob) {
  if (blob.has_group()) return GroupId{blob.group()};
  if (blob.newest_node() == 0) return std::nullopt;
  return static_cast<GroupId>(blob.newest_node() >> tree::Counters::kSerialBits);
}

}  // namespace

store::Result<Checkpoint> Checkpoint::parse(const store::Checkpoint& stored) {
  if (stored == store::Checkpoint{}) return Checkpoint{};
  pb::CheckpointBlob blob;
  const bool parsed = blob.ParseFromString(stored.blob);
  if (parsed && blob.format() > format_for(kNewestFeatureLevel)) {
    return store::Status{store::Status::kFatal,
                         "A checkpoint was written by a newer roamtree; upgrade this server."};
  }
  const auto membership = raft::from_proto(blob.membership());
  // A machine with no saved state would take itself for a new group's.
  if (!parsed || blob.format() == 0 || !membership || blob.machine().empty()) {
    return store::Status{store::Status::kDamaged, "A checkpoint's description makes no sense."};
  }
  return Checkpoint{
      .raft = {raft::from_proto(blob.last()), *membership, raft::from_proto(blob.terms())},
      .node_totals = {stored.node_count, NodeId{blob.newest_node()}, blob.digest()},
      .machine = std::move(*blob.mutable_machine()),
      .cluster = blob.cluster(),
      .group = group_of(blob),
      .stored_bytes = stored.node_bytes};
}

store::Status Checkpoint::check_owner(uint64_t own_cluster, GroupId own_group) const {
  std::string owner;
  if (group && group != own_group) owner = fmt::format("group {}", raw(*group));
  if (cluster != 0 && cluster != own_cluster) owner = fmt::format("cluster {:016x}", cluster);
  if (owner.empty()) return {};
  return {store::Status::kDamaged,
          fmt::format("The node store of group {} is damaged: it belongs to {}.", raw(own_group),
                      owner)};
}

// A program that names its records also names every checkpoint that it writes. So an unnamed store
// can only be the one that it first found, whose index its records state.
store::Status Checkpoint::check_fits(const ReplayedLog& log) const {
  const bool is_unnamed = cluster == 0 && raft.last.index != raft::Index{};
  if (!is_unnamed || log.owner.cluster == 0 || raft.last.index == log.checkpointed) return {};
  return {
      store::Status::kDamaged,
      "A node store is damaged: it names no cluster, and is not the one that the log describes."};
}

std::string Checkpoint::blob(FeatureLevel level) const {
  pb::CheckpointBlob blob;
  blob.set_format(format_for(level));
  *blob.mutable_last() = raft::to_proto(raft.last);
  *blob.mutable_membership() = raft::to_proto(raft.membership);
  *blob.mutable_terms() = raft::to_proto(raft.terms);
  blob.set_newest_node(raw(node_totals.newest));
  blob.set_digest(node_totals.digest);
  blob.set_machine(machine);
  blob.set_cluster(cluster);
  if (group) blob.set_group(raw(*group));
  return serialize(blob);
}

}  // namespace roamtree::replica
