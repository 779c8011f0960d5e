#include "raft/testing/group.h"

namespace roamtree::raft::testing {

Server& Group::operator[](PeerId id) {
  return servers_.try_emplace(id, id, settings, random).first->second;
}

PeerId Group::leader() const {
  for (const auto& [id, server] : servers_) {
    if (server.serves_reads(now_)) return id;
  }
  return kNobody;
}

bool Group::found(const std::vector<PeerId>& members) {
  for (PeerId id : members) {
    (*this)[id].set_hint({members, /*may_found=*/true});
    start(id);
  }
  const bool has_leader = await_leader();
  for (PeerId id : members) (*this)[id].set_hint({members});
  return has_leader;
}

void Group::restart_with(PeerId id, Saved disk) {
  (*this)[id].crash();
  (*this)[id].disk = std::move(disk);
  start(id);
}

void Group::replace(PeerId id, Saved disk) {
  if (has_twin(id)) former_twins_.insert(twins_.extract(id))->second.crash();
  const Server& old = twins_.insert(servers_.extract(id)).position->second;
  route_all(id, Reach::kReplacement);
  (*this)[id].hint = old.hint;
  (*this)[id].clock_rate = old.clock_rate;
  restart_with(id, std::move(disk));
}

void Group::route_all(PeerId address, Reach reach) {
  for (const auto& [peer, server] : servers_) route(peer, address, reach);
}

bool Group::talks_to(const Server& machine, PeerId peer) const {
  const auto twin = twins_.find(machine.id);
  if (twin == twins_.end()) return true;
  const auto found = routes_.find({peer, machine.id});
  const Reach reach = found == routes_.end() ? Reach::kReplacement : found->second;
  return reach != (&machine == &twin->second ? Reach::kReplacement : Reach::kTwin);
}

void Group::separate(PeerId one, PeerId other) {
  cut(one, other);
  cut(other, one);
}

void Group::isolate(PeerId id) {
  for (const auto& [other, server] : servers_) separate(id, other);
}

void Group::deliver(PeerId from, PeerId to, const pb::RaftMessage& message) {
  raft(to).receive(from, message, (*this)[to].clock(now_));
}

void Group::run_for(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end;) step();
}

bool Group::run_until(const std::function<bool()>& condition, Duration limit) {
  for (const Instant end = now_ + limit; !condition(); step()) {
    if (now_ >= end) return false;
  }
  return true;
}

bool Group::await_leader(Duration limit) {
  return run_until([&] { return leader() != kNobody; }, limit);
}

bool Group::commit(std::string command, Duration limit) {
  if (leader() == kNobody) return false;
  const Server& server = (*this)[leader()];
  const Term term = server.raft->term();
  const std::optional<Index> index = server.raft->propose(std::move(command));
  return index && run_until([&] { return server.applied >= *index; }, limit) &&
         server.raft->term() == term;
}

void Group::step() {
  now_ += 1ms;
  while (!network_.empty() && network_.begin()->first <= now_) {
    auto in_flight = network_.extract(network_.begin());
    if (receiver_of(in_flight.mapped()).paused) {
      in_flight.key() = now_ + 10ms;
      network_.insert(std::move(in_flight));
    } else {
      arrive(in_flight.mapped());
    }
  }
  for (auto* machines : {&servers_, &twins_}) {
    for (auto& [id, server] : *machines) {
      if (server.raft && !server.paused) turn(server);
      safety_checker.inspect(server, now_);
    }
  }
}

void Group::turn(Server& server) {
  Raft& raft = *server.raft;
  server.finish_writes(now_);
  if (server.clock(now_) < raft.deadline()) return;

  Effects effects = raft.poll(server.clock(now_));
  if (effects.write) {
    safety_checker.saw_write(server, *effects.write);
    server.begin_write(*effects.write, now_);
  }
  for (Outgoing& outgoing : effects.messages) send(server, std::move(outgoing));
  while (server.applied < raft.commit_index()) safety_checker.saw_applied(server, ++server.applied);
  for (PeerId peer : effects.snapshots_needed) {
    ++snapshots_sent;
    launch({server.id, peer, raft.snapshot_info(server.applied)});
  }
}

void Group::send(const Server& sender, Outgoing outgoing) {
  const PeerId from = sender.id;
  if (!talks_to(sender, outgoing.to)) return;
  if (filter && !filter(from, outgoing.to, outgoing.message)) return;
  if (cuts_.contains({from, outgoing.to}) || random.chance(weather.loss)) return;
  if (random.chance(weather.duplication)) launch({from, outgoing.to, outgoing.message});
  launch({from, outgoing.to, std::move(outgoing.message)});
}

void Group::launch(InFlight in_flight) {
  if (has_twin(in_flight.to) && talks_to(twin(in_flight.to), in_flight.from)) {
    network_.emplace(draw_arrival(), in_flight)->second.twin = &twin(in_flight.to);
  }
  network_.emplace(draw_arrival(), std::move(in_flight));
}

Server& Group::receiver_of(const InFlight& in_flight) {
  return in_flight.twin != nullptr ? *in_flight.twin : (*this)[in_flight.to];
}

void Group::arrive(const InFlight& in_flight) {
  const auto& [from, to, content, for_twin] = in_flight;
  Server& receiver = receiver_of(in_flight);
  const bool is_heard = receiver.raft && talks_to(receiver, from);
  if (const auto* message = std::get_if<pb::RaftMessage>(&content)) {
    if (is_heard) receiver.raft->receive(from, *message, receiver.clock(now_));
    return;
  }
  if (is_heard && !cuts_.contains({from, to})) receiver.install(std::get<SnapshotInfo>(content));
  for (Server* sender : {&(*this)[from], has_twin(from) ? &twin(from) : nullptr}) {
    if (sender != nullptr && sender->raft) sender->raft->snapshot_ended(to, sender->clock(now_));
  }
}

Instant Group::draw_arrival() {
  const Duration extra = random.chance(weather.stragglers) ? weather.straggler_delay : 0ms;
  return now_ + random.between(weather.min_delay, weather.max_delay) + random.between(0ms, extra);
}

}  // namespace roamtree::raft::testing
