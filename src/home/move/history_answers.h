// The answers to one round of a group's history check (history_check.h), and the rule for when they
// cover another group. They do if they must show any move that this group has committed:
//
//   - its leader has answered, or all its servers have; or
//   - after a wait for those, all but one of its voters, or two of five, have answered, and are
//     known to have lost nothing. A disk cannot show that: its replica must have recovered, or be
//     vouched for by a restart token or the operator.
//
// That wait is for every listed server, since the directory may be from before one joined a group.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/ids.h"
#include "proto/cluster.pb.h"

namespace roamtree::home {

struct Coverage {
  // A server that is listed in no group of keys may have joined one since an old directory.
  void await_spare_servers(const pb::Directory& directory);

  // Every other group is covered.
  bool is_enough = false;
  // The servers of the groups for which neither their leader nor all of those have answered.
  std::set<PeerId> open;
  // The servers that have not answered in full, of the groups that are not covered.
  std::vector<PeerId> awaited;
  // All the listed servers that have not answered in full.
  std::vector<PeerId> unheard;
};

class HistoryAnswers {
 public:
  void add(PeerId server, const pb::HistoryAnswer& answer) { by_server_[server] = answer; }

  bool has_all_from(PeerId server) const;
  Coverage coverage(const pb::Directory& directory, GroupId own, bool majority_counts) const;

 private:
  // Null if the server has said nothing of such a replica.
  const pb::HistoryAnswer::Replica* replica_at(PeerId server, GroupId group) const;
  bool has_majority(const pb::Directory::Group& listed, const std::vector<PeerId>& servers,
                    size_t silent) const;

  std::map<PeerId, pb::HistoryAnswer> by_server_;
};

}  // namespace roamtree::home
