// What each workload asks for: see docs/benchmarking.md. Clients that share a seed agree on which
// keys are hot when, without talking to each other.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/random.h"
#include "roamtree/client.h"
#include "traffic/records.h"
#include "traffic/seating.h"

namespace roamtree::traffic {

// Only purchases use those after kPut.
enum class Verb { kLookup, kScan, kInsert, kDelete, kPut, kCount, kClaim, kAtomic, kAdd };

struct Operation {
  Verb verb = Verb::kLookup;
  // A scan begins here, in either direction.
  Key key;
  uint32_t limit = 0;
  bool reverse = false;
  // A scan ends before this key; or, in reverse, with it.
  std::optional<Key> bound;
  // Only this client writes the key: an insert must win, and a read or a delete must find it.
  bool own_key = false;
  // Whether the key's calls go into the history. The Caller sets it.
  bool recorded = false;
  // Whether an insert is a hold. The Caller sets that too.
  bool is_hold = false;
  // For an auditor: an audit key that may stand in for `key` without moving the heat elsewhere.
  std::optional<Key> audit_key;
  // Names what else Purchases knows of it.
  uint64_t deal = 0;
};

// When an operation is due.
struct Moment {
  // How far the workload's schedule has got.
  Duration elapsed{};
  uint64_t unix_us = 0;
  // Whether the client is an auditor that will turn to the operation's audit key, if it has one.
  bool may_audit = false;
  Instant due{};
};

struct WorkloadSettings {
  std::string name = "onsale";
  uint64_t keys = 20'000'000;
  uint64_t seed = 1;
  // Over all machines.
  uint32_t clients = 1;
  // Whether the records are `wide` rather than `small`.
  bool wide = false;
  // How often `onsale` and `drop` open an event.
  Duration opening_period = 30s;
  // For `random`: the number of its shape, and whether that is held still (see random_workload.h).
  uint64_t shape = 1;
  bool held_still = false;
  // Whether each insert is a hold of kHoldLength, and whether each write has a caller's request ID.
  bool holds = false;
  bool request_ids = false;
  // For `payments`: whether each first adds to one counter.
  bool counter = false;
  // That add is the last step instead.
  bool counter_is_last = false;

  bool is_of_purchases() const { return name == "checkout" || name == "payments"; }
};

inline constexpr std::chrono::milliseconds kHoldLength = 10min;

// The operations due within `exempt` of an opening are reported apart. They are not held to the p99
// limit, but none may take longer than `longest`.
struct OpeningRule {
  Duration exempt;
  Duration longest;

  bool operator==(const OpeningRule&) const = default;
};
inline constexpr OpeningRule kFirstSecondRule = {1s, 2s};
inline constexpr OpeningRule kQuarterSecondRule = {250ms, 500ms};

class Workload {
 public:
  virtual ~Workload() = default;

  virtual Operation next(Moment moment, Random& random) = 0;
  // Every operation ends once.
  virtual void ended(const Operation&, Outcome) {}
  // When an event last opened, or a shape jumped or stepped; zero if that has not happened.
  virtual Duration last_opening(Duration /*elapsed*/) const { return 0s; }
  // The share of the stated rate that is offered this far into the schedule, at most 1.
  virtual double rate_share(Duration /*elapsed*/) const { return 1; }
  // This client's rate, as a multiple of the mean of all.
  virtual double client_weight() const { return 1; }
};

// Two whole rows.
inline constexpr uint64_t kMinKeys = kSeatsPerRow;

// Those that share one loaded index or have a shape; not those of purchases.h.
const std::vector<std::string>& workload_names();
uint64_t default_keys(const WorkloadSettings& settings);
OpeningRule rule_of(std::string_view workload);
Records records_of(const WorkloadSettings& settings);
// The nth of the rows that an index holds before a run, in the order of their keys.
Row loaded_row(const Records& records, uint64_t n);
// There must be at least kMinKeys. Only purchases need `first_nonce`.
std::unique_ptr<Workload> make_workload(const WorkloadSettings& settings, uint32_t client,
                                        uint64_t first_nonce = 0);

}  // namespace roamtree::traffic
