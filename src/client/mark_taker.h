// Has the home of group 0 make marks. A mark is one instant of the whole index
// (home/marks/mark_coordinator.h).
//
// A call first learns the number of the last mark that has begun, and then asks until a later one
// counts. So calls that overlap share a mark, whichever clients make them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "net/transport.h"
#include "routing/directory.h"

namespace roamtree::client {

struct TakenMark {
  // Zero if no mark was made in time. `problem` is then a sentence that says why.
  uint64_t number = 0;
  // The cluster's time at the mark's instant.
  uint64_t time_ms = 0;
  std::string problem;
};

class MarkTaker {
 public:
  using Callback = std::function<void(TakenMark)>;

  MarkTaker(const Clock& clock, Random& random, net::Transport& transport,
            const routing::Directory& directory)
      : clock_(clock), random_(random), transport_(transport), directory_(directory) {}

  // Gives a mark that counts, and whose instant is after this call.
  void take(Duration timeout, Callback done);

  void receive(PeerId from, const pb::MarkAnswer& answer);
  Instant turn();

 private:
  struct Call {
    Instant deadline;
    Callback done;
    Instant send_at{};
    bool is_unanswered = false;
    // Known from the first answer.
    std::optional<uint64_t> wanted_after;
    std::vector<uint32_t> lagging_groups;
  };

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
