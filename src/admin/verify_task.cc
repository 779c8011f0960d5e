// `roamtree verify`. The homes check the tree (admin/tree_check.h). Then each group logs an audit,
// at which every replica takes a digest of its state: at one index of one log, they must agree.
// Then every replica reads its store (admin/store_check.h). The command succeeds only if each group
// had all its replicas sound (base/soundness.h), so that an operator may rely on it.
// Meanwhile the groups say which keys they hold, since a walk sees only one owner of each.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "admin/ownership_check.h"
#include "admin/store_check.h"
#include "admin/task.h"
#include "admin/tree_check.h"
#include "base/bound.h"
#include "base/keys.h"
#include "client/engine.h"

namespace roamtree::admin {
namespace {

// Few audits run at once, because each reads a whole group on all its servers.
const Bound kAuditsAtOnce{"audits at once", 4, /*least=*/1};
// Of the usual timeout, a replica that is down is awaited for 5 s, and one being copied for 15 s.
constexpr int kWaitsForAServerInTimeout = 6;
constexpr int kWaitsForACopyInTimeout = 2;

class VerifyTask final : public AdminTask {
 public:
  VerifyTask(const Context& context, client::Engine& engine, Admin::Progress progress)
      : AdminTask(context),
        progress_(std::move(progress)),
        tree_(engine, [this] { note_tree_progress(); }) {}

  void surveyed(const ClusterStatus& status) override;
  void ask() override;
  void receive(PeerId from, const pb::ControlMessage& message) override;
  AdminResult give_up() const override;

 private:
  struct Audit {
    uint64_t nonce = 0;
    Duration timeout{};
    Instant begin_again_at{};
    std::map<PeerId, pb::AuditAnswer> answers;
  };

  bool should_ignore(const ClusterStatus& status);
  void note_tree_progress();
  void begin_audits();
  void finish_if_done();
  void ask_replicas(GroupId group, Audit& audit);
  // Returns whether all replicas have answered for the same entry. Ends the task if they disagree.
  bool compare(GroupId group, const Audit& audit);
  std::string findings() const;
  void report(const std::string& line);

  const Admin::Progress progress_;
  TreeCheck tree_;
  // Each group's members that are up and have a whole copy, as of the last survey.
  std::map<GroupId, std::vector<std::string>> replicas_;
  size_t servers_down_ = 0;
  size_t incomplete_replicas_ = 0;
  std::map<GroupId, Audit> audits_;
  std::set<GroupId> audited_;
  // A group is audited again whenever a member has missed a survey, which may never stop happening.
  // So only its first audit is progress.
  std::set<GroupId> ever_audited_;
  // The groups that lack a sound replica as of the last survey, and those that did at their audits.
  std::set<GroupId> lacking_;
  std::set<GroupId> partly_audited_;
  // Since when every survey has found a replica down or being copied.
  Instant left_out_since_ = kNever;
  // Since when every survey has missed a server that answers other questions.
  Instant crowded_out_since_ = kNever;
  // The last survey was ignored, so the command cannot succeed before the next.
  bool awaits_survey_ = false;
  StoreCheck stores_{context_};
  OwnershipCheck ownership_{context_};
};

// A server that is short of time drops some questions, so this command's audits can crowd out its
// survey. If that server counted as down, its groups would be audited again, with the same effect.
bool VerifyTask::should_ignore(const ClusterStatus& status) {
  const auto is_busy = [&](const ClusterStatus::Server& server) {
    const PeerId id = server_id(server.address);
    return !server.up && !context_.transport.is_down(id) &&
           context_.transport.silence_of(id) < context_.settings.answer_timeout;
  };
  if (!tree_.is_done() || std::ranges::none_of(status.servers, is_busy)) {
    crowded_out_since_ = kNever;
    return false;
  }
  const Instant now = context_.clock.now();
  crowded_out_since_ = std::min(crowded_out_since_, now);
  return now < crowded_out_since_ + context_.settings.timeout / kWaitsForAServerInTimeout;
}

void VerifyTask::surveyed(const ClusterStatus& status) {
  awaits_survey_ = should_ignore(status);
  if (awaits_survey_) return;
  if (replicas_.empty()) tree_.begin();
  std::set<std::string> down;
  for (const ClusterStatus::Server& server : status.servers) {
    if (!server.up) down.insert(server.address);
  }
  std::set<std::string> missed;
  incomplete_replicas_ = 0;
  lacking_ = {status.under_replicated.begin(), status.under_replicated.end()};
  for (const ClusterStatus::Group& group : status.groups) {
    if (!group.founded && group.id > kFirstGroup) continue;
    std::vector<std::string>& up = replicas_[group.id];
    up.clear();
    for (const std::string& member : group.members) {
      if (down.contains(member)) {
        missed.insert(member);
      } else if (std::ranges::count(group.incomplete, member) != 0) {
        // A copy may take hours, and until it ends there is nothing to compare.
        incomplete_replicas_++;
      } else {
        up.push_back(member);
      }
    }
    // Where a group's replicas are placed says nothing of their soundness.
    if (std::cmp_greater_equal(group.healthy_replicas, status.replicas)) lacking_.erase(group.id);
    if (up.size() < group.members.size()) lacking_.insert(group.id);
    if (up.size() < group.members.size() && audited_.contains(group.id)) {
      partly_audited_.insert(group.id);
    }
    const bool has_healed = !lacking_.contains(group.id) && partly_audited_.erase(group.id) != 0;
    if (stores_.forget_unless_among(group.id, up) || has_healed) audited_.erase(group.id);
  }
  servers_down_ = missed.size();
  const bool leaves_out = servers_down_ != 0 || incomplete_replicas_ != 0;
  left_out_since_ = leaves_out ? std::min(left_out_since_, context_.clock.now()) : kNever;
  ownership_.surveyed(status);
  const auto is_retired = [&](const auto& entry) { return !status.lists(entry.first); };
  for (const auto& entry : replicas_ | std::views::filter(is_retired)) {
    stores_.forget_unless_among(entry.first, {});
    partly_audited_.erase(entry.first);
  }
  std::erase_if(replicas_, is_retired);
  std::erase_if(audits_, is_retired);
  if (tree_.is_done()) return begin_audits();
  finish_if_done();
}

void VerifyTask::note_tree_progress() {
  if (const auto& failure = tree_.failure()) return finish(failure->outcome, failure->message);
  report(fmt::format("Checked {} keys in {} leaves", tree_.totals().rows, tree_.totals().leaves));
  if (tree_.is_done()) begin_audits();
}

void VerifyTask::begin_audits() {
  for (const auto& [group, replicas] : replicas_) {
    if (kAuditsAtOnce.is_reached_by(audits_.size())) return;
    if (audited_.contains(group) || audits_.contains(group)) continue;
    audits_[group].timeout = context_.settings.answer_timeout;
    ask_replicas(group, audits_[group]);
  }
  finish_if_done();
}

void VerifyTask::finish_if_done() {
  if (!ownership_.is_done()) return;
  if (const std::string disputes = ownership_.disputes(); !disputes.empty()) {
    if (ownership_.has_met_a_rescue()) {
      return finish(
          Outcome::kRefused,
          fmt::format("A rescue has yet to give each key one owner:\n{}"
                      "Wait for `roamtree rescue` to end, or run it again if it was cut short.",
                      disputes));
    }
    return finish(Outcome::kNo, fmt::format("The groups disagree about who holds which keys:\n{}"
                                            "Run `roamtree rescue` to give each key one owner.",
                                            disputes));
  }
  if (!tree_.is_done() || !audits_.empty() || !stores_.is_done() || awaits_survey_) return;
  if (partly_audited_.empty()) return finish(Outcome::kDone, findings());
  // A server may miss one survey, and a copy may end in a moment. But either may take hours.
  const int waits = servers_down_ != 0 ? kWaitsForAServerInTimeout : kWaitsForACopyInTimeout;
  if (left_out_since_ <= context_.clock.now() - context_.settings.timeout / waits) {
    finish(Outcome::kRefused, findings());
  }
}

std::string VerifyTask::findings() const {
  const auto [rows, leaves, leaf_bytes] = tree_.totals();
  std::string message = fmt::format(
      "The tree is sound: {} keys in {} leaves of {} bytes on average. "
      "The replicas of all {} groups agree.",
      rows, leaves, leaf_bytes / std::max<uint64_t>(leaves, 1), audited_.size());
  if (servers_down_ != 0) {
    message += fmt::format(" Servers that are down, and were left out: {}.", servers_down_);
  }
  if (incomplete_replicas_ != 0) {
    message += fmt::format(" Replicas that are still being copied, and were left out: {}.",
                           incomplete_replicas_);
  }
  if (awaits_survey_) message += " But a server has not told its status; run this again.";
  if (!partly_audited_.empty()) {
    message += fmt::format(" But {} of the groups lack a sound replica; see `roamtree status`.",
                           partly_audited_.size());
  }
  return message;
}

void VerifyTask::ask() {
  for (auto& [group, audit] : audits_) ask_replicas(group, audit);
  stores_.ask();
}

void VerifyTask::ask_replicas(GroupId group, Audit& audit) {
  // The entry may have been lost with a leader, or skipped by a replica that took a snapshot.
  if (context_.clock.now() >= audit.begin_again_at) {
    audit.nonce = context_.random.nonzero();
    audit.timeout *= 2;
    audit.begin_again_at = context_.clock.now() + audit.timeout;
    audit.answers.clear();
  }
  for (const std::string& address : replicas_[group]) {
    pb::AuditQuery& query = *message_to(address).mutable_audit_query();
    query.set_group(raw(group));
    query.set_nonce(audit.nonce);
  }
}

void VerifyTask::receive(PeerId from, const pb::ControlMessage& message) {
  if (message.has_rescue_answer()) {
    tree_.add_branches(from, message.rescue_answer());
    ownership_.receive(message.rescue_answer());
    return finish_if_done();
  }
  if (!message.has_audit_answer()) return;
  const pb::AuditAnswer& answer = message.audit_answer();
  if (answer.has_is_sound()) {
    if (stores_.receive(from, answer)) report("Reading the replicas from their disks");
    return finish_if_done();
  }
  const GroupId group{answer.group()};
  const auto audit = audits_.find(group);
  if (audit == audits_.end() || answer.nonce() != audit->second.nonce) return;
  audit->second.answers[from] = answer;
  if (!compare(group, audit->second)) return;
  for (const std::string& address : replicas_[group]) {
    if (audit->second.answers[server_id(address)].reads_on_request()) stores_.add(group, address);
  }
  if (lacking_.contains(group)) partly_audited_.insert(group);
  audits_.erase(audit);
  audited_.insert(group);
  if (ever_audited_.insert(group).second) {
    report(
        fmt::format("Compared the replicas of {} of {} groups", audited_.size(), replicas_.size()));
  }
  begin_audits();
}

bool VerifyTask::compare(GroupId group, const Audit& audit) {
  const auto& [first_server, first] = *audit.answers.begin();
  for (const std::string& address : replicas_[group]) {
    const auto answer = audit.answers.find(server_id(address));
    if (answer == audit.answers.end() || answer->second.index() != first.index()) return false;
    if (!answer->second.problem().empty()) {
      finish(Outcome::kNo, fmt::format("Group {} is broken on {}: {}", raw(group), address,
                                       answer->second.problem()));
    } else if (answer->second.digest() != first.digest()) {
      finish(Outcome::kNo,
             fmt::format("The replicas of group {} on {} and {} differ at entry {}.", raw(group),
                         context_.transport.address_of(first_server), address, first.index()));
    }
  }
  return true;
}

void VerifyTask::report(const std::string& line) {
  progressed();
  if (progress_) progress_(line);
}

AdminResult VerifyTask::give_up() const {
  if (replicas_.empty()) return AdminTask::give_up();
  if (!tree_.is_done()) {
    return {Outcome::kRefused, "Part of the tree has no home that answers; see `roamtree status`."};
  }
  if (audits_.empty() && !stores_.is_done()) {
    return {Outcome::kRefused,
            fmt::format("The tree is sound, but {} is not known to be; see `roamtree status`.",
                        stores_.describe_awaited())};
  }
  if (audits_.empty()) {
    return {Outcome::kRefused, ownership_.is_done() ? findings() : kOwnershipUnknown};
  }
  return {Outcome::kRefused,
          fmt::format("The tree is sound, but the replicas of group {} could not be compared; see "
                      "`roamtree status`.",
                      raw(audits_.begin()->first))};
}

}  // namespace

std::unique_ptr<AdminTask> verify_task(const AdminTask::Context& context, client::Engine& engine,
                                       Admin::Progress progress) {
  return std::make_unique<VerifyTask>(context, engine, std::move(progress));
}

}  // namespace roamtree::admin
