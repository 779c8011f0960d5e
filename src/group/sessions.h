// The retry records of writes made under the client library's session IDs (see retry_records.h).
//
// A record stays until its client acknowledges it, or until the session has been idle for the
// retention time. All that remains of acknowledged records is the session's *mark*: the sequence
// number below which no write is ever run. The mark only has to stop a write from running twice, so
// in a move it travels only with keys that the session may have written.
//
// Records are filed by sequence number and fingerprint. So if a process is copied, and both copies
// use one number for different writes, each write runs and has a record of its own.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <string>
#include <utility>

#include "base/keys.h"
#include "base/prefetch.h"
#include "group/logged_write.h"
#include "group/queue_map.h"
#include "proto/move.pb.h"

namespace roamtree::group {

class Sessions {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::Session>;

  // Records that were made below the feature level kBoundedRetryRecords have this fingerprint, and
  // answer any request with their number.
  static constexpr uint64_t kAnyRequest = 0;

  // These have the processor fetch what a write with this ID will touch, in two steps.
  void expect(const SessionId& id) const { prefetch_key(sessions_, id.session); }
  void prefetch(const SessionId& id) const;
  // Whether the write has a record. If so, this sets `result`.
  bool find(const LoggedWrite& write, pb::WriteResult& result) const;
  // Whether the session has promised never to ask about this number again, by its mark or by a
  // cancellation at this key.
  bool is_acknowledged(const SessionId& id, std::string_view key) const;
  // Drops the records that `id` acknowledges. `record` does so too.
  void acknowledge(const SessionId& id);
  void record(const SessionId& id, uint64_t fingerprint, std::string_view key,
              const pb::WriteResult& result);

  // Roughly the memory that all the sessions take. The figure is the same on every replica.
  uint64_t bytes() const { return bytes_; }
  // The bytes that a session must be allowed to hold for this write to run, if its result holds no
  // value. For the session's oldest open write only its own record counts, since nothing can be
  // acknowledged until that write has ended.
  uint64_t bytes_needed(const SessionId& id, std::string_view key) const;
  bool knows(const SessionId& id) const { return look_up(id) != nullptr; }
  // Whether the write is its session's oldest open one, and no other has run under its number.
  bool is_first_of_oldest(const SessionId& id) const;
  // What the session's records take.
  uint64_t record_bytes(const SessionId& id) const;

  // Adds to `list` the marks and the records that concern the keys in `range`.
  void export_to(List& list, const KeyRange& range) const;
  // An upper bound on the encoded size of what `export_to` would add, not counting fingerprints.
  size_t export_bytes(const KeyRange& range) const;
  // Adds the records in `list`. Where a session is already known, the higher mark wins.
  void import_from(const List& list);
  void forget_records(const KeyRange& range);

  // A session is idle since `time_ms` if it has run no ID with a later date.
  bool any_idle_since(uint64_t time_ms) const;
  void forget_idle_since(uint64_t time_ms);
  size_t size() const { return sessions_.size(); }

 private:
  // A sequence number and a fingerprint.
  using Request = std::pair<uint64_t, uint64_t>;
  // Every write leaves a record on every replica, and few are ever read. So a record is kept
  // encoded, and a small one allocates nothing.
  class Record {
   public:
    Record(std::string_view key, const pb::WriteResult& result);

    std::string_view key() const { return {bytes_.data(), key_size_}; }
    pb::WriteResult result() const;
    size_t size() const { return bytes_.size(); }

   private:
    // The key, and then the result's encoding.
    absl::InlinedVector<char, 48> bytes_;
    size_t key_size_;
  };
  struct Session {
    uint64_t acknowledged = 0;
    uint64_t newest_ms = 0;
    uint64_t record_bytes = 0;
    // No record has a higher number, so a new write need not look at them.
    uint64_t highest_sequence = 0;
    // Covers every key that the session has written.
    KeyRange written;
    QueueMap<Request, Record> records;

    uint64_t bytes() const;
    bool has_record_under(uint64_t sequence) const {
      return sequence <= highest_sequence && finds_record_under(sequence);
    }
    bool finds_record_under(uint64_t sequence) const;
    void widen(const KeyRange& keys);
    void widen(std::string_view key);
    void add(Request request, std::string_view key, const pb::WriteResult& result);
    void advance(uint64_t mark);
    void forget(const KeyRange& keys);
  };

  // The session that was looked up last, since one write asks about its session six times. It
  // points into one map, so a copy is empty.
  struct LastFound {
    LastFound() = default;
    LastFound(const LastFound& /*other*/) {}
    LastFound& operator=(LastFound /*other*/) {
      session = nullptr;
      return *this;
    }

    uint64_t id = 0;
    Session* session = nullptr;
  };

  // Null if there is none.
  Session* look_up(const SessionId& id) const {
    return last_.session != nullptr && last_.id == id.session ? last_.session : search(id);
  }
  Session* search(const SessionId& id) const;
  // Every change to a session goes through here, so that `bytes_` stays right.
  template <typename Change>
  void change(Session& session, Change how);
  // Returns the session, after widening its `written` range to cover `keys`.
  Session& find_or_add(uint64_t id, const KeyRange& keys);

  absl::flat_hash_map<uint64_t, Session> sessions_;
  // Emptied whenever the map gains or loses a session.
  mutable LastFound last_;
  uint64_t bytes_ = 0;
};

}  // namespace roamtree::group
