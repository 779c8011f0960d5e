// The groups that an old directory hides. If the only servers left have old identity files, they
// may hold replicas of groups that began after any directory that they know. A rescue lists those
// in the directory that it gives to group 0, since it would otherwise give up their keys.
//
// A store alone proves nothing. It may have been copied from a history that the cluster has since
// discarded, and its moves would then outrank the rows that were confirmed later. So a group counts
// only if a server's own log, which all its replicas share, shows it as an established member. Any
// other store ends in `orphans`, and may only give keys that no group holds (orphan_refill.h).
#pragma once

#include <map>

#include "admin/status.h"

namespace roamtree::admin {

using HiddenGroups = std::map<GroupId, pb::Directory::Group>;

// The members of each are the servers that hold it, and enough others of the directory.
HiddenGroups find_hidden_groups(const pb::Directory& directory,
                                const std::map<PeerId, pb::ServerStatus>& answers);
// Adds those that the directory is still too old for.
pb::Directory with_groups(pb::Directory directory, const HiddenGroups& hidden);

// If group 0 has no sound copy, the server that begins it again does the adding.
void add_to_request(const HiddenGroups& hidden, pb::SalvageRequest::Install& install);
HiddenGroups hidden_groups_in(const pb::SalvageRequest::Install& install);

}  // namespace roamtree::admin
