// Retries: how a write takes effect at most once, however often it is sent.
//
// A client that gets no reply cannot tell whether its write was applied, so it sends the write
// again. Every attempt carries the same *request ID*. The log entry that applies a write also
// stores its result as a *retry record*. A later attempt finds the record, and gets the same result
// without being run. Records are replicated state, so they survive a restart and a change of
// leader. They move with their keys, or else the new owner asks for them (former_owners.h).
//
// A write whose condition fails needs its record too. Its client cannot know that no other attempt
// will come, since its machine may have been cloned while the write was under way.
//
// There are two kinds of request ID, and their records are kept in two places:
//
//  - A *session ID* is made by the client library from a session, a sequence number and a date
//    (client/request_id.h). Each attempt also *acknowledges* the numbers below the session's oldest
//    open write: the client promises never to ask about them again. The group keeps a record in
//    memory until it is acknowledged, or until the whole session has been idle for the retention
//    time (sessions.h).
//  - A *caller's ID* is a UUIDv7 that the application supplies, so that it can retry after an
//    unknown outcome or from another process. Nobody acknowledges these IDs, so their records stay
//    on disk for the whole retention time (request_id_table.h).
//
// The client's part is never to change a write's ID while any attempt with that ID may have taken
// effect. Once every attempt is known to have had none, the library may draw a new ID, for instance
// with the date that the group asked for. If the deadline passes while an attempt is in doubt, the
// caller is told that the outcome is unknown.
//
// The client then *cancels* the write (client/abandoned_writes.h), with a write that only leaves a
// record. For a session ID, that record acknowledges the one number at its key. A caller's ID must
// still be good for a later call, so there the record is filed under an ID made from the caller's
// and the call's *nonce*, a random number in each of its attempts. Either record has the write's
// own date, and so lasts until the write is too old to run.
//
// The group's part is in WriteApplier::apply, which takes the first of these cases that fits:
//
//  - The ID has a record: the write gets the recorded result. If a caller's ID was recorded for a
//    different write to the same key, the answer is ID_REUSED.
//  - The write was cancelled. Or the ID may have had a record, because it is acknowledged or its
//    date is too old (group_time.h): ID_TOO_OLD.
//  - The ID is dated so far ahead that its record would stay too long: ID_FROM_FUTURE.
//  - The write names a version of its leaf that is no longer current: LEAF_CHANGED.
//  - The record would not fit: OVERLOADED. The client waits, and tries again. If other sessions
//    have taken the room, it does so under a caller's ID of its own making.
//  - Otherwise the write is run and recorded, in one atomic step.
//
// The invariants:
//
//  1. A write whose record may have been dropped is never run.
//  2. A record answers only the request that made it, which it knows by a hash (fingerprint.h).
//  3. Both places are bounded in bytes. No record is ever dropped to make room for a write, so a
//     retry is answered even when new writes are refused. Cancellations have further room.
//  4. As room runs out, the largest sessions and the largest records are refused first.
//  5. New sessions cannot take the last quarter of the sessions' room, and only a session's oldest
//     open write can take the last eighth. So clients that come and go, or that hoard results,
//     leave room for those that stay. This holds from the feature level kSessionReserve.
//
// Below the feature level kBoundedRetryRecords there are no bounds, and the records of session IDs
// have no fingerprints.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/features.h"
#include "group/former_owners.h"
#include "group/id_generations.h"
#include "group/sessions.h"
#include "proto/group.pb.h"
#include "tree/edit.h"
#include "tree/locate.h"

namespace roamtree::group {

// The bounds of a group whose configuration names none.
inline constexpr uint64_t kUsualSessionBytes = 32 << 20;
inline constexpr uint64_t kUsualRequestIdTableBytes = uint64_t{2} << 30;

// The date in a write's request ID, of either kind.
uint64_t request_date_ms(const LoggedWrite& write);
// For a write with a caller's ID: the key of its record in the request ID table.
void set_record_key(const LoggedWrite& write, std::string& row_key);
// Whether it is plain from that key's place in a generation that this holds neither the write's
// record nor its cancellation.
bool shows_no_record(std::string_view row_key, const tree::Place& place);

// How many bytes one kind of record takes, and how many it may take.
struct Usage {
  uint64_t used = 0;
  uint64_t limit = 0;

  uint64_t free() const { return limit > used ? limit - used : 0; }
};

// Whether one session may hold `bytes`. A session may have a fixed share of what is still free, as
// a port may of a switch's buffer (Choudhury and Hahne's dynamic thresholds). So a session that is
// alone can have much, and however many are at their limit, there is still room for a smaller one.
bool has_room_for_session(Usage all_sessions, uint64_t bytes);

// Whether the request ID table takes a record whose result holds a value of this size. These
// records have no owner to limit, so large records are refused first: the very largest as soon as
// the table is half full.
bool has_room_in_request_id_table(Usage request_id_table, uint64_t value_bytes);

// One group's retry records, of both kinds. A method that takes an Edit returns false, or nothing,
// if it needs a node that is not in memory, and has then changed no record.
class RetryRecords {
 public:
  enum class Lookup { kAbsent, kFound, kIdReused, kCancelled, kPartlyDropped, kNodeMissing };

  // Both arguments are the group's own, and are read afresh at each use.
  RetryRecords(const pb::Config& config, const FeatureLevel& level)
      : config_(config), level_(level) {}
  RetryRecords(const RetryRecords&) = delete;
  // Makes the empty request ID table of a new group.
  void create(tree::Edit& edit) { table_.create(edit, level_); }
  void save(pb::SavedGroup& saved) const;
  void restore(const pb::SavedGroup& saved);

  const Sessions& sessions() const { return sessions_; }
  const IdGenerations& request_id_table() const { return table_; }
  const FormerOwners& former_owners() const { return former_owners_; }
  FormerOwners& former_owners() { return former_owners_; }
  Usage session_usage() const;
  // The same, with the limit that holds for sessions which the group does not know yet.
  Usage new_session_usage() const;
  Usage request_id_table_usage() const;

  // Writes.

  // Begins to load the nodes that `find` will need.
  void prefetch(tree::NodeSource& nodes, const LoggedWrite& write) const;
  // Sets `result` if the record is found.
  Lookup find(tree::NodeSource& nodes, const LoggedWrite& write, pb::WriteResult& result) const;
  bool is_acknowledged(const LoggedWrite& write) const;
  // Whether this attempt's call has been cancelled at its key, even if its ID has a record there.
  std::optional<bool> is_cancelled(tree::NodeSource& nodes, const LoggedWrite& write) const;
  // Drops the records that this attempt acknowledges. `record` does so too.
  void acknowledge(const LoggedWrite& write);
  // Whether this write's record would fit, if its result's value has this size. That may be up to
  // walk::kMaxArgumentBytes.
  bool has_room_for(const LoggedWrite& write, uint64_t value_bytes) const;
  // `now_ms` is the group's time. The edit must be committed before the next call.
  [[nodiscard]] bool record(tree::Edit& edit, const LoggedWrite& write,
                            const pb::WriteResult& result, uint64_t now_ms);
  // For a salvage that knows only that the write has run. A retry under a caller's ID is then
  // answered as unknown. Nothing is recorded for a session ID, so its date must be barred.
  [[nodiscard]] bool record_without_result(tree::Edit& edit, const LoggedWrite& write,
                                           uint64_t now_ms);

  // Moves.

  // How far a slice of so many pages that begins at `low` may go, for its records' sake.
  std::optional<std::string> end_of_slice(tree::NodeSource& nodes, const std::string& low,
                                          uint64_t pages) const;
  // Whether the records of these keys are few enough to travel in one slice.
  std::optional<bool> fit_in_slice(tree::NodeSource& nodes, const KeyRange& keys,
                                   uint64_t max_pages) const;
  // Whether they may move without the records of callers' IDs. `now_ms` is the group's time.
  bool may_stay_behind(const KeyRange& keys, uint64_t now_ms) const;
  // One slice may take the group past its bounds for new records, but then no other slice with
  // records follows it.
  bool has_room_for(const pb::Slice& slice) const;
  // Importing takes two steps, because the caller has more to do in between that may fail. The
  // first changes no record, and returns the new request ID table to be passed to the second.
  std::optional<IdGenerations> prepare_import(tree::Edit& edit, const pb::Slice& slice) const;
  void commit_import(const pb::Slice& slice, IdGenerations table);
  // Drops the records of keys that have left the group.
  [[nodiscard]] bool forget(tree::Edit& edit, std::span<const KeyRange> ranges);
  // The same if the records of callers' IDs stay behind.
  void forget_sessions(const KeyRange& keys) { sessions_.forget_records(keys); }

  // Age. The two times are the group's (group_time.h).

  bool has_old(uint64_t now_ms, uint64_t horizon_ms) const;
  // Drops every idle session, and a bounded number of the table's expired rows. During a pass it
  // also drops some rows that are dated too far ahead, and adds their dates to `dropped_ahead`. The
  // caller must bar those, to keep invariant 1.
  [[nodiscard]] bool purge(tree::Edit& edit, uint64_t now_ms, uint64_t horizon_ms,
                           std::vector<uint64_t>& dropped_ahead);
  // Records of a wrong time move with their keys, and would stay until that time comes. Inner nodes
  // know only the earliest expiry below them, so it takes a pass over every leaf to find them.
  void begin_pass() { table_.begin_pass(); }
  bool is_in_pass() const { return table_.is_in_pass(); }
  // Drops every record. The caller must bar their dates, to keep invariant 1.
  [[nodiscard]] bool clear(tree::Edit& edit);

 private:
  bool is_bounded() const { return level_ >= kBoundedRetryRecords; }
  // The room that a write under a session ID may draw on, and what it is charged besides its value.
  struct Claim {
    Usage room;
    uint64_t bytes = 0;
  };
  Claim claim_of(const LoggedWrite& write) const;
  Lookup read_further_rows(tree::NodeSource& nodes, const LoggedWrite& write,
                           pb::WriteResult& result) const;
  uint64_t pages_in_slice(uint64_t pages_of_rows) const;

  const pb::Config& config_;
  const FeatureLevel& level_;
  Sessions sessions_;
  IdGenerations table_;
  FormerOwners former_owners_;
  // The rows of the latest record, which its edit points into.
  std::vector<std::string> row_keys_;
  std::vector<std::string> row_values_;
  // Only so that `find` need allocate nothing.
  mutable std::array<std::string, 2> sought_keys_;
};

}  // namespace roamtree::group
