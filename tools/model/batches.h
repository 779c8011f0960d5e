// A model of writes that span groups (src/home/atomic/coordinator.h), and of a claim that travels
// past them. It shares no code with the servers.
//
// There are three keys, which hold numbers, and a batch adds one to each key that it writes. Each
// group is taken to be a log that never loses a committed entry, which recovery's model checks. A
// step is one entry, one message's arrival or one fault, and any message may be late or never
// arrive. A move takes one key, so it also cuts whatever spanned that key and another.
//
// What must hold in every state:
//  - Each key that may be read holds what the commits so far, in the order of their decisions, make
//  it.
//  - What a batch read in its intents is still so when it commits.
//  - A request commits at most once, and never by an attempt that was refused.
//  - A claim takes at most one key, and passes only over keys that were present during it.
//  - If nothing can happen but a fault or a new call, no key is pinned and no commit record is
//  left.
//
// Every entry that a group applies goes through a method of Steps in batches.cc that is given that
// group. That is where a rule about the order of entries, such as a mark's, belongs.
#pragma once

#include <array>
#include <cstdint>

#include "model/explore.h"

namespace roamtree::model::batches {

inline constexpr int kKeys = 3;
inline constexpr int kRequests = 2;

// A set of keys, a bit for each.
using Keys = uint8_t;

struct Request {
  uint8_t deciding_key = 0;
  Keys writes = 0;
  Keys reads = 0;
  // How often it may be tried, by its caller or after giving way. A caller that dies tries no more.
  uint8_t attempts = 0;
};

// How many of each thing may happen.
struct Budget {
  uint8_t moves = 0;
  uint8_t failovers = 0;
  uint8_t duplicates = 0;
  uint8_t timeouts = 0;
  // A hold ends, and its key is erased.
  uint8_t expiries = 0;
  // A group loses its intents and commit records. Only the last promise holds after that.
  uint8_t rescues = 0;
  // Attempts at one claim, whose spans are the second key and the third.
  uint8_t claims = 0;
};

struct Scope {
  // The first owner of each key.
  std::array<uint8_t, kKeys> owners = {0, 1, 1};
  uint8_t groups = 2;
  // The first request is the older.
  std::array<Request, kRequests> requests;
  Budget budget;
};

// Each drops one rule.
enum class Flaw {
  kNone,
  kReadPastPins,
  kExpirePinnedRows,
  kNoSharedPins,
  kAbortOpenAttempts,
  kAnswerBeforeApplyingTheLog,
  kForgetCommitsEarly,
  kDeposedHomeDecides,
  kIgnoreEpochs,
  kNameIntentsByAttempt,
  kResolveOnlyTheFirstKeysGroup,
  kNoSweep,
  kNeverGiveWay,
  kPinsStayBehind,
  kCommitsStayBehind,
  kRetryRecordsStayBehind,
  kRefuseLoggedAttempts,
  kWaitForLostCommits,
  kPassWithoutRecord,
  kPassOverPins,
};

Findings search(const Scope& scope, Flaw flaw = Flaw::kNone);

}  // namespace roamtree::model::batches
