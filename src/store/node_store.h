// One group's last checkpoint: its nodes by ID, and a blob that the store does not look into.
//
// A store moves from one checkpoint to the next atomically, whatever crashes. It never returns a
// node other than the one that was last written under that ID: it says kDamaged instead.
//
// Every call is made on the loop's thread and returns at once. Destroying an object, which is
// allowed inside a callback, cancels its callbacks; writes already asked for may still happen.
// Destroy a store's readers, writer and spools before the store, or together with it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "store/status.h"
#include "tree/node.h"

namespace roamtree::store {

// A store's checkpoint, apart from the nodes themselves. In a new store every field is empty.
struct Checkpoint {
  std::string blob;
  uint64_t node_count = 0;
  uint64_t node_bytes = 0;
  // A sum over the nodes' IDs and bytes: equal in stores that hold the same nodes.
  uint64_t digest = 0;

  bool operator==(const Checkpoint&) const = default;
};

// The difference between one checkpoint and the next.
struct Changes {
  std::vector<std::pair<NodeId, tree::NodeRef>> written;
  // These nodes are removed after `written` is stored. IDs that the store never held are ignored.
  std::vector<NodeId> freed;
  std::string blob;
  // While this is true they are written slowly, so as to leave the disk to the log. May be null.
  std::shared_ptr<const std::atomic<bool>> can_wait;
};

struct ScrubStep {
  // What was read from the disk, and how much of the store that has checked.
  uint64_t bytes_read = 0;
  uint64_t bytes_checked = 0;
  // The next step begins another pass.
  bool ends_pass = false;
  // A sentence on why the store could not be read just now, if so. The next step tries again.
  std::string obstacle;
};

// A piece of a copy of a checkpoint, blob included. Send it as it is.
struct Chunk {
  std::string bytes;
  bool last = false;
};

// Streams one checkpoint while later ones are written, however long that takes. Make one call at a
// time. The reader saves any unsent nodes that later checkpoints replace, and fails with kAbandoned
// if the disk has no room for them.
class CopyReader {
 public:
  virtual ~CopyReader() = default;
  // Reads the next chunk, which may exceed `bytes` by one node.
  virtual void next(size_t bytes, Done<Result<Chunk>> done) = 0;
};

// Builds a new store beside the old one, which serves on. Destroying it discards the new one.
// Chunks are outside input: bad, missing, repeated or reordered ones give kAbandoned, from `add` or
// at the latest from `install`. So does a disk with too little room.
class CopyWriter {
 public:
  virtual ~CopyWriter() = default;
  // Calls may overlap, and take effect in order. The caller bounds how many wait.
  virtual void add(std::string chunk, Done<Status> done) = 0;
  // After the last chunk: checks the whole, and durably puts it in the old store's place, after any
  // checkpoint asked for earlier. Reads that overlap this may see either store.
  virtual void install(Done<Result<Checkpoint>> done) = 0;
};

// A queue on the disk, for what arrives with a copy and must wait for its installation. It does not
// outlive the process. Calls may overlap, and take effect in order. Fails only with kAbandoned.
class Spool {
 public:
  virtual ~Spool() = default;
  virtual void push(std::string record, Done<Status> done) = 0;
  // Removes the oldest record. The caller has seen the `push` of one succeed.
  virtual void pop(Done<Result<std::string>> done) = 0;
};

class NodeStore {
 public:
  virtual ~NodeStore() = default;

  // The nodes in the order of `ids`, verified, with null for one that is not there. They come from
  // the last checkpoint done before this call, or from a later one. Never waits for a sync. Calls
  // may overlap, and may end in any order.
  virtual void read(std::vector<NodeId> ids, Done<Result<std::vector<tree::NodeRef>>> done) = 0;
  // Like `read`, for one node, if that needs no wait for the disk or for another thread. Null says
  // nothing about the node: the caller must then `read` it.
  virtual tree::NodeRef read_at_once(NodeId id) = 0;
  // A hint that this node will soon be read at once. It has no effect but on the processor's cache.
  virtual void expect_read(NodeId /*id*/) {}

  // Once it is open: whether opening it checked every node. Otherwise only a scrub does.
  virtual bool was_read_whole_at_open() const { return false; }
  // Checks about `bytes` more of the store as it is on the disk, without using or disturbing any
  // cache. A pass covers every node that is left alone while it lasts. One call at a time.
  virtual void scrub(size_t bytes, Done<Result<ScrubStep>> done) = 0;

  // Writes the next checkpoint atomically. It is durable when `done` is called. Calls take effect
  // in order. After kNoRoom the store serves on, and the next call must repeat these changes.
  virtual void checkpoint(Changes changes, Done<Result<Checkpoint>> done) = 0;

  // Begins a copy of the last checkpoint done before this call, or of a later one: `done` says
  // which, and comes before the first `next`.
  virtual std::unique_ptr<CopyReader> read_copy(Done<Result<Checkpoint>> done) = 0;
  // A store has at most one CopyWriter at a time.
  virtual std::unique_ptr<CopyWriter> write_copy() = 0;
  virtual std::unique_ptr<Spool> make_spool() = 0;

  // Gives some unused room back to the file system, in the background, if it is far more than the
  // next checkpoints will need, or any more while the disk is short of room. Call it every
  // kReleaseInterval. A later call reports any damage.
  virtual void release_unused(bool /*is_short*/) {}
  static constexpr Duration kReleaseInterval = 1s;
};

}  // namespace roamtree::store
