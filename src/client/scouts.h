// Lets a scan or a take cross many empty branches in a few round trips.
//
// Such a call goes from branch to branch, a hop for each. Once it has found a few in a row empty,
// its engine sends *scouts* to the branches ahead, all at once. A scout is an ordinary scan for one
// row of one route. The call does not wait for them. When it comes to keys that they have found
// empty, it skips those.
//
// A scout begins after its call did, so a key that was present throughout the call is never
// skipped. A scout that fails, is late or had a stale route only costs time.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/keys.h"
#include "roamtree/client.h"
#include "routing/routes.h"

namespace roamtree::client {

class Scouts {
 public:
  struct Errand {
    ScanOptions scan;
    Client::Callback done;
  };

  // For the call.

  // It has crossed this many more branches and found nothing, and `keys_left` are ahead of it.
  void note_empty(size_t branches, KeyRange keys_left, bool reverse);
  void note_rows() {
    crossed_ = 0;
    keys_left_.reset();
  }
  // Whether some have yet to come back.
  bool are_out() const { return findings_ != nullptr && findings_->out > 0; }
  // The far end of the keys from `at` on that are known to be empty, if there are any.
  std::optional<std::string> empty_until(Position at) const;

  // For the engine.

  // The scouts that should be started now, if any. They may outlive this.
  std::vector<Errand> take_errands(const routing::Routes& routes, Duration timeout);

 private:
  struct Stretch {
    KeyRange keys;
    bool is_empty = false;
  };
  struct Findings {
    // In the order in which the call comes to them, each beside the last.
    std::vector<Stretch> stretches;
    size_t out = 0;
  };

  // The index of the first stretch that the call has not passed.
  size_t first_ahead_of(Position at) const;
  std::vector<Stretch> stretches_ahead(const routing::Routes& routes, Position at) const;

  // Empty branches in a row.
  size_t crossed_ = 0;
  // Set from `note_empty` until `take_errands`, if scouts are worth their cost.
  std::optional<KeyRange> keys_left_;
  bool reverse_ = false;
  std::shared_ptr<Findings> findings_;
};

}  // namespace roamtree::client
