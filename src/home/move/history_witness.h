// What one replica can tell another group that checks its history (history_check.h).
//
// A replica without a leader applies nothing, so the moves that its log holds beyond its state
// count too. They need not be committed: the source had committed its seal before it offered the
// slice.
#pragma once

#include <vector>

#include "group/group.h"
#include "replica/replica.h"

namespace roamtree::home {

class HistoryWitness {
 public:
  HistoryWitness(const replica::Replica& replica, const group::Group& group)
      : replica_(replica), group_(group) {}

  // Adds this replica's part to its server's answer.
  void testify(const pb::HistoryQuestion& question, pb::HistoryAnswer& answer);

 private:
  // An `Adopt` in the log.
  struct Offer {
    replica::LogIndex index{};
    uint64_t number = 0;
    // The slice's keys as the source held them.
    pb::Route route;
  };

  void read_unapplied_entries();
  void compare(const pb::Route& held, const pb::HistoryQuestion& question,
               pb::HistoryAnswer& answer) const;

  const replica::Replica& replica_;
  const group::Group& group_;
  std::vector<Offer> unapplied_;
  // The last entry that has been looked at. After a start every group asks, and the log is long.
  raft::LogPosition read_through_;
};

}  // namespace roamtree::home
