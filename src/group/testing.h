// Groups without replication, for tests.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <set>

#include "base/random.h"
#include "group/group.h"
#include "group/slice.h"
#include "tree/inspect.h"
#include "tree/memory_nodes.h"
#include "tree/rows.h"

namespace roamtree::group {

inline constexpr uint64_t kStartMs = 1'000'000'000;
inline constexpr uint64_t kRetentionMs = 600'000;

// As after a restart: a node is missing until the attempt after the one that asked for it.
class ForgetfulNodes : public tree::MemoryNodes {
 public:
  const tree::Node* get(NodeId id) override {
    if (in_memory_.contains(id)) return MemoryNodes::get(id);
    asked_.insert(id);
    return nullptr;
  }
  const tree::Node* peek(NodeId id) override {
    return in_memory_.contains(id) && holds(id) ? get(id) : nullptr;
  }
  // False if nothing was asked for.
  bool load() {
    in_memory_.insert(asked_.begin(), asked_.end());
    return !std::exchange(asked_, {}).empty();
  }
  void forget_some(Random& random) {
    std::erase_if(in_memory_, [&](NodeId) { return random.chance(0.3); });
  }

 private:
  std::set<NodeId> in_memory_;
  std::set<NodeId> asked_;
};

// A group of two replicas with tiny nodes. One replica has all its nodes in memory. The other keeps
// losing nodes, and restarting from what it saved, and takes its writes from batches, with hints
// that are often stale. Every command must leave the two the same.
class TestGroup {
 public:
  explicit TestGroup(GroupId id, uint64_t seed = 1, uint64_t retention_ms = kRetentionMs,
                     FeatureLevel level = kNewestFeatureLevel)
      : random_(seed),
        steady_(id, nodes_, ""),
        restarting_(std::make_unique<Group>(id, forgetful_, "")) {
    raise_to(level);
    pb::Command begin;
    begin.mutable_begin()->set_node_bytes(256);
    begin.mutable_begin()->set_retention_ms(retention_ms);
    apply(begin);
  }
  TestGroup(GroupId id, const pb::Config& config)
      : random_(1),
        steady_(id, nodes_, ""),
        restarting_(std::make_unique<Group>(id, forgetful_, "")) {
    raise_to(kNewestFeatureLevel);
    pb::Command begin;
    *begin.mutable_begin() = config;
    apply(begin);
  }

  const Group* operator->() const { return &steady_; }
  tree::NodeSource& nodes() { return nodes_; }

  ApplyResult apply(pb::Command command) {
    command.set_time_ms(clock_ms);
    const Effect effect = steady_.apply(command).value();
    nodes_.commit(effect.changes);
    const Effect other = apply_with_restarts(command);
    EXPECT_EQ(bytes_of(other, forgetful_), bytes_of(effect, nodes_));
    EXPECT_EQ(restarting_->save(), steady_.save());
    EXPECT_EQ(restarting_->sessions().bytes(), steady_.sessions().bytes());
    EXPECT_EQ(nodes_.size(), steady_.node_count());
    return effect.apply_result;
  }

  ApplyResult write(const std::string& key, const pb::Write& write) {
    pb::Command command;
    command.mutable_write()->set_key(key);
    *command.mutable_write()->mutable_write() = write;
    return apply(command);
  }

  void raise_to(FeatureLevel level) {
    pb::Command command;
    command.set_feature_level(raw(level));
    apply(command);
  }

  void purge() {
    pb::Command command;
    command.mutable_purge();
    apply(command);
  }

  // Whether a move to `target` is now under way.
  bool seal(const KeyRange& range, GroupId target, uint64_t max_pages = 1 << 20) {
    pb::Command command;
    command.mutable_seal()->set_target(raw(target));
    command.mutable_seal()->set_low(range.low);
    command.mutable_seal()->set_high(range.high);
    command.mutable_seal()->set_max_pages(max_pages);
    apply(command);
    return steady_.owned_branches().partner(target).sealed.has_value();
  }

  // The command that the target's home would log.
  pb::Command offer(GroupId target) {
    const Partner& partner = steady_.owned_branches().partner(target);
    pb::Command command;
    command.mutable_adopt()->set_source(raw(steady_.id()));
    pb::Slice& slice = *command.mutable_adopt()->mutable_slice();
    slice = pack_slice(steady_, nodes_, partner.sealed.value()).value().slice;
    slice.set_number(partner.last_sent);
    EXPECT_TRUE(is_well_formed(slice));
    return command;
  }

  // Returns the command that the source's home would log next.
  pb::Command adopt(const pb::Command& offer) {
    apply(offer);
    pb::Command command;
    pb::Command::EndMove& end = *command.mutable_end_move();
    end.set_target(raw(steady_.id()));
    end.set_rows(tree::count_sorted_rows(offer.adopt().slice().rows()).value());
    const Partner& source = steady_.owned_branches().partner(GroupId{offer.adopt().source()});
    if (source.last_received.number() == offer.adopt().slice().number()) {
      *end.mutable_outcome() = source.last_received;
    }
    return command;
  }

  void move(const KeyRange& range, TestGroup& target) {
    ASSERT_TRUE(seal(range, target->id()));
    apply(target.adopt(offer(target->id())));
  }

  bool serves(const std::string& key) const {
    const OwnedBranch* owned = steady_.owned_branches().find({key});
    return owned != nullptr && !owned->sealed_for;
  }

  const tree::Node& leaf_at(Position at) {
    return *tree::descend(nodes_, steady_.owned_branches().find(at)->branch, at);
  }

  std::optional<std::string> get(const std::string& key) {
    const std::optional<tree::Row> row = leaf_at({key}).find(key);
    return row ? std::optional(std::string(row->value)) : std::nullopt;
  }

  // Returns the number of rows.
  uint64_t inspect(const tree::Branch& branch) {
    uint64_t rows = 0;
    std::string cursor = branch.range.low;
    do {
      const tree::Inspection found = tree::inspect(nodes_, branch, cursor).value();
      EXPECT_EQ(found.problem, "");
      rows += found.rows;
      cursor = found.next;
    } while (cursor != branch.range.high);
    return rows;
  }

  // What the home stamps its commands with.
  uint64_t clock_ms = kStartMs;

 private:
  Effect apply_with_restarts(const pb::Command& command) {
    const std::string saved = restarting_->save();
    if (random_.chance(0.1)) restarting_ = std::make_unique<Group>(steady_.id(), forgetful_, saved);
    forgetful_.forget_some(random_);
    while (true) {
      if (std::optional<Effect> effect = apply_from_batch_if_it_fits(command)) {
        forgetful_.load();
        forgetful_.commit(effect->changes);
        return std::move(*effect);
      }
      EXPECT_EQ(restarting_->save(), saved);
      RT_CHECK(forgetful_.load());
    }
  }

  std::optional<Effect> apply_from_batch_if_it_fits(const pb::Command& command) {
    LoggedWrite write = LoggedWrite::of(command.write());
    if (!command.has_write() || !write.fits_in_batch()) return restarting_->apply(command);
    if (serves(command.write().key())) hints_.push_back(leaf_at({write.key}).id());
    if (!hints_.empty())
      write.leaf_hint = random_.chance(0.5) ? hints_.back() : random_.pick(hints_);
    batch_ = batch_header(command.time_ms());
    append_to_batch(write, batch_);
    BatchReader reader(batch_);
    Effect effect;
    if (!restarting_->apply(reader.next().value(), reader.time_ms(), effect)) return std::nullopt;
    return effect;
  }

  // The effect must have been committed to `nodes`.
  static std::string bytes_of(const Effect& effect, tree::MemoryNodes& nodes) {
    std::string bytes = std::to_string(effect.apply_result.status);
    bytes += effect.apply_result.result.SerializeAsString();
    for (const tree::NodeRef& node : effect.changes.written) bytes += node->bytes();
    for (const auto& change : effect.changes.in_place) bytes += nodes.peek(change.leaf)->bytes();
    return bytes;
  }

  Random random_;
  tree::MemoryNodes nodes_;
  ForgetfulNodes forgetful_;
  Group steady_;
  std::unique_ptr<Group> restarting_;
  std::vector<NodeId> hints_;
  std::string batch_;
};

// A write under a session ID.
inline pb::Write session_write(pb::Write::Kind kind, const std::string& value, uint64_t sequence,
                               uint64_t acknowledged = 0, uint64_t created_ms = kStartMs) {
  pb::Write write;
  write.set_kind(kind);
  write.set_value(value);
  write.mutable_session_id()->set_session(1);
  write.mutable_session_id()->set_sequence(sequence);
  write.mutable_session_id()->set_acknowledged(acknowledged);
  write.mutable_session_id()->set_created_ms(created_ms);
  return write;
}

// A write under a caller's ID.
inline pb::Write caller_write(pb::Write::Kind kind, const std::string& value, uint64_t serial,
                              uint64_t created_ms = kStartMs) {
  pb::Write write;
  write.set_kind(kind);
  write.set_value(value);
  std::string& id = *write.mutable_caller_id();
  id.resize(16);
  tree::put_fixed(tree::put_fixed(id.data(), __builtin_bswap64(created_ms << 16)), serial);
  return write;
}

}  // namespace roamtree::group
