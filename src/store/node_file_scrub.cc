// NodeFile::scrub. It reads past the page cache, whose copy may be sound while the disk's is not,
// and which holds the nodes that traffic needs.
#include <fcntl.h>

#include <algorithm>

#include "store/node_file.h"
#include "store/node_keys.h"
#include "store/record_pieces.h"

namespace roamtree::store {

// Nodes made since the pass began are left to the next one.
bool NodeFile::choose_to_scrub(size_t bytes, Entries& nodes, std::vector<std::string>& keys) {
  Transaction transaction(lmdb_, Transaction::kRead);
  for (size_t taken = 0; taken < bytes && scrubbed_through_ < scrub_until_;) {
    const FingerprintTable::Block* block = table_->block_from(NodeId{raw(scrubbed_through_) + 1});
    if (block == nullptr) {
      scrubbed_through_ = scrub_until_;
      break;
    }
    const std::shared_ptr<const Entries> entries = block->load(transaction);
    if (!entries) return false;
    if (!block->held) keys.push_back(block->key());
    for (const Entry& entry : *entries) {
      if (entry.id <= scrubbed_through_ || taken >= bytes) continue;
      nodes.push_back(entry);
      keys.push_back(node_key(entry.id));
      taken += entry.bytes;
      scrubbed_through_ = entry.id;
    }
  }
  return true;
}

Result<ScrubStep> NodeFile::scrub(size_t bytes, bool with_spare_record) {
  if (const std::lock_guard lock(mutex_); !failure_.ok()) return failure_;
  const Result<File> opened = File::open(path_, O_RDONLY | O_DIRECT);
  // Such a failure says nothing about the file's bytes, and the step can wait.
  if (!opened.ok()) return ScrubStep{.obstacle = opened.status.sentence};

  if (scrubbed_through_ >= scrub_until_) {
    // A store that nobody writes to would otherwise be read whole at every start.
    if (!table_->is_saved() && saves_fingerprints_of(checkpoint_)) {
      const Status saved = commit_if_room({.blob = checkpoint_.blob}, with_spare_record).status;
      if (!saved.ok() && saved.code != Status::kNoRoom) return saved;
    }
    scrubbed_through_ = kNoNode;
    scrub_until_ = table_->highest();
  }
  // Each step reads all of LMDB's branches, so a larger store takes larger steps.
  constexpr uint64_t kMostStepsInPass = 2048;
  bytes = std::max<uint64_t>(bytes, checkpoint_.node_bytes / kMostStepsInPass);
  const NodeId start = scrubbed_through_;
  ScrubStep step;
  const Status status = with_retries([&] {
    scrubbed_through_ = start;
    return try_to_scrub(opened.value, bytes, step);
  });
  if (status.ok()) return step;
  if (!status.may_pass) return fail(status);
  scrubbed_through_ = start;
  return ScrubStep{.obstacle = status.sentence};
}

Status NodeFile::try_to_scrub(const File& file, size_t bytes, ScrubStep& step) {
  const bool begins_pass = scrubbed_through_ == kNoNode;
  std::vector<std::string> keys;
  if (begins_pass) {
    keys = record_keys_;
    for (const auto& [key, piece] : table_->list()) keys.push_back(key);
  }
  Entries nodes;
  if (!choose_to_scrub(bytes, nodes, keys)) return damaged(kBadFingerprints);

  RecordPieces pieces;
  FingerprintTable::Pieces list;
  size_t sound_values = 0;
  const auto check = [&](std::string_view key, std::string_view value) {
    if (const NodeId id = node_of(key); id != kNoNode) {
      sound_values += Fingerprint::of(id, value) == FingerprintTable::find(nodes, id).fingerprint();
    } else if (FingerprintTable::is_key_of_block(key)) {
      const NodeId first = node_of(key.substr(key.size() - sizeof(NodeId)));
      sound_values += table_->block_from(first)->matches(value);
    } else if (FingerprintTable::is_key_of_list(key)) {
      list.emplace(key, value);
    } else {
      pieces.emplace(key, value);
    }
  };
  step = {.ends_pass = scrubbed_through_ >= scrub_until_};
  for (const Entry& node : nodes) step.bytes_checked += node.bytes;
  const std::string_view flaw = lmdb::audit_entries(keys, file, check, step.bytes_read);
  if (!flaw.empty()) return damaged(flaw);
  const Result<Checkpoint> recorded = decode_checkpoint(join_record(pieces), "");
  if (begins_pass && (!recorded.ok() || recorded.value != checkpoint_)) {
    return damaged("its record is not what was last written");
  }
  if (begins_pass && !table_->is_listed_by(list)) return damaged(kBadFingerprints);
  if (sound_values + pieces.size() + list.size() != keys.size()) {
    return damaged("a node is not what was last written");
  }
  return {};
}

}  // namespace roamtree::store
