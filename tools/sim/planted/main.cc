// Runs stories with a bug planted, for check-planted-bugs: planted-stories BUG [GTEST OPTIONS].
#include <gtest/gtest.h>

#include <iostream>
#include <map>
#include <string_view>

#include "base/probes.h"

int main(int argc, char** argv) {
  using roamtree::Bug;
  const std::map<std::string_view, Bug> bugs = {
      {"none", Bug::kNone},
      {"believe-one-witness", Bug::kBelieveOneWitness},
      {"complete-marks-past-pins", Bug::kCompleteMarksPastPins},
      {"count-ttl-from-group-time", Bug::kCountTtlFromGroupTime},
      {"unseal-for-retired-target", Bug::kUnsealForRetiredTarget},
      {"close-with-keys", Bug::kCloseWithKeys},
      {"trust-saved-fingerprints", Bug::kTrustSavedFingerprints},
      {"drop-subscriptions-in-move", Bug::kDropSubscriptionsInMove},
      {"mark-before-scan-ends", Bug::kMarkBeforeScanEnds},
      {"log-mark-late", Bug::kLogMarkLate},
      {"split-batch-at-mark", Bug::kSplitBatchAtMark},
      {"decide-without-asking", Bug::kDecideWithoutAsking},
      {"ignore-witness-clock", Bug::kIgnoreWitnessClock}};
  testing::InitGoogleTest(&argc, argv);
  if (argc != 2 || !bugs.contains(argv[1])) {
    std::cerr << "Usage: planted-stories BUG [GTEST OPTIONS]\n";
    return 2;
  }
#ifdef ROAMTREE_PLANTED_BUGS
  roamtree::planted_bug = bugs.at(argv[1]);
#endif
  return RUN_ALL_TESTS();
}
