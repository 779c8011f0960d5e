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

  // False if a node is not in memory, and then nothing has changed: the command is shown again when
  // loads have completed. Raft's own entries are not shown, so indexes have gaps. May propose.
  virtual bool apply(LogIndex index, Term term, std::string_view command) = 0;
  // Asks for the nodes that a committed command is likely to need, and changes nothing.
  virtual void prefetch(std::string_view command) = 0;
  // A leader's machine may have passed its lease on to others. It takes that back, and returns
  // whether it has; until then it is asked again.
  virtual bool prepare_to_hand_over() { return true; }
  // All state outside the nodes. Never empty.
  virtual std::string save() const = 0;
  // A program must know this level to read that state.
  virtual FeatureLevel feature_level() const { return kFirstFeatureLevel; }
};

// `saved` is empty for a new replica, whose machine may commit its first nodes. A machine is
// destroyed, and another made, when a snapshot is installed or the replica is rebuilt.
using MachineFactory =
    std::function<std::unique_ptr<StateMachine>(Replica& replica, std::string_view saved)>;

}  // namespace roamtree::replica
