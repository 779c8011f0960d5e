// What a group replicates: nodes behind a Pager, and a small remainder that is saved whole.
//
// Every replica is shown the same commands in the same order, and must then hold the same nodes and
// save the same state. Only `apply` changes either, and the constructor of a new replica's machine.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/features.h"
#include "raft/types.h"

namespace roamtree::replica {

class Replica;

using LogIndex = raft::Index;
using Term = raft::Term;

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command. Returns false if a node is not in memory; the command is then
  // offered again when loads have completed. Raft's own entries are skipped, so indexes have gaps.
  // The machine may propose from within this call.
  virtual bool apply(LogIndex index, Term term, std::string_view command) = 0;
  // Whether the last `apply` returned false after doing a part of its command, which the next will
  // carry on from. The machine is not saved meanwhile. Otherwise a failed `apply` changes nothing.
  virtual bool is_within_command() const { return false; }
  // Asks for the nodes that a committed command is likely to need, and changes nothing.
  virtual void prefetch(std::string_view command) = 0;
  // Serializes all state outside the nodes. The result is never empty.
  virtual std::string save() const = 0;
  // A program must know this level to read that state.
  virtual FeatureLevel feature_level() const { return kFirstFeatureLevel; }
};

// `saved` is empty for a new replica, whose machine may commit its first nodes. A machine is
// destroyed, and another made, when a snapshot is installed or the replica is rebuilt.
using MachineFactory =
    std::function<std::unique_ptr<StateMachine>(Replica& replica, std::string_view saved)>;

}  // namespace roamtree::replica
