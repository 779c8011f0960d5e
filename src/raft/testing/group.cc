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
    if ((*this)[in_flight.mapped().to].paused) {
      in_flight.key() = now_ + 10ms;
      network_.insert(std::move(in_flight));
    } else {
      arrive(in_flight.mapped());
    }
  }
  for (auto& [id, server] : servers_) {
    if (server.raft && !server.paused) turn(server);
    referee.inspect(server, now_);
  }
}

void Group::turn(Server& server) {
  Raft& raft = *server.raft;
  server.finish_writes(now_);
  if (server.clock(now_) < raft.deadline()) return;

  Effects effects = raft.poll(server.clock(now_));
  if (effects.write) {
    referee.saw_write(server, *effects.write);
    server.begin_write(*effects.write, now_);
  }
  for (Outgoing& outgoing : effects.messages) send(server.id, std::move(outgoing));
  while (server.applied < raft.commit_index()) referee.saw_applied(server, ++server.applied);
  for (PeerId peer : effects.snapshots_needed) {
    ++snapshots_sent;
    network_.emplace(draw_arrival(), InFlight{server.id, peer, raft.snapshot_info(server.applied)});
  }
}

void Group::send(PeerId from, Outgoing outgoing) {
  if (filter && !filter(from, outgoing.to, outgoing.message)) return;
  if (cuts_.contains({from, outgoing.to}) || random.chance(weather.loss)) return;
  if (random.chance(weather.duplication)) {
    network_.emplace(draw_arrival(), InFlight{from, outgoing.to, outgoing.message});
  }
  network_.emplace(draw_arrival(), InFlight{from, outgoing.to, std::move(outgoing.message)});
}

void Group::arrive(const InFlight& in_flight) {
  const auto& [from, to, content] = in_flight;
  Server& receiver = (*this)[to];
  if (const auto* message = std::get_if<pb::RaftMessage>(&content)) {
    if (receiver.raft) deliver(from, to, *message);
    return;
  }
  if (receiver.raft && !cuts_.contains({from, to})) {
    receiver.install(std::get<SnapshotInfo>(content));
  }
  if (Server& sender = (*this)[from]; sender.raft) {
    sender.raft->snapshot_ended(to, sender.clock(now_));
  }
}

Instant Group::draw_arrival() {
  const Duration extra = random.chance(weather.stragglers) ? weather.straggler_delay : 0ms;
  return now_ + random.between(weather.min_delay, weather.max_delay) + random.between(0ms, extra);
}

}  // namespace roamtree::raft::testing
