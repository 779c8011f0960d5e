// The kinds of work that take a process's time.
//
// Logic calls note_work wherever it does one of them. In a real process that does nothing, since
// the work takes its own time. In the simulator it advances the process's clock by the work's price
// (tools/simbench/prices.h), so that logic which measures itself sees the same in both.
#pragma once

#include <cstddef>
#include <cstdint>

namespace roamtree {

enum class Work : uint8_t {
  // A client's call, from its start to its callback, and a row that a scan hands to its caller.
  kCall,
  kRowDelivered,
  // A message is decoded and dispatched, or encoded. To relay an operation takes one of each.
  kContinuationIn,
  kContinuationOut,
  kReplyIn,
  kReplyOut,
  // A home admits an operation, and descends to its leaf.
  kAtHome,
  // A leaf or a copy of one is searched, and a row is taken from it.
  kLeafRead,
  kRowRead,
  // A write is proposed by its home, and applied by each replica.
  kProposal,
  kApplication,
  // A row is changed in a replica's leaf.
  kLeafChange,
  // A change is replayed on a mirror.
  kChangeReplayed,
  // In place of the messages and the descent above, for a question about copies. Many reads share
  // one, so these do not grow with the rate as the others do (tools/simbench/scale.h).
  kCheckMessage,
  kCheckAtHome,
  // A node that came over the network is checked, or one is built from rows, as in a move.
  kNodeParse,
  kNodeBuild,

  // The rest are noted by the simulated disk, network and event loop.
  kSync,
  kNodeStored,
  kPacketSent,
  kPacketReceived,
  kByte,
  kReplicationMessage,
  kPacketCarried,
  kByteCarried,
  kWakeUp,
  kClientTurn,
  kServerTurn,
  kEnd,
};

// Set by the simulator, which has one thread, while a process that has costs is running.
inline void (*work_meter)(Work work, size_t count) = nullptr;

inline void note_work(Work work, size_t count = 1) {
  if (work_meter != nullptr) [[unlikely]] {
    work_meter(work, count);
  }
}

}  // namespace roamtree
