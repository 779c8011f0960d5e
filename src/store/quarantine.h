// Where a disk keeps node stores that can no longer be used, in case they hold the only copy of
// something (docs/formats/data-directory.md). Beside each store lies a note: bytes that the caller
// supplies, and that the quarantine does not interpret.
//
// Work on a group here and work on its NodeStore take effect in the order of their calls.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "store/node_store.h"

namespace roamtree::store {

struct QuarantineId {
  GroupId group{};
  // Tells the stores of one group apart. It is below Quarantine::kSlots.
  uint32_t slot = 0;

  auto operator<=>(const QuarantineId&) const = default;
};

// Whatever can still be read of a store, however damaged it is. Calls block.
class DamagedStore {
 public:
  virtual ~DamagedStore() = default;

  // Every node that is sound, in ascending order.
  virtual std::vector<NodeId> ids() const = 0;
  // Null unless the node is there and passes its checksum.
  virtual tree::NodeRef read(NodeId id) const = 0;
  // Visits the sound nodes that lie in the file, where damage hides whether they are in use. Each
  // may be of this checkpoint, of an earlier one, or of a later one. `ids` lists none of them.
  virtual void visit_unindexed(absl::FunctionRef<void(const tree::NodeRef&)> /*visit*/) const {}
  // Like `ids` and `read`, for the store's last checkpoint if that has lost its record. The rest of
  // this class is then about the checkpoint before, if there is one.
  virtual std::vector<NodeId> unrecorded_ids() const = 0;
  virtual tree::NodeRef read_unrecorded(NodeId id) const = 0;

  // kFatal if the disk did not give up the files, so that nothing can be said of what they hold.
  Status status;
  // Not ok once reads have failed that may succeed later, here or in `read`. What seems to be lost
  // may then be there, and the store must be opened again.
  mutable Status read_error;
  // The room that the store's file takes on the disk.
  uint64_t disk_bytes = 0;
  // Each of these two is empty if it is damaged too.
  std::string note;
  std::optional<Checkpoint> checkpoint;
  // Given instead of `note` if any of several could be this store's (orphan_files.h).
  std::vector<std::string> possible_notes;
  // The nodes add up to the checkpoint's digest, which is the only proof that each is the latest.
  bool nodes_add_up = false;
  // The nodes do not add up to the checkpoint, and the reason may not only be that some are lost.
  // So any of them could be an older version, which a write that the disk dropped has left there.
  bool may_hold_old_nodes = false;
};

class Quarantine {
 public:
  // How many stores of one group are kept, which bounds the space that a failing disk can fill.
  static constexpr uint32_t kSlots = 2;

  enum class Fate {
    kDelete,
    // The files go where only the operator will look at them, or delete them.
    kLeaveToOperator,
  };
  using Work = absl::AnyInvocable<Status()>;
  using ReadNode = absl::FunctionRef<tree::NodeRef(NodeId)>;

  virtual ~Quarantine() = default;

  // Blocks, so it is only for start-up and for the work that `run` runs.
  virtual Result<std::vector<QuarantineId>> list() = 0;
  // Durably moves the group's store, whose NodeStore has been destroyed, into the quarantine,
  // replacing any store with that ID. The note is durable first. An open_store may follow at once,
  // and finds an empty store. This and the next may return kNoRoom.
  virtual void add(QuarantineId id, std::string note, Done<Status> done) = 0;
  // Durably stores a note with no store beside it, under an ID that is not in use.
  virtual void add_note(QuarantineId id, std::string note, Done<Status> done) = 0;
  virtual void remove(QuarantineId id, Fate fate, Done<Status> done) = 0;

  // Runs `work` off the loop's thread. Only such work may make the calls below, which block.
  virtual void run(GroupId group, Work work, Done<Status> done) = 0;
  virtual std::unique_ptr<DamagedStore> open(QuarantineId id) = 0;
  // The *orphans* are the stores that were left to the operator. Their slots are any numbers.
  virtual Result<std::vector<QuarantineId>> list_orphans() = 0;
  virtual std::unique_ptr<DamagedStore> open_orphan(QuarantineId id) = 0;
  // Durably adds an orphan under an ID that is not in use. Its store is made of `contents`, or if
  // that is null is a copy of the group's own. A failure leaves nothing behind.
  virtual Status add_orphan(QuarantineId id, std::string_view note, const Changes* contents) = 0;
  // Takes the ID that `add_orphan` was given. The orphan need not be there any more.
  virtual Status remove_orphan(QuarantineId id) = 0;
  // Atomically and durably writes a store of these nodes, for a group that has no store. Returns
  // kDamaged if `read` returns null.
  virtual Status write_store(GroupId group, std::span<const NodeId> ids, ReadNode read,
                             std::string blob) = 0;
};

}  // namespace roamtree::store
