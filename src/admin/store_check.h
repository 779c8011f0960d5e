// Has replicas read their whole node stores from their disks, for `verify`. An audit's digest comes
// from memory, and so says nothing about a disk.
//
// A replica that finds damage is rebuilt from its peers, and passes once it is sound again.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "admin/headway.h"
#include "admin/task.h"

namespace roamtree::admin {

class StoreCheck {
 public:
  // Only reads that begin from now on count.
  explicit StoreCheck(const AdminTask::Context& context) : context_(context) {}

  void add(GroupId group, const std::string& server);
  // Forgets the group if it awaits a server that is not among these, and returns whether it did.
  bool forget_unless_among(GroupId group, const std::vector<std::string>& servers);
  void ask();
  // Returns whether the answer shows progress. A replica that passes a second time shows none.
  bool receive(PeerId from, const pb::AuditAnswer& answer);

  bool is_done() const { return awaited_.empty(); }
  // Unless it is done: names one replica that has not passed.
  std::string describe_awaited() const;

 private:
  void ask(GroupId group, const std::string& server);

  const AdminTask::Context context_;
  const Instant began_ = context_.clock.now();
  std::map<GroupId, std::set<std::string>> awaited_;
  std::set<std::pair<GroupId, PeerId>> passed_;
  // A server counts these from its start.
  std::map<PeerId, Headway> bytes_read_;
};

}  // namespace roamtree::admin
