// A group's checkpoint in one file, in either of two formats (docs/formats/data-directory.md): a
// page file (store/pages/page_file.h), or below feature level 10 an LMDB file (store/node_file.h).
// Every call blocks, except `read_at_once` and `expect_read`.
//
// A read that fails is no damage, since the disk may falter with every byte intact. A flaw counts
// only if it shows again and again while the rest of the file can be read. If that cannot be read
// either, a scrub waits, and any other call fails with kFatal, which changes nothing on the disk.
//
// One thread at a time commits. Any number read meanwhile, and never wait for its sync. The first
// failure is final: every later call repeats it.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "store/file.h"
#include "store/node_store.h"

namespace roamtree::store {

class CheckpointFile : public std::enable_shared_from_this<CheckpointFile> {
 public:
  // Reads out one checkpoint in order of node ID, while later ones are written. One thread at a
  // time calls `next`.
  class Copy {
   public:
    virtual ~Copy() = default;
    virtual const Checkpoint& checkpoint() const = 0;
    virtual Result<Chunk> next(size_t bytes) = 0;
  };

  // `path` is the file's name once it is a node store.
  explicit CheckpointFile(Path path) : path_(std::move(path)) {}
  virtual ~CheckpointFile() = default;

  // Call one of these first. `create` begins a new file under a temporary name. The file is not a
  // node store until its first commit.
  virtual Result<Checkpoint> open() = 0;
  virtual Status create(const Path& draft) = 0;

  // These four are as in NodeStore.
  virtual Result<std::vector<tree::NodeRef>> read(std::span<const NodeId> ids) = 0;
  virtual tree::NodeRef read_at_once(NodeId id) = 0;
  virtual void expect_read(NodeId /*id*/) {}
  bool was_read_whole_at_open() const { return was_read_whole_at_open_; }
  // Its descriptor is negative unless the file has been opened.
  virtual const File& file() const = 0;

  // The calls below are only for the thread that commits. A page file always has a spare record.

  Result<Checkpoint> commit(const Changes& changes, bool with_spare_record = false);
  // The same, but may return kNoRoom, which is not final.
  virtual Result<Checkpoint> commit_if_room(const Changes& changes, bool with_spare_record) = 0;
  // Only before a new file's first commit. The changes need not be durable until that.
  virtual Status add_to_draft(const Changes& changes) { return commit(changes).status; }
  virtual Result<std::shared_ptr<Copy>> begin_copy() = 0;
  // These two are as in NodeStore.
  virtual Result<ScrubStep> scrub(size_t bytes, bool with_spare_record) = 0;
  virtual Status release_unused(bool is_short, bool with_spare_record) = 0;

 protected:
  // Repeats `attempt` until it finds no damage, or the damage is beyond doubt.
  Status with_retries(absl::FunctionRef<Status()> attempt) const;
  Status fail(Status status);
  Status damaged(std::string_view why) const;
  // For the outcome of a check that returns a description of the file's flaw, or "".
  Status status_of(std::string_view flaw) const { return flaw.empty() ? Status{} : damaged(flaw); }

  const Path path_;
  // A new file has nothing to read.
  bool was_read_whole_at_open_ = true;
  // Guards `failure_`, and what each format says. It is never held across a sync.
  std::mutex mutex_;
  Status failure_;
};

}  // namespace roamtree::store
