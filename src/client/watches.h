// An engine's calls of Client::watch.
//
// Each call stands alone: its token says all that is needed to go on, so there is no handle to
// close, and a call may be repeated, or made by another process. Only for speed, the Watch that
// answered is kept for a while under the token that it gave, and the next call carries on with it.
// One that was refused is kept under the token that it had, or else it could get nowhere until all
// its groups answered the same call. One that still awaits its first instant is kept under no
// token.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "base/clock.h"
#include "client/giving_up.h"
#include "roamtree/client.h"

namespace roamtree::client {

class Engine;
class Watch;

class Watches {
 public:
  using Callback = std::function<void(Watched)>;

  explicit Watches(Engine& engine);
  ~Watches();

  void add(const WatchOptions& options, Callback done, GivingUp::Label label);
  size_t calls() const { return waiting_.size(); }
  // Refuses every call.
  void abandon();
  // Refuses those with this label.
  void give_up(GivingUp::Label label);

  Instant next_due() const { return next_due_; }
  void turn(Instant now);

 private:
  struct Waiting {
    // Null if the call has bad input.
    std::unique_ptr<Watch> watch;
    std::string input_error;
    std::string token;
    bool whole_instants = false;
    Instant until;
    Callback done;
    GivingUp::Label label;
  };
  struct Kept {
    std::unique_ptr<Watch> watch;
    Instant until;
  };

  void find_watch(const WatchOptions& options, Waiting& call);
  void finish(Waiting call, Watched watched);

  Engine& engine_;
  std::list<Waiting> waiting_;
  // By their last tokens, and whether they give whole instants.
  std::multimap<std::pair<std::string, bool>, Kept> kept_;
  Instant next_due_ = kNever;
};

}  // namespace roamtree::client
