#include "control/control_plane.h"

#include <ranges>

#include "admin/status.h"
#include "control/rescue.h"
#include "home/group_state_machine.h"
#include "net/lineage.h"

namespace roamtree::control {
namespace {

// If a leader's majority is far away, each lease ends shortly before the next heartbeat's answer
// renews it. Requests just wait for that, so a status does not show it.
constexpr Duration kLongestGapInLease = 2 * raft::Settings{}.heartbeat;

}  // namespace

ControlPlane::ControlPlane(const ControlSettings& settings, const Clock& clock, Random& random,
                           store::Disk& disk, net::Transport& transport, replica::Host& host,
                           routing::Directory& directory)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      host_(host),
      directory_(directory),
      identity_(disk, settings.address, std::bind_front(&replica::Host::log_identity, &host)),
      gossip_(settings_, clock, random, identity_, transport, directory, host),
      founding_(settings_, clock, random, transport, directory, identity_, gossip_),
      graceful_shutdown_(settings_, clock, transport, host),
      slow_server_detector_(settings_, clock, transport, host),
      replica_reconciler_(settings_, clock, host, transport, directory, identity_,
                          graceful_shutdown_, slow_server_detector_),
      successors_(clock, transport, directory),
      last_copies_(clock, random, disk.quarantine(), transport, host, directory),
      former_replicas_(successors_, last_copies_, host, transport, directory),
      replicas_in_the_way_(clock, successors_, last_copies_, host, transport, directory),
      planner_(settings_, clock, random, host, directory, gossip_),
      callers_(random, transport, directory),
      takeovers_(transport, host, directory, callers_),
      reporter_(settings_, clock, transport, host, directory, identity_, planner_, callers_) {}

void ControlPlane::receive(PeerId from, const pb::ControlMessage& message) {
  if (!fatal_error().ok()) return;
  switch (message.body_case()) {
    case pb::ControlMessage::kHello:
      return gossip_.receive(from, message.hello());
    case pb::ControlMessage::kDirectoryQuery:
      return gossip_.receive(from, message.directory_query());
    case pb::ControlMessage::kDirectoryAnswer:
      return gossip_.receive(from, message.directory_answer());
    case pb::ControlMessage::kRouteQuery:
      return receive(from, message.route_query());
    case pb::ControlMessage::kRouteAnswer:
      return callers_.announce(message.route_answer());
    case pb::ControlMessage::kRollCall:
      return founding_.receive(from, message.roll_call());
    case pb::ControlMessage::kRollAnswer:
      return founding_.receive(from, message.roll_answer());
    case pb::ControlMessage::kReport:
      return receive(from, message.report());
    case pb::ControlMessage::kPlannerAdvice:
      gossip_.catch_up(from, message.planner_advice().directory_version());
      return reporter_.receive(message.planner_advice());
    case pb::ControlMessage::kNotPlanner:
      return reporter_.receive(from, message.not_planner());
    case pb::ControlMessage::kLeaving:
      return graceful_shutdown_.receive(from, message.leaving());
    case pb::ControlMessage::kSpared:
      return graceful_shutdown_.receive(from, message.spared());
    case pb::ControlMessage::kSlowness:
      return slow_server_detector_.receive(from, message.slowness());
    case pb::ControlMessage::kTopologyNotice:
      return takeovers_.receive(message.topology_notice());
    case pb::ControlMessage::kInitRequest:
      *answer(from).mutable_verdict() = founding_.request(message.init_request());
      return;
    case pb::ControlMessage::kDrainRequest:
      *answer(from).mutable_verdict() = planner_.drain(message.drain_request().address());
      return;
    case pb::ControlMessage::kReplicasRequest:
      *answer(from).mutable_verdict() =
          planner_.set_replicas(static_cast<int>(message.replicas_request().replicas()));
      return;
    case pb::ControlMessage::kSetTopology:
      *answer(from).mutable_verdict() = planner_.fix_topology(message.set_topology());
      return;
    case pb::ControlMessage::kRescue:
      *answer(from).mutable_rescue_answer() =
          take_rescue_step(message.rescue(), host_, transport_.median_wall_clock());
      return;
    case pb::ControlMessage::kRescueAnswer:
      return last_copies_.receive(message.rescue_answer());
    case pb::ControlMessage::kRescueNotice:
      for (const uint64_t id : message.rescue_notice().rescues()) {
        net::add_rescue(id, transport_.lineage());
      }
      return;
    case pb::ControlMessage::kOwnershipQuery:
      *answer(from).mutable_rescue_answer() = tell_ownership(message.ownership_query(), host_);
      return;
    case pb::ControlMessage::kStatusQuery:
      *answer(from).mutable_server_status() = status(message.status_query());
      return;
    case pb::ControlMessage::kServerStatus:
      return successors_.receive(from, message.server_status());
    case pb::ControlMessage::kAuditQuery:
      *answer(from).mutable_audit_answer() = replica_reconciler_.audit(message.audit_query());
      return;
    default:
      return;
  }
}

// A report comes straight from its server, or indirectly through a member of group 0 (see
// control/reporter.h). The answer goes back the way that the report came.
void ControlPlane::receive(PeerId from, const pb::Report& report) {
  const PeerId reporter = server_id(report.server().address());
  if (reporter == from) {
    if (report.indirect() && !planner_.is_planner()) return reporter_.pass_on(report);
    answer(from) = planner_.hear(report);
  } else if (report.indirect()) {
    pb::ControlMessage heard = planner_.hear(report);
    if (!heard.has_planner_advice()) return;
    heard.mutable_planner_advice()->set_reporter(raw(reporter));
    answer(from) = std::move(heard);
  }
}

// Any replica answers, since a route is only a hint. A place gets its newest route here.
void ControlPlane::receive(PeerId from, const pb::RouteQuery& query) {
  pb::RouteAnswer known;
  for (const auto& place : query.places() | std::views::take(routing::kMaxPlacesPerRouteQuery)) {
    pb::Route newest;
    for (const replica::Replica* replica : host_.replicas()) {
      if (replica->group() == kTopGroup) continue;
      const group::OwnedBranch* owned =
          home::group_of(*replica).owned_branches().find(Position{place.key(), place.before()});
      if (owned == nullptr || owned->epoch <= newest.epoch()) continue;
      newest = routing::make_route(owned->branch.range, {replica->group(), owned->epoch});
    }
    if (newest.epoch() != 0) *known.add_routes() = std::move(newest);
  }
  if (!known.routes().empty()) *answer(from).mutable_route_answer() = std::move(known);
}

Instant ControlPlane::turn() {
  const Instant now = clock_.now();
  if (now >= tick_at_) {
    const Instant due = std::exchange(tick_at_, now + settings_.tick);
    if (fatal_error().ok()) tick(due);
    // This comes last, so that the others do not find a save under way at every tick.
    identity_.tick();
  }
  last_turn_ = now;
  return std::min({tick_at_, graceful_shutdown_.turn(), takeovers_.turn(now)});
}

void ControlPlane::tick(Instant due) {
  gossip_.tick(reporter_.directory_is_current());
  founding_.tick();
  last_copies_.tick();
  if (!directory_.known()) return;
  slow_server_detector_.tick(due, last_turn_, transport_.meter().signal().busy);
  planner_.tick();
  // The detector takes a while to see that a disk has recovered.
  reporter_.tick(
      slow_server_detector_.is_stuck() && host_.wait_for_disk(clock_.now()) > settings_.tick,
      slow_server_detector_.stolen());
  const bool directory_is_current = reporter_.directory_is_current() && !identity_.is_saving();
  replica_reconciler_.tick(directory_is_current);
  successors_.tick();
  if (directory_is_current) former_replicas_.tick();
  if (directory_is_current) replicas_in_the_way_.tick();
}

pb::ServerStatus ControlPlane::status(const pb::StatusQuery& query) const {
  pb::ServerStatus status;
  *status.mutable_server() = settings_.self();
  status.set_replica_capacity(settings_.replica_capacity);
  status.set_directory_version(directory_.get().version());
  *status.mutable_lineage() = transport_.lineage();
  status.set_lineage_is_saved(gossip_.lineage_is_saved());
  for (replica::Replica* replica : host_.replicas()) {
    pb::ReplicaReport& report = *status.add_replicas() = describe(*replica);
    report.set_serving(replica->can_serve(clock_.now() - kLongestGapInLease) ||
                       replica->is_followed());
    report.set_stuck(slow_server_detector_.is_stuck());
    if (query.with_terms() && replica->leads())
      *report.mutable_terms() = to_proto(replica->terms());
    if (report.group() > directory_.get().last_group() &&
        host_.was_logged_as_member(replica->group())) {
      status.add_hidden_groups(report.group());
    }
  }
  for (const PeerId server : directory_.servers()) {
    if (transport_.silence_of(server) < admin::kLatelyHeard) status.add_heard(raw(server));
  }
  if (describer_) describer_(query, status);
  return status;
}

}  // namespace roamtree::control
