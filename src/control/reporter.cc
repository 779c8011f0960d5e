#include "control/reporter.h"

#include <algorithm>

#include "balance/key_sample.h"
#include "base/probes.h"
#include "home/group_state_machine.h"

namespace roamtree::control {
namespace {

// After this many reports without an answer, another member of group 0 is tried.
constexpr int kMostUnanswered = 2;

}  // namespace

pb::ReplicaReport describe(replica::Replica& replica) {
  const replica::Status status = replica.status();
  const group::Group& group = home::group_of(replica);
  pb::ReplicaReport report;
  report.set_group(raw(replica.group()));
  report.set_term(raw(status.term));
  report.set_serving(replica.can_serve());
  report.set_feature_level(raw(group.level()));
  report.set_pages(group.pages());
  report.set_rows(group.rows());
  report.set_branches(group.branch_count());
  // The group is kept for as long as a reader may come back for its last changes.
  report.set_closed(group.is_closed() && !group.stream().has_subscriptions());
  report.set_next_expiry_ms(group.earliest_expiry_ms());
  if (const home::Home* home = home::GroupStateMachine::of(replica).home();
      home && report.serving()) {
    const int64_t wall_lead_ms = home->wall_lead_ms();
    report.set_time_ahead_ms(std::max<int64_t>(-wall_lead_ms, 0));
    report.set_time_behind_ms(std::max<int64_t>(wall_lead_ms, 0));
    report.set_time_ms(home->time_ms());
    report.set_retention_ms(group.retention_ms());
    report.set_last_instant_ms(home->backup_time_ms());
    report.set_standby_instant_ms(group::standby_time_ms(group.marks().record()));
  }
  for (const PeerId voter : status.membership.voters) report.add_voters(raw(voter));
  for (const PeerId member : status.membership.demoted) report.add_demoted(raw(member));
  for (const PeerId voter : replica.voters_short_of_room()) report.add_short_of_room(raw(voter));
  report.set_copy_bytes(replica.disk_bytes() + replica.nodes().dirty_bytes());
  report.set_settled(status.settled && status.membership.learners.empty());
  for (const raft::MemberStatus& member : status.members) {
    if (member.up_to_date) report.add_in_step(raw(member.id));
    pb::MemberProgress& progress = *report.add_progress();
    progress.set_server(raw(member.id));
    progress.set_caught_up(member.live && member.match >= status.committed);
    progress.set_match(raw(member.match));
    progress.set_stored_chunks(replica.snapshot_chunks_stored_by(member.id));
  }
  report.set_recovering(status.role == raft::Role::kRecovering);
  for (const PeerId member : status.waiting_for) report.add_waiting_for(raw(member));
  report.set_refilling(!status.established);
  report.set_store_is_unread(!replica.has_read_store());
  report.set_superseded(status.superseded);
  report.set_may_lack_commits(status.may_lack_commits);
  if (!report.serving()) report.set_leaderless_ms(status.leaderless_for / 1ms);
  report.set_halted(replica.is_halted());
  report.set_last_term(raw(status.last.term));
  report.set_last_index(raw(status.last.index));
  if (group.rescue().era() != 0 || group.is_frozen()) *report.mutable_rescue() = group.rescue();
  return report;
}

void add_landmarks(const replica::Host& host, pb::Activity& activity) {
  constexpr uint64_t kLandmarksPerGroup = 8;
  for (const replica::Replica* replica : host.replicas()) {
    if (!replica->leads() || replica->group() == kTopGroup) continue;
    const group::Group& group = home::group_of(*replica);
    const uint64_t enough_pages = group.pages() / kLandmarksPerGroup;
    uint64_t pages = 0;
    for (const auto& [low, owned] : group.owned_branches().all()) {
      pages += owned.branch.summary.pages;
      if (pages <= enough_pages) continue;
      pb::Landmark& landmark = *activity.add_landmarks();
      landmark.set_key(low.substr(0, balance::KeySample::kMostKeyBytes));
      landmark.set_pages(std::exchange(pages, 0));
    }
  }
}

Reporter::Reporter(const ControlSettings& settings, const Clock& clock, net::Transport& transport,
                   replica::Host& host, routing::Directory& directory, const Identity& identity,
                   PlannerRunner& local_planner, Callers& callers)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      host_(host),
      directory_(directory),
      identity_(identity),
      local_planner_(local_planner),
      callers_(callers) {}

void Reporter::tick(bool is_stuck, float stolen) {
  const Instant now = clock_.now();
  if (now >= planner_advice_ends_) planner_advice_.Clear();
  if (now < report_at_) return;
  report_at_ = now + period();
  pb::Report report = compose(is_stuck);
  report.set_stolen(stolen);
  if (local_planner_.is_planner()) return receive(local_planner_.hear(report).planner_advice());
  send(std::move(report));
}

void Reporter::receive(const pb::PlannerAdvice& planner_advice) {
  const PeerId reporter{planner_advice.reporter()};
  if (reporter == kNobody) {
    unanswered_ = 0;
    without_planner_advice_ = 0;
  } else if (reporter != transport_.self()) {
    RT_REACHED("planner: advice went back by a member of group 0");
    *transport_.to(reporter).add_control()->mutable_planner_advice() = planner_advice;
    return;
  }
  planner_advice_ = planner_advice;
  callers_.transfer(planner_advice.client_transfers());
  silences_ = planner_advice.silences();
  const Instant described_at = clock_.now() - 1ms * planner_advice.stalls().age_ms();
  if (planner_advice.has_stalls() && (!stalls_ || described_at >= stalls_described_at_)) {
    stalls_ = planner_advice.stalls();
    stalls_described_at_ = described_at;
  } else {
    // The planner knows less than this server, whose reports must go on telling it.
    planner_advice_.clear_stalls();
  }
  planner_advice_ends_ = clock_.now() + period() * settings_.placement.missed_reports;
}

void Reporter::pass_on(const pb::Report& report) {
  const replica::Replica* top = host_.find(kTopGroup);
  if (top == nullptr || top->leads() || top->leader() == kNobody) return;
  *transport_.to(top->leader()).add_control()->mutable_report() = report;
}

void Reporter::receive(PeerId from, const pb::NotPlanner& refusal) {
  unanswered_ = 0;
  directory_.pass_over(kTopGroup, from);
  if (PeerId{refusal.leader()} != kNobody) {
    directory_.note_leader(kTopGroup, PeerId{refusal.leader()}, refusal.term());
  }
}

bool Reporter::directory_is_current() const {
  return planner_advice_.directory_version() != 0 &&
         planner_advice_.directory_version() <= directory_.get().version();
}

pb::Report Reporter::compose(bool is_stuck) const {
  pb::Report report;
  *report.mutable_server() = settings_.self();
  report.mutable_server()->set_draining(identity_.is_draining());
  report.set_directory_version(directory_.get().version());
  report.set_replica_capacity(settings_.replica_capacity);
  report.set_stuck(is_stuck);
  report.set_free_bytes(host_.disk_room().spare_bytes());
  *report.mutable_silences() = silences_;
  const Duration age = clock_.now() - stalls_described_at_;
  if (stalls_ && !planner_advice_.has_stalls() && age < settings_.placement.probation) {
    *report.mutable_stalls() = *stalls_;
    report.mutable_stalls()->set_age_ms(age / 1ms);
  }
  transport_.meter().signal().state_with_rates(*report.mutable_signal());
  *report.mutable_callers() = callers_.count(clock_.now());
  if (load_meter_ != nullptr) *report.mutable_load() = load_meter_->describe();
  for (replica::Replica* replica : host_.replicas()) {
    if (replica->can_serve()) *report.add_groups() = describe(*replica);
  }
  return report;
}

void Reporter::send(pb::Report report) {
  if (unanswered_ >= kMostUnanswered) {
    directory_.pass_over(kTopGroup, directory_.leader_of(kTopGroup));
    unanswered_ = 0;
  }
  if (const replica::Replica* top = host_.find(kTopGroup); top && top->leader() != kNobody) {
    directory_.note_leader(kTopGroup, top->leader(), raw(top->term()));
  }
  const PeerId planner = directory_.leader_of(kTopGroup);
  if (without_planner_advice_++ >= kMostUnanswered) send_indirectly(report, planner);
  if (planner == kNobody) return;
  unanswered_++;
  *transport_.to(planner).add_control()->mutable_report() = std::move(report);
}

void Reporter::send_indirectly(pb::Report report, PeerId planner) {
  std::vector<PeerId> others = directory_.members_of(kTopGroup);
  std::erase_if(others,
                [&](PeerId member) { return member == planner || member == transport_.self(); });
  if (others.empty()) return;
  std::ranges::sort(others);
  report.set_indirect(true);
  const PeerId via = others[without_planner_advice_ % others.size()];
  *transport_.to(via).add_control()->mutable_report() = std::move(report);
}

}  // namespace roamtree::control
