#include "sim/meter.h"

#include "base/check.h"

namespace roamtree::sim {
namespace {

Purpose purpose_of(const pb::ReplicaMessage&) { return kReplication; }
Purpose purpose_of(const pb::MoveMessage&) { return kMoves; }
Purpose purpose_of(const pb::Reply&) { return kOperations; }

Purpose purpose_of(const pb::Continuation& continuation) {
  if (continuation.fetch().top() && !continuation.fetch().from_home()) return kTopFetches;
  return GroupId{continuation.group()} == kTopGroup ? kRootVisits : kOperations;
}

Purpose purpose_of(const pb::ControlMessage& message) {
  if (message.has_directory_query() || message.has_directory_answer()) return kDirectory;
  return message.has_hello() ? kGreetings : kReports;
}

}  // namespace

Meter::Meter(Cluster& cluster) : cluster_(cluster), began_(cluster.now()) {
  for (SimulatedServer& server : cluster.servers()) counts_[&server.host()] = {};
  cluster.world().fabric.set_filter([this](const Parcel& parcel) {
    count(parcel);
    return true;
  });
}

void Meter::count(const Parcel& parcel) {
  RT_CHECK(packet_.ParseFromString(parcel.bytes));
  for (const Host* end : {parcel.from, parcel.to}) {
    const auto server = counts_.find(end);
    if (server == counts_.end()) continue;
    const auto add = [&](const auto& messages) {
      for (const auto& message : messages) {
        Count& count = server->second[purpose_of(message)];
        count.messages++;
        count.bytes += message.ByteSizeLong();
      }
    };
    add(packet_.replication());
    add(packet_.moves());
    const pb::Packet shown = calls_and_replies_in(packet_);
    add(shown.continuations());
    add(shown.replies());
    add(packet_.control());
  }
}

Flows Meter::read() const {
  const double seconds = to_seconds(cluster_.now() - began_);
  const auto spread = [&](size_t purpose, uint64_t Count::*field) {
    uint64_t total = 0;
    uint64_t most = 0;
    for (const auto& [server, counts] : counts_) {
      total += counts[purpose].*field;
      most = std::max(most, counts[purpose].*field);
    }
    return Spread{total / seconds / counts_.size(), most / seconds};
  };
  Flows flows;
  for (size_t purpose = 0; purpose < flows.size(); purpose++) {
    flows[purpose] = {spread(purpose, &Count::messages), spread(purpose, &Count::bytes)};
  }
  return flows;
}

}  // namespace roamtree::sim
