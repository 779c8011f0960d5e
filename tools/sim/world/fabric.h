// The simulated network: hosts, the links between them, and all that can go wrong on the way.
//
// It keeps the promises of base/network.h and no others. In particular a link reports that it never
// connected only if nothing sent on it was delivered. Beyond what TCP would do, it can lose,
// reorder and duplicate packets on a link that stays open.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/network.h"
#include "base/random.h"
#include "sim/world/host.h"
#include "sim/world/scheduler.h"

namespace roamtree::sim {

// May be changed at any time. The default is a healthy network in one building.
struct NetworkConditions {
  // One way.
  Duration least_delay = 100us;
  Duration most_delay = 500us;
  double bytes_per_s = 1e9;

  // The chances that a packet vanishes, arrives twice, or takes its link down with it.
  double loss = 0;
  double duplication = 0;
  double reset = 0;
  // The chance that it is late by up to `most_lateness`, while those behind it pass.
  double reordering = 0;
  Duration most_lateness = 50ms;

  // Whether packets that meet a cut wait for it to heal, as with TCP, or vanish.
  bool cuts_hold_packets = true;
  // How long a dial, or a link with packets waiting, bears silence.
  Duration link_timeout = 2s;
  size_t most_backlog_bytes = 64 << 20;
};

class Fabric {
 public:
  Fabric(Scheduler& scheduler, uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  // Makes a Host of another kind than the plain one, or returns null.
  using HostMaker =
      std::function<std::unique_ptr<Host>(Scheduler&, Fabric&, const std::string&, uint64_t seed)>;
  void set_host_maker(HostMaker maker) { host_maker_ = std::move(maker); }

  Host& add_host(const std::string& address);
  NetworkConditions& conditions() { return conditions_; }

  // Another machine at an address that is in use. It talks to nobody until it is given the address.
  Host& add_twin(const std::string& address);
  // From now on everybody talks to this machine at its address, and to no other there.
  void give_address_to(Host& machine);
  // The same for one peer.
  void route(const Host& peer, Host& machine);
  // Whether a machine that a peer's dials would miss can still talk to it, as one behind a NAT can.
  void let_twins_dial_out(bool allowed) { twins_dial_out_ = allowed; }

  // Nothing that `from` sends reaches `to`. Cuts are counted: each needs its own heal.
  void cut(const Host& from, const Host& to) { cuts_[{&from, &to}]++; }
  void heal(const Host& from, const Host& to);
  void heal_all() { cuts_.clear(); }
  // All that `from` sends to `to` takes this much longer, and stays in order.
  void set_lag(const Host& from, const Host& to, Duration lag) { lags_[{&from, &to}] = lag; }
  void clear_lags() { lags_.clear(); }
  // No larger packet reaches or leaves `host`, as when a router's MTU is wrong. As with TCP, those
  // behind it on its link wait until the link times out.
  void limit_packets(const Host& host, size_t bytes) { packet_limits_[&host] = bytes; }
  void lift_packet_limit(const Host& host) { packet_limits_.erase(&host); }
  // All of `host`'s links share a line of this speed each way, whose queue has no bound.
  void narrow(const Host& host, double bytes_per_s) { lines_[&host].bytes_per_s = bytes_per_s; }
  void widen(const Host& host) { lines_.erase(&host); }
  // Breaks every link that `host` has.
  void reset_links(const Host& host);

  // `filter` sees each parcel as it arrives, and may change it. If it returns false the parcel is
  // withheld, and can be handed over later with `deliver`.
  void set_filter(std::function<bool(Parcel&)> filter) { filter_ = std::move(filter); }
  void deliver(Parcel parcel);

  // How often each kind of mishap has struck.
  const std::map<std::string, uint64_t>& mishaps() const { return mishaps_; }

 private:
  friend class Host;

  // One side of a link.
  struct End {
    Host* host;
    // Null if the dialled address is nobody's.
    Host* remote;
    // kNoLink until connected.
    LinkId far_end = kNoLink;
    // Not connected yet, or behind a cut.
    std::list<std::string> waiting;
    size_t waiting_bytes = 0;
    Instant waiting_since{};
    Instant wire_free_at{};
    Instant last_arrival{};
    // When the last of its packets of several segments will have passed a narrow line or a slow
    // wire.
    std::optional<Instant> transfer_ends_at;
    double transfer_bytes_per_s = 0;
    Instant last_received_at{};
    // The link is dead, and its process will hear so in its next turn.
    bool failed = false;
  };

  struct Line {
    double bytes_per_s = 0;
    Instant up_free_at{};
    Instant down_free_at{};
  };

  LinkId dial(Host& host, const std::string& address);
  void send(LinkId link, std::string packet);
  // Until its process closes it, or has heard that it failed.
  bool is_open(LinkId link) const { return end_of(link) != nullptr; }
  size_t backlog(LinkId link) const;
  Duration time_since_transfer(LinkId link) const;
  size_t arriving_bytes(LinkId link) const;
  void close(LinkId link);
  void close_all(const Host& host);

  LinkId add_end(End end);
  End* end_of(LinkId link) const;
  // Null also if the link has failed.
  End* find(LinkId link);
  std::vector<LinkId> links_of(const Host& host) const;
  Host* machine_at(const std::string& address, const Host& seen_by) const;
  bool reaches(const Host& from, const Host& to) const;
  bool fits(const End& end, size_t bytes) const;
  Duration draw_delay();
  bool strikes(double chance, const char* mishap);
  void try_to_connect(LinkId link);
  void retry_later(LinkId link, void (Fabric::*attempt)(LinkId));
  void send_waiting(LinkId link);
  void transmit(LinkId link, End& end, std::string packet);
  Instant pass_narrow_lines(End& end, size_t bytes);
  void arrive(LinkId sent_on, Parcel parcel);
  void tell_far_end(const End& end);
  void fail(LinkId link);

  Scheduler& scheduler_;
  Random random_;
  NetworkConditions conditions_;
  HostMaker host_maker_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::map<std::string, Host*> holders_;
  // The exceptions to that, by address and peer. Only looked up.
  std::map<std::string, std::map<const Host*, Host*>> routes_;
  bool twins_dial_out_ = false;
  // By LinkId, less one. Null once closed.
  std::vector<std::unique_ptr<End>> ends_;
  // Only looked up, so the order of the pointers does not matter.
  std::map<std::pair<const Host*, const Host*>, int> cuts_;
  std::map<std::pair<const Host*, const Host*>, Duration> lags_;
  std::map<const Host*, size_t> packet_limits_;
  std::map<const Host*, Line> lines_;
  std::function<bool(Parcel&)> filter_;
  std::map<std::string, uint64_t> mishaps_;
};

}  // namespace roamtree::sim
