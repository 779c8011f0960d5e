#include "admin/task.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/headway.h"
#include "balance/layout.h"

namespace roamtree::admin {
namespace {

// A group that has no leader for longer than this has an outage (home/upkeep/outage_tracker.h).
constexpr Duration kLongestElection = 2s;
// An objection that the planner expects to pass counts as a refusal after this long.
constexpr Duration kLongestObjection = 6s;

class StatusTask final : public AdminTask {
 public:
  using AdminTask::AdminTask;

  void surveyed(const ClusterStatus& status) override {
    if (!status.outages.empty() || !awaits_election(status)) finish(Outcome::kDone, "");
  }

  AdminResult give_up() const override {
    return has_awaited_election() ? AdminResult{Outcome::kDone, ""} : AdminTask::give_up();
  }
};

class InitTask final : public AdminTask {
 public:
  InitTask(const Context& context, std::optional<int> replicas)
      : AdminTask(context), replicas_(replicas), heard_at_(context.clock.now()) {}

  // Asks one server at a time, since two that are asked at once must first settle which goes ahead.
  void ask() override {
    const std::vector<std::string>& servers = context_.settings.cluster;
    if (context_.survey.found_cluster() || servers.empty()) return;
    if (context_.survey.choice().is_disputed()) {
      return finish(Outcome::kRefused, context_.survey.obstacle());
    }
    const Instant now = context_.clock.now();
    if (now - heard_at_ > context_.settings.answer_timeout) {
      founder_ = (founder_ + 1) % servers.size();
      heard_at_ = now;
    }
    pb::InitRequest& request = *message_to(servers[founder_]).mutable_init_request();
    request.mutable_servers()->Assign(servers.begin(), servers.end());
    // An older server with TLS would close the link on this field.
    if (replicas_ > balance::kUsualReplicas) request.set_replicas(*replicas_);
  }

  void receive(PeerId /*from*/, const pb::ControlMessage& message) override {
    if (!message.has_verdict() || context_.survey.found_cluster()) return;
    const pb::Verdict& verdict = message.verdict();
    heard_at_ = context_.clock.now();
    if (verdict.kind() == pb::Verdict::REFUSED) finish(Outcome::kBadInput, verdict.reason());
    if (verdict.kind() == pb::Verdict::PENDING) created_ = true;
    obstacle_ = verdict.reason();
  }

  void surveyed(const ClusterStatus& status) override {
    if (replicas_.value_or(status.replicas) != status.replicas) {
      return finish(Outcome::kBadInput,
                    fmt::format("The cluster exists with {} replicas; to change that, run "
                                "`roamtree replicas {}`.",
                                status.replicas, *replicas_));
    }
    obstacle_ = status.notes.empty() ? "" : status.notes.front();
    // A founder that has yet to catch up counts as a lost disk, so one more loss could be the end.
    if (!status.all_groups_led() || (created_ && !status.under_replicated.empty())) return;
    finish(Outcome::kDone, fmt::format("{} cluster of {} servers and {} groups.",
                                       created_ ? "Created a" : "There is already a",
                                       status.servers.size(), status.groups.size()));
  }

  AdminResult give_up() const override {
    if (context_.survey.found_cluster()) {
      return {Outcome::kUnknown, "The cluster exists, but is not ready yet. " + obstacle_};
    }
    return obstacle_.empty() ? AdminTask::give_up() : AdminResult{Outcome::kRefused, obstacle_};
  }

  bool needs_cluster() const override { return false; }

 private:
  const std::optional<int> replicas_;
  size_t founder_ = 0;
  Instant heard_at_;
  bool created_ = false;
  std::string obstacle_;
};

class DrainTask final : public AdminTask {
 public:
  DrainTask(const Context& context, DrainRequest request, Admin::Progress progress)
      : AdminTask(context),
        machine_(std::move(request.machine)),
        addresses_(std::move(request.addresses)),
        progress_(std::move(progress)) {}

  void receive(PeerId /*from*/, const pb::ControlMessage& message) override {
    if (message.verdict().kind() == pb::Verdict::DONE) accepted_ = true;
    if (message.has_verdict()) heed_planner(message.verdict());
  }

  void surveyed(const ClusterStatus& status) override {
    if (addresses_.empty() && !find_servers_of_machine(status)) return;
    if (!accepted_) {
      const std::string& planner = status.groups.front().leader;
      if (planner.empty()) return;
      message_to(planner).mutable_drain_request()->set_address(joined_addresses());
      asked_ = true;
      return;
    }
    ptrdiff_t held = 0;
    for (const std::string& address : addresses_) {
      held += std::ranges::count_if(
          status.groups, [&](const ClusterStatus::Group& group) { return group.names(address); });
    }
    if (held == 0) return finish(Outcome::kDone, subject() + " drained, and safe to stop.");
    if (std::exchange(held_, held) == held) return;
    if (headway_.note_left(held)) progressed();
    if (progress_) {
      progress_(fmt::format("Replicas left on {}: {}",
                            machine_.empty() ? joined_addresses() : machine_, held));
    }
  }

  AdminResult give_up() const override {
    if (!context_.survey.found_cluster()) return AdminTask::give_up();
    if (!asked_) return {Outcome::kRefused, "Group 0 has no leader; see `roamtree status`."};
    if (!objection().empty()) return {Outcome::kUnknown, objection()};
    return {Outcome::kUnknown,
            subject() + " not empty yet. Run this again to wait for it, or see `roamtree status`."};
  }

 private:
  bool find_servers_of_machine(const ClusterStatus& status) {
    for (const ClusterStatus::Server& server : status.servers) {
      if (server.machine == machine_) addresses_.push_back(server.address);
    }
    if (!addresses_.empty()) return true;
    finish(Outcome::kBadInput,
           fmt::format("No server is on the machine '{}'; give one that `roamtree status` lists.",
                       machine_));
    return false;
  }

  std::string joined_addresses() const { return fmt::to_string(fmt::join(addresses_, ",")); }
  std::string subject() const {
    if (!machine_.empty()) return fmt::format("The machine {} is", machine_);
    return joined_addresses() + (addresses_.size() == 1 ? " is" : " are");
  }

  const std::string machine_;
  std::vector<std::string> addresses_;
  const Admin::Progress progress_;
  bool asked_ = false;
  bool accepted_ = false;
  ptrdiff_t held_ = 0;
  Headway headway_;
};

}  // namespace

AdminResult AdminTask::give_up() const {
  if (std::string obstacle = context_.survey.obstacle(); !obstacle.empty()) {
    return {Outcome::kRefused, std::move(obstacle)};
  }
  if (context_.survey.is_held_up()) {
    return {Outcome::kRefused,
            "This machine was too slow to ask every server in time; give a longer --timeout."};
  }
  if (std::string refusal = context_.transport.last_refusal(); !refusal.empty()) {
    return {Outcome::kRefused, std::move(refusal)};
  }
  return {Outcome::kRefused, fmt::format("No server answers at {}; check that one is running "
                                         "there, and whether it needs credentials.",
                                         fmt::join(context_.settings.cluster, ","))};
}

void AdminTask::finish(Outcome outcome, std::string message) {
  if (!result_) result_ = AdminResult{outcome, std::move(message)};
}

pb::ControlMessage& AdminTask::message_to(const std::string& address) const {
  return *context_.transport.to(context_.transport.introduce(address)).add_control();
}

void AdminTask::heed_planner(const pb::Verdict& verdict) {
  const Instant now = context_.clock.now();
  objection_ = verdict.reason();
  objection_since_ = objection_.empty() ? kNever : std::min(objection_since_, now);
  if (verdict.kind() == pb::Verdict::REFUSED || objection_since_ <= now - kLongestObjection) {
    finish(Outcome::kBadInput, objection_);
  }
}

bool AdminTask::awaits_election(const ClusterStatus& status) {
  if (!status.is_electing()) return false;
  const Instant now = context_.clock.now();
  election_due_ = std::min(election_due_, now + kLongestElection);
  return now < election_due_;
}

std::unique_ptr<AdminTask> init_task(const AdminTask::Context& context,
                                     std::optional<int> replicas) {
  return std::make_unique<InitTask>(context, replicas);
}

std::unique_ptr<AdminTask> status_task(const AdminTask::Context& context) {
  return std::make_unique<StatusTask>(context);
}

std::unique_ptr<AdminTask> drain_task(const AdminTask::Context& context, DrainRequest request,
                                      Admin::Progress progress) {
  return std::make_unique<DrainTask>(context, std::move(request), std::move(progress));
}

}  // namespace roamtree::admin
