// Measures what an operation costs a relay and a home, for cost_bench.cc and cost_test.cc.
//
// Production servers run in a simulated cluster, and a caller with a certificate of the role
// read-write sends them batches of operations. A *gauge*, such as a clock or a count of
// allocations, is read before and after each turn of a server. Sockets and encryption are left out.
#pragma once

#include <functional>
#include <map>

#include "sim/cluster.h"

namespace roamtree::cost {

class Rig final : Process {
 public:
  using Gauge = std::function<uint64_t()>;
  // kOnSale is two lookups and two scans for each write.
  enum class Mix { kLookups, kScans, kWrites, kOnSale };
  // What the gauge has counted, for one operation.
  struct Cost {
    double at_relay = 0;
    double at_home = 0;
  };

  explicit Rig(Gauge gauge);
  ~Rig() override { caller_.kill(); }

  // Sends batches through the relay, each in one packet and once the last has all its results. The
  // median leaves out those that met a checkpoint, or that the scheduler interrupted.
  Cost median_cost(Mix mix, int batches, int operations);

 private:
  class GaugedHost;

  Cost run_batch(Mix mix, int operations);
  pb::Continuation draw(Mix mix);
  void draw_write(pb::Write& write);

  void receive(LinkId from, std::string_view packet) override;
  void link_closed(LinkId link, bool /*ever_connected*/) override { transport_.link_closed(link); }
  Instant turn() override { return transport_.flush(); }

  const Gauge gauge_;
  std::map<const sim::Host*, double> spent_;
  sim::Cluster cluster_;
  sim::Host& caller_ = cluster_.world().fabric.add_host("caller");
  net::Transport transport_{caller_, caller_.clock(), PeerId{2}};
  Random random_{1};
  GroupId group_{};
  sim::SimulatedServer* home_ = nullptr;
  sim::SimulatedServer* relay_ = nullptr;
  uint64_t calls_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t created_ms_ = 0;
  int unanswered_ = 0;
};

}  // namespace roamtree::cost
