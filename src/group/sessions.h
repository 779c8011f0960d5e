// The results of writes made under the library's own request IDs (see retry_records.h).
//
// A record stays until its client acknowledges it, or falls silent for the retention time. What is
// left of an acknowledged record is the session's mark, below which nothing is ever run.
// A mark is there to stop a write from running twice, so it travels only with keys that its session
// may have written.
//
// Records are filed by sequence number and fingerprint. So if a process is copied, and both copies
// use one number for different writes, each write runs and has a record of its own.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <utility>

#include "base/keys.h"
#include "proto/move.pb.h"

namespace roamtree::group {

class Sessions {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::Session>;

  // Records that were made below the feature level kBoundedRetryRecords have this fingerprint, and
  // answer any request with their number.
  static constexpr uint64_t kAnyRequest = 0;

  std::optional<pb::WriteResult> find(std::string_view key, const pb::Write& write) const;
  bool is_acknowledged(const pb::SessionId& id) const;
  // Drops the records that `id` acknowledges. `record` does so too.
  void acknowledge(const pb::SessionId& id);
  void record(const pb::SessionId& id, uint64_t fingerprint, std::string_view key,
              const pb::WriteResult& result);

  // About the memory that all the sessions take. It is the same on every replica.
  uint64_t bytes() const { return bytes_; }
  // What a session must be allowed to hold for this write to run, if its result holds no value.
  // The session's oldest open write is charged for itself alone, since nothing can be acknowledged
  // until that one has ended.
  uint64_t bytes_needed(const pb::SessionId& id, std::string_view key) const;

  // The marks and the records that concern the keys in `range`.
  void export_to(List& list, const KeyRange& range) const;
  // No less than what that would take, but for the fingerprints.
  size_t export_bytes(const KeyRange& range) const;
  // Merges marks by their maximum.
  void import_from(const List& list);
  void forget_records(const KeyRange& range);

  // A session is silent if it has shown no ID created after `time_ms`.
  bool any_silent_since(uint64_t time_ms) const;
  void forget_silent_since(uint64_t time_ms);
  size_t size() const { return sessions_.size(); }

 private:
  // Every write leaves one on every replica, and few are ever read. A small one allocates nothing.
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
  // A sequence number and a fingerprint.
  using Request = std::pair<uint64_t, uint64_t>;
  struct Session {
    uint64_t acknowledged = 0;
    uint64_t newest_ms = 0;
    // No record is above this, so a new write need not search them.
    uint64_t highest = 0;
    uint64_t record_bytes = 0;
    KeyRange written;
    absl::btree_map<Request, Record> records;

    uint64_t bytes() const;
    void widen(const KeyRange& keys);
    void add(Request request, Record record);
    void advance(uint64_t mark);
    void forget(const KeyRange& keys);
  };

  // Every change to a session goes through here, so that `bytes_` stays right.
  template <typename Change>
  void change(Session& session, Change how);
  // Makes the session if need be, and widens what it has written to take in `keys`.
  Session& writer_of(uint64_t id, const KeyRange& keys);

  absl::flat_hash_map<uint64_t, Session> sessions_;
  uint64_t bytes_ = 0;
};

}  // namespace roamtree::group
