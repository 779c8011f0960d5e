// For tests: sees every replica, and holds them to Raft's safety properties and to the lease's.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "raft/testing/server.h"

namespace roamtree::raft::testing {

class SafetyChecker {
 public:
  // Log matching: a position always has the same entry, after the same term.
  void saw_write(const Server& server, const Write& write);
  // State machine safety, and with it durability: an index is always applied as the same entry.
  void saw_applied(const Server& server, Index index);
  // Election safety, leader completeness, one lease at a time, and no stale read.
  void inspect(const Server& server, Instant now);
  // A read arrives at a leader. If a later one has been elected, the read must never be confirmed.
  void begin_read(const Server& server);
  // A takeover overrides the lease, so from now on only confirmed reads are checked.
  void waive_leases() { has_leases_ = false; }

  // The first thing that went wrong, or "".
  const std::string& violation() const { return violation_; }
  std::vector<std::string> committed_commands() const;
  size_t elections() const { return leaders_.size(); }

 private:
  struct Committed {
    Entry entry;
    // No later than this.
    Term in_term;
  };
  struct Lease {
    Term term{};
    Instant end{};
  };

  void require(bool holds, const Server& server, std::string_view otherwise);
  void saw_elected(const Server& server, Instant now);

  std::string violation_;
  std::map<LogPosition, std::pair<Term, Entry>> written_;
  std::vector<Committed> committed_;
  // Not by ID, which two machines may share.
  std::map<Term, const Server*> leaders_;
  // As its holder last claimed, in true time. It stands even if the holder crashes or steps down.
  Lease lease_;
  bool has_leases_ = true;
  // By term, the ticket of the first read that arrived after a later term had had a leader.
  std::map<Term, ReadTicket> stale_reads_;
};

}  // namespace roamtree::raft::testing
