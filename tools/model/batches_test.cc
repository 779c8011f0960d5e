// The protocol across groups keeps its promises in every state of some small scopes, and breaks one
// without any one of its rules.
#include "model/batches.h"

#include <gmock/gmock.h>

#include <iostream>

namespace roamtree::model::batches {
namespace {

using testing::HasSubstr;

// One request on all keys, of which the other group has two, tried twice.
constexpr Scope kRetried{.requests = {{{0, 0b111, 0, 2}}},
                         .budget = {.moves = 2, .failovers = 1, .duplicates = 1, .timeouts = 1}};
// Each of two requests wants the other's deciding key, and one reads the third.
constexpr Scope kRivals{.requests = {{{0, 0b011, 0b100, 1}, {1, 0b111, 0, 2}}},
                        .budget = {.moves = 1, .failovers = 1, .duplicates = 1}};
// Each reads what the other writes, over three groups.
constexpr Scope kWriteSkew{.owners = {0, 1, 2},
                           .groups = 3,
                           .requests = {{{0, 0b011, 0b100, 1}, {0, 0b101, 0b010, 1}}},
                           .budget = {.moves = 1, .failovers = 1, .duplicates = 1, .expiries = 1}};
// A claim is tried twice, while a batch fills its keys and they expire.
constexpr Scope kClaim{.requests = {{{0, 0b011, 0, 1}, {0, 0b101, 0b010, 1}}},
                       .budget = {.moves = 1, .timeouts = 1, .expiries = 1, .claims = 2}};
constexpr Scope kRescue{.requests = {{{0, 0b111, 0, 2}}},
                        .budget = {.moves = 1, .duplicates = 1, .rescues = 1}};

class BatchModel : public testing::TestWithParam<Scope> {};

TEST_P(BatchModel, KeepsEveryPromise) {
  const Findings findings = search(GetParam());
  std::cout << findings.states << " states\n";
  EXPECT_EQ(findings.counterexample, "");
  EXPECT_GT(findings.states, 500);
}

INSTANTIATE_TEST_SUITE_P(Scopes, BatchModel,
                         testing::Values(kRetried, kRivals, kWriteSkew, kClaim, kRescue));

struct Rule {
  Flaw flaw;
  Scope scope;
  // Part of what goes wrong without it.
  const char* symptom;
};

class BatchRule : public testing::TestWithParam<Rule> {};

TEST_P(BatchRule, IsNeeded) {
  const std::string counterexample = search(GetParam().scope, GetParam().flaw).counterexample;
  std::cout << counterexample << "\n";
  EXPECT_THAT(counterexample, HasSubstr(GetParam().symptom));
}

INSTANTIATE_TEST_SUITE_P(
    Rules, BatchRule,
    testing::Values(Rule{Flaw::kReadPastPins, kRetried, "A read"},
                    Rule{Flaw::kExpirePinnedRows, kWriteSkew, "expires"},
                    Rule{Flaw::kNoSharedPins, kWriteSkew, "what it read had changed"},
                    Rule{Flaw::kAbortOpenAttempts, kRetried, "A read"},
                    Rule{Flaw::kAnswerBeforeApplyingTheLog, kRetried, "A read"},
                    Rule{Flaw::kForgetCommitsEarly, kRetried, "A read"},
                    Rule{Flaw::kDeposedHomeDecides, kRetried, "A read"},
                    Rule{Flaw::kIgnoreEpochs, kRetried, "A read"},
                    Rule{Flaw::kNameIntentsByAttempt, kRetried, "A read"},
                    Rule{Flaw::kResolveOnlyTheFirstKeysGroup, kRetried, "A read"},
                    Rule{Flaw::kNoSweep, kRetried, "for ever"},
                    Rule{Flaw::kNeverGiveWay, kRivals, "for ever"},
                    Rule{Flaw::kPinsStayBehind, kRetried, "A read"},
                    Rule{Flaw::kCommitsStayBehind, kRetried, "A read"},
                    Rule{Flaw::kRetryRecordsStayBehind, kRetried, "twice"},
                    Rule{Flaw::kRefuseLoggedAttempts, kRetried, "was refused took effect"},
                    Rule{Flaw::kWaitForLostCommits, kRescue, "for ever"},
                    Rule{Flaw::kPassWithoutRecord, kClaim, "twice"},
                    Rule{Flaw::kRetryRecordsStayBehind, kClaim, "twice"},
                    Rule{Flaw::kPassOverPins, kClaim, "never present"}));

}  // namespace
}  // namespace roamtree::model::batches
