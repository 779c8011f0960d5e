#include "sim/world/host.h"

#include <utility>

#include "base/check.h"
#include "sim/world/fabric.h"

namespace roamtree::sim {
namespace {

// Lets time pass even for a process that always asks for another turn at once.
constexpr Duration kTurnCost = 10us;

const Host* current_host = nullptr;

}  // namespace

Host::Host(Scheduler& scheduler, Fabric& fabric, std::string address, uint64_t seed)
    : scheduler_(scheduler),
      fabric_(fabric),
      address_(std::move(address)),
      clock_(scheduler, seed) {}

const Host* Host::current() { return current_host; }

void Host::start(Process& process) {
  RT_CHECK(!running());
  process_ = &process;
  powered_ = true;
  wake_at(scheduler_.now());
}

void Host::kill() {
  stop();
  fabric_.close_all(*this);
}

void Host::cut_power() {
  powered_ = false;
  kill();
}

void Host::stop() {
  RT_CHECK(current_host != this);
  process_ = nullptr;
  stops_++;
  paused_ = false;
  clock_.set_stopped(false);
  next_turn_ = wanted_at_ = kNever;
  inbox_.clear();
}

void Host::freeze() {
  pause();
  clock_.set_stopped(true);
}

void Host::resume() {
  paused_ = false;
  clock_.set_stopped(false);
  wake_at(scheduler_.now());
}

void Host::post(Task task) {
  inbox_.push_back(std::move(task));
  wake_at(scheduler_.now());
}

void Host::post_after(Duration delay, Task task) {
  scheduler_.at(clock_.busy_until() + delay,
                [this, stops = stops_, task = std::move(task)]() mutable {
                  if (stops == stops_) post(std::move(task));
                });
}

void Host::wake_at(Instant when) {
  if (!running() || current_host == this) return;
  wanted_at_ = std::min(wanted_at_, std::max(when, clock_.busy_until()));
  when = std::max({when, earliest_turn_, clock_.busy_until()});
  if (when >= next_turn_) return;
  next_turn_ = when;
  scheduler_.at(when, [this, when] {
    if (when != next_turn_) return;
    next_turn_ = kNever;
    if (!paused_) turn();
  });
}

void Host::turn() {
  current_host = this;
  const Instant again = run();
  current_host = nullptr;
  wake_at(again);
}

Instant Host::run() {
  times_.note_wake_up(std::max(scheduler_.now() - std::exchange(wanted_at_, kNever), Duration{}));
  times_.busy += claimed_overhead_;
  earliest_turn_ = scheduler_.now() + pace_;
  for (Task& task : std::exchange(inbox_, {})) task();
  const Instant due = process_->turn();
  clock_.spend(kTurnCost);
  return inbox_.empty() ? clock_.when_it_shows(due) : scheduler_.now();
}

void Host::accept(Parcel parcel) {
  post([this, parcel = std::move(parcel)] { hand_over(parcel); });
}

void Host::hand_over(const Parcel& parcel) {
  if (fabric_.is_open(parcel.link)) process_->receive(parcel.link, parcel.bytes);
}

LoopTimes Host::loop_times() const {
  LoopTimes times = times_;
  times.busy += clock_.spent();
  return times;
}

LinkId Host::dial(const std::string& address) { return fabric_.dial(*this, address); }
void Host::send(LinkId link, std::string_view packet) { fabric_.send(link, std::string(packet)); }
size_t Host::backlog(LinkId link) const { return fabric_.backlog(link); }
Duration Host::time_since_transfer(LinkId link) const { return fabric_.time_since_transfer(link); }
size_t Host::arriving_bytes(LinkId link) const { return fabric_.arriving_bytes(link); }
void Host::close(LinkId link) { fabric_.close(link); }

}  // namespace roamtree::sim
