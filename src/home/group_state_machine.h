// One replica's state machine: its Group, and the Home that serves it while the replica leads.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "group/group.h"
#include "group/lookahead.h"
#include "home/home.h"
#include "home/move/history_check.h"
#include "home/move/history_witness.h"
#include "replica/replica.h"

namespace roamtree::home {

// What a replica held when it applied an audit. Replicas that applied the same one must agree.
struct Audit {
  uint64_t nonce = 0;
  uint64_t index = 0;
  uint64_t digest = 0;
  // A sentence if nodes have leaked or gone missing, or "".
  std::string problem;
};

class GroupStateMachine final : public replica::StateMachine {
 public:
  GroupStateMachine(replica::Replica& replica, std::string_view saved);
  // A replica::MachineFactory. `of` needs a replica whose machine was made by it.
  static std::unique_ptr<StateMachine> make(replica::Replica& replica, std::string_view saved);
  static GroupStateMachine& of(replica::Replica& replica) {
    return static_cast<GroupStateMachine&>(replica.machine());
  }
  static const GroupStateMachine& of(const replica::Replica& replica) {
    return static_cast<const GroupStateMachine&>(replica.machine());
  }

  bool apply(replica::LogIndex index, replica::Term term, std::string_view command) override;
  bool is_within_command() const override { return position_in_batch_ != 0; }
  void prefetch(std::string_view command) override;
  std::string save() const override { return group_.save(); }
  FeatureLevel feature_level() const override { return group_.level(); }

  const group::Group& group() const { return group_; }
  const Audit& last_audit() const { return last_audit_; }
  void drop_oldest_changes() { group_.drop_oldest_changes(); }
  void drop_oldest_attachment() { group_.drop_oldest_attachment(); }
  HistoryCheck& history_check() { return history_check_; }
  const HistoryCheck& history_check() const { return history_check_; }
  HistoryWitness& history_witness() { return history_witness_; }

  // Null unless the replica led at the last turn. Homes opens and closes the home.
  const Home* home() const { return home_.get(); }
  Home* home() { return home_.get(); }
  void set_home(std::unique_ptr<Home> home);
  std::unique_ptr<Home> take_home();

 private:
  bool apply_batch(replica::LogIndex index, replica::Term term, std::string_view entry);
  void tell_home(replica::LogIndex index, replica::Term term, group::ApplyResult& apply_result);
  void parse(std::string_view command);
  void audit(uint64_t nonce, replica::LogIndex index);

  replica::Replica& replica_;
  group::Group group_;
  group::Lookahead lookahead_{replica_.nodes(), group_};
  HistoryCheck history_check_{replica_, group_};
  HistoryWitness history_witness_{replica_, group_};
  std::unique_ptr<Home> home_;
  Audit last_audit_;
  // Where the next write is in a batch that is half applied, or zero.
  size_t position_in_batch_ = 0;
  // Reused, so that applying allocates little.
  pb::Command command_;
  group::Effect effect_;
};

const group::Group& group_of(const replica::Replica& replica);

// Commands for the control plane to propose. A directory is taken only if its version is the next.
std::string directory_command(const pb::Directory& directory);
std::string audit_command(uint64_t nonce);
// A command that changes nothing, and needs no node.
std::string empty_command();

}  // namespace roamtree::home
