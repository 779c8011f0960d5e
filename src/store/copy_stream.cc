#include "store/copy_stream.h"

#include <algorithm>

#include "store/bytes.h"

namespace roamtree::store {
namespace {

void put_item(std::string& chunk, NodeId id, std::string_view bytes) {
  put(chunk, id);
  put_sized(chunk, bytes);
}

Status bad_copy() {
  return {Status::kAbandoned, "A copy of a node store arrived damaged or incomplete."};
}

}  // namespace

Fingerprint Fingerprint::of(NodeId id, std::string_view bytes) {
  return {store::checksum(bytes, raw(id)), static_cast<uint32_t>(bytes.size())};
}

void Fingerprint::add_to(Checkpoint& checkpoint) const {
  ++checkpoint.node_count;
  checkpoint.node_bytes += bytes;
  checkpoint.digest += checksum;
}

void Fingerprint::remove_from(Checkpoint& checkpoint) const {
  --checkpoint.node_count;
  checkpoint.node_bytes -= bytes;
  checkpoint.digest -= checksum;
}

bool same_nodes(const Checkpoint& a, const Checkpoint& b) {
  return a.node_count == b.node_count && a.node_bytes == b.node_bytes && a.digest == b.digest;
}

std::string encode_checkpoint(const Checkpoint& checkpoint, bool saves_fingerprints) {
  std::string contents;
  put(contents, checkpoint.node_count);
  put(contents, checkpoint.node_bytes);
  put(contents, checkpoint.digest);
  return seal(contents.append(checkpoint.blob),
              saves_fingerprints ? kVersionWithFingerprints : kFormatVersion);
}

Result<Checkpoint> decode_checkpoint(std::string_view record, std::string_view what) {
  auto [status, contents] = unseal(record, what, kVersionWithFingerprints);
  if (!status.ok()) return status;
  Checkpoint checkpoint;
  if (!take(contents, checkpoint.node_count) || !take(contents, checkpoint.node_bytes) ||
      !take(contents, checkpoint.digest)) {
    return Status{Status::kDamaged, std::string(what) + " is damaged: its record is cut short."};
  }
  checkpoint.blob = contents;
  return checkpoint;
}

void append_record_in(std::string_view chunk, std::string& record) {
  NodeId id{};
  for (std::string_view bytes; take(chunk, id) && take_sized(chunk, bytes);) {
    if (id == kNoNode) record.append(bytes);
  }
}

Result<Chunk> CopyEncoder::next(size_t bytes, NextNode next_node) {
  bytes = std::max<size_t>(bytes, 1);
  Chunk chunk;
  std::string node;
  while (!record_ && chunk.bytes.size() < bytes) {
    const Result<NodeId> id = next_node(last_, node);
    if (!id.ok()) return id.status;
    if (id.value > last_) {
      last_ = id.value;
      Fingerprint::of(last_, node).add_to(sent_);
      put_item(chunk.bytes, last_, node);
    } else if (same_nodes(sent_, checkpoint_)) {
      record_ = encode_checkpoint(checkpoint_);
    } else {
      return Status{Status::kDamaged, "A node store is damaged: its nodes do not add up."};
    }
  }
  if (chunk.bytes.size() < bytes) {
    const auto piece = std::string_view(*record_).substr(record_sent_, bytes - chunk.bytes.size());
    put_item(chunk.bytes, kNoNode, piece);
    record_sent_ += piece.size();
    chunk.last = record_sent_ == record_->size();
  }
  return chunk;
}

Result<Changes> CopyDecoder::add(std::string_view chunk) {
  Changes changes;
  while (!chunk.empty() && !spoiled_) {
    NodeId id{};
    std::string_view bytes;
    spoiled_ = !take(chunk, id) || !take_sized(chunk, bytes) || !add_item(id, bytes, changes);
  }
  if (spoiled_) return bad_copy();
  return changes;
}

bool CopyDecoder::add_item(NodeId id, std::string_view bytes, Changes& changes) {
  if (id == kNoNode) {
    record_.append(bytes);
    return true;
  }
  tree::NodeRef node = tree::Node::parse(bytes);
  if (!node || node->id() != id || id <= last_) return false;
  last_ = id;
  Fingerprint::of(id, bytes).add_to(received_);
  changes.written.emplace_back(id, std::move(node));
  return true;
}

Result<Checkpoint> CopyDecoder::finish() const {
  Result<Checkpoint> sent = decode_checkpoint(record_, "The copy");
  if (spoiled_ || !sent.ok() || !same_nodes(sent.value, received_)) return bad_copy();
  return sent;
}

}  // namespace roamtree::store
