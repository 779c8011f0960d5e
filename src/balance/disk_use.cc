#include "balance/disk_use.h"

#include <algorithm>

namespace roamtree::balance {
namespace {

constexpr int64_t kEndlessBytes = int64_t{1} << 60;
// A server with less data has not filled its disk, and would gain nothing by giving it away. If
// another program has filled it, the server's replicas stall and are replaced.
constexpr int64_t kNegligibleBytes = 4 << 20;

}  // namespace

DiskUse::DiskUse(const pb::Directory& directory, const DiskReports& reports)
    : replica_bytes_(reports.replica_bytes) {
  if (reports.free_bytes.empty()) return;
  for (const pb::Directory::Server& listed : directory.servers()) {
    const auto said = reports.free_bytes.find(server_id(listed.address()));
    if (said == reports.free_bytes.end()) continue;
    disks_[said->first].free_bytes = said->second;
    if (!listed.draining()) most_free_bytes_ = std::max(most_free_bytes_, said->second);
  }
  for (const pb::Directory::Group& group : directory.groups()) {
    const int64_t bytes = bytes_of(group);
    for (const uint64_t member : group.members()) {
      const auto disk = disks_.find(PeerId{member});
      if (disk != disks_.end()) disk->second.held_bytes += bytes;
    }
    // These copies are about to be deleted.
    for (const uint64_t leaver : group.leaving()) {
      const auto disk = disks_.find(PeerId{leaver});
      if (disk != disks_.end()) disk->second.free_bytes += bytes;
    }
  }
}

int64_t DiskUse::bytes_of(const pb::Directory::Group& group) const {
  const auto found = replica_bytes_.find(GroupId{group.id()});
  return found == replica_bytes_.end() ? 0 : found->second;
}

void DiskUse::add(PeerId server, int64_t bytes) {
  const auto disk = disks_.find(server);
  if (disk != disks_.end()) disk->second = with(server, bytes);
}

bool DiskUse::fits(PeerId server, int64_t bytes) const {
  const Disk disk = with(server, bytes);
  return disk.free_bytes >= 0 || disk.held_bytes < kNegligibleBytes;
}

bool DiskUse::is_tight(PeerId server, int64_t bytes) const {
  const Disk disk = with(server, bytes);
  return 3 * disk.free_bytes < disk.held_bytes && disk.held_bytes >= kNegligibleBytes;
}

bool DiskUse::can_spare(PeerId server, int64_t bytes) const {
  const Disk disk = with(server, bytes);
  return 3 * disk.free_bytes >= 2 * std::min(disk.held_bytes, most_free_bytes_);
}

bool DiskUse::is_worth_moving(int64_t bytes, PeerId giver, PeerId taker) const {
  return disks_.contains(taker) &&
         with(taker, bytes).free_bytes > 2 * with(giver, -bytes).free_bytes;
}

DiskUse::Disk DiskUse::with(PeerId server, int64_t bytes) const {
  const auto disk = disks_.find(server);
  if (disk == disks_.end()) return {.free_bytes = kEndlessBytes};
  return {disk->second.free_bytes - bytes, disk->second.held_bytes + bytes};
}

}  // namespace roamtree::balance
