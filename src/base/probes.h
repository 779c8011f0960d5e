// Two aids for judging the simulator. Probes show whether it reaches the rare paths, and planted
// bugs show whether it would notice a bug on them.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace roamtree {

// Counts how often one rare path has run in this process. Declare it through RT_REACHED.
class Probe {
 public:
  explicit Probe(const char* name);
  void hit() { hits_.fetch_add(1, std::memory_order_relaxed); }
  // Every probe linked into the program, also those never hit.
  static std::map<std::string, uint64_t> counts();

 private:
  const char* name_;
  const Probe* next_;
  std::atomic<uint64_t> hits_ = 0;
};

// A variable template is initialised before main whether or not its path ever runs.
template <typename Name>
inline Probe probe_named{Name::text()};

#define RT_REACHED(name)                         \
  do {                                           \
    struct Name {                                \
      static const char* text() { return name; } \
    };                                           \
    ::roamtree::probe_named<Name>.hit();         \
  } while (false)

// The value of `condition`. The probe counts the times that it is true.
#define RT_REACHED_IF(name, condition) ((condition) && ([] { RT_REACHED(name); }(), true))

// Deliberate bugs, each of which the simulator must catch. They exist only in a build that defines
// ROAMTREE_PLANTED_BUGS.
enum class Bug {
  kNone,
  kAcknowledgeBeforeReplication,
  kSkipSync,
  kSkipVersionCheck,
  kJoinSentFetch,
  kJoinSentCheck,
  kJoinSentRelayCheck,
  kVouchForSealedLeaf,
  kVouchWithoutLease,
  kApplyToWrongBase,
  kKeepFeedAcrossMove,
  kReuseFeedIds,
  kMirrorOverdueRows,
  kOmitExpiriesFromFeed,
  kDropRetryRecordsInMove,
  kDropResolvedChanges,
  kDropSubscriptionsInMove,
  kSkipLostChanges,
  kCompleteMarksPastPins,
  kSkipNewSiblingInScan,
  kIgnoreLeaseEnd,
  kTrustLease,
  kBelieveAnyWitness,
  kBelieveEarlierWitness,
  kIgnoreWitnessClock,
  kVoteWithOldDisk,
  kTakeTwoForAMajority,
  kBelieveOneWitness,
  kHeedSupersededProcess,
  kServeUncheckedKeys,
  kExpireByOwnClock,
  kCountTtlFromGroupTime,
  kTrustUnsynchronisedClocks,
  kMoveHoldsUnshifted,
  kBarNoDates,
  kClaimPastIntents,
  kForgetPasses,
  kRepeatDeleteRange,
  kCommitOneIntent,
  kLogMarkLate,
  kDecideWithoutAsking,
  kSplitBatchAtMark,
  kMarkBeforeScanEnds,
  kDropIntentsInMove,
  kUnsealForRetiredTarget,
  kCloseWithKeys,
  kTrustSavedFingerprints,
  kReadPastIntents,
};

#ifdef ROAMTREE_PLANTED_BUGS
inline Bug planted_bug = Bug::kNone;
inline bool planted(Bug bug) { return bug == planted_bug; }
#else
constexpr bool planted(Bug /*bug*/) { return false; }
#endif

}  // namespace roamtree
