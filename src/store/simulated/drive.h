// What a simulated disk holds. It outlives the SimulatedDisk, as a drive outlives a process.
//
// It is a plain value, so faults are assignments made while no SimulatedDisk is using it:
//
//   Drive backup = drive;       // cheap: nodes are shared
//   drive = backup;             // last week's disk
//   drive.log = backup.log;     // an old log under newer node stores
//   drive = {};                 // wiped
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/random.h"
#include "store/disk.h"

namespace roamtree::store {

struct Drive {
  struct File {
    struct Write {
      uint64_t offset;
      std::string bytes;
    };

    void put(uint64_t offset, std::string_view bytes);
    void sync();
    void lose_unsynced(Random& random);
    void zero_unreadable();

    std::string durable;
    std::vector<Write> unsynced;
    // The offsets of the blocks that cannot be read, until they are written again.
    std::set<uint64_t> unreadable;
  };

  struct Store {
    Checkpoint checkpoint;
    absl::btree_map<NodeId, tree::NodeRef> nodes;
    // Found by an open that reads the store, and by any read, scrub or copy of that node. kNoNode
    // stands for the checkpoint's record.
    std::optional<NodeId> rotten;
  };

  struct Quarantined {
    Store store{.rotten = kNoNode};
    std::string note;
    // The slot that Quarantine::add_orphan was given.
    std::optional<uint32_t> added_as;
  };

  // Call it after destroying the SimulatedDisk, which alone is a kill. Each unsynced write is kept,
  // dropped, or torn into sectors of which any may be kept, dropped or garbled.
  void cut_power(Random& random);

  // Bit rot, at any time. Each returns whether there was anything to damage. A flip in the log may
  // fall on bytes that nobody needs; one in its last batch looks like a torn write.
  bool rot_log(Random& random);
  bool spoil_log_sector(Random& random);
  bool rot_store(Random& random);
  bool rot_identity();

  std::map<FileId, File> log;
  std::map<GroupId, Store> stores;
  std::map<QuarantineId, Quarantined> quarantine;
  // The quarantined stores that have been left to the operator.
  std::multimap<GroupId, Quarantined> orphans;
  std::vector<File> orphaned_log;
  std::optional<std::string> identity;
  bool identity_rotten = false;
  // So many reads of the log at the next starts fail, though nothing is wrong with the bytes.
  uint64_t passing_read_errors = 0;
  // Likewise for listings of the node stores.
  uint64_t passing_listing_errors = 0;
};

}  // namespace roamtree::store
