// A model of how writes across groups share hot keys (home/atomic/joint_attempts.h), and of why
// they wait in no cycle (home/atomic/pin_gate.h). batches.h has the rest of their protocol: commit
// records, logs, seals and rescues. Here a joint attempt and its members' own are one attempt.
//
//  1. An attempt has several *members*, which are requests whose deciding keys its home serves. It
//     needs all their keys. The first member's deciding key is its *anchor*.
//  2. It *fetches* a key of another group: that group pins it, and tells its value. It *holds* a
//     key of its own group in memory. That keeps out pins, and not other attempts of that home.
//  3. At first it tries all its far keys at once, and a try never waits. It takes the rest in the
//     order of the keys, waiting in each one's queue. Before it waits for a key, it lets go of the
//     later ones that it has waited for. It keeps those that it has tried, but while it waits, a
//     rival that waits for one of those can have it let go of everything.
//  4. One entry runs the members in turn, each with its own retry record and outcome. The commit
//     record has the last value of each fetched key, and a resolution carries that back.
//  5. An intent is open only while its attempt lists it, or awaits the answer that would name it.
//
// There are three keys, which hold numbers. A request adds one to each of its keys, unless its
// limited key has reached the limit. There are no timeouts.
//
// What must hold in every state:
//  - Each key that is not pinned holds what the requests so far, in the order of their decisions,
//    make it, and each request finds just that.
//  - A request is decided at most once.
//  - An attempt asks for a key at most three times, and once more for each move.
//  - If nothing can happen but a fault or a new call, no attempt is open and no key is pinned.
#pragma once

#include <array>
#include <cstdint>

#include "model/explore.h"

namespace roamtree::model::contention {

inline constexpr int kKeys = 3;
inline constexpr int kRequests = 3;

struct Request {
  uint8_t deciding_key = 0;
  // A bit for each key, the deciding key too. With none, there is no such request.
  uint8_t keys = 0;
  uint8_t limited_key = 0;
  uint8_t limit = UINT8_MAX;
};

// How many of each thing may happen.
struct Budget {
  uint8_t moves = 0;
  uint8_t failovers = 0;
  // Of a message that asks for a pin.
  uint8_t duplicates = 0;
  // A caller sends its request again.
  uint8_t repeats = 0;
};

struct Scope {
  // The first owner of each key.
  std::array<uint8_t, kKeys> owners = {0, 1, 2};
  uint8_t groups = 3;
  std::array<Request, kRequests> requests;
  Budget budget;
};

// Each drops one rule.
enum class Flaw {
  kNone,
  kKeepLaterKeys,
  kTriedPinsAreNeverGivenUp,
  kHoldsAdmitPins,
  kOpenAttemptsKeepEveryIntent,
  kAbortUnansweredIntents,
  kMembersSeeFetchedValues,
  kOnlyTheAnchorHasARecord,
  kDecideMovedMembers,
  kIgnoreEpochs,
  kLostQueuesAreNotRejoined,
};

Findings search(const Scope& scope, Flaw flaw = Flaw::kNone);

}  // namespace roamtree::model::contention
