// The state of the model of contention (contention.h). Every field is one byte, so that it has no
// padding.
#pragma once

#include <array>
#include <cstdint>

#include "model/contention.h"

namespace roamtree::model::contention {

inline constexpr int kAttempts = 4;

// One attempt's wish for one key, as a message, a place in a queue, or the pin that it became.
struct Ask {
  uint8_t attempt = 0;
  // Counts that attempt's asks for that key, from one. Zero is no ask.
  uint8_t number = 0;
  enum Kind : uint8_t { kTry, kWait, kHold } kind = kTry;
  // It makes another intent than the original, with another name.
  bool is_duplicate = false;

  explicit operator bool() const { return number != 0; }
  bool operator==(const Ask&) const = default;
};

struct Key {
  uint8_t owner = 0;
  uint8_t epoch = 0;
  uint8_t row = 0;
  Ask pin;
  // In its home's memory.
  std::array<Ask, kAttempts + 1> queue;
  Ask duplicate_on_its_way;
  // Known only to the model: what the key should hold.
  uint8_t truth = 0;
};

struct Need {
  enum Status : uint8_t { kUnneeded, kLacking, kAwaited, kHeld, kFetched } status = kUnneeded;
  uint8_t asks = 0;
  Ask on_its_way;
  // While it is awaited, these three are the answer, which is on its way. With no intent, it is
  // "busy". Once the attempt is over, the last two are its commit record.
  bool is_answered = false;
  Ask intent;
  uint8_t value = 0;
};

struct Attempt {
  enum Phase : uint8_t { kNotBegun, kOpen, kOver } phase = kNotBegun;
  uint8_t members = 0;
  uint8_t anchor = 0;
  uint8_t group = 0;
  uint8_t epoch = 0;
  std::array<Need, kKeys> needs;
};

struct State {
  std::array<Key, kKeys> keys;
  std::array<Attempt, kAttempts> attempts;
  // Each has a bit for each request. A retry record moves with its deciding key.
  uint8_t unattempted = 0;
  uint8_t retry_records = 0;
  Budget budget;

  // Known only to the model.
  uint8_t decided = 0;
  enum Wrong : uint8_t { kNothing, kStaleRead, kTwice } wrong = kNothing;
};

}  // namespace roamtree::model::contention
