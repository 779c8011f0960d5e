// A state machine for tests, which notices a stale node, a lost entry or a wrong one.
//
// It keeps a row of cells, one to a node. A command folds some cells into a running hash, and
// writes that to another. Every replica's hash must match that of a model which has no disk.
#pragma once

#include <gtest/gtest.h>
#include <xxhash.h>

#include <array>
#include <cstring>
#include <map>

#include "replica/replica.h"

namespace roamtree::replica {

inline tree::NodeRef node_holding(NodeId id, std::string_view value) {
  const tree::Row row{"cell", value};
  return tree::Node::lone_leaf({}, {&row, 1}, id);
}

inline constexpr size_t kCells = 64;
inline constexpr size_t kCellBytes = 200;

// Any bytes are a command.
struct CellCommand {
  explicit CellCommand(std::string_view bytes) : salt(XXH3_64bits(bytes.data(), bytes.size())) {}

  std::array<size_t, 3> sources() const {
    return {(salt >> 8) % kCells, (salt >> 16) % kCells, (salt >> 24) % kCells};
  }
  size_t target() const { return (salt >> 32) % kCells; }
  // The target's node is freed unread, and a new one takes its place.
  bool renews() const { return salt % 4 == 0; }

  uint64_t salt;
};

inline uint64_t fold(uint64_t hash, uint64_t value) {
  return XXH3_64bits_withSeed(&value, sizeof value, hash);
}

// One group's history, as decided by whichever replica applied each entry first.
class CellModel {
 public:
  void check(LogIndex index, const CellCommand& command, uint64_t hash, uint64_t digest) {
    if (history_.empty() || index > history_.rbegin()->first) {
      hash_ = fold(hash_, command.salt);
      for (const size_t source : command.sources()) hash_ = fold(hash_, cells_[source]);
      cells_[command.target()] = hash_;
      history_[index] = {hash_, digest};
    }
    EXPECT_EQ(history_[index], std::pair(hash, digest)) << "at entry " << raw(index);
  }
  uint64_t hash() const { return hash_; }
  size_t commands() const { return history_.size(); }

  // Set it before the group is founded, to make its store large.
  size_t cell_bytes = kCellBytes;

 private:
  std::array<uint64_t, kCells> cells_{};
  uint64_t hash_ = 0;
  std::map<LogIndex, std::pair<uint64_t, uint64_t>> history_;
};

class CellMachine final : public StateMachine {
 public:
  CellMachine(Replica& replica, std::string_view saved, CellModel& model)
      : nodes_(replica.nodes()), model_(model) {
    if (!saved.empty()) {
      std::memcpy(&state_, saved.data(), sizeof state_);
      return;
    }
    tree::Changes changes;
    for (NodeId& id : state_.cells) changes.written.push_back(cell(id = new_id(), 0));
    nodes_.commit(std::move(changes));
  }

  bool apply(LogIndex index, Term /*term*/, std::string_view bytes) override {
    const CellCommand command(bytes);
    uint64_t hash = sources_read_ > 0 ? state_.hash : fold(state_.hash, command.salt);
    // One at a time, like a descent.
    const auto sources = command.sources();
    for (size_t next = sources_read_; next < sources.size(); ++next) {
      const tree::Node* node = nodes_.get(state_.cells[sources[next]]);
      if (node == nullptr) {
        // Some commands keep what they have done, like a batch, and leave a state that must not be
        // saved.
        if (next > 0 && command.salt % 3 == 0)
          std::tie(state_.hash, sources_read_) = std::pair(hash, next);
        return false;
      }
      hash = fold(hash, tree::load<uint64_t>(node->value_at(0).data()));
    }
    sources_read_ = 0;
    tree::Changes changes;
    NodeId& target = state_.cells[command.target()];
    if (command.renews()) changes.freed.push_back(std::exchange(target, new_id()));
    changes.written.push_back(cell(target, hash));
    nodes_.commit(std::move(changes));
    state_.hash = hash;
    model_.check(index, command, hash, nodes_.digest());
    EXPECT_EQ(nodes_.node_count(), kCells);
    return true;
  }

  bool is_within_command() const override { return sources_read_ > 0; }

  void prefetch(std::string_view bytes) override {
    for (const size_t source : CellCommand(bytes).sources()) nodes_.get(state_.cells[source]);
  }

  std::string save() const override {
    return {reinterpret_cast<const char*>(&state_), sizeof state_};
  }

  uint64_t hash() const { return state_.hash; }

 private:
  tree::NodeRef cell(NodeId id, uint64_t value) const {
    std::string bytes(model_.cell_bytes, '.');
    tree::put_fixed(bytes.data(), value);
    return node_holding(id, bytes);
  }
  NodeId new_id() { return NodeId{++state_.last_id}; }

  struct {
    std::array<NodeId, kCells> cells{};
    uint64_t last_id = 0;
    uint64_t hash = 0;
  } state_;
  size_t sources_read_ = 0;
  Pager& nodes_;
  CellModel& model_;
};

}  // namespace roamtree::replica
