// Answers a losing write as a read, with no log entry.
//
// A write *loses* if its condition fails: an insert of a key that is there, a delete of one that is
// not, or a compare with another value. It changes nothing, so a lookup can tell as much. But a no
// that is not logged leaves no retry record (group/retry_records.h), and so nothing stops another
// attempt at the same write from winning, before or after. Four rules make up for that:
//
//  1. A client marks an attempt `may_lose_unlogged` only if the write has a session ID. Under a
//     caller's ID, any process may have made an attempt, or may make one.
//  2. It accepts a no to a marked attempt only if no other attempt is in doubt, and then makes no
//     more. Otherwise it waits for the other's result, which is logged, since an attempt is not
//     marked while another is in doubt (OpenWrite, in client/request_id.h).
//  3. An attempt is in one place at a time. Servers pass it on or queue it, and never keep a copy
//     to send again; a packet that comes twice is dropped (net/duplicate_filter.h). So an attempt
//     that has been answered here is gone, and reaches no log. Refusals rest on the same rule.
//  4. A majority confirms the no as it does a read. The home takes the mark off an attempt that it
//     logs, or that would win when it arrives.
//
// Whatever only the log can decide goes to the log: a key that an intent has pinned, and a hold
// that may have ended. A write loses to a hold only if that lasts beyond the latest that the time
// can be.
//
// tools/model/losers.h checks these rules against every schedule.
#pragma once

#include <optional>

#include "home/expirer.h"
#include "home/leadership.h"
#include "home/provisional_answers.h"
#include "home/responder.h"
#include "tree/locate.h"

namespace roamtree::home {

inline bool may_lose_unlogged(const pb::Continuation& continuation) {
  return continuation.has_write() && continuation.write().may_lose_unlogged();
}

class Losers {
 public:
  struct Loss {
    // The row that the write lost to, if there is one. Valid until the group's nodes next change.
    std::optional<tree::Row> holder;
  };

  Losers(const Leadership& leadership, Responder& responder, const Expirer& expirer,
         ProvisionalAnswers& provisional, Counters& counters)
      : leadership_(leadership),
        responder_(responder),
        expirer_(expirer),
        provisional_(provisional),
        counters_(counters) {}

  // Call this when a marked write arrives. It takes the mark off, unless the write would lose now.
  void note_arrival(pb::Continuation& write) const;
  // Empty unless the write would surely lose, if it were applied now. `owned` holds its key.
  std::optional<Loss> judge(const pb::Continuation& write, const group::OwnedBranch& owned,
                            tree::Place place = {}) const;
  // Call this for a marked write when a lookup of its key could be answered. Answers it if it
  // loses, and may be told so yet. Otherwise returns false, and takes its mark off if it may win.
  bool answer(pb::Continuation& write, const group::OwnedBranch& owned, tree::Place place);

 private:
  const Leadership& leadership_;
  Responder& responder_;
  const Expirer& expirer_;
  ProvisionalAnswers& provisional_;
  Counters& counters_;
};

}  // namespace roamtree::home
