// How far the reading of a range's changes has got: its legs (change_reader.h), and the keys that
// have none yet. A *token* is the same as text.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/key_ranges.h"
#include "client/mark_id.h"
#include "proto/stream.pb.h"

namespace roamtree::client {

struct Leg {
  KeyRanges keys;
  pb::StreamCursor cursor;
  // A reader numbers its requests. These are the last that read this leg to its end, and the last
  // that found the awaited mark complete. Neither is in a token, which may outlive that history.
  uint64_t ended_by = 0;
  uint64_t completed_by = 0;
  // As in pb::ChangeBatch.
  bool is_settled = false;
  // It came from a token, and its group has not yet said that the cursor is good.
  bool is_unchecked = false;
};

// What a token says besides its place. See pb::StreamToken.
struct TokenNotes {
  uint64_t cluster = 0;
  uint64_t given_mark = 0;
  uint64_t given_sum = 0;
  bool with_rows = false;
  bool is_instant = false;
  bool began_unevenly = false;
};

struct ParsedToken;

class StreamPlace {
 public:
  using Legs = std::map<GroupId, std::list<Leg>>;

  // No key has begun. The range must not be empty.
  explicit StreamPlace(const KeyRange& range) : range_(range), unbegun_{range} {}

  // A token has only letters, digits, `-` and `_`, and begins with a letter.
  std::string token(const TokenNotes& notes) const;
  // Safe on any text. Returns nothing unless it is a whole token.
  static std::optional<ParsedToken> parse(std::string_view token);

  const KeyRange& range() const { return range_; }
  const KeyRanges& unbegun() const { return unbegun_; }
  const Legs& legs() const { return legs_; }
  // The least range that covers the keys of the group's legs. It must have some.
  KeyRange span_in(GroupId group) const;
  // Whether every key has a leg, in which that number is above `request`.
  bool are_all_after(uint64_t Leg::*number, uint64_t request) const;
  bool is_settled() const;
  // Whether the keys of each of the other's legs are in the same group here, and at least as far.
  bool has_reached(const StreamPlace& other) const;
  // The mark of a backup's last instant, if it has had one.
  MarkId last_instant() const { return last_instant_; }
  void set_last_instant(MarkId mark) { last_instant_ = mark; }

  // The leg's keys must be unbegun.
  void begin(GroupId group, Leg leg);
  // Each takes some keys from their leg.
  void forget(Leg& leg, const KeyRanges& keys);
  void hand_over(Leg& leg, KeyRanges keys, GroupId target, const pb::StreamCursor& adoption);

  // The group's leg that should be read next, or null, and the offset at which to stop.
  struct Next {
    Leg* leg = nullptr;
    std::optional<uint64_t> until;
  };
  Next next_to_read(GroupId group);
  // Drops the group's legs that have no keys, and joins those with the same cursor. Nothing else
  // makes a pointer to a leg invalid.
  void tidy(GroupId group);

 private:
  KeyRange range_;
  KeyRanges unbegun_;
  Legs legs_;
  MarkId last_instant_;
};

struct ParsedToken {
  StreamPlace place;
  TokenNotes notes;
};

// The text for the bytes of a pb::StreamToken.
std::string token_of(std::string_view message);

}  // namespace roamtree::client
