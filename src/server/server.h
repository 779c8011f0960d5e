// One server: its replicas, the homes among them, a walker, and the control plane that keeps it in
// the cluster. It does no I/O of its own, so the program and the simulator run the same code.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/keys.h"
#include "base/network.h"
#include "base/random.h"
#include "control/control_plane.h"
#include "control/guarded_clock.h"
#include "control/salvage_service.h"
#include "home/homes.h"
#include "net/transport.h"
#include "replica/host.h"
#include "store/disk.h"
#include "walk/walker.h"

namespace roamtree::server {

struct ServerSettings {
  control::ControlSettings control_plane;
  replica::Settings replica;
  home::Settings home;
  walk::WalkerSettings walker;
  // Operations beyond this many in one turn are refused, or once it has lasted this long. A vote or
  // a heartbeat waits for a turn at each end, and a lease must outlast both on the slowest machine.
  size_t max_operations_per_turn = 20'000;
  Duration max_admission_time = 25ms;
  // One link's control messages get this much of a turn. The rest are ignored, which is safe
  // because whoever needs an answer to one asks again.
  Duration max_control_time = 5ms;
  net::MailSettings mail;
  // A jump of the wall clock is ignored until it has lasted this long (control/guarded_clock.h).
  Duration clock_jump_wait = 10min;
  // The URL of its status page, for `roamtree status`.
  std::string page;
};

class Server final : public Process {
 public:
  // Recovers what the disk holds, which may block.
  Server(const ServerSettings& settings, Network& network, const Clock& clock, Random& random,
         store::Disk& disk);

  void receive(LinkId from, std::string_view packet) override;
  void link_closed(LinkId link, bool ever_connected) override;
  void head_start() override;
  Instant turn() override;

  // Once this is set, the server does nothing more, and its process should end with this sentence.
  std::optional<store::Status> fatal_error() const;
  // A clean stop (control/graceful_shutdown.h). A turn must follow the first; the second ends the
  // process.
  void begin_stop() { control_plane_.graceful_shutdown().begin(); }
  bool has_stopped() { return control_plane_.graceful_shutdown().is_complete(); }
  bool is_stopping() { return control_plane_.graceful_shutdown().has_begun(); }

  // If this server is the home of range.low, begins to hand as much of the range as makes one slice
  // to `target`, and returns true. Homes decide such moves by themselves; tests force them.
  bool move_range(const KeyRange& range, GroupId target);
  // This server's part in `roamtree reset-time`.
  void reset_time();
  replica::Host& replicas() { return replicas_; }
  std::vector<std::pair<std::string, double>> counters();
  const balance::Recorder& recorder() { return homes_.recorder(); }
  std::vector<pb::Outage> outages() const { return homes_.outages(); }
  const balance::Load& load() const { return homes_.load(); }
  const routing::Directory& directory() const { return directory_; }

 private:
  void receive_control(LinkId from, const pb::Packet& packet);
  void admit(PeerId sender, pb::Continuation& continuation, bool backlogged);
  bool has_room_in_turn();
  control::GuardedClock::Witnesses witnesses_of_time() const;
  void describe_self(const pb::StatusQuery& query, pb::ServerStatus& status);

  const ServerSettings settings_;
  control::GuardedClock clock_;
  Random& random_;
  net::Transport transport_;
  routing::Directory directory_;
  replica::Host replicas_;
  control::ControlPlane control_plane_;
  control::SalvageService salvage_;
  home::Homes homes_;
  size_t operations_this_turn_ = 0;
  Instant admit_until_{};
  bool out_of_time_ = false;
  // The last link to bring a control message in this turn, and how long its messages have taken.
  LinkId control_link_ = kNoLink;
  Duration control_time_{};
  uint64_t control_packets_ = 0;
};

}  // namespace roamtree::server
