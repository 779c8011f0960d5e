// `roamtree replicas`: sets how many replicas each group has, and waits until all have that many.
#include <fmt/format.h>

#include <algorithm>

#include "admin/headway.h"
#include "admin/task.h"
#include "base/features.h"

namespace roamtree::admin {
namespace {

class ReplicasTask final : public AdminTask {
 public:
  ReplicasTask(const Context& context, int replicas, Admin::Progress progress)
      : AdminTask(context), replicas_(replicas), progress_(std::move(progress)) {}

  void receive(PeerId /*from*/, const pb::ControlMessage& message) override {
    is_logged_ |= message.verdict().kind() == pb::Verdict::DONE;
    logged_in_ = std::max(logged_in_, message.verdict().directory_version());
    if (message.has_verdict()) heed_planner(message.verdict());
  }

  void surveyed(const ClusterStatus& status) override {
    if (status.replicas == replicas_ && has_asked_) {
      logged_in_ = std::max(logged_in_, status.directory_version);
    } else if (logged_in_ != 0 && status.directory_version > logged_in_ && is_logged_) {
      return finish(
          Outcome::kNo,
          fmt::format("Another command has since set {} replicas, so the change to {} has ended.",
                      status.replicas, replicas_));
    }
    if (status.replicas == replicas_ && is_logged_) return watch_groups(status);
    const std::string& planner = status.groups.front().leader;
    if (planner.empty() || is_logged_) return;
    message_to(planner).mutable_replicas_request()->set_replicas(replicas_);
    has_asked_ = true;
  }

  AdminResult give_up() const override {
    if (!context_.survey.found_cluster()) return AdminTask::give_up();
    if (!has_asked_ && groups_left_ == 0) {
      return {Outcome::kRefused, "Group 0 has no leader; see `roamtree status`."};
    }
    if (!objection().empty()) return {Outcome::kUnknown, objection()};
    return {Outcome::kUnknown,
            fmt::format("Not every group has {} healthy replicas yet. Run this again to wait for "
                        "that, or see `roamtree status`.",
                        replicas_)};
  }

 private:
  void watch_groups(const ClusterStatus& status) {
    const auto left = std::ranges::count_if(status.groups, [&](const ClusterStatus::Group& group) {
      return std::ssize(group.members) != replicas_ || !group.leaving.empty() ||
             std::cmp_less(group.healthy_replicas, replicas_);
    });
    if (left == 0) {
      return finish(Outcome::kDone, fmt::format("Every group has {} replicas.", replicas_));
    }
    if (std::exchange(groups_left_, left) == left) return;
    if (headway_.note_left(left)) progressed();
    if (progress_) progress_(fmt::format("Groups left to change: {}", left));
  }

  const int replicas_;
  const Admin::Progress progress_;
  bool has_asked_ = false;
  bool is_logged_ = false;
  // The latest version of the directory that is known to have the wanted number, or zero.
  uint64_t logged_in_ = 0;
  ptrdiff_t groups_left_ = 0;
  Headway headway_;
};

}  // namespace

std::unique_ptr<AdminTask> replicas_task(const AdminTask::Context& context, int replicas,
                                         Admin::Progress progress) {
  return std::make_unique<ReplicasTask>(context, replicas, std::move(progress));
}

}  // namespace roamtree::admin
