#include "store/node_file.h"

#include <fcntl.h>

#include <algorithm>

#include <fmt/format.h>

#include "base/check.h"
#include "store/bytes.h"
#include "store/gentle_sync.h"
#include "store/node_file_copy.h"
#include "store/node_keys.h"
#include "store/record_pieces.h"
#include "store/workers.h"

namespace roamtree::store {
namespace {

// A page each: a megabyte for each store.
constexpr size_t kMaxKeptBuffers = 256;

// Above this node's key, or above all the pieces' if there is no node, and below the next node's.
std::string key_after(NodeId id) { return node_key(id) + "\xff"; }

std::vector<std::string> keys_of(const RecordPieces& pieces) {
  std::vector<std::string> keys;
  for (const auto& [key, piece] : pieces) keys.push_back(key);
  return keys;
}

// The edits hold views of `changes` and `record`.
lmdb::Edits edits_for(const Changes& changes, const RecordPieces& record,
                      const std::vector<std::string>& old_record_keys) {
  lmdb::Edits edits;
  for (const auto& [id, node] : changes.written) {
    edits.puts.emplace_back(node_key(id), node->bytes());
  }
  for (const NodeId id : changes.freed) edits.erasures.push_back(node_key(id));
  for (const auto& [key, piece] : record) edits.puts.emplace_back(key, piece);
  for (const std::string& key : old_record_keys) {
    if (!record.contains(key)) edits.erasures.push_back(key);
  }
  return edits;
}

}  // namespace

Result<Checkpoint> NodeFile::open() {
  const auto [opened, file] = File::open(path_, O_RDONLY);
  if (!opened.ok()) return fail(opened);
  // If an earlier process was killed inside a commit, that commit may not be durable yet.
  if (Status status = file.sync(); !status.ok()) return fail(status);

  Checkpoint found;
  RecordPieces pieces;
  const std::string_view flaw =
      lmdb::audit(file, [&](std::string_view key, std::string_view value) {
        if (const NodeId id = node_of(key); id != kNoNode) {
          (fingerprints_[id] = {Fingerprint::of(id, value)}).add_to(found);
        } else {
          pieces.emplace(key, value);
        }
      });
  if (!flaw.empty()) return fail(damaged(flaw));
  const Result<Checkpoint> recorded = decode_checkpoint(join_record(pieces), path_.string());
  if (!recorded.ok()) return fail(recorded.status);
  if (!same_nodes(found, recorded.value)) return fail(damaged("its nodes do not add up"));

  const int error = lmdb_.open(path_, std::max(settings_.first_map_bytes, 2 * file.size()));
  if (error != 0) return fail(lmdb_status(error, "open", path_));
  find_pages(fingerprints_);
  record_keys_ = keys_of(pieces);
  checkpoint_ = recorded.value;
  measure_unused();
  return checkpoint_;
}

Status NodeFile::create(const Path& draft) {
  // Another draft may still have the old file open, so it is not written over.
  if (Status status = remove_file(draft); !status.ok()) return fail(status);
  const int error = lmdb_.open(draft, settings_.first_map_bytes);
  return error == 0 ? Status{} : fail(lmdb_status(error, "create", draft));
}

Result<std::vector<tree::NodeRef>> NodeFile::read(std::span<const NodeId> ids) {
  std::unique_lock lock(mutex_);
  if (!failure_.ok()) return failure_;
  std::vector<tree::NodeRef> nodes(ids.size());
  bool sound = true;
  {
    const std::shared_lock mapped(map_mutex_);
    Transaction transaction(lmdb_, Transaction::kRead);
    std::vector<Fingerprint> wanted;
    for (const NodeId id : ids) wanted.push_back(expected(transaction, id));
    lock.unlock();

    sound = transaction.error() == 0;
    std::string key;
    std::string bytes;
    for (size_t i = 0; i < ids.size() && sound; ++i) {
      if (wanted[i] == Fingerprint{}) continue;
      if (transaction.seek(node_key(ids[i]), key, bytes) &&
          Fingerprint::of(ids[i], bytes) == wanted[i]) {
        nodes[i] = tree::Node::parse(bytes);
      }
      sound = static_cast<bool>(nodes[i]);
    }
  }
  if (!sound) return fail(damaged("a node is not what was last written"));
  return nodes;
}

tree::NodeRef NodeFile::read_at_once(NodeId id) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !failure_.ok()) return {};
  const auto found = fingerprints_.find(id);
  if (found == fingerprints_.end() || found->second.page == ValuePage::kNone) return {};
  const PlacedFingerprint wanted = found->second;
  lock.unlock();

  thread_local std::string bytes;
  bytes.resize(wanted.bytes);
  if (!lmdb_.read_if_cached(wanted.page, bytes) || Fingerprint::of(id, bytes) != wanted) return {};
  return tree::Node::parse(bytes);
}

Result<Checkpoint> NodeFile::commit(const Changes& changes, bool with_spare_record) {
  Result<Checkpoint> committed = commit_if_room(changes, with_spare_record);
  if (committed.status.code != Status::kNoRoom) return committed;
  committed.status.code = Status::kFatal;
  return fail(committed.status);
}

Result<Checkpoint> NodeFile::commit_if_room(const Changes& changes, bool with_spare_record) {
  const Patience patience(changes.can_wait.get());
  for (const auto& held : copies_) {
    if (const std::shared_ptr<Copy> copy = held.lock()) copy->preserve(changes);
  }
  Staged staged = stage(changes);
  {
    const std::lock_guard lock(mutex_);
    if (!failure_.ok()) return failure_;
    staged_ = std::move(staged);
  }
  const Status status = write(changes, with_spare_record);
  if (status.code == Status::kNoRoom) {
    // What it did write is unused, and may be all that another store lacks.
    release_.written_bytes = {};
    measure_unused();
    const std::lock_guard lock(mutex_);
    staged_.reset();
    return status;
  }
  if (!status.ok()) return fail(status);
  if (changes.written.size() > kMaxKeptBuffers) free_buffers();
  find_pages(staged_->changed);
  note_commit(changes);

  const std::lock_guard lock(mutex_);
  for (const auto& [id, fingerprint] : staged_->changed) {
    if (fingerprint == Fingerprint{}) {
      fingerprints_.erase(id);
    } else {
      fingerprints_[id] = fingerprint;
    }
  }
  checkpoint_ = std::move(staged_->checkpoint);
  staged_.reset();
  return checkpoint_;
}

NodeFile::Staged NodeFile::stage(const Changes& changes) const {
  Staged staged{.checkpoint = {changes.blob, checkpoint_.node_count, checkpoint_.node_bytes,
                               checkpoint_.digest}};
  for (const auto& [id, node] : changes.written) {
    RT_CHECK(id != kNoNode && node);
    give_way();
    staged.changed[id] = {Fingerprint::of(id, node->bytes())};
  }
  for (const NodeId id : changes.freed) staged.changed[id] = {};
  for (const auto& [id, fingerprint] : staged.changed) {
    const auto old = fingerprints_.find(id);
    if (old != fingerprints_.end()) old->second.remove_from(staged.checkpoint);
    if (fingerprint != Fingerprint{}) fingerprint.add_to(staged.checkpoint);
  }
  return staged;
}

Status NodeFile::write(const Changes& changes, bool with_spare_record) {
  const RecordPieces record =
      split_record(encode_checkpoint(staged_->checkpoint), with_spare_record);
  const lmdb::Edits edits = edits_for(changes, record, record_keys_);
  // The guard is enough for reads. A write that believed a bad page could hang, or spoil the heap.
  const std::string_view flaw =
      record_keys_.empty() ? "" : lmdb::audit_ahead_of(edits, lmdb_.file());
  if (!flaw.empty()) return damaged(flaw);
  GentleSync gentle;
  Status status = lmdb_status(make(edits), "write", path_);
  if (status.ok()) record_keys_ = keys_of(record);
  // Until its sync, a commit has written only to pages that the last one does not use.
  return gentle.has_begun_sync() ? status : waiting_for_room(status);
}

int NodeFile::make(const lmdb::Edits& edits) {
  while (true) {
    {
      Transaction transaction(lmdb_, Transaction::kWrite);
      for (const auto& [key, value] : edits.puts) transaction.put(key, value);
      for (const std::string& key : edits.erasures) transaction.erase(key);
      {
        const std::lock_guard lock(mutex_);
        staged_->number = transaction.number();
      }
      transaction.commit();
      if (!transaction.map_was_full()) return transaction.error();
    }
    if (const int error = grow_map(); error != 0) return error;
  }
}

int NodeFile::grow_map() {
  const std::lock_guard lock(mutex_);
  const std::lock_guard unmapped(map_mutex_);
  const int error = lmdb_.grow_map();
  if (error != 0) failure_ = lmdb_status(error, "map", path_);
  return error;
}

void NodeFile::free_buffers() {
  const std::unique_ptr<Lmdb> fresh = lmdb_.open_again(path_);
  if (fresh == nullptr) return;
  const std::lock_guard lock(mutex_);
  const std::lock_guard unmapped(map_mutex_);
  lmdb_.swap_environment(*fresh);
}

// Readers of a staged commit look at fingerprints alone, so this needs no lock. An error is left
// for them to find.
void NodeFile::find_pages(Fingerprints& fingerprints) {
  Transaction transaction(lmdb_, Transaction::kRead);
  for (auto& [id, fingerprint] : fingerprints) {
    give_way();
    fingerprint.page = transaction.page_of(node_key(id));
  }
}

Result<std::shared_ptr<NodeFile::Copy>> NodeFile::begin_copy() {
  NodeId highest = kNoNode;
  for (const auto& [id, fingerprint] : fingerprints_) highest = std::max(highest, id);
  const std::lock_guard lock(mutex_);
  if (!failure_.ok()) return failure_;
  auto copy = std::make_shared<Copy>(shared_from_this(), highest);
  std::erase_if(copies_, [](const auto& held) { return held.expired(); });
  copies_.push_back(copy);
  return copy;
}

NodeId NodeFile::first_node_after(NodeId id, Transaction& transaction, std::string& bytes) {
  std::string key;
  return transaction.seek(key_after(id), key, bytes) ? node_of(key) : kNoNode;
}

bool NodeFile::sees_staged(const Transaction& transaction) const {
  return staged_ && staged_->number != 0 && staged_->number == transaction.number();
}

Fingerprint NodeFile::expected(const Transaction& transaction, NodeId id) const {
  const bool changed = sees_staged(transaction) && staged_->changed.contains(id);
  const Fingerprints& table = changed ? staged_->changed : fingerprints_;
  const auto found = table.find(id);
  if (found == table.end()) return {};
  return {found->second.checksum, found->second.bytes};
}

Status NodeFile::fail(Status status) {
  const std::lock_guard lock(mutex_);
  // Damage costs a replica and kFatal the server, so the one never hides the other.
  if (failure_.ok() || status.code == Status::kFatal) failure_ = std::move(status);
  return failure_;
}

Status NodeFile::damaged(std::string_view why) const {
  return {Status::kDamaged, fmt::format("{} is damaged: {}.", path_.string(), why)};
}

}  // namespace roamtree::store
