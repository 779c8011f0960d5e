// Operations that travel from home to home: claim, take and delete-range.
//
// Such an operation works through keys that any number of groups may own, and that may be cut and
// moved meanwhile. It does so in *visits*. A visit begins at a *place*, does what one group can do
// from there in one entry of its log (group/visit.h), and either ends the operation or names the
// next place.
//
// Each visit is an ordinary write to the key of its place, with an ordinary retry record there
// (group/retry_records.h). So its result is decided once, and moves with that key. The records form
// a chain from the operation's first key, and every attempt follows the same chain:
//
//  - A claim that has passed a full span cannot, when it is retried, find that span free and
//    succeed a second time. The record that it passed sends it on.
//  - A late or repeated delete-range finds the record of each part that it cleared, and skips
//    that part, however its keys have been divided since.
//
// All the visits of one operation carry its request ID. Records of session IDs are told apart by
// the request that made them. A caller's ID is varied with the number of the visit, since one
// operation may come to a key twice, and since on another key the same ID is another request.
//
// The home of a claim or a take sends it on to the next place itself, for as long as
// Continuation.onward allows (home/traveller.h). Otherwise it tells the caller the place, and the
// caller goes on from there (client/travel_calls.h). Passing changes no row, so an attempt that is
// refused at a later home has still had no effect. Every visit of a delete-range has an effect, so
// its caller hears of each.
//
// A claim's spans are cut into fixed pages, and a visit carries only the rest of its own. The visit
// that finds a run is a write of several steps (home/atomic/coordinator.h): the claim's own, and an
// insert for each key. So the group of the run decides, and no key of a span is pinned, unless a
// run reaches beyond one branch (client/border_run.h).
//
// A claim of keys *apart* notes in its place the absent keys that it finds. If one visit finds them
// all, it inserts them. Otherwise the caller tries to, and looks again if one has been taken.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/features.h"
#include "base/key_ranges.h"
#include "proto/travel.pb.h"
#include "proto/walk.pb.h"

namespace roamtree::walk {

// How many further visits homes may make before the caller must hear of an attempt. They fit in one
// attempt's timeout, and in the hops that a continuation may take.
inline constexpr uint32_t kMostOnwardVisits = 4;

constexpr bool travels(pb::Write::Kind kind) {
  return kind == pb::Write::CLAIM || kind == pb::Write::TAKE || kind == pb::Write::DELETE_RANGE;
}

// Empty unless a client of ours could have sent a write of this kind with this key and value.
std::optional<pb::Travel> parse_travel(pb::Write::Kind kind, std::string_view key,
                                       std::string_view value,
                                       FeatureLevel level = kNewestFeatureLevel);

// The value of a write that is this travel, with these packed steps.
std::string travel_value(const pb::Travel& travel, std::string_view steps);
// The shortest time to live that such a write gives any row, or zero.
uint64_t least_ttl_ms(const pb::Travel& travel, std::string_view steps);
// What the keys and values of one run of this span come to.
size_t run_bytes(const pb::Travel& travel, const pb::Span& span);
// The span and the offset of one of the keys that a claim takes at this place.
std::pair<uint32_t, uint32_t> claimed_key(const pb::Place& claimed, uint32_t index);
// Appends the packed step that inserts one key of the claim.
void append_insert(const pb::Travel& travel, std::string_view key, std::string& steps);
// The same for all those keys. False if one is not on the travel's page.
[[nodiscard]] bool append_inserts(const pb::Travel& travel, const pb::Place& claimed,
                                  std::string& steps);

// The span of this index among all of the claim's. Null unless it is on the travel's page.
const pb::Span* span_at(const pb::Travel& travel, uint32_t index);
bool has_passed(const pb::Place& place, uint32_t span);
void note_passed(pb::Place& place, uint32_t span);

// The least key that a row can have from `bound` on, or "" if there is none. A bound may be longer
// than any key.
std::string first_key_from(std::string_view bound);
// The key at which a visit to this place begins. Empty if the place is past the end of the range,
// or of the page.
std::string key_at(const pb::Travel& travel, const pb::Place& place);
// Covers every key that is left of the range, or of the page.
KeyRanges keys_ahead(const pb::Travel& travel);

// Whether a home may send the continuation on to the next home itself. A caller whose hints were
// wrong is answered instead, so that it learns of that.
inline bool may_go_onward(const pb::Continuation& continuation) {
  return continuation.onward() > 0 && !continuation.detoured();
}
// Readies for the walker a continuation that may, and whose key has moved on.
void go_onward(pb::Continuation& continuation);

// Turns a caller's ID for the first visit into that for a later one, and the other way round.
void vary_caller_id(uint64_t digest, uint32_t visits, pb::Write& write);
// Moves the travel on to `next`, and drops the spans before that.
void go_to(const pb::Place& next, pb::Travel& travel);
// Makes the continuation, whose visit had this result, the next visit. Returns false, and changes
// nothing, if there is none or only the caller can make it.
bool go_to_next(const std::string& result, pb::Continuation& continuation);

}  // namespace roamtree::walk
