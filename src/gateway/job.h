// What a command comes to: calls to the client library, and how their results become its reply.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "roamtree/client.h"

namespace roamtree::gateway {

// The most keys that a command may name or return, and that a connection may have in flight. With
// the longest keys and values, that is 17 MiB.
inline constexpr size_t kMaxRows = 1024;

// The rows that the running jobs of all connections may come to.
struct RowBudget {
  size_t limit = 0;
  size_t used = 0;

  bool is_spent() const { return used >= limit; }
};

struct Call {
  enum class Kind { kGet, kScan, kInsert, kPut, kErase };

  Kind kind = Kind::kGet;
  std::string key;
  std::string value;
  WriteOptions write;
  ScanOptions scan;

  bool is_write() const { return kind != Kind::kGet && kind != Kind::kScan; }
};

struct Job {
  // Made all at once, so they take effect in any order.
  std::vector<Call> calls;
  // Called only if every result is a yes or a no.
  std::function<std::string(std::span<const Result>)> render;
  // The reply of a job that has no calls.
  std::string reply;
  // Whether it waits for the jobs before it, and those after it wait for it.
  bool runs_alone = false;

  bool is_write() const { return !calls.empty() && calls.front().is_write(); }
};

}  // namespace roamtree::gateway
