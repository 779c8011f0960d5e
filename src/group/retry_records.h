// How a write takes effect at most once, and what that may cost a group.
//
// Every write carries a request ID and goes through the log, also one that loses. The entry that
// performs it records its result, and a retry gets that result. Records move with their keys. There
// are two kinds of ID, kept in two places:
//
//  - The library's own are numbered within a session, and their records are in memory until the
//    client acknowledges them (sessions.h).
//  - A caller's UUID is never acknowledged, so its record is on disk until it is too old
//  (request_id_table.h).
//
// The invariants:
//
//  1. A write whose record may have been dropped is never run. It is answered "too old".
//  2. A record answers only the request that made it, as told by its fingerprint.
//  3. Both places are bounded in bytes. A write whose record would not fit is not run, and is
//     answered "overloaded". No record is ever dropped to make room, so a retry is always answered.
//  4. Whoever uses the most room is refused first.
#pragma once

#include <cstdint>
#include <string_view>

#include "proto/walk.pb.h"

namespace roamtree::group {

// The bounds of a group whose configuration names none.
inline constexpr uint64_t kUsualSessionBytes = 32 << 20;
inline constexpr uint64_t kUsualRequestIdTableBytes = uint64_t{2} << 30;

// A hash of what was asked, and not of how: a retry may come under another policy.
uint64_t fingerprint(const pb::Write& write);
// For the library's IDs, whose records are not filed by key or by date. Never zero.
uint64_t fingerprint(std::string_view key, const pb::Write& write);

// The bytes that some records take, and may take.
struct Usage {
  uint64_t used = 0;
  uint64_t limit = 0;

  uint64_t free() const { return limit > used ? limit - used : 0; }
};

// Whether a session may hold so many bytes. It may have a fixed share of what is still free, as a
// port may of a switch's buffer (Choudhury and Hahne's dynamic thresholds). So one session alone
// can have much, and however many hold all that they may, there is still room for a smaller one.
bool has_room_for_session(Usage all_sessions, uint64_t bytes);

// Whether the request ID table takes a record whose result holds a value of this size. Its records
// have no owner, so it is the large ones that are refused first: the largest, once it is half full.
bool has_room_in_request_id_table(Usage request_id_table, uint64_t value_bytes);

}  // namespace roamtree::group
