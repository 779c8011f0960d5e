// What a replica has in every role: its log, its term and vote, and the effects that it owes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/features.h"
#include "base/random.h"
#include "raft/effects.h"
#include "raft/log.h"
#include "raft/settings.h"
#include "raft/silences.h"

namespace roamtree::raft {

class State {
 public:
  State(PeerId id, Saved saved, const Settings& chosen, Random& chance, Instant start,
        WallTime wall = {});

  const PeerId self;
  const Settings settings;
  Random& random;
  Log log;
  // The latest time that the caller has given.
  Instant now;
  // A lease that this replica backed, or held, may be live until this instant. Before then, the
  // replica helps elect nobody.
  Instant promised_until;
  // A random number that names this log to its leader. It is drawn afresh whenever the log may have
  // lost something that a leader was told it had.
  uint64_t incarnation;
  // As in Start, until the replica is established.
  std::optional<LogPosition> lost_log_end;
  // The entry by which this replica is joining, once a candidate with a log at least as far has
  // asked for its vote. That log has made it a voter, so the joining was committed.
  std::optional<LogPosition> committed_joining;
  // As in Raft::halt_through; zero if no era is halted.
  Era halted_era{};
  Silences silences{settings};
  // As in Raft::set_disk_wait.
  bool disk_hangs = false;

  Term term() const { return hard_state_.term; }
  PeerId voted_for() const { return hard_state_.voted_for; }
  void enter_term(Term later);
  void vote_for(PeerId candidate);
  bool is_established() const { return hard_state_.established; }
  void set_established(bool established);
  // A later process has run at this address, so the disk is old and the replica not established.
  void note_later_process();
  // Whether the vote, and with it the rest of the hard state, is on the disk.
  bool vote_is_durable() const { return hard_state_write_ <= last_synced_; }

  // This process's generation, and the latest that it knows of at each address
  // (raft/generations.h).
  Generation generation() const { return generation_; }
  const Generations& generations() const { return hard_state_.generations; }
  // Takes a new generation. Nothing is sent until it is on the disk, so the next start will draw a
  // later one.
  void begin_generation();
  bool generation_is_durable() const { return generation_write_ <= last_synced_; }
  void learn(PeerId peer, Generation generation);
  void learn(const Generations& others);
  // Learns the generations and claims in the latest membership. This is cheap unless that is new.
  void learn_from_log();
  bool is_superseded(PeerId peer, Generation generation) const;
  bool is_superseded() const { return is_superseded(self, generation_); }

  const Generations& claims() const { return hard_state_.claims; }
  // Claims the address for this process. An established replica tells nobody before the claim is
  // on its disk, or that disk would seem old after a crash.
  void claim_address();
  bool may_tell_claims() const { return claim_write_ <= last_synced_; }
  // If these show that this disk is old, the replica is no longer established.
  void learn_claims(const Generations& others);

  void promise_until(Instant end) { promised_until = std::max(promised_until, end); }
  Duration draw_election_timeout();
  // The next multiple of the heartbeat interval, so that all groups of a server share one wake-up
  // and one packet for each peer.
  Instant next_heartbeat() const;

  // A message of the current term, to be filled in before the next is begun. It goes by way of
  // `via`, if that is somebody.
  pb::RaftMessage& send(PeerId to, PeerId via = kNobody);
  // Returns whether this log lacks an entry that the peer knows to be committed.
  bool tell_if_forked(PeerId peer, const pb::EntryId& committed, bool leads);
  // Asks the caller to send the peer a snapshot, unless one is on its way or has only just ended.
  void request_snapshot(PeerId peer);
  void snapshot_ended(PeerId peer);

  Effects take_effects();
  void on_synced(WriteId id);

 private:
  struct SnapshotHold {
    PeerId peer;
    Instant until;
  };

  WriteId next_write() const { return WriteId{raw(last_write_) + 1}; }
  void supersede_earlier_eras();
  void save_generations();
  void save_claims();
  void attach_generations();
  void wrap_for_relay(Outgoing& outgoing) const;

  const Instant started_;
  const WallTime started_by_wall_;
  HardState hard_state_;
  Generation generation_;
  WriteId generation_write_{};
  WriteId claim_write_{};
  // When each peer is next sent the generations with an append or a reply.
  std::map<PeerId, Instant> tell_at_;
  LogPosition learnt_from_;
  // The write that holds, or will hold, the present hard state.
  WriteId hard_state_write_{};
  WriteId last_write_{};
  WriteId last_synced_{};
  std::vector<SnapshotHold> snapshot_holds_;
  Effects effects_;
};

}  // namespace roamtree::raft
