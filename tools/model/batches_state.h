// The state of the model of batches (batches.h). Every field is one byte, so that it has no
// padding.
#pragma once

#include <array>
#include <cstdint>

#include "model/batches.h"

namespace roamtree::model::batches {

inline constexpr int kAttempts = 4;
// Two parts, and a duplicate of one.
inline constexpr int kIntentsPerAttempt = 3;

constexpr Keys only(int key) { return static_cast<Keys>(1U << static_cast<unsigned>(key)); }
constexpr bool has(unsigned set, int member) { return (set & only(member)) != 0; }

struct Key {
  uint8_t owner = 0;
  // It is on its way to `owner`, and nobody serves it.
  bool is_sealed = false;
  uint8_t epoch = 0;
  // Zero is absent.
  uint8_t row = 0;
  // The claim's retry record at this key, and how many of its messages are on their way here.
  enum Visit : uint8_t { kNotVisited, kPassed, kClaimed } visit = kNotVisited;
  uint8_t visitors = 0;
  // Known only to the model: what the key should hold, and whether the claim could have seen it.
  uint8_t truth = 0;
  bool was_present = false;
};

struct Intent {
  bool is_made = false;
  // The keys that it was asked for, those that its group served, and those that it still pins.
  Keys asked = 0;
  Keys taken = 0;
  Keys pinned = 0;
  std::array<uint8_t, kKeys> found{};
  bool is_answer_on_its_way = false;
  // By the decision.
  bool is_listed = false;
  // The keys for which a resolution is on its way.
  Keys to_commit = 0;
  Keys to_abort = 0;
};

struct Attempt {
  enum Phase : uint8_t { kNotBegun, kOpen, kLogged, kOver } phase = kNotBegun;
  uint8_t request = 0;
  uint8_t group = 0;
  uint8_t epoch = 0;
  // Its home has been replaced by one that does not know of it.
  bool is_orphan = false;
  bool was_refused = false;
  // Each is a set of parts, with a bit for each set of keys: sent, and not yet answered.
  uint8_t on_their_way = 0;
  uint8_t awaited = 0;
  bool has_several_parts = false;
  bool has_commit_record = false;
  // The keys on which the deciding key's present home does not know the commit to be resolved.
  Keys unresolved = 0;
  std::array<Intent, kIntentsPerAttempt> intents;
};

struct State {
  std::array<Key, kKeys> keys;
  std::array<Attempt, kAttempts> attempts;
  std::array<uint8_t, kRequests> attempts_left{};
  // Under each request's deciding key.
  std::array<bool, kRequests> has_retry_record{};
  Budget budget;

  // Known only to the model.
  std::array<bool, kRequests> has_committed{};
  bool has_claim_begun = false;
  bool has_claimed = false;
  bool was_rescued = false;
  enum Wrong : uint8_t {
    kNothing,
    kStaleRead,
    kTwice,
    kRefusedButCommitted,
    kPassedFreeKey
  } wrong = kNothing;
};

}  // namespace roamtree::model::batches
