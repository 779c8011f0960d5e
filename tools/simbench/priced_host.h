// A simulated host whose work takes time. Its process shares a machine's cores, and its turns are
// taken by net::Turns, as a real event loop's are.
//
// A turn runs all at once, at the moment when it gets a core, and the host's clock runs ahead of
// the scheduler as each piece of work is charged (base/work.h). What the turn sends leaves when the
// clock says so. Packets are handed to this host as soon as they are sent, so a turn can find those
// that arrive while it runs, unless they were also sent after it began.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "net/event_loop.h"
#include "net/turns.h"
#include "sim/world/host.h"
#include "simbench/machine.h"
#include "simbench/prices.h"
#include "simbench/scale.h"

namespace roamtree::sim {

// Shared by all hosts, and may be changed at any time.
struct Tariff {
  Prices prices;
  // See simbench/scale.h.
  double scale = 1;
  // The least time between one holder's checks at one home.
  Duration check_gap{};
};

// What a process has done so far, in real units: these allow for the scale.
struct Usage {
  ByWork counts;
  // In its event loop and its disk threads.
  Duration cpu{};
  Duration busy{};
  double packets_sent = 0;
  double packets_received = 0;
  double bytes_sent = 0;
};

class PricedHost final : public Host, private net::Turns::Inputs {
 public:
  struct Placement {
    Machine& machine;
    const Tariff& tariff;
    bool is_server;
    net::LoopSettings loop;
  };
  // A program that starts calls between turns, on the loop's thread. Returns how many it started,
  // and when to call it again, in true time.
  using Program = std::function<std::pair<size_t, Instant>()>;

  PricedHost(Scheduler& scheduler, Fabric& fabric, std::string address, uint64_t seed,
             Placement placement);

  void set_program(Program program);
  Machine& machine() const { return placement_.machine; }
  const Usage& usage() const { return usage_; }

  void post(Task task) override { post_at(true_time(), std::move(task)); }
  void post_after(Duration delay, Task task) override;
  bool has_costs() const override { return true; }

  void send(LinkId link, std::string_view packet) override;
  LoopTimes loop_times() const override { return turns_->times(); }
  void set_pace(Duration pace) override { turns_->set_pace(pace); }
  void note_gap(LinkId link, Duration gap) override { links_[link].gap = gap; }
  void favour(LinkId link) override { favours_any_ = links_[link].favoured = true; }

 private:
  struct Link {
    Batches sent;
    Duration gap{};
    // What the last packet with replication messages stood for. So does its acknowledgement.
    float replication_weight = 1;
    Instant last_arrival{};
    uint64_t read_in_turn = 0;
    bool favoured = false;
  };
  struct Outgoing {
    LinkId link;
    std::string bytes;
    Postmark postmark;
  };
  struct Posted {
    Instant at;
    double weight;
    Task task;
  };

  Instant run() override;
  void forget_process() override;
  bool looks_ahead() const override { return true; }
  void accept(Parcel parcel) override;

  size_t deliver(Process& /*process*/) override { return deliver_ready(false); }
  size_t deliver_favoured(Process& /*process*/) override { return deliver_ready(true); }
  bool favours_any() const override { return favours_any_; }
  size_t run_posted() override;
  void poll() override;

  void post_at(Instant at, Task task);
  bool is_pausing() const { return turns_->is_pacing() && !is_behind_; }
  Instant next_turn();
  double run_program();
  void take_turn(double weight);
  size_t deliver_ready(bool only_favoured);
  void write_out();
  Instant carry(const Postmark& postmark);

  static void meter(Work work, size_t count);
  void charge_noted(Work work, double count);
  // Counts the work, and returns how long it takes here.
  Duration cost_of(Work work, double count);
  void charge(Work work, double count);
  void charge_disk_thread(Work work, double count);
  double scale() const { return placement_.tariff.scale; }

  const Placement placement_;
  Usage usage_;
  // Replaced when the process stops.
  std::optional<net::Turns> turns_;
  uint64_t turns_taken_ = 0;
  bool waited_for_core_ = false;
  Instant ran_until_{};
  Duration cpu_in_run_{};

  Program program_;
  Instant program_due_ = kNever;
  Batches program_batches_;
  size_t calls_started_ = 0;

  absl::flat_hash_map<LinkId, Link> links_;
  bool favours_any_ = false;
  // The packets that have not arrived yet, as of the last poll, and the first that will.
  std::vector<Parcel> coming_;
  Instant first_arrival_ = kNever;
  std::vector<Parcel> ready_;
  // Whether the last turn left some of those unread.
  bool is_behind_ = false;
  // What the packet that is being delivered stands for.
  double packet_weight_ = 1;
  std::vector<Posted> posted_;
  std::vector<Outgoing> outgoing_;

  Batches syncs_;
  size_t writes_since_sync_ = 0;
  // What the disk operation that is being started stands for.
  double disk_weight_ = 1;
};

}  // namespace roamtree::sim
