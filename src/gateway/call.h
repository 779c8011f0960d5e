// One call that a command makes to the cluster: what it asks for, and which keys it may use.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/keys.h"
#include "client/stamped_lookups.h"
#include "gateway/view.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

// A key that WATCH has named.
struct WatchedKey {
  std::string key;
  // What it held then, and the token of a watch that began before. That is empty if WATCH failed.
  Record record;
  std::string token;
  bool has_changed = false;
};

struct Call;

// The arguments of a call that is not on one key, and is no scan.
struct Operation {
  void add_key(const std::string& key, bool may_write);
  // The span of an insert-any must be valid.
  void add_keys_of(std::span<const AtomicStep> some_steps);

  // The keys that it only reads, and those that it may write. They may repeat.
  std::vector<std::string> read_keys;
  std::vector<std::string> written_keys;
  // It may also use any key in this.
  std::optional<KeyRange> range;
  bool writes_range = false;
  // Writes to one range that share this name, if it is not empty, are peers (write_queue.h).
  std::string peers_in_range;
  // The most rows that it may hold or return.
  size_t rows = 1;

  // For kAtomic and kBatch, and those that go with a claim.
  std::vector<AtomicStep> steps;
  // For kBatch (batch.h): the number of steps up to the end of each part, and the first as a call.
  std::vector<size_t> part_ends;
  std::shared_ptr<const Call> first_part;
  // For kTransaction: the keys in the order in which they were added, and what to do with them.
  std::vector<std::string> keys_in_order;
  Body body;
  std::vector<std::shared_ptr<WatchedKey>> watched;
  // For kLookups.
  std::shared_ptr<StampedLookups> lookups;
  // For kOther. Of the options, it uses the request ID, the timeout and `should_give_up`.
  std::function<void(Client&, const WriteOptions&, Client::Callback)> make;
};

struct Call {
  enum class Kind {
    kGet,
    kScan,
    kInsert,
    kPut,
    kErase,
    kPing,
    kAtomic,
    kBatch,
    kTransaction,
    kLookups,
    kOther
  };

  static Call of(Kind kind, Operation operation);
  static Call atomic(std::vector<AtomicStep> steps);

  Kind kind = Kind::kGet;
  std::string key;
  std::string value;
  WriteOptions write;
  ScanOptions scan;
  // For a put that is made on a View.
  bool keeps_ttl = false;
  // Set for the kinds after kPing.
  std::shared_ptr<const Operation> operation;

  bool is_write() const { return !written_keys().empty() || writes_range(); }
  // Whether it reads or erases a row that is too large to exist. Its result is then kNo.
  bool is_for_impossible_row() const;
  // These four are as in Operation, for any kind.
  std::span<const std::string> read_keys() const;
  std::span<const std::string> written_keys() const;
  std::optional<KeyRange> range() const;
  size_t rows() const;
  bool writes_range() const { return operation && operation->writes_range; }
};

inline bool is_insert_any(const AtomicStep& step) {
  return step.kind == AtomicStep::Kind::kInsertAny;
}

// The keys in [from, to), if there are any.
std::optional<KeyRange> keys_between(const std::string& from, const std::string& to);

// The library's options for another kind of write, with those of `write` that every kind has.
template <typename Options>
Options options_like(const WriteOptions& write, Options options = {}) {
  options.request_id = write.request_id;
  options.timeout = write.timeout;
  options.should_give_up = write.should_give_up;
  return options;
}

// For an `atomic` that only reads, in place of kUnknown.
Result refusal_to_read();

// Makes a call, and gives its result to the callback later, on the same thread.
using MakeCall = std::function<void(Call, Timeout, Client::Callback)>;

// Makes any call but a batch or a transaction. `done` runs on the library's thread.
void make_call(Client& client, Call call, Timeout timeout, Client::Callback done);

}  // namespace roamtree::gateway
