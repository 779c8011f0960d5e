// The part of `roamtree rescue` that looks in the servers' folders `orphans` for the keys that no
// group holds, before the settlement would empty them.
//
// It goes through those keys in order. Every running server gives its latest rows for the start of
// the rest, and the latest of all are logged by group 1, which is frozen. Each such piece makes
// group 1 the owner of its own range. So no key is ever served as absent while its row is on the
// way, and a rescue that is run again goes on where this one stopped.
//
// Orphans from before the last settlement are not used: that rescue gave them up.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "admin/task.h"
#include "base/key_ranges.h"

namespace roamtree::admin {

class OrphanRefill {
 public:
  // `began_ms` is when the rescue began, by most clocks.
  OrphanRefill(const AdminTask::Context& context, Era era, uint64_t began_ms, KeyRanges unclaimed,
               const std::map<GroupId, pb::RescueAnswer>& frozen);

  void surveyed(const ClusterStatus& status);
  // These return whether the answer shows progress, or that a server is at work.
  bool receive(PeerId from, const pb::SalvageAnswer& answer);
  bool receive(const pb::RescueAnswer& answer);

  bool is_done() const { return rest_.empty(); }
  // The keys that group 1 has been asked to take.
  const KeyRanges& refilled() const { return refilled_; }
  // Those of them that a write would have changed whose commit no group and no orphan has.
  const KeyRanges& doubtful() const { return doubtful_; }
  // A sentence about a server that holds this up, or "".
  std::string obstacle() const;

 private:
  struct Source {
    std::optional<pb::SalvageAnswer> answer;
    std::string read_error;
  };

  void send_requests();
  void choose_piece();
  void pass(const KeyRange& range);
  pb::ControlMessage& message_to(const std::string& server) const;

  const AdminTask::Context context_;
  const Era era_;
  const uint64_t began_ms_;
  uint64_t least_epoch_ = 0;
  KeyRanges rest_;
  KeyRanges refilled_;
  KeyRanges doubtful_;
  std::set<uint64_t> committed_intents_;
  // Every server that has been seen running, by its address.
  std::map<std::string, Source> sources_;
  std::string leader_;
  // The piece that group 1 has yet to apply.
  std::optional<pb::OrphanRows> piece_;
};

}  // namespace roamtree::admin
