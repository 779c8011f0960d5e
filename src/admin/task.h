// The operator's tasks, as an Admin runs them: each watches survey after survey of the cluster, and
// repeats its own requests, until it has a result or has made no progress for too long.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/admin.h"
#include "admin/survey.h"
#include "net/transport.h"

namespace roamtree::client {
class Engine;
}

namespace roamtree::admin {

class AdminTask {
 public:
  struct Context {
    const AdminSettings& settings;
    const Clock& clock;
    Random& random;
    net::Transport& transport;
    const Survey& survey;
  };

  explicit AdminTask(const Context& context)
      : context_(context), progressed_at_(context.clock.now()) {}
  virtual ~AdminTask() = default;

  // Repeats the task's requests. Called once in each retry period.
  virtual void ask() {}
  virtual void receive(PeerId /*from*/, const pb::ControlMessage& /*message*/) {}
  // Called with the result of each round of the survey.
  virtual void surveyed(const ClusterStatus& status) = 0;
  // What to tell the operator if time is up, or if there is no cluster.
  virtual AdminResult give_up() const;
  virtual bool needs_cluster() const { return true; }

  const std::optional<AdminResult>& result() const { return result_; }
  Instant deadline() const { return progressed_at_ + context_.settings.timeout; }

 protected:
  // Puts off the deadline. Work that can be undone and repeated without end must not lead here each
  // time; see admin/headway.h.
  void progressed() { progressed_at_ = context_.clock.now(); }
  // Sets the task's result. Later calls are ignored.
  void finish(Outcome outcome, std::string message);
  pb::ControlMessage& message_to(const std::string& address) const;
  // Whether to wait for another survey, since this one may have fallen within a change of leader.
  // That is so for a short time only, and not if some group is known to stay without a leader.
  bool awaits_election(const ClusterStatus& status);
  bool has_awaited_election() const { return election_due_ != kNever; }
  // Finishes the task if the planner refuses its request, or goes on objecting to it.
  void heed_planner(const pb::Verdict& verdict);
  // Why the planner has not accepted the request yet, or "".
  const std::string& objection() const { return objection_; }

  const Context context_;

 private:
  Instant progressed_at_;
  std::string objection_;
  Instant objection_since_ = kNever;
  Instant election_due_ = kNever;
  std::optional<AdminResult> result_;
};

std::unique_ptr<AdminTask> init_task(const AdminTask::Context& context,
                                     std::optional<int> replicas);
std::unique_ptr<AdminTask> status_task(const AdminTask::Context& context);
std::unique_ptr<AdminTask> drain_task(const AdminTask::Context& context, DrainRequest request,
                                      Admin::Progress progress);
std::unique_ptr<AdminTask> rescue_task(const AdminTask::Context& context, RescueRequest request);
std::unique_ptr<AdminTask> reset_time_task(const AdminTask::Context& context);
std::unique_ptr<AdminTask> topology_task(const AdminTask::Context& context,
                                         pb::TopologySetting setting);
std::unique_ptr<AdminTask> replicas_task(const AdminTask::Context& context, int replicas,
                                         Admin::Progress progress);
// `engine` must take no turn once the task is gone.
std::unique_ptr<AdminTask> verify_task(const AdminTask::Context& context, client::Engine& engine,
                                       Admin::Progress progress);

}  // namespace roamtree::admin
