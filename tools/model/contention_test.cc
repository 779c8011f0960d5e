// Waiting in order, and deciding many requests at once, keep their promises in every state of some
// small scopes, and break one without any one of their rules.
#include "model/contention.h"

#include <gmock/gmock.h>

#include <iostream>

namespace roamtree::model::contention {
namespace {

// Transfers between two accounts, in opposite directions.
constexpr Scope transfers(Budget budget) {
  return {{0, 1, 1}, 2, {{{0, 0b011}, {1, 0b011}}}, budget};
}
constexpr Scope kTransfers = transfers({.moves = 1, .duplicates = 1});
// Each of three groups wants the next one's key.
constexpr Scope kRing{.requests = {{{0, 0b011}, {1, 0b110}, {2, 0b101}}}, .budget = {.moves = 1}};
// Two sales in one group count themselves in another, which has room for only one.
constexpr Scope kCounter{.owners = {0, 0, 1},
                         .groups = 2,
                         .requests = {{{0, 0b101, 2, 1}, {1, 0b110, 2, 1}}},
                         .budget = {.moves = 1, .repeats = 1}};
// The same with no limit, while the counter's own group writes all three keys.
constexpr Scope kCounterAndRival{.owners = {0, 0, 1},
                                 .groups = 2,
                                 .requests = {{{0, 0b101}, {1, 0b110}, {2, 0b111}}},
                                 .budget = {.duplicates = 1}};

class ContentionModel : public testing::TestWithParam<Scope> {};

TEST_P(ContentionModel, KeepsEveryPromise) {
  const Findings findings = search(GetParam());
  std::cout << findings.states << " states\n";
  EXPECT_EQ(findings.counterexample, "");
  EXPECT_GT(findings.states, 500);
}

INSTANTIATE_TEST_SUITE_P(Scopes, ContentionModel,
                         testing::Values(kTransfers, transfers({.moves = 2, .failovers = 1}),
                                         transfers({.failovers = 1, .duplicates = 1}), kRing,
                                         kCounter, kCounterAndRival));

struct Rule {
  Flaw flaw;
  Scope scope;
  // Part of what goes wrong without it.
  const char* symptom;
};

class ContentionRule : public testing::TestWithParam<Rule> {};

TEST_P(ContentionRule, IsNeeded) {
  const std::string counterexample = search(GetParam().scope, GetParam().flaw).counterexample;
  std::cout << counterexample << "\n";
  EXPECT_THAT(counterexample, testing::HasSubstr(GetParam().symptom));
}

INSTANTIATE_TEST_SUITE_P(
    Rules, ContentionRule,
    testing::Values(Rule{Flaw::kKeepLaterKeys, transfers({.moves = 2, .failovers = 1}), "for ever"},
                    Rule{Flaw::kTriedPinsAreNeverGivenUp, kTransfers, "for ever"},
                    Rule{Flaw::kHoldsAdmitPins, kTransfers, "for ever"},
                    Rule{Flaw::kOpenAttemptsKeepEveryIntent, kCounterAndRival, "for ever"},
                    Rule{Flaw::kAbortUnansweredIntents, kTransfers, "stale"},
                    Rule{Flaw::kMembersSeeFetchedValues, kCounter, "stale"},
                    Rule{Flaw::kOnlyTheAnchorHasARecord, kCounter, "twice"},
                    Rule{Flaw::kDecideMovedMembers, kCounter, "twice"},
                    Rule{Flaw::kIgnoreEpochs, kCounter, "stale"},
                    Rule{Flaw::kLostQueuesAreNotRejoined, kTransfers, "for ever"}));

}  // namespace
}  // namespace roamtree::model::contention
