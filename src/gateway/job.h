// A job is a planned command: the calls that it makes to the client library, and how their results
// become its reply.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/keys.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

// The most rows that a scan may return, and that a connection may have in flight.
inline constexpr size_t kMaxRows = 1024;
// That many of the longest keys and values. A reply is sent whole or not at all, since some clients
// carry half of one over to their next connection, so it must fit in memory.
inline constexpr size_t kMaxReplyBytes = kMaxRows * (kMaxKeyBytes + kMaxValueBytes);

// Bounds the rows that the running jobs of all connections may hold or return.
struct RowBudget {
  size_t limit = 0;
  size_t used = 0;

  bool is_spent() const { return used >= limit; }
};

struct Call {
  enum class Kind { kGet, kScan, kInsert, kPut, kErase, kPing };

  Kind kind = Kind::kGet;
  std::string key;
  std::string value;
  WriteOptions write;
  ScanOptions scan;

  bool is_write() const {
    return kind == Kind::kInsert || kind == Kind::kPut || kind == Kind::kErase;
  }
  // Whether it reads or erases a row that is too large to exist. Its result is then kNo.
  bool is_for_impossible_row() const {
    if (kind != Kind::kGet && kind != Kind::kErase) return false;
    return !is_key(key) || (write.if_value && write.if_value->size() > kMaxValueBytes);
  }
  // The keys that it may read or write. There are none for a ping, and a scan's bounds may enclose
  // nothing.
  std::optional<KeyRange> range() const {
    if (kind == Kind::kPing) return std::nullopt;
    if (kind != Kind::kScan) return KeyRange{key, successor_of(key)};
    if (!is_below(scan.from, scan.to)) return std::nullopt;
    return KeyRange{scan.from, scan.to};
  }
};

// Names one call of one of a connection's jobs.
struct Ticket {
  uint64_t job = 0;
  size_t call = 0;
};

struct Job {
  // The calls are made in waves of kMaxRows, and those of a wave take effect in any order.
  std::vector<Call> calls;
  // Builds the reply. It is called only if every outcome is kDone or kNo.
  std::function<std::string(std::span<const Result>)> render;
  // If not, the values in the results are dropped after each wave.
  bool needs_values = true;
  // The reply of a job that has no calls.
  std::string reply;
  // Whether the job waits for the jobs before it, and those after it wait for it.
  bool runs_alone = false;
  // Whether an error must end the connection instead, since the client might take it for an answer.
  bool fails_by_closing = false;

  bool is_write() const { return !calls.empty() && calls.front().is_write(); }
};

}  // namespace roamtree::gateway
