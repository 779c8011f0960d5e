// NodeFile::scrub. It reads past the page cache, whose copy may be sound while the disk's is not,
// and which holds the nodes that traffic needs.
#include <fcntl.h>

#include <algorithm>
#include <functional>

#include "store/node_file.h"
#include "store/node_keys.h"
#include "store/record_pieces.h"

namespace roamtree::store {

// Nodes written since the pass began are left to the next one.
std::vector<std::string> NodeFile::next_keys_to_scrub(size_t bytes) {
  std::vector<std::string> keys;
  if (unscrubbed_.empty()) {
    for (const auto& [id, fingerprint] : fingerprints_) unscrubbed_.push_back(id);
    std::ranges::sort(unscrubbed_, std::greater());
    keys = record_keys_;
  }
  for (size_t taken = 0; taken < bytes && !unscrubbed_.empty(); unscrubbed_.pop_back()) {
    const auto found = fingerprints_.find(unscrubbed_.back());
    if (found == fingerprints_.end()) continue;
    keys.push_back(node_key(found->first));
    taken += found->second.bytes;
  }
  if (unscrubbed_.empty()) unscrubbed_.shrink_to_fit();
  return keys;
}

Result<ScrubStep> NodeFile::scrub(size_t bytes) {
  if (const std::lock_guard lock(mutex_); !failure_.ok()) return failure_;
  const auto [opened, file] = File::open(path_, O_RDONLY | O_DIRECT);
  // Being short of descriptors says nothing about the file, and the step can wait.
  if (opened.may_pass) return ScrubStep{.bytes_read = bytes};
  if (!opened.ok()) return fail(damaged("it can no longer be opened"));

  const bool begins_pass = unscrubbed_.empty();
  const std::vector<std::string> keys = next_keys_to_scrub(bytes);
  RecordPieces pieces;
  size_t sound_nodes = 0;
  const auto check = [&](std::string_view key, std::string_view value) {
    if (const NodeId id = node_of(key); id == kNoNode) {
      pieces.emplace(key, value);
    } else if (Fingerprint::of(id, value) == fingerprints_.at(id)) {
      ++sound_nodes;
    }
  };
  ScrubStep step{.ends_pass = unscrubbed_.empty()};
  const std::string_view flaw = lmdb::audit_entries(keys, file, check, step.bytes_read);
  if (!flaw.empty()) return fail(damaged(flaw));
  const Result<Checkpoint> recorded = decode_checkpoint(join_record(pieces), "");
  if (begins_pass && (!recorded.ok() || recorded.value != checkpoint_)) {
    return fail(damaged("its record is not what was last written"));
  }
  if (sound_nodes + pieces.size() != keys.size()) {
    return fail(damaged("a node is not what was last written"));
  }
  return step;
}

}  // namespace roamtree::store
