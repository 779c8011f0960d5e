// A write as the replicas apply it, and the *write batch*: the log entry that holds all the writes
// which a home took in one turn (docs/formats/replica.md).
//
// What Raft, the log and the network spend on an entry is then spent once for all of them. A batch
// is built by appending bytes, and is read in place, so neither allocates anything for a write.
// Each write in it is still applied by itself, in order, and has a result of its own.
//
// walk/operation.h says which kinds of write fit. The others are logged singly, as a pb::Command.
// So are versioned and fenced writes, takes that skip, and all writes in logs from before feature
// level 2.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "proto/group.pb.h"
#include "walk/operation.h"

namespace roamtree::group {

// As pb::SessionId.
struct SessionId {
  uint64_t session = 0;
  uint64_t sequence = 0;
  uint64_t acknowledged = 0;
  uint64_t created_ms = 0;

  bool operator==(const SessionId&) const = default;
};

struct Foresight;

// The fields are those of pb::Write and pb::Command::KeyWrite. It owns none of its bytes.
struct LoggedWrite {
  static LoggedWrite of(std::string_view key, const pb::Write& write, uint64_t ttl_from_ms = 0);
  static LoggedWrite of(const pb::Command::KeyWrite& logged) {
    return of(logged.key(), logged.write(), logged.ttl_from_ms());
  }

  std::string_view key;
  pb::Write::Kind kind = pb::Write::PUT;
  bool if_present = false;
  bool return_previous = false;
  bool if_absent = false;
  std::string_view value;
  std::optional<std::string_view> if_value;
  // A write has a caller's ID, or else a session ID.
  std::string_view caller_id;
  SessionId session_id;
  uint64_t nonce = 0;
  uint64_t ttl_ms = 0;
  uint64_t ttl_from_ms = 0;
  uint64_t fence = 0;
  std::string_view next_key;
  std::string_view coordination;
  std::string_view findings;
  // Null unless the write is versioned.
  const pb::NodeVersion* leaf_version = nullptr;
  // The leaf in which the home found the key's place, if any. It spares the replicas their
  // descents, unless the leaf has split or merged since. It has no bearing on the result.
  NodeId leaf_hint = kNoNode;
  // This is never logged, and may be null.
  const Foresight* foresight = nullptr;

  bool has_caller_id() const { return !caller_id.empty(); }
  bool fits_in_batch() const {
    return traits().fits_in_batch && leaf_version == nullptr && fence == 0 && next_key.empty();
  }
  walk::Traits traits() const { return walk::traits_of(kind); }
  KeyRanges keys_touched() const { return walk::keys_touched(kind, key, value); }
  bool operator==(const LoggedWrite&) const = default;
};

// A batch is its header, and then any number of writes. `time_ms` is as in pb::Command.
std::string batch_header(uint64_t time_ms);
// The write must fit in a batch.
void append_to_batch(const LoggedWrite& write, std::string& batch);

// Whether a log entry is a write batch. Otherwise it is a pb::Command.
bool is_batch(std::string_view entry);

// Safe on any bytes:
//   for (BatchReader batch(entry); auto write = batch.next();) use(*write);
class BatchReader {
 public:
  // A `position` that is not zero must be one that a reader of the same entry has given.
  explicit BatchReader(std::string_view entry, size_t position = 0);

  uint64_t time_ms() const { return time_ms_; }
  // Empty at the end, or at the first malformed write.
  std::optional<LoggedWrite> next();
  // The same, with no copy. If it returns false, `write` means nothing.
  bool next(LoggedWrite& write);
  size_t position() const { return size_ - rest_.size(); }
  bool malformed() const { return malformed_; }

 private:
  const size_t size_;
  std::string_view rest_;
  uint64_t time_ms_ = 0;
  bool malformed_ = false;
};

// A command that has the same effect as a write of a batch.
pb::Command to_command(const LoggedWrite& write, uint64_t time_ms);

}  // namespace roamtree::group
