// `roamtree reset-time`: makes the cluster go by its servers' wall clocks as they are now.
//
// Each server follows any jump of its clock that it was ignoring, and each group whose time is
// ahead of its members' clocks goes back to them (group/group_time.h). Following a wrong clock
// would expire rows early, so nothing is asked unless every server's clock agrees with the
// operator's own. Nor is it if a group's holds would end because it cannot shift them yet.
#include <fmt/format.h>

#include "admin/task.h"
#include "base/features.h"

namespace roamtree::admin {
namespace {

// How far a server's clock may be from the operator's. This is well above the age of a server's
// answer.
constexpr std::chrono::milliseconds kMostDisagreement = 10s;
// A home learns within a heartbeat that its members have followed their clocks, and only then can
// tell that its group is ahead.
constexpr Duration kSettlingTime = 1s;

class ResetTimeTask final : public AdminTask {
 public:
  using AdminTask::AdminTask;

  void surveyed(const ClusterStatus& status) override {
    if (std::string problem = check_clocks(status); !problem.empty()) {
      return finish(asked_ ? Outcome::kUnknown : Outcome::kBadInput, std::move(problem));
    }
    const Instant now = context_.clock.now();
    if (!asked_ || is_unfinished(status)) settled_at_ = now + kSettlingTime;
    if (now >= settled_at_) {
      return finish(Outcome::kDone, "Every group now goes by its servers' wall clocks.");
    }
    asked_ = true;
    for (const ClusterStatus::Server& server : status.servers) {
      if (server.up) message_to(server.address).mutable_reset_time();
    }
  }

  AdminResult give_up() const override {
    if (!asked_) return AdminTask::give_up();
    return {Outcome::kUnknown,
            "Not every group could be reset. See `roamtree status` for one that has no leader, and "
            "run this again."};
  }

 private:
  std::string check_clocks(const ClusterStatus& status) const {
    if (FeatureLevel{status.feature_level} < kResettableTime) {
      return "Some servers run an older roamtree, which cannot do this; finish the upgrade first.";
    }
    const WallTime own = context_.clock.wall();
    for (const ClusterStatus::Server& server : status.servers) {
      const std::chrono::milliseconds ahead = server.system_clock - own;
      if (!server.up || std::chrono::abs(ahead) <= kMostDisagreement) continue;
      return fmt::format(
          "The clock of {} is {} s {} this machine's; correct whichever is wrong, and run this "
          "again.",
          server.address, std::chrono::abs(ahead) / 1s, ahead > 0s ? "ahead of" : "behind");
    }
    return check_holds(status);
  }

  static std::string check_holds(const ClusterStatus& status) {
    if (FeatureLevel{status.feature_level} >= kShiftedHolds) return "";
    for (const ClusterStatus::Server& server : status.servers) {
      if (server.ignored_clock_jump <= 0s) continue;
      for (const ClusterStatus::Group& group : status.groups) {
        if (group.next_expiry_ms == 0 || !group.names(server.address)) continue;
        return fmt::format(
            "The clock of {} has jumped ahead, and to follow it now could end holds early; finish "
            "the upgrade first, or wait until those holds have ended.",
            server.address);
      }
    }
    return "";
  }

  static bool is_unfinished(const ClusterStatus& status) {
    bool remains = false;
    for (const ClusterStatus::Server& server : status.servers) {
      remains |= server.ignored_clock_jump != 0s;
    }
    for (const ClusterStatus::Group& group : status.groups) {
      remains |= group.time_ahead != 0s || (group.founded && group.leader.empty());
    }
    return remains;
  }

  bool asked_ = false;
  Instant settled_at_ = kNever;
};

}  // namespace

std::unique_ptr<AdminTask> reset_time_task(const AdminTask::Context& context) {
  return std::make_unique<ResetTimeTask>(context);
}

}  // namespace roamtree::admin
