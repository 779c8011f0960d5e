#include "replica/checkpoint.h"

#include "proto/replica.pb.h"
#include "raft/entries.h"

namespace roamtree::replica {

store::Result<Checkpoint> Checkpoint::parse(const store::Checkpoint& stored) {
  if (stored == store::Checkpoint{}) return Checkpoint{};
  pb::CheckpointBlob blob;
  const bool parsed = blob.ParseFromString(stored.blob);
  if (parsed && blob.format() > format_for(kNewestFeatureLevel)) {
    return store::Status{store::Status::kFatal,
                         "A checkpoint was written by a newer roamtree; upgrade this server."};
  }
  const auto membership = raft::from_proto(blob.membership());
  if (!parsed || blob.format() == 0 || !membership) {
    return store::Status{store::Status::kDamaged, "A checkpoint's description makes no sense."};
  }
  return Checkpoint{.raft = {raft::from_proto(blob.last()), *membership},
                    .census = {stored.node_count, NodeId{blob.newest_node()}, blob.digest()},
                    .machine = std::move(*blob.mutable_machine()),
                    .stored_bytes = stored.node_bytes};
}

std::string Checkpoint::blob(FeatureLevel level) const {
  pb::CheckpointBlob blob;
  blob.set_format(format_for(level));
  *blob.mutable_last() = raft::to_proto(raft.last);
  *blob.mutable_membership() = raft::to_proto(raft.membership);
  blob.set_newest_node(raw(census.newest));
  blob.set_digest(census.digest);
  blob.set_machine(machine);
  return blob.SerializeAsString();
}

}  // namespace roamtree::replica
