// For tests: a few servers, the network between them, and a safety checker, a millisecond at a
// time.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "raft/testing/safety_checker.h"
#include "raft/testing/server.h"

namespace roamtree::raft::testing {

inline constexpr PeerId A{1}, B{2}, C{3}, D{4}, E{5};

struct Weather {
  Duration min_delay = 1ms;
  Duration max_delay = 1ms;
  double loss = 0;
  double duplication = 0;
  // This share of the messages takes up to `straggler_delay` longer.
  double stragglers = 0;
  Duration straggler_delay = 0ms;
};

// Which of two machines at one address another server talks to.
enum class Reach { kReplacement, kTwin, kBoth };

class Group {
 public:
  // Sees each message as it is sent, and returns whether it may go.
  using Filter = std::function<bool(PeerId from, PeerId to, const pb::RaftMessage&)>;

  explicit Group(uint64_t seed = 1, Settings chosen = {}) : settings(chosen), random(seed) {}

  const Settings settings;
  Random random;
  Weather weather;
  Filter filter;
  SafetyChecker safety_checker;
  size_t snapshots_sent = 0;

  // A server that has not been mentioned yet is down, and empty.
  Server& operator[](PeerId id);
  Raft& raft(PeerId id) { return *(*this)[id].raft; }
  Instant now() const { return now_; }
  // Whoever serves reads, or kNobody.
  PeerId leader() const;

  // Starts empty replicas, and runs until they have a leader. Returns whether they do.
  bool found(const std::vector<PeerId>& members);
  void start(PeerId id, Assurance assurance = Assurance::kNone) {
    (*this)[id].start(now_, assurance);
  }
  void restart_with(PeerId id, Saved disk);

  // Starts another machine at this address. The old one becomes its *twin*, in place of any earlier
  // twin. It goes on as it was, but talks to nobody until `route` says so.
  void replace(PeerId id, Saved disk);
  bool has_twin(PeerId id) const { return twins_.contains(id); }
  Server& twin(PeerId id) { return twins_.at(id); }
  void route(PeerId peer, PeerId address, Reach reach) { routes_[{peer, address}] = reach; }
  void route_all(PeerId address, Reach reach);

  // Loses what `from` sends to `to`.
  void cut(PeerId from, PeerId to) { cuts_.insert({from, to}); }
  void separate(PeerId one, PeerId other);
  void isolate(PeerId id);
  void heal() { cuts_.clear(); }
  // Hands a message over at once, whatever the network's state.
  void deliver(PeerId from, PeerId to, const pb::RaftMessage& message);

  void run_for(Duration duration);
  // Returns whether it came true in time.
  bool run_until(const std::function<bool()>& condition, Duration limit = 5s);
  bool await_leader(Duration limit = 5s);
  // Proposes at the leader. Returns whether the leader has applied it within the limit.
  bool commit(std::string command, Duration limit = 1s);

 private:
  struct InFlight {
    PeerId from;
    PeerId to;
    std::variant<pb::RaftMessage, SnapshotInfo> content;
    // Null for whichever is the latest machine at that address when it arrives.
    Server* twin = nullptr;
  };

  void step();
  void turn(Server& server);
  bool talks_to(const Server& machine, PeerId peer) const;
  void send(const Server& sender, Outgoing outgoing);
  void launch(InFlight in_flight);
  Server& receiver_of(const InFlight& in_flight);
  void arrive(const InFlight& in_flight);
  Instant draw_arrival();

  Instant now_{1h};
  std::map<PeerId, Server> servers_;
  std::map<PeerId, Server> twins_;
  // Kept, so that the safety checker never sees another machine in their memory.
  std::multimap<PeerId, Server> former_twins_;
  std::map<std::pair<PeerId, PeerId>, Reach> routes_;
  std::multimap<Instant, InFlight> network_;
  std::set<std::pair<PeerId, PeerId>> cuts_;
};

}  // namespace roamtree::raft::testing
