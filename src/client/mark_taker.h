// Has the home of group 0 make marks. A mark is one instant of the whole index
// (home/marks/mark_coordinator.h).
//
// A call first learns the number of the last mark that has begun, and then asks until a later one
// counts. So calls that overlap share a mark, whichever clients make them.
//
// That home also keeps the record of restores (backup/restore_jobs.h), which is asked for alike.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "client/mark_id.h"
#include "net/transport.h"
#include "roamtree/client.h"
#include "routing/directory.h"

namespace roamtree::client {

struct TakenMark {
  // Zero if no mark was made in time. `problem` is then a sentence that says why.
  uint64_t number = 0;
  // The cluster's time at the mark's instant.
  uint64_t time_ms = 0;
  std::string problem;
  // As in pb::MarkId.
  uint64_t run = 0;
  // The call's `earlier` mark is not in the history that led to this one.
  bool is_after_rollback = false;
};

// Only a backup's marks count for the age of the cluster's last instant.
enum class MarkUse { kBackup, kWatch };

class MarkTaker {
 public:
  using Callback = std::function<void(TakenMark)>;

  MarkTaker(const Clock& clock, Random& random, net::Transport& transport,
            const routing::Directory& directory)
      : clock_(clock), random_(random), transport_(transport), directory_(directory) {}

  // Gives a mark that counts, and whose instant is after this call.
  void take(Duration timeout, Callback done, MarkId earlier, MarkUse use);
  // Checks that the cluster has not gone back to before the mark. Gives a sentence on why that
  // could not be shown, or "".
  void confirm(MarkId mark, Duration timeout, std::function<void(std::string problem)> done);
  // Makes the change, unless it is empty or does not apply. The value is the whole pb::MarkRecord.
  void change_restores(pb::RestoreChange change, Duration timeout, Client::Callback done);
  // The value is the pb::MarkRecord, with its `rescued_commits`.
  void find_rescued_commits(Duration timeout, Client::Callback done);

  void receive(PeerId from, const pb::MarkAnswer& answer);
  Instant turn();

 private:
  struct Call {
    Instant deadline;
    pb::MarkQuery query;
    // Returns whether the call has ended. It may change the query.
    std::function<bool(const pb::MarkAnswer&, pb::MarkQuery&)> take;
    std::function<void(std::string problem)> fail;
    Instant send_at{};
    bool is_unanswered = false;
    std::vector<uint32_t> lagging_groups;
  };

  Call& ask_about(MarkId earlier, Duration timeout);
  void send(uint64_t nonce, Call& call);
  std::string problem_of(const Call& call) const;

  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  const routing::Directory& directory_;

  // By nonce.
  std::map<uint64_t, Call> calls_;
  // Who answered last. A query goes there first, and then to every member of group 0.
  PeerId home_ = kNobody;
};

}  // namespace roamtree::client
