// How much of each server's disk its replicas take, and what that means for where they go.
//
// Disks matter only once one is *tight*: the server's replicas take three quarters of all that they
// could have there. Until then servers hold equally many replicas, whatever their disks, since that
// also shares the work. A tight server gives replicas to one that has far more room.
//
// Sizes are compared with the server's own data, and not with the disk, which others may use too.
// See journal/data-goes-where-there-is-room.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::balance {

// A server that is left out has not said, and counts as having room. A group that is left out
// counts as empty.
struct DiskReports {
  absl::flat_hash_map<PeerId, int64_t> free_bytes;
  absl::flat_hash_map<GroupId, int64_t> replica_bytes;
};

class DiskUse {
 public:
  DiskUse(const pb::Directory& directory, const DiskReports& reports);

  int64_t bytes_of(const pb::Directory::Group& group) const;
  // Gives the server so much more data, or takes it away.
  void add(PeerId server, int64_t bytes);

  // Each asks how things would be with so much more data on the server.
  bool fits(PeerId server, int64_t bytes) const;
  bool is_tight(PeerId server, int64_t bytes = 0) const;
  // Whether it would still be far from giving any away, so that no replica goes back and forth.
  bool can_spare(PeerId server, int64_t bytes) const;
  // Whether the taker would still have far more room than the giver.
  bool is_worth_moving(int64_t bytes, PeerId giver, PeerId taker) const;

 private:
  struct Disk {
    int64_t free_bytes = 0;
    int64_t held_bytes = 0;
  };

  Disk with(PeerId server, int64_t bytes) const;

  absl::flat_hash_map<GroupId, int64_t> replica_bytes_;
  absl::flat_hash_map<PeerId, Disk> disks_;
  // Of the servers that are not draining.
  int64_t most_free_bytes_ = 0;
};

}  // namespace roamtree::balance
