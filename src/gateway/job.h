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

// The most keys that a command may name or return, and that a connection may have in flight. With
// the longest keys and values, that is 17 MiB.
inline constexpr size_t kMaxRows = 1024;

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
  // The calls are made all at once, so they take effect in any order.
  std::vector<Call> calls;
  // Builds the reply. It is called only if every outcome is kDone or kNo.
  std::function<std::string(std::span<const Result>)> render;
  // The reply of a job that has no calls.
  std::string reply;
  // Whether the job waits for the jobs before it, and those after it wait for it.
  bool runs_alone = false;
  // A reply that begins with this must end the connection instead, since the client might not take
  // it for an error. Empty if there is none.
  std::string_view closing_error;

  bool may_close() const { return !closing_error.empty(); }
  bool is_write() const { return !calls.empty() && calls.front().is_write(); }
};

}  // namespace roamtree::gateway
