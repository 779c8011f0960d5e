// A standby: a cluster that `restore --follow` keeps up to date from another's folder of instants.
//
// The standby's group 0 records the last instant that it holds whole, and the one that it is being
// brought to. The feeder changes that record before and after it applies any changes, and stops if
// somebody else has changed it. Changes are whole rows, so applying them again does no harm.
// Whoever comes next therefore applies all that follows the first of those instants, up to the
// second at least. To *take over* is to do that once more, and to drop the record.
// A rescue drops it too, since it may lose changes that had been applied.
//
// A feeder that was thought dead may wake in the middle of an instant. So each process first puts
// a higher *fence* in the record, and raises that of every group in the range to it. A slice takes
// its source's fence along. All the process's writes have its fence, and a group runs none that has
// a lower one than its own, or one from before a rescue (base/fence.h).
//
// A supervisor may also start a feeder again after a takeover. But the groups keep their fences, so
// a feeder begins no standby where it finds one, and believes no record with a lower one. Only
// `--new-standby`, which does not keep running, begins again. tools/model/standby.h checks all
// this.
//
// A standby may have the only copy of writes that the other cluster has lost. So it is never
// brought past a *rollback*, which the follower notes in the folder after a rescue there.
//
// Each function's client must have its own thread.
#pragma once

#include <optional>

#include "cli/checked_backup.h"
#include "cli/restore.h"
#include "proto/marks.pb.h"

namespace roamtree::cli {

// The cluster's record, if it is a standby. Below the feature level kMarks it cannot be one, which
// with `must_know` is a Failure.
std::optional<pb::Standby> find_standby(Client& client, bool must_know);
// Throws a Failure if the backup is of the client's own cluster, which has answered.
void require_another_cluster(Client& client, const pb::BackupHeader& header);
// Throws a Failure if the cluster, which has no record, has ever been a standby.
void require_no_takeover(Client& client);
// Records that this client is about to restore the backup's instant.
pb::Standby begin_standby(Client& client, const CheckedBackup& backup,
                          const RestoreRequest& request);
// Records that it has done so.
void note_first_restore(Client& client, pb::Standby& standby);
// Throws a Failure if the request is for too few keys, or would take over short of its folder's
// end.
void require_fit(const RestoreRequest& request, Client& client, const pb::Standby& standby);
// Gives the record and the client a new fence, which the groups get with the client's next bar.
void claim_standby(Client& client, pb::Standby& standby);
// Drops the record if it is about any of these keys.
void end_standby_over(Client& client, const KeyRange& range);
// With `follow`, applies each new instant until SIGTERM or SIGINT. Otherwise it takes over.
void feed_standby(Client& client, const RestoreRequest& request, const pb::Standby& standby);

}  // namespace roamtree::cli
