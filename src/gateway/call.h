// One call that a command makes to the cluster: what it asks for, and which keys it may touch.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/key_ranges.h"
#include "gateway/view.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

// The arguments of a call on ranges of keys, other than a scan.
struct RangeCall {
  KeyRanges ranges;
  // The most rows that it may return.
  size_t rows = 1;
  // Of the options, it uses the timeout and the request ID.
  std::function<void(Client&, const WriteOptions&, Client::Callback)> make;
};

struct Call {
  enum class Kind { kGet, kScan, kInsert, kPut, kErase, kPing, kAtomic, kRanges, kTransaction };

  static Call atomic(std::vector<AtomicStep> steps);
  // Its result has a row for each body, whose value is that body's reply. Keys may repeat.
  static Call transaction(std::vector<std::string> keys, bool may_write, std::vector<Body> bodies);

  Kind kind = Kind::kGet;
  std::string key;
  std::string value;
  WriteOptions write;
  ScanOptions scan;
  // For a put that is made on a View.
  bool keeps_ttl = false;

  // The rest is for the last three kinds.
  bool may_write = false;
  std::vector<std::string> several_keys;
  std::vector<AtomicStep> steps;
  std::shared_ptr<const RangeCall> on_ranges;
  std::vector<Body> bodies;

  bool is_write() const {
    return kind == Kind::kInsert || kind == Kind::kPut || kind == Kind::kErase || may_write;
  }
  // Whether it reads or erases a row that is too large to exist. Its result is then kNo.
  bool is_for_impossible_row() const;
  // It may read or write these keys, and those in these ranges.
  std::span<const std::string> keys() const;
  KeyRanges ranges() const;
  // The most rows that it may hold or return.
  size_t rows() const;
};

// The keys in [from, to), which may be none.
KeyRanges keys_between(const std::string& from, const std::string& to);

// Makes any call but a transaction (transactor.h). `done` runs on the library's thread.
void make_call(Client& client, Call call, Timeout timeout, Client::Callback done);

}  // namespace roamtree::gateway
