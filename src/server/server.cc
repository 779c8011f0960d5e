#include "server/server.h"

#include <algorithm>
#include <functional>

#include "base/probes.h"
#include "home/maintenance.h"
#include "walk/continuation.h"

namespace roamtree::server {
namespace {

// Operations between two looks at the clock.
constexpr size_t kBatch = 32;

// Some of the branches stand for all, so that the answer is small however many there are.
void mark_land(const replica::Host& host, pb::Activity& activity) {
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

}  // namespace

Server::Server(const ServerSettings& settings, Network& network, const Clock& clock, Random& random,
               store::Disk& disk)
    : settings_(settings),
      clock_(clock, settings.clock_jump_wait),
      random_(random),
      transport_(network, clock_, server_id(settings.control_plane.address),
                 settings.control_plane.address, settings.mail),
      directory_(transport_),
      replicas_(settings_.replica, clock, random, disk, transport_, home::GroupStateMachine::make),
      control_plane_(settings_.control_plane, clock_, random, disk, transport_, replicas_,
                     directory_),
      salvage_(home::config_for(settings_.home), disk.quarantine(), transport_, replicas_,
               directory_),
      homes_(settings_.home, settings_.walker, clock_, random, transport_, directory_, replicas_,
             control_plane_.planner_advice()) {
  control_plane_.set_describer(std::bind_front(&Server::describe_self, this));
}

void Server::receive(LinkId from, std::string_view bytes) {
  if (fatal_error()) return;
  pb::Packet* packet = transport_.open(from, bytes);
  if (packet == nullptr) return;
  const PeerId sender{packet->sender()};
  directory_.heard_from(sender);
  if (!packet->control().empty()) receive_control(from, *packet);
  // The rest is for members of a cluster, from those who know which.
  if (packet->cluster() == 0 || packet->cluster() != transport_.cluster()) return;
  if (std::ranges::any_of(packet->control(), &pb::ControlMessage::has_reset_time)) reset_time();
  for (const pb::ControlMessage& message : packet->control()) {
    if (message.has_salvage_request()) salvage_.receive(sender, message.salvage_request());
  }
  for (pb::ReplicaMessage& message : *packet->mutable_replication()) {
    replicas_.receive(sender, message);
  }
  for (pb::MoveMessage& message : *packet->mutable_moves()) homes_.receive(sender, message);
  for (const pb::Recall& recall : packet->recalls()) homes_.release(sender, recall);
  for (pb::Reply& reply : *packet->mutable_replies()) homes_.walker().receive(reply);
  if (packet->has_calls()) homes_.recorder().note_calls(packet->calls());
  if (packet->continuations().empty()) return;
  const bool backlogged =
      RT_REACHED_IF("bound: a caller's unread replies", transport_.is_backlogged(sender));
  for (pb::Continuation& continuation : *packet->mutable_continuations()) {
    admit(sender, continuation, backlogged);
  }
}

// Whoever repeats a batch of messages repeats it in the same order, perhaps in several packets. So
// each packet is begun at a random place, and the nth from a link in one turn has one chance in n
// of having a message taken whatever the time. Otherwise the same ones could be ignored every time.
void Server::receive_control(LinkId from, const pb::Packet& packet) {
  const PeerId sender{packet.sender()};
  const int count = packet.control_size();
  const auto first = static_cast<int>(random_.below(count));
  const auto take = [&](int step) {
    control_plane_.receive(sender, packet.control((first + step) % count));
    transport_.encode_control(sender);
  };
  int step = 0;
  // A link's packets arrive together, so one sum is enough to keep each link to its share. Its
  // first message is usually its only one, and is taken without a look at the clock.
  if (std::exchange(control_link_, from) != from) {
    control_time_ = {};
    control_packets_ = 0;
  }
  if (random_.below(++control_packets_) == 0) take(step++);
  for (; step < count; step++) {
    if (control_time_ >= settings_.max_control_time) {
      RT_REACHED("bound: time for a link's control messages in a turn");
      return;
    }
    const Instant began = clock_.now();
    take(step);
    control_time_ += clock_.now() - began;
  }
}

void Server::admit(PeerId sender, pb::Continuation& continuation, bool backlogged) {
  walk::Walker& walker = homes_.walker();
  continuation.add_path(raw(sender));
  if (!walk::is_well_formed(continuation)) return walker.refuse(continuation, pb::Reply::MALFORMED);
  if (backlogged || !has_room_in_turn()) return walker.refuse(continuation, pb::Reply::OVERLOADED);
  operations_this_turn_++;
  walker.arrive(continuation);
}

bool Server::has_room_in_turn() {
  if (operations_this_turn_ == 0) {
    admit_until_ = clock_.now() + settings_.max_admission_time;
    out_of_time_ = false;
  } else if (operations_this_turn_ % kBatch == 0 && !out_of_time_) {
    out_of_time_ = RT_REACHED_IF("bound: time for admitting operations in a turn",
                                 clock_.now() >= admit_until_);
  }
  return !out_of_time_ &&
         !RT_REACHED_IF("bound: operations in a turn",
                        operations_this_turn_ >= settings_.max_operations_per_turn);
}

void Server::link_closed(LinkId link, bool /*ever_connected*/) {
  // A server keeps no watch on what it ships, so this is its only sign that a home has gone.
  if (const PeerId lost = transport_.link_closed(link); lost != kNobody) directory_.suspect(lost);
  homes_.walker().link_closed(link);
}

void Server::head_start() {
  if (!fatal_error()) replicas_.head_start();
}

Instant Server::turn() {
  if (fatal_error()) return kNever;
  operations_this_turn_ = 0;
  control_link_ = kNoLink;
  clock_.follow_jump_if_correction([this] { return witnesses_of_time(); });
  replicas_.apply();
  salvage_.turn();
  // Those who choose relays and carriers go by lag, and a slow network makes callers wait as well.
  balance::Load load = homes_.load();
  load.lag_ms += static_cast<float>(control_plane_.remoteness() / 1.0ms);
  control_plane_.set_load(load);
  transport_.set_lag(std::chrono::round<Duration>(load.lag_ms * 1.0ms));
  Instant wake = control_plane_.turn();
  wake = std::min(wake, homes_.turn());
  wake = std::min(wake, replicas_.flush());
  return std::min(wake, transport_.flush());
}

std::optional<store::Status> Server::fatal_error() const {
  if (!replicas_.failure().ok()) return replicas_.failure();
  if (!control_plane_.fatal_error().ok()) return control_plane_.fatal_error();
  return std::nullopt;
}

bool Server::move_range(const KeyRange& range, GroupId target) {
  return homes_.move_range(range, target);
}

void Server::reset_time() {
  clock_.follow_jump();
  homes_.reset_time();
}

control::GuardedClock::Witnesses Server::witnesses_of_time() const {
  control::GuardedClock::Witnesses witnesses;
  for (const PeerId server : directory_.servers()) {
    const std::optional<WallTime> time = transport_.wall_clock_of(server);
    if (time && server != transport_.self()) witnesses.servers.push_back(*time);
  }
  for (const replica::Replica* replica : replicas_.replicas()) {
    const uint64_t time_ms = home::group_of(*replica).time().now_ms();
    if (time_ms != 0) witnesses.groups.push_back(from_unix_ms(time_ms));
  }
  return witnesses;
}

void Server::describe_self(const pb::StatusQuery& query, pb::ServerStatus& status) {
  for (const auto& [name, value] : counters()) {
    pb::ServerStatus::Counter& counter = *status.add_counters();
    counter.set_name(name);
    counter.set_value(value);
  }
  for (pb::Outage& outage : outages()) *status.add_outages() = std::move(outage);
  status.set_page(settings_.page);
  const std::chrono::milliseconds jump = clock_.ignored_jump();
  status.set_system_clock_ms(to_unix_ms(clock_.wall() + jump));
  status.set_ignored_clock_jump_ms(jump.count());
  salvage_.describe(status);
  if (query.has_activity()) {
    *status.mutable_activity() = homes_.recorder().answer(query.activity(), clock_.wall());
    mark_land(replicas_, *status.mutable_activity());
  }
}

std::vector<std::pair<std::string, double>> Server::counters() {
  const net::Traffic& traffic = transport_.traffic();
  const home::Counters& homes = homes_.counters();
  const walk::WalkerCounters& walker = homes_.walker().counters();
  return {
      {"cpu_seconds", settings_.control_plane.cpu_seconds()},
      {"busy_seconds", settings_.home.busy_time() / 1.0s},
      {"packets_sent", traffic.packets_sent},
      {"packets_received", traffic.packets_received},
      {"bytes_sent", traffic.bytes_sent},
      {"bytes_received", traffic.bytes_received},
      {"lookups", homes.lookups},
      {"scans", homes.scans},
      {"writes", homes.writes},
      {"fetches", homes.fetches},
      {"checks", homes.checks},
      {"top_visits", homes.top_visits},
      {"rejected", homes.rejected},
      {"moves", homes.moves},
      {"shipped_on", walker.ships},
      {"relayed", walker.relayed},
      {"shared_reads", walker.shared_reads},
      {"stale_routes", walker.back_ups},
      {"bytes_scrubbed", replicas_.bytes_scrubbed()},
      {"replicas_set_aside", replicas_.replicas_lost()},
  };
}

}  // namespace roamtree::server
