// The continuations that one home sends on its own behalf to the home of some key, which may be
// itself. They are routed like any other, so they follow keys that have moved.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "flow/meter.h"
#include "walk/walker.h"

namespace roamtree::home {

class Requests {
 public:
  // It is called once, unless the home has ended, and never from inside `send`. A request that gets
  // no answer in time is given the status UNAVAILABLE, though it may yet take effect.
  using Handler = std::function<void(const pb::Reply&)>;

  Requests(walk::Walker& walker, flow::Meter& meter, const Clock& clock, Random& random)
      : walker_(walker), meter_(meter), clock_(clock), random_(random) {}

  // A write that only servers send, to the key of the first of its packed steps.
  pb::Continuation make_write(pb::Write::Kind kind, std::string steps, std::string coordination);
  // A hint. It is the top group if this server has no route to the key.
  GroupId likely_group_of(std::string_view key) const {
    const std::optional<routing::Owner> owner = walker_.routes().find(Position{key});
    return owner ? owner->group : kTopGroup;
  }
  // What to add to any wait for this group, so that it is long enough however slow the disks are.
  Duration allowance_for_disks(GroupId group);
  // The request leaves at the next `flush`, since its sender may be in the middle of anything. Its
  // timeout is lengthened by the allowance for its group.
  void send(pb::Continuation request, uint32_t timeout_ms, Handler handler);
  void flush();
  bool has_unsent() const { return !unsent_.empty(); }

 private:
  struct Unsent {
    pb::Continuation request;
    uint32_t timeout_ms = 0;
    Handler handler;
  };

  // A disk's signal falls between two syncs, so the highest is remembered.
  struct SyncTime {
    Duration highest{};
    Instant sampled_at{};
    Instant forget_at{};
  };

  walk::Walker& walker_;
  flow::Meter& meter_;
  const Clock& clock_;
  Random& random_;
  // These writes leave no retry record. Their IDs only tell them apart at their homes.
  uint64_t session_ = 0;
  uint64_t sequence_ = 0;
  std::vector<Unsent> unsent_;
  // Those that are being sent. The two swap, and so keep their memory.
  std::vector<Unsent> sending_;
  absl::flat_hash_map<GroupId, SyncTime> sync_times_;
  // The walker outlives this, and its handlers watch this pointer.
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace roamtree::home
