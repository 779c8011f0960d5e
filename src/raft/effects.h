// What passes between Raft and its caller: what a replica starts from, and what it wants done.
#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "proto/raft.pb.h"
#include "raft/membership.h"
#include "raft/term_history.h"
#include "raft/types.h"

namespace roamtree::raft {

// What Raft needs to know of a checkpoint or a snapshot. The bytes are the caller's business.
struct SnapshotInfo {
  // The last entry that it includes.
  LogPosition last;
  Membership membership;
  TermHistory terms;

  EntryId last_id() const { return terms.through(last).at(last.index).value_or(EntryId{}); }
  bool operator==(const SnapshotInfo&) const = default;
};

// What the disk held at the start, all of it durable. The default is an empty replica.
struct Saved {
  HardState hard_state;
  SnapshotInfo snapshot;
  // Consecutive entries. They may overlap the snapshot. If they neither reach it nor agree with it,
  // as after a crash in the middle of an installation, Raft discards them.
  Index first_index{1};
  std::vector<Entry> entries;
  // As the last Write stated it. It counts only if the log holds that entry.
  EntryId committed;
};

// One write to the disk, to be applied in the order of its fields, and after all earlier writes. A
// crash may keep any prefix of that sequence. Report it with Raft::synced once it is durable.
struct Write {
  WriteId id{};
  std::optional<HardState> hard_state;
  // Forget every stored entry: the log now begins at `first`, after a snapshot.
  bool reset = false;
  // Store Raft::entry(i) for i in [first, end). If there are any, they replace all stored entries
  // from `first` on. Read them before the next call that changes the Raft.
  Index first{};
  Index end{};
  // The last entry that is known to be committed.
  EntryId committed;
};

struct Outgoing {
  PeerId to = kNobody;
  pb::RaftMessage message;
  // Only until State::take_effects, which wraps the message for this member to pass on.
  PeerId via = kNobody;
};

// All that one poll asks of the caller, like etcd's Ready.
struct Effects {
  std::optional<Write> write;
  // The caller sends these at once. Raft itself holds back messages that must wait for the disk.
  std::vector<Outgoing> messages;
  // The peers that need a snapshot. A replica that does not lead may be asked for one too. The
  // caller must answer each with Raft::snapshot_ended, whatever happens; until then that peer is
  // not named again.
  std::vector<PeerId> snapshots_needed;
};

// A read's place among its leader's appends (raft/read_index.h). Tickets of one term are compared
// with each other, and never with a clock.
using ReadTicket = Instant;

// A member as its leader sees it.
struct MemberStatus {
  PeerId id = kNobody;
  // The member has replied within an election timeout.
  bool live = false;
  bool recovering = false;
  // The member is live and recovered, and holds all that was committed a heartbeat or two ago.
  bool up_to_date = false;
  // The same, but it may be about a second behind, as a distant member always is under load.
  bool keeps_up = false;
  // The member has recovered, is not stalled, and has answered within two heartbeats. It may lag.
  bool is_working = false;
  // The paper's matchIndex: the member's disk holds the leader's log up to here.
  Index match{};
};

}  // namespace roamtree::raft
