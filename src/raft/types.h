// The paper's nouns. `raw` (base/ids.h) gives the number inside a Term or an Index.
#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "raft/generations.h"

namespace roamtree::raft {

enum class Term : uint64_t {};
// The first entry has index 1. Zero is the place before it.
enum class Index : uint64_t {};
// Numbers one replica's writes to its disk, from 1 at each start.
enum class WriteId : uint64_t {};

constexpr Term next(Term term) { return Term{raw(term) + 1}; }
constexpr Index operator+(Index index, uint64_t count) { return Index{raw(index) + count}; }
constexpr Index operator-(Index index, uint64_t count) { return Index{raw(index) - count}; }
constexpr uint64_t operator-(Index later, Index earlier) { return raw(later) - raw(earlier); }
constexpr Index& operator++(Index& index) { return index = index + 1; }

// Names an entry, and with it the whole log up to there, unless the group has forked
// (raft/term_history.h). Of two logs, the one that ends at the greater position is the better: the
// paper's "more up to date".
struct LogPosition {
  Term term{};
  Index index{};

  auto operator<=>(const LogPosition&) const = default;
};

// These numbers are stored and sent.
enum class EntryKind : uint8_t {
  // A command for the state machine.
  kCommand = 0,
  // Opens a leader's term with a random number, or tests whether the group can commit.
  kNoOp = 1,
  // Holds a pb::Membership.
  kMembership = 2,
  // A command that raises the feature level. Programs of the first level skip commands that they do
  // not know, but refuse this kind, so their logs cannot get past it.
  kUpgrade = 3,
};

constexpr bool is_command(EntryKind kind) {
  return kind == EntryKind::kCommand || kind == EntryKind::kUpgrade;
}

struct Entry {
  Term term{};
  EntryKind kind = EntryKind::kCommand;
  std::string data;

  bool operator==(const Entry&) const = default;
};

// The paper's currentTerm and votedFor, and three facts more.
struct HardState {
  Term term{};
  PeerId voted_for = kNobody;
  // False from when a replica is empty, or is known to have an old disk, until it has recovered.
  // Its log is then only some prefix of the group's history, and may name members, even this
  // server, that were removed long ago.
  bool established = false;
  Generations generations;
  // The latest generation at each address that is known to have finished its first survey, and so
  // may have counted. It has no floor: a forgotten claim proves nothing.
  Generations claims;

  bool operator==(const HardState&) const = default;
};

}  // namespace roamtree::raft
