#include "simbench/priced_host.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "simbench/packet_contents.h"

namespace roamtree::sim {
namespace {

// Lets time pass even if everything is free.
constexpr Duration kLeastRun = 1us;

// With the wait for a turn that a Batches adds, this is how often a program may bring calls.
constexpr Duration kProgramGap = 500us;

PricedHost* running_host = nullptr;

}  // namespace

PricedHost::PricedHost(Scheduler& scheduler, Fabric& fabric, std::string address, uint64_t seed,
                       Placement placement)
    : Host(scheduler, fabric, std::move(address), seed),
      placement_(std::move(placement)),
      turns_(placement_.loop.pace) {}

void PricedHost::set_program(Program program) {
  program_ = std::move(program);
  program_due_ = program_ ? true_time() : kNever;
  wake_at(program_due_);
}

void PricedHost::forget_process() {
  turns_.emplace(placement_.loop.pace);
  links_.clear();
  coming_.clear();
  first_arrival_ = kNever;
  ready_.clear();
  posted_.clear();
  outgoing_.clear();
}

void PricedHost::post_after(Duration delay, Task task) {
  post_at(clock().busy_until() + delay, std::move(task));
}

void PricedHost::post_at(Instant at, Task task) {
  posted_.push_back({at, std::exchange(disk_weight_, 1), std::move(task)});
  if (!is_pausing()) wake_at(at);
}

// The machine's work on the packet is queued now, a flight early, which saves an event.
void PricedHost::accept(Parcel parcel) {
  Instant& last_arrival = links_[parcel.link].last_arrival;
  last_arrival = std::max(last_arrival, parcel.arrives_at + (carry(parcel.postmark) - true_time()));
  parcel.arrives_at = last_arrival;
  coming_.push_back(std::move(parcel));
  first_arrival_ = std::min(first_arrival_, last_arrival);
  if (!is_pausing()) wake_at(last_arrival);
}

Instant PricedHost::run() {
  const Instant start = true_time();
  const bool has_waited = std::exchange(waited_for_core_, false);
  if (!has_waited) turns_->note_wake_up(machine().free_at(start) - start);
  if (!has_waited && machine().free_at(start) > start) {
    waited_for_core_ = true;
    sleep_until(machine().free_at(start));
    return start;
  }
  running_host = this;
  work_meter = meter;
  cpu_in_run_ = 0ns;
  clock().spend(kLeastRun);
  poll();
  double weight = run_program();
  const bool takes_turn = next_turn() <= clock().busy_until();
  // A loop that does not pause is woken by each of the packets or syncs that an arrival stands for.
  if (!turns_->is_pacing()) {
    for (const Parcel& parcel : ready_) weight = std::max<double>(weight, parcel.postmark.packets);
    for (const Posted& posted : posted_)
      weight = std::max(weight, posted.at <= start ? posted.weight : 1);
  }
  if (start > ran_until_) charge(Work::kWakeUp, weight);
  if (takes_turn) take_turn(weight);
  work_meter = nullptr;

  ran_until_ = clock().busy_until();
  usage_.cpu += cpu_in_run_;
  machine().run(start, cpu_in_run_);
  for (Outgoing& packet : outgoing_) {
    packet.postmark.leaves_at = std::max(packet.postmark.leaves_at.value(), carry(packet.postmark));
    transmit(packet.link, std::move(packet.bytes), packet.postmark);
  }
  outgoing_.clear();
  return std::min(next_turn(), program_due_);
}

// This is what EventLoop::pause and EventLoop::wait come to.
Instant PricedHost::next_turn() {
  if (is_pausing()) return clock().when_it_shows(turns_->resume_at());
  if (!ready_.empty() || calls_started_ > 0) return true_time();
  Instant due = std::min(first_arrival_, clock().when_it_shows(turns_->wanted_at()));
  for (const Posted& posted : posted_) due = std::min(due, posted.at);
  return due;
}

// Returns how many real wake-ups this one stands for.
double PricedHost::run_program() {
  if (program_due_ > true_time()) return 1;
  const auto [calls, due] = program_();
  program_due_ = due;
  if (calls == 0) return 1;
  calls_started_ += calls;
  turns_->cut_pause_short(clock().now());
  return program_batches_.weigh(true_time(), calls, kProgramGap, scale());
}

void PricedHost::take_turn(double weight) {
  const Instant start = clock().now();
  turns_taken_++;
  charge(placement_.is_server ? Work::kServerTurn : Work::kClientTurn, weight);
  turns_->take(process(), *this, start);
  write_out();
  const Instant end = clock().now();
  turns_->note_work(start, end);
  usage_.busy += end - start;
}

void PricedHost::poll() {
  const Instant now = clock().busy_until();
  if (first_arrival_ > now) return;
  first_arrival_ = kNever;
  std::erase_if(coming_, [&](Parcel& parcel) {
    if (parcel.arrives_at > now) {
      first_arrival_ = std::min(first_arrival_, parcel.arrives_at);
      return false;
    }
    ready_.push_back(std::move(parcel));
    return true;
  });
}

// Returns the number of real packets. Like TcpNetwork, it bounds the time that clients get.
size_t PricedHost::deliver_ready(bool only_favoured) {
  const Instant until = clock().busy_until() + placement_.loop.links.client_time_per_turn;
  if (!only_favoured) is_behind_ = false;
  double packets = 0;
  std::erase_if(ready_, [&](const Parcel& parcel) {
    Link& link = links_[parcel.link];
    if (!link.favoured && only_favoured) return false;
    if (!link.favoured && placement_.is_server && clock().busy_until() > until) {
      is_behind_ = true;
      return false;
    }
    const Postmark& postmark = parcel.postmark;
    if (postmark.replication_messages > 0) link.replication_weight = postmark.packets;
    // One system call reads all that a link holds.
    if (std::exchange(link.read_in_turn, turns_taken_) != turns_taken_) {
      charge(Work::kPacketReceived, postmark.packets);
    }
    charge(Work::kByte, postmark.bytes);
    charge(Work::kReplicationMessage, postmark.replication_messages);
    packets += postmark.packets;
    packet_weight_ = postmark.packets;
    hand_over(parcel);
    packet_weight_ = 1;
    return true;
  });
  usage_.packets_received += packets;
  return std::lround(packets);
}

size_t PricedHost::run_posted() {
  double tasks = static_cast<double>(std::exchange(calls_started_, 0)) * scale();
  const Instant now = clock().busy_until();
  std::vector<Task> due;
  std::erase_if(posted_, [&](Posted& posted) {
    if (posted.at > now) return false;
    tasks += posted.weight;
    due.push_back(std::move(posted.task));
    return true;
  });
  for (Task& task : due) task();
  return std::lround(tasks);
}

void PricedHost::send(LinkId link, std::string_view packet) {
  const PacketContents contents = contents_of(packet);
  Link& state = links_[link];
  double weight = contents.acknowledges ? state.replication_weight : 1;
  if (contents.operations + contents.checks > 0) {
    // A holder has one check out at a time, so the next cannot follow within a round trip.
    const Duration gap =
        contents.checks > 0 ? std::max(state.gap, placement_.tariff.check_gap) : state.gap;
    weight = state.sent.weigh(true_time(), contents.operations + contents.checks, gap, scale());
  }
  const double bytes = weight * static_cast<double>(packet.size() - contents.operation_bytes) +
                       scale() * static_cast<double>(contents.operation_bytes);
  const double messages = weight * static_cast<double>(contents.replication_messages);
  charge(Work::kReplicationMessage, messages);
  outgoing_.push_back({link,
                       std::string(packet),
                       {.packets = static_cast<float>(weight),
                        .bytes = static_cast<float>(bytes),
                        .replication_messages = static_cast<float>(messages)}});
}

// The system calls at the end of a turn.
void PricedHost::write_out() {
  for (Outgoing& packet : outgoing_) {
    charge(Work::kPacketSent, packet.postmark.packets);
    charge(Work::kByte, packet.postmark.bytes);
    usage_.packets_sent += packet.postmark.packets;
    usage_.bytes_sent += packet.postmark.bytes;
    packet.postmark.leaves_at = clock().busy_until();
  }
}

// The machine's own work on a packet, either way. Returns when it is done with the first of the
// real packets that this one stands for.
Instant PricedHost::carry(const Postmark& postmark) {
  const Duration length =
      cost_of(Work::kPacketCarried, postmark.packets) + cost_of(Work::kByteCarried, postmark.bytes);
  if (length == 0ns) return true_time();
  const Instant begun = machine().run(true_time(), length) - length;
  return begun + std::chrono::duration_cast<Duration>(length / postmark.packets);
}

void PricedHost::meter(Work work, size_t count) {
  running_host->charge_noted(work, static_cast<double>(count));
}

void PricedHost::charge_noted(Work work, double count) {
  switch (work) {
    case Work::kSync: {
      const size_t writes = std::exchange(writes_since_sync_, 0);
      disk_weight_ = writes == 0 ? 1 : syncs_.weigh(true_time(), writes, 0ns, scale());
      return charge_disk_thread(work, disk_weight_);
    }
    case Work::kNodeStored:
      return charge_disk_thread(work, count);
    case Work::kNodeBuild:
      return charge(work, count);
    case Work::kCheckMessage:
    case Work::kCheckAtHome:
    case Work::kNodeParse:
      return charge(work, count * packet_weight_);
    case Work::kApplication:
      writes_since_sync_++;
      [[fallthrough]];
    default:
      return charge(work, count * scale());
  }
}

Duration PricedHost::cost_of(Work work, double count) {
  usage_.counts[work] += count;
  const double us = placement_.tariff.prices[work] * count * machine().slowness();
  return Duration(static_cast<int64_t>(us * 1000));
}

void PricedHost::charge(Work work, double count) {
  const Duration cost = cost_of(work, count);
  cpu_in_run_ += cost;
  clock().spend(std::chrono::duration_cast<Duration>(cost * machine().stretch()));
}

void PricedHost::charge_disk_thread(Work work, double count) {
  const Duration length = cost_of(work, count);
  usage_.cpu += length;
  machine().run(true_time(), length);
}

}  // namespace roamtree::sim
