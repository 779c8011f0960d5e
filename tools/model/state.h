// The state of one Raft group, as the model of recovery sees it (protocol.h).
//
// States are compared by their bytes. So every field is a byte or smaller, and whatever has no
// meaning in a process's present role is zero.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <cstdint>
#include <type_traits>

#include "base/check.h"

namespace roamtree::model {

inline constexpr int kMaxServers = 6;
inline constexpr int kMaxEntries = 12;
// Processes 0 to 5 are the latest at each server's address. This one is an earlier process that is
// still running at one of them.
inline constexpr int kTwin = kMaxServers;
// The first term of the era that a rescue begins.
inline constexpr uint8_t kRescueTerm = 4;

// A set of servers, one bit for each.
using Servers = uint8_t;
inline constexpr Servers A = 1, B = 2, C = 4, D = 8, E = 16, F = 32;

constexpr Servers only(int server) { return static_cast<Servers>(1 << server); }
constexpr Servers without(Servers all, Servers these) { return static_cast<Servers>(all & ~these); }
constexpr int count(Servers servers) { return std::popcount(servers); }
constexpr bool is_majority(Servers some, Servers all) { return 2 * count(some & all) > count(all); }

// As raft::Membership. Any other server that has a replica is a learner.
struct Membership {
  Servers voters : 7 = 0;
  // Its writer knew that the twin is superseded, and so tells whoever gets the entry.
  uint8_t fences_twin : 1 = 0;
  // The latest claim to the twin's address that its writer knew.
  uint8_t twins_claim = 0;
  // Two servers of one machine, of which one is taking the other's place.
  Servers swapping = 0;
  Servers joining = 0;
  Servers leaving = 0;
  Servers demoted = 0;

  Servers in_transit() const { return joining | leaving; }
  // While both servers of a swap are voters they have one vote, which needs them both.
  bool is_quorum(Servers some) const {
    if (swapping == 0 || (voters & swapping) != swapping) return is_majority(some, voters);
    return is_majority(some, voters & ~(swapping & -swapping)) &&
           is_majority(some, voters & ~(swapping & (swapping - 1)));
  }
  int fewest_copies() const {
    const int votes = count(voters | in_transit()) - (swapping != 0 ? 1 : 0);
    return std::max(2, (votes + 1) / 2);
  }
  bool operator==(const Membership&) const = default;
};

struct Position {
  uint8_t term = 0;
  uint8_t index = 0;

  auto operator<=>(const Position&) const = default;
};

// Beyond the end of every log.
inline constexpr Position kUnbounded{UINT8_MAX, UINT8_MAX};

// For each address, the latest start there that is known to have finished its first survey.
using Claims = std::array<uint8_t, kMaxServers>;

class Log {
 public:
  uint8_t size() const { return size_; }
  uint8_t term_at(int index) const { return index == 0 ? 0 : entries_[index - 1].term; }
  Position last() const { return {term_at(size_), size_}; }
  bool contains(Position wanted) const {
    return wanted.index <= size_ && term_at(wanted.index) == wanted.term;
  }
  Membership membership_at(int index) const {
    return index == 0 ? Membership{} : entries_[index - 1].membership;
  }
  Membership membership() const { return membership_at(size_); }
  Position membership_since() const {
    uint8_t index = size_;
    while (index > 1 && membership_at(index - 1) == membership()) index--;
    return {term_at(index), index};
  }

  // An entry that repeats the last membership stands for a write.
  void append(uint8_t term, Membership membership) {
    RT_CHECK(size_ < kMaxEntries);
    entries_[size_++] = {term, membership};
  }
  void forget_fences() {
    for (Entry& entry : entries_) entry.membership.fences_twin = 0;
  }
  void keep(uint8_t size) {
    std::fill(entries_.begin() + size, entries_.end(), Entry{});
    size_ = size;
  }

 private:
  struct Entry {
    uint8_t term = 0;
    Membership membership;
  };

  uint8_t size_ = 0;
  std::array<Entry, kMaxEntries> entries_{};
};

// What the answers to one round of a recovering process's questions have said, as raft::Survey.
struct Survey {
  Position best;
  Membership best_membership;
  Servers answered = 0;
  Servers empty = 0;
  // Those who have not recovered since they were empty, and whom they say to ask instead.
  Servers referring = 0;
  Servers referred = 0;
  // A leader has answered, so nobody need answer for being referred to.
  bool found_leader = false;
  // Those who had recovered, and whose logs had two voters.
  Servers witnesses = 0;
  bool heard_twin = false;
  // Those who said that they were recovering, where that can matter.
  Servers recovering = 0;
  // Those whose disks may not have the asker's generation.
  Servers unsynced = 0;
  // How far the lost log of each of `referring` reached.
  std::array<Position, kMaxServers> lost_log_ends{};
  // The claim that each had on its own disk.
  Claims own_claims{};
};

enum class Role : uint8_t {
  kAbsent,
  kFirstSurvey,
  kSecondSurvey,
  kCatchingUp,
  kFollower,
  kCandidate,
  kLeader,
};

// Who says that a starting process has the disk of the last one at its address, as raft::Assurance.
enum class Assurance : uint8_t { kNone, kToken, kOperator };

struct Process {
  // On its disk. A process that is down is one that takes no steps.
  uint8_t term = 0;
  Servers voted_for = 0;
  bool established = false;
  bool fences_twin = false;
  Log log;
  // So many entries at the end of the log, which it appended as leader, are not on the disk yet.
  uint8_t unsynced = 0;
  // Its disk hangs, and a restart would lose `fences_twin`.
  bool fence_is_unsynced = false;
  // How far the damaged replica reached that this one replaces, if that is known.
  Position lost_log_end = kUnbounded;
  Claims claims{};
  Assurance assurance = Assurance::kNone;

  struct Memory {
    Survey survey;
    Position target;
    Servers votes = 0;
    // Zero until it has committed an entry of its term.
    uint8_t commit = 0;
    std::array<uint8_t, kMaxServers> match{};
  };

  Role role = Role::kAbsent;
  Memory memory;

  bool is_surveying() const { return role == Role::kFirstSurvey || role == Role::kSecondSurvey; }
  bool has_recovered() const { return role >= Role::kFollower; }
  void become(Role next) {
    role = next;
    memory = {};
  }
};

// How many more times each of these may happen. They are what makes the search end.
struct Budget {
  uint8_t writes = 0;
  uint8_t campaigns = 0;
  // Of the voters. Each takes two entries.
  uint8_t changes = 0;
  // With the disk that the process had.
  uint8_t restarts = 0;
  // The same with no reboot, which leaves a token. A twin may be the one that restarts so.
  uint8_t kills = 0;
  // With an old or an empty one. The next may come only once that replica has recovered.
  uint8_t lost_disks = 0;
  // Of those, the ones at which the earlier process runs on. At most one.
  uint8_t twins = 0;
  // A server that was removed deletes its replica, and may be given a new one.
  uint8_t deletions = 0;
  // Both servers of the shared machine get old or empty disks at once.
  uint8_t lost_machines = 0;
  // A disk is empty, or damaged, or older than a start that has recovered since. These leave
  // evidence, so they may overlap each other.
  uint8_t evident_losses = 0;
  // One replica becomes the only voter, and all the other processes are stopped. At most one.
  uint8_t rescues = 0;
};

struct State {
  std::array<Process, kMaxServers + 1> processes;
  Servers twin_address = 0;
  // The directory: the members that are wanted, and those that are leaving.
  Servers named = 0;
  Servers has_lost_disk = 0;
  // The two servers that share a machine, if any do.
  Servers one_machine = 0;
  Budget budget;

  // Known to no process, and kept only to judge them.
  Log committed;
  uint8_t terms_won = 0;
  bool term_was_won_twice = false;
  bool commits_conflict = false;
  bool was_rescued = false;
  // Some disk that is lost now left no evidence.
  bool loss_is_hidden = false;
  // The latest claim at each address, and the latest under which a process there has recovered.
  Claims latest_claims{};
  Claims recovered_claims{};

  bool has_five_replicas() const { return count(named) >= 5; }
  Servers address_of(int process) const { return process == kTwin ? twin_address : only(process); }
  // A process that has seen no term belongs to the first era that it hears of.
  bool predates_rescue(const Process& process) const {
    return was_rescued && process.term > 0 && process.term < kRescueTerm;
  }
  // Whether a message from one would be heeded by the other.
  bool are_in_touch(int one, int other) const {
    if (processes[one].role == Role::kAbsent || processes[other].role == Role::kAbsent)
      return false;
    if (one == kTwin && processes[other].fences_twin) return false;
    if (other == kTwin && processes[one].fences_twin) return false;
    const auto [low, high] = std::minmax(processes[one].term, processes[other].term);
    if (was_rescued && low > 0 && low < kRescueTerm && high >= kRescueTerm) return false;
    return address_of(one) != address_of(other);
  }
};

static_assert(std::has_unique_object_representations_v<State>);

}  // namespace roamtree::model
