// A checkpoint as bytes: its own record, and the chunks in which a copy of it travels
// (docs/formats/data-directory.md). No I/O, so the real and the simulated store share it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "store/node_store.h"

namespace roamtree::store {

// What a node adds to its checkpoint's totals.
struct Fingerprint {
  static Fingerprint of(NodeId id, std::string_view bytes);

  void add_to(Checkpoint& checkpoint) const;
  void remove_from(Checkpoint& checkpoint) const;
  bool operator==(const Fingerprint&) const = default;

  uint64_t checksum = 0;
  uint32_t bytes = 0;
};

// Whether two checkpoints hold the same nodes, whatever their blobs.
bool same_nodes(const Checkpoint& a, const Checkpoint& b);

std::string encode_checkpoint(const Checkpoint& checkpoint, bool saves_fingerprints = false);
Result<Checkpoint> decode_checkpoint(std::string_view record, std::string_view what);

// Appends the part of the checkpoint's record that is in a chunk of a copy, if any is.
void append_record_in(std::string_view chunk, std::string& record);

class CopyEncoder {
 public:
  // Sets `bytes` to those of the first node after an ID, and returns its ID: kNoNode at the end.
  using NextNode = absl::FunctionRef<Result<NodeId>(NodeId after, std::string& bytes)>;

  explicit CopyEncoder(Checkpoint checkpoint) : checkpoint_(std::move(checkpoint)) {}

  // Returns the next chunk, of about `bytes`. Returns kDamaged if the nodes do not add up to the
  // checkpoint's totals. The checkpoint's record, which goes last, is then never sent, so no
  // receiver installs them.
  Result<Chunk> next(size_t bytes, NextNode next_node);

 private:
  Checkpoint checkpoint_;
  Checkpoint sent_;
  NodeId last_ = kNoNode;
  // Set once the nodes are all out.
  std::optional<std::string> record_;
  size_t record_sent_ = 0;
};

// Decodes a copy's chunks, and is safe on any bytes. The only failure is kAbandoned, which is
// final.
class CopyDecoder {
 public:
  // The chunk's nodes, verified.
  Result<Changes> add(std::string_view chunk);
  // The checkpoint that was copied, if exactly its nodes have come.
  Result<Checkpoint> finish() const;

 private:
  bool add_item(NodeId id, std::string_view bytes, Changes& changes);

  Checkpoint received_;
  NodeId last_ = kNoNode;
  std::string record_;
  bool spoiled_ = false;
};

}  // namespace roamtree::store
