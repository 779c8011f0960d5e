// A group's replicated state, and what each logged command does to it.
//
// Deterministic: replicas that have applied the same commands hold the same bytes. Whatever a home
// checked before it proposed a command is checked again here, because the state may have changed in
// between.
#pragma once

#include <optional>
#include <string>

#include "base/features.h"
#include "group/group_time.h"
#include "group/owned_branches.h"
#include "group/retry_records.h"
#include "group/sessions.h"
#include "proto/group.pb.h"
#include "tree/edit.h"

namespace roamtree::group {

// What became of a write.
struct ApplyResult {
  // False if its key was sealed or gone by the time it was applied. It has then had no effect.
  bool owned = true;
  pb::Reply::Status status = pb::Reply::DONE;
  pb::WriteResult result;
  // As in Reply.
  bool acknowledged = false;
};

struct Effect {
  tree::Changes changes;
  ApplyResult apply_result;
};

class Group {
 public:
  // `saved` is from save(), or empty for a new group.
  Group(GroupId id, tree::NodeSource& nodes, std::string_view saved);
  std::string save() const;

  // False for a command from a newer program, which must not be applied or skipped.
  static bool knows(const pb::Command& command);
  // The caller commits the changes. Empty, with nothing changed, if a node is not in memory.
  std::optional<Effect> apply(const pb::Command& command);
  // Begins to load the nodes that a write will need.
  void prefetch(std::string_view key, const pb::Write& write) const;

  GroupId id() const { return id_; }
  FeatureLevel level() const { return level_; }
  // Until its first home has logged a configuration, a group holds nothing.
  bool has_begun() const { return config_.node_bytes() != 0; }
  const OwnedBranches& owned_branches() const { return owned_branches_; }
  const Sessions& sessions() const { return sessions_; }
  const tree::Branch& request_id_table() const { return request_id_table_; }
  Usage session_usage() const;
  Usage request_id_table_usage() const;
  const GroupTime& time() const { return time_; }
  // Never longer than that of a group that a key came from.
  uint64_t retention_ms() const { return config_.retention_ms(); }
  bool has_old_records(uint64_t now_ms) const;
  // Of the rows that are not sealed.
  uint64_t earliest_expiry_ms() const { return earliest_expiry_ms_; }

  uint64_t rows() const { return rows_; }
  uint64_t pages() const { return owned_branches_.total().pages; }
  uint64_t node_count() const {
    return owned_branches_.total().nodes + request_id_table_.summary.nodes;
  }
  size_t branch_count() const { return owned_branches_.all().size(); }
  // Group 0's. Its version is zero until one has been logged.
  const pb::Directory& directory() const { return directory_; }
  const pb::RescueState& rescue() const { return rescue_; }
  // Whether that step is the next, and so would change anything.
  bool awaits(const pb::Rescue& step) const;

 private:
  // Each returns false if a node is missing, and changes the group only once that cannot happen.
  bool run(const pb::Command& command, tree::Edit& edit, ApplyResult& apply_result);
  bool begin(const pb::Config& config, tree::Edit& edit);
  bool raise_level(FeatureLevel level);
  bool reset_time(uint64_t now_ms, tree::Edit& edit);
  bool write(const pb::Command::KeyWrite& logged, tree::Edit& edit, ApplyResult& apply_result);
  bool seal(const pb::Command::Seal& seal, tree::Edit& edit);
  bool adopt(GroupId source, const pb::Slice& slice, tree::Edit& edit);
  bool end_move(const pb::Command::EndMove& end, tree::Edit& edit);
  bool purge(tree::Edit& edit);
  bool expire(const pb::Command::Expire& expire, tree::Edit& edit);
  bool record_route(const pb::Route& route, tree::Edit& edit);
  bool take_rescue_step(const pb::Rescue& step, tree::Edit& edit);
  bool settle(const pb::Settlement& settlement, tree::Edit& edit);

  enum class Screening { kNew, kRuledOn, kNodeMissing };
  Screening screen(std::string_view key, const pb::Write& write, ApplyResult& apply_result) const;
  bool has_room_to_record(std::string_view key, const pb::Write& write,
                          const tree::Node& leaf) const;
  bool has_room_for_records_of(const pb::Slice& slice) const;

  const GroupId id_;
  tree::NodeSource& nodes_;
  FeatureLevel level_ = kFirstFeatureLevel;
  pb::Config config_;
  GroupTime time_{config_};
  tree::Counters counters_;
  uint64_t rows_ = 0;
  OwnedBranches owned_branches_;
  // Follows from the owned branches, and is kept so that a turn need not look through them.
  uint64_t earliest_expiry_ms_ = tree::kNoExpiry;
  Sessions sessions_;
  tree::Branch request_id_table_;
  pb::Directory directory_;
  pb::RescueState rescue_;
  // No part of the state: a write's copy of its branch, reused so that its fences allocate nothing.
  tree::Branch scratch_branch_;
};

}  // namespace roamtree::group
