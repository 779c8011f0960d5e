// Feature levels, which let a cluster be upgraded one server at a time.
//
// A change that an older program would apply differently, or misread, belongs to a level, and is
// not used below it. A level is raised in three steps, and never falls:
//
//  1. Every server tells the planner the newest level that it offers.
//  2. Once all offer a level, the planner writes it in the directory. A server that hears of this
//     first marks its disk, so that an older program refuses the disk, and from then on ignores
//     servers whose programs are older.
//  3. Each home that has heard of it logs the level in its group, so that all replicas change what
//     they apply at the same entry.
//
// So what replicas apply depends on the group's level, and all else on the directory's. Until step
// 2 a server may go back to the older program. A replica that meets a level or a command that it
// does not know stops its server, and never skips the entry.
//
// Programs below kOldestFeatureLevel are always ignored, so that level needs no offers: planners
// and homes raise old data to it at once, and a home serves nothing before its group has logged it.
// Lower levels matter only to how the entries of old logs are applied.
#pragma once

#include <cstdint>

namespace roamtree {

enum class FeatureLevel : uint32_t {};

// Every group begins at this level.
inline constexpr FeatureLevel kFirstFeatureLevel{0};
// The least that another program must know to run beside this one, and the release that has it.
inline constexpr FeatureLevel kOldestFeatureLevel{7};
inline constexpr char kOldestRelease[] = "0.8.0";
// The newest that this program knows.
inline constexpr FeatureLevel kNewestFeatureLevel{11};

// The format number for files that programs below `level` must refuse. A program refuses any format
// number above its own.
constexpr uint32_t format_for(FeatureLevel level) { return 1 + static_cast<uint32_t>(level); }

// The features, each with the level that it belongs to.

// A group bounds its retry records in bytes, and each record names the request that made it.
inline constexpr FeatureLevel kBoundedRetryRecords{1};

// A group notes the dates of its request IDs, so its time need not travel with moves, and can be
// set back.
inline constexpr FeatureLevel kResettableTime{1};

// A write changes its leaf in place, and a group's digest covers only the last version of each run
// of such changes.
inline constexpr FeatureLevel kChangesInPlace{2};

// A group stops if it has gone back to before one of its moves (home/move/history_check.h).
inline constexpr FeatureLevel kForgottenMoves{3};

// A server keeps a spare copy of its identity (control/identity.h).
inline constexpr FeatureLevel kSpareIdentity{3};

// A purge stops once it has written enough bytes, and a load rewrites a leaf once for many rows,
// however long that leaf's own rows are when spelled out.
inline constexpr FeatureLevel kBoundedEdits{3};

// Part of a group's room for sessions is kept for those that it knows already, and a session is
// charged for all the records that a write would leave it with.
inline constexpr FeatureLevel kSessionReserve{3};

// The top branch drops a leaf whose only row repeats the route before it.
inline constexpr FeatureLevel kTopDropsBoundaries{3};

// A write carries a nonce, by which it can be cancelled (client/abandoned_writes.h), and which
// tells it from the very same write by a copy of its client.
inline constexpr FeatureLevel kNonces{4};

// A session keeps a cancellation for each key at which a write was cancelled (group/sessions.h).
inline constexpr FeatureLevel kCancellationsByKey{7};

// Retry records hold fingerprints in which no two differences can cancel (group/fingerprint.h).
inline constexpr FeatureLevel kUnseededFingerprints{3};

// A record that may hold other keys' values knows its request by a digest that cannot be forged
// (group/request_id_table.h).
inline constexpr FeatureLevel kRequestDigests{7};

// A group whose time is right can drop the retry records of a wrong time (group/retry_records.h).
inline constexpr FeatureLevel kPurgeAhead{3};

// A load skips the rows that have ended, and can leave present keys alone (group/load.h). A group
// lists the restores that have not finished (group/unfinished_restores.h).
inline constexpr FeatureLevel kCarefulLoads{4};

// Group 0 records every restore, and groups fence its keys (backup/restore_jobs.h). The dates that
// it bars hold for exactly those keys, whichever key a write begins at (group/group_time.h).
inline constexpr FeatureLevel kRestoreJobs{7};
// The bars of restores have room of their own, so they are not joined with other bars.
inline constexpr FeatureLevel kExactRestoreBars{8};

// A write may have several steps, and leave intents in other groups (home/atomic/coordinator.h).
inline constexpr FeatureLevel kAtomicWrites{4};

// Such writes wait for keys in order, and share those that are contended
// (home/atomic/joint_attempts.h).
inline constexpr FeatureLevel kJointAttempts{10};

// The step insert-any, a claim of keys apart, and a forecast for keys that do not exist yet.
inline constexpr FeatureLevel kAbsentKeys{10};

// Such a write changes several rows in place (group/row_edits.h).
inline constexpr FeatureLevel kStepsInPlace{5};

// A group notes how far its holds' ends are from those that they were given (group/given_ends.h).
inline constexpr FeatureLevel kGivenEnds{8};
// It notes which ends were loaded, and a reset moves all others back (group/hold_shift.h).
inline constexpr FeatureLevel kLoadedEnds{8};
// A row says whether its end came from a time to live, and has moved since (tree/encoding.h).
inline constexpr FeatureLevel kHoldOrigins{8};

// Count, and the operations that travel from home to home (walk/travel.h).
inline constexpr FeatureLevel kTravel{4};

// What the library adds to a claim has room beyond the limits that its caller must keep to.
inline constexpr FeatureLevel kRoomForClaims{7};

// Leaves that erasures have thinned are packed into fewer (home/upkeep/repacker.h).
inline constexpr FeatureLevel kRepacking{7};

// Clients send calls in sections (net/section.h).
inline constexpr FeatureLevel kFlatCalls{9};

// A take erases a few rows one by one, and so mostly in place (group/row_edits.h).
inline constexpr FeatureLevel kTakesInPlace{9};

// A take skips the branches that its client has found empty (client/scouts.h).
inline constexpr FeatureLevel kScouts{9};

// A step may keep its key's expiry time, or expect one (roamtree/steps.h).
inline constexpr FeatureLevel kExpirySteps{10};

// A flat lookup may ask for its leaf's stamp (client/stamped_lookups.h).
inline constexpr FeatureLevel kStamps{10};

// The request ID table has generations, is changed in place, and may take more of a slice
// (group/id_generations.h).
inline constexpr FeatureLevel kIdGenerations{5};

// Hot keys may move without the records of their request IDs (group/former_owners.h).
inline constexpr FeatureLevel kFormerOwners{11};

// A group logs anchors for its members' steady clocks, and goes by those (group/group_time.h).
inline constexpr FeatureLevel kAnchoredTime{4};

// Groups log marks, which together make one instant of the index.
inline constexpr FeatureLevel kMarks{6};

// A mark says which history it is of, and leaves out the groups that have yet to be founded.
inline constexpr FeatureLevel kMarkHistory{7};
// Group 0 stops until a rescue if it has forgotten that groups came or went.
inline constexpr FeatureLevel kForgottenGroups{7};

// Replicas keep the changes of the ranges that somebody has asked for.
inline constexpr FeatureLevel kStreams{6};

// A stream's cursors are keyed by a secret. It keeps more subscriptions apart, and the new ends of
// relabelled holds apart from its changes (group/change_stream.h).
inline constexpr FeatureLevel kKeyedStreams{7};

// Watched keys leave a record in the stream of the group that adopts them.
inline constexpr FeatureLevel kArrivalsInStreams{7};

// A caller may have a range spread before its traffic comes (home/move/preparer.h).
inline constexpr FeatureLevel kForecasts{6};

// A server sends on flat calls that were meant for another (home/forwarder.h).
inline constexpr FeatureLevel kForwardedSections{10};

// A large store keeps its nodes' fingerprints on disk (store/fingerprint_table.h).
inline constexpr FeatureLevel kSavedFingerprints{6};
// Node stores are page files, and not LMDB's (store/pages/page_file.h).
inline constexpr FeatureLevel kPageFiles{10};
// The files that hold room for the log are not empty (store/direct_log_files.h).
inline constexpr FeatureLevel kPaddedRoomFiles{8};

// A group's state says how its latest writes ended, for a salvage (group/write_outcomes.h).
inline constexpr FeatureLevel kWriteOutcomes{8};

// A rescue gives a frozen group rows from the servers' orphans (admin/orphan_refill.h).
inline constexpr FeatureLevel kOrphanRefills{7};
// Keys are stamped as they move, so that a rescue can tell their latest copy (group/move_clock.h).
inline constexpr FeatureLevel kMoveClocks{8};

}  // namespace roamtree
