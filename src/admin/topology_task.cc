// `roamtree topology`: fixes parts of the topology (balance/topology.h), and frees the rest.
#include "admin/task.h"
#include "base/features.h"
#include "base/serialize.h"

namespace roamtree::admin {
namespace {

class TopologyTask final : public AdminTask {
 public:
  TopologyTask(const Context& context, pb::TopologySetting setting)
      : AdminTask(context), setting_(std::move(setting)) {}

  void receive(PeerId /*from*/, const pb::ControlMessage& message) override {
    is_logged_ |= message.verdict().kind() == pb::Verdict::DONE;
    if (message.verdict().kind() == pb::Verdict::REFUSED) {
      finish(Outcome::kBadInput, message.verdict().reason());
    }
  }

  void surveyed(const ClusterStatus& status) override {
    if (is_logged_ && serialize(status.topology.setting()) == serialize(setting_)) {
      return finish(Outcome::kDone, status.describe_topology());
    }
    const std::string& planner = status.groups.front().leader;
    if (planner.empty()) return;
    *message_to(planner).mutable_set_topology() = setting_;
    has_asked_ = true;
  }

  AdminResult give_up() const override {
    if (!context_.survey.found_cluster()) return AdminTask::give_up();
    return {has_asked_ ? Outcome::kUnknown : Outcome::kRefused,
            "Group 0 has not confirmed the setting; see `roamtree status`, and run this again."};
  }

 private:
  const pb::TopologySetting setting_;
  bool has_asked_ = false;
  bool is_logged_ = false;
};

}  // namespace

std::unique_ptr<AdminTask> topology_task(const AdminTask::Context& context,
                                         pb::TopologySetting setting) {
  return std::make_unique<TopologyTask>(context, std::move(setting));
}

}  // namespace roamtree::admin
