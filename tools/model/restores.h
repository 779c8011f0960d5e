// A model of restores that meet (backup/restore_jobs.h). It runs the command's own decisions, and
// the groups' own fences and record.
//
// Some commands on one range start at any times, and may pause for ever between any two steps,
// which is also how they are killed. The range moves between two groups. A client may sell at any
// time, and the cluster may be rescued, with or without the loss of all that the groups knew.
#pragma once

#include <vector>

#include "model/explore.h"

namespace roamtree::model::restores {

// `restore FOLDER` with --follow --replace, with no flag, and with --replace.
enum class Command { kFeeder, kPlain, kReplace };

// Each drops one rule of the protocol.
enum class Flaw {
  kNone,
  kEndedJobsAreForgotten,
  kOnlyStandbysAreFenced,
  kStandbyTakesWrites,
  kTakeoverIsNotRecorded,
  kLaterRestoreIsIgnored,
  kSliceCarriesNoFence,
  kRescueIsIgnored,
};

// Looks for a feeder that supersedes a takeover, for a standby that takes a sale, and for keys that
// refuse sales though no job is open. And for a sale that is undone, unless by a --replace that was
// the last to be started or to finish before it.
Findings search(const std::vector<Command>& commands, Flaw flaw);

}  // namespace roamtree::model::restores
