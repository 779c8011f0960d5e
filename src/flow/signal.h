// A process's signal of load: how short of time it is, how long work waits there, and what each
// kind of work costs it.
//
// Every server and client measures its own (meter.h) and states it in its packets. Servers also
// state it to the planner, which places ranges and chooses the topology by it. A process itself
// uses it only to mark congestion, and to price a mirror. See journal/signal.md.
//
// Being busy is not the whole truth, in two ways. A loop that has time spends it on thinner packets
// and more wake-ups, so that `overhead` is stated apart from `work`. And a machine may be slow for
// reasons outside the process, which show only as waiting: `late`, `network` and `disk`.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "proto/signal.pb.h"

namespace roamtree::flow {

// The kinds of work whose cost is measured. The numbers are used on the wire, so add at the end.
enum class Work : uint8_t {
  // A packet sent or received, with its share of the loop's wake-ups and system calls.
  kPacket,
  // A lookup or a scan that was shipped here, until it is answered.
  kRead,
  // A write at its home, until it is proposed, with all its requests to other groups.
  kWrite,
  // A committed write, which every replica applies and the home also answers.
  kApply,
  // An operation that a client ships, or that a relay passes on.
  kForward,
  // For mirrors: asking or answering one item of a check, sending or taking a whole leaf, and
  // replaying one change.
  kCheck,
  kLeaf,
  kChange,
  // A leaf from which a replica erases expired rows.
  kErase,
  // A read that is answered from a mirror.
  kMirroredRead,
};
inline constexpr size_t kKindsOfWork = static_cast<size_t>(Work::kMirroredRead) + 1;

template <typename Value>
struct ByWork : std::array<Value, kKindsOfWork> {
  Value& operator[](Work work) { return this->data()[static_cast<size_t>(work)]; }
  const Value& operator[](Work work) const { return this->data()[static_cast<size_t>(work)]; }
};

// The default is that of an idle process.
struct Signal {
  // The share of its time that the process's loop is working, and the part of that share which
  // goes on packets and wake-ups, and so shrinks when they are batched.
  float busy = 0;
  float overhead = 0;

  // How long an arrival waits, on average, for the turn that is under way.
  Duration queue{};
  // How late the process is woken: its machine is short of cores, or stalls.
  Duration late{};
  // How long packets stand in queues between the process and the wire, as in a virtual network.
  Duration network{};
  // How long a sync or a read of nodes takes. It delays only what needs the disk, and more load
  // need not make it longer, so it is no part of the price.
  Duration disk{};
  // There is a standing queue, so callers should have less out at once.
  bool congested = false;

  ByWork<Duration> costs{};
  // These are empty in the signal of a peer.
  ByWork<float> rates{};

  // The loop's time for one piece of such work. Zero if it has never done any.
  Duration cost(Work work) const { return costs[work]; }
  float per_s(Work work) const { return rates[work]; }
  // The share of its time that the loop would need even if packets cost nothing.
  float work() const { return busy - overhead; }
  // How long any work waits before it is begun, without the pauses that the loop chooses to make.
  Duration delay() const { return queue + late + network; }

  // What a moment of this process's time is worth, in moments of an idle one's. Costs at different
  // processes compare once each is multiplied by its price. It is 4 when half busy, and 100 when
  // saturated, and each millisecond of delay adds as much again.
  float price() const;

  // Whatever the message holds, the result is within bounds.
  static Signal from(const pb::Signal& stated);
  // Leaves out the rates.
  void state(pb::Signal& stated) const;
  void state_with_rates(pb::Signal& stated) const;
};

}  // namespace roamtree::flow
