// The roamtree client: one ordered index, shared by many programs.
//
//   roamtree::Client client({.cluster = {"127.0.0.1:7400"}});
//   roamtree::Result hold = client.insert("event7/seat12", "alice");
//   if (hold.outcome == roamtree::Outcome::kNo) std::cout << "held by " << *hold.value;
//
// Keys are 1 to 1,024 bytes, ordered as unsigned bytes; values are 0 to 16,384 bytes. Operations on
// one key are linearizable. Every call retries by itself until its deadline, and a write takes
// effect at most once however often it is retried.
//
// A Client is safe to share between threads, with thousands of calls in flight. Callbacks run one
// at a time on the client's thread; they may start asynchronous calls, and must not block.
//
// After fork(), parent and child may both go on using a Client: the child's connects afresh. Calls
// that were in flight end only in the parent. A child that is forked inside a callback must not
// return from it.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "roamtree/rows.h"
#include "roamtree/steps.h"
#include "roamtree/watch.h"

namespace roamtree {

// The numbers are the exit codes of the roamtree command.
enum class Outcome {
  kDone = 0,
  // Not found, already exists, or condition not met.
  kNo = 1,
  // Nothing changed.
  kBadInput = 2,
  // Unavailable or overloaded. No attempt of this call has taken or will take effect.
  kRefused = 3,
  // The write may have taken effect. If it had a RequestId, retry with that to find out.
  kUnknown = 4,
};

// How an operation reaches a node that is somewhere else. See docs/policies.md.
enum class Policy { kAdaptive, kFetch, kShip, kRoute, kStatic, kRepeat };

std::optional<Policy> parse_policy(std::string_view name);
std::string_view name_of(Policy policy);

// A UUIDv7 that names one write to one key. For ten minutes from its creation, any process that
// repeats the write with it gets the first attempt's result; after that, kUnknown.
struct RequestId {
  std::array<uint8_t, 16> bytes{};

  static RequestId generate();
  // Empty unless `text` is a UUID of version 7.
  static std::optional<RequestId> parse(std::string_view text);
  std::string to_string() const;
};

// The longest time to live: a hundred years.
inline constexpr std::chrono::milliseconds kMaxTtl = std::chrono::hours(100 * 365 * 24);

struct Result {
  Outcome outcome = Outcome::kDone;
  // What get found. After kNo from a write, the value that stood in its way, if there was one.
  // After kDone with WriteOptions::return_previous, the value that was replaced, if there was one.
  std::optional<std::string> value;
  // When that value expires, and how long that is from now (never below zero). Both are empty if it
  // is permanent.
  std::optional<WallTime> expires_at;
  std::optional<std::chrono::milliseconds> ttl;
  // The rows that scan found, that take removed or that claim inserted. If a scan failed, the rows
  // found until then. Steps add a row for each add, and for each get that found its key.
  Rows rows;
  // Unless the outcome is kDone or kNo, a sentence that says what went wrong.
  std::string message;
  // After kUnknown, the ID that WriteOptions::make_request_id asked for.
  std::optional<RequestId> request_id;
  // How many rows a load skipped because their expiry times had passed.
  uint64_t ended_rows = 0;
  // After atomic or claim: for each row, the number of its step, counted from 1. It is zero for the
  // claimed keys, which come first.
  std::vector<uint32_t> row_steps;
  // The number of a step that failed, or zero. `value` is then what its key held at that step.
  uint32_t failed_step = 0;
  // What count or prepare found.
  uint64_t count = 0;

  bool ok() const { return outcome == Outcome::kDone; }
};

// When left empty, ClientOptions::timeout applies.
using Timeout = std::optional<std::chrono::nanoseconds>;

struct ReadOptions {
  Timeout timeout;
};

struct WriteOptions {
  // For put and erase: only if the key holds exactly this.
  std::optional<std::string> if_value;
  // Names the write. It is needed only to retry after kUnknown, or from another process.
  std::optional<RequestId> request_id;
  Timeout timeout;
  // If no ID is given, makes one that is dated by the servers' clocks and not by this machine's.
  // A write that ends in kUnknown can then be repeated safely. It is off because the servers keep
  // each such ID for ten minutes, in a second leaf; that cost was not measured. Turn it on if you
  // will retry after kUnknown, and have no ID of your own (journal/retries.md).
  bool make_request_id = false;
  // For insert and put: the key is erased this long after the write, from 1 ms to kMaxTtl, or a
  // little later. Without it, the key is permanent, whatever it was before. So a put with if_value
  // extends a hold, or keeps it for good.
  std::optional<std::chrono::milliseconds> ttl;
  // For put: only if the key holds something.
  // It is off because a plain put also creates keys. Turn it on so as not to bring back one that
  // was erased or has expired. There is no gain to measure, and no journal entry.
  bool if_present = false;
  // For put and erase: the result carries what the key held before.
  // That saves a read, and no other write can come between the two; the gain was not measured. It
  // is off because the value must be sent back, and kept for retries, in the room that
  // journal/retry-bounds.md tells of. Turn it on if you need the old value.
  bool return_previous = false;
  // If set, the library's thread calls it before each attempt, and before it begins later calls, so
  // it must be quick. Once it returns true, the write ends as if its deadline had come.
  std::function<bool()> should_give_up;
};

// The fields of these three are as in WriteOptions.
struct AtomicOptions {
  // It belongs to the first step's key, and covers all the steps.
  std::optional<RequestId> request_id;
  bool make_request_id = false;
  Timeout timeout;
  std::function<bool()> should_give_up = {};
};

struct AddOptions {
  // A sum outside these is not stored, and the outcome is kNo.
  Bounds bounds;
  // It applies only if the add creates the key. Otherwise the key keeps its expiry.
  Ttl ttl;
  std::optional<RequestId> request_id;
  bool make_request_id = false;
  Timeout timeout;
};

struct TouchOptions {
  std::optional<std::string> if_value;
  std::optional<RequestId> request_id;
  bool make_request_id = false;
  Timeout timeout;
};

// A scan returns keys in order, without duplicates, and holds every key that stayed present
// throughout. Each row was its key's value at some instant of the scan. It is not a snapshot.
struct ScanOptions {
  // The keys in [from, to), in either direction. An empty bound is open.
  std::string from;
  std::string to;
  // Zero for no limit.
  uint64_t limit = 0;
  // Greatest key first. It is off because key order is the usual one. Turn it on to read the last
  // rows of a range without those before them. The gain was not measured, and there is no journal
  // entry.
  bool reverse = false;
  // The timeout counts from the last progress, so that a scan may be of any length.
  Timeout timeout;
};

// The most spans in a claim, the most keys in all of them, and the most keys that it inserts.
inline constexpr uint32_t kMaxSpans = 4096;
inline constexpr uint32_t kMaxSpanKeys = 262'144;
inline constexpr uint32_t kMaxClaimKeys = 256;
inline constexpr uint32_t kMaxTakeRows = 1000;
inline constexpr uint64_t kMaxPreparedRows = 1'000'000;
inline constexpr std::chrono::milliseconds kMaxPreparedTime = std::chrono::hours(24);

// Bounds for a range that is meant to begin at the very start, or to go on to the very end: the
// least key, and a bound that is a byte longer than the greatest.
inline std::string first_key() { return {'\0'}; }
inline std::string end_of_keys() {
  std::string bound(1025, '\xff');
  return bound;
}

// In these three, the fields that WriteOptions also has are as there, but for `ttl`. The ID
// covers the whole operation, and belongs to the first span's first key, or to `from`.
struct ClaimOptions {
  // The claimed keys are erased this long after the claim.
  Ttl ttl;
  // Steps, as for atomic, that happen with the claim or stop it, such as a limit for each customer.
  // They may name no key of the spans. With the claimed rows they take at most kMaxStepBytes.
  std::vector<AtomicStep> with;
  // Also passes over a run that would leave one absent key alone beside it. A span's ends count as
  // present keys. It is off because it can say no though there is room. Turn it on where a single
  // seat is hard to sell. There is no gain to measure (journal/travelling-operations.md).
  bool leave_no_single = false;
  std::optional<RequestId> request_id;
  Timeout timeout;
  bool make_request_id = false;
  // Takes the first absent keys of the spans, whether or not they are neighbours. It is off because
  // seats are wanted side by side. Turn it on for general admission, and leave `leave_no_single`
  // off. There is no gain to measure (journal/absent-keys.md).
  bool apart = false;
  std::function<bool()> should_give_up = {};
};

struct TakeOptions {
  // The most rows to take, from 1 to kMaxTakeRows.
  uint32_t limit = 1;
  std::optional<RequestId> request_id;
  Timeout timeout;
  bool make_request_id = false;
  std::function<bool()> should_give_up = {};
};

struct EraseRangeOptions {
  std::optional<RequestId> request_id;
  // It counts from the last progress, so that a range may be of any size.
  Timeout timeout;
  bool make_request_id = false;
  std::function<bool()> should_give_up = {};
};

// One node on the path of a lookup.
struct Step {
  // Such as "leaf" or "top branch, level 1".
  std::string node;
  uint32_t group = 0;
  // "client", or a server's address.
  std::string where;
  // Such as "fetch" or "ship".
  std::string move;
  std::string why;
};

// One stage of an attempt's way to its home and back (docs/monitoring.md).
struct Wait {
  // Such as "majority" or "log".
  std::string stage;
  std::chrono::nanoseconds time{};
};

// Where one attempt spent its time, from the start of its call. Stages that took none are left out.
struct CallTrace {
  bool is_write = false;
  std::vector<Wait> waits;
};

struct Explanation {
  Result result;
  std::vector<Step> path;
  // The keys of the leaf's branch, which one group holds. An empty bound is open. There is no
  // `branch_to` unless the answer came from the home.
  std::string branch_from;
  std::optional<std::string> branch_to;
  // Empty if the lookup was not shipped to a server.
  std::vector<Wait> waits;
};

// What one call of watch gives. All but `result` is set only after kDone. After kNo, some changes
// that follow the token which was given are no longer kept. After kRefused, that token may be
// given again.
struct Watched {
  Result result;
  // In order for each key.
  std::vector<KeyChange> changes;
  // Resumes after these changes. It is good for a minute, unless much is written meanwhile.
  std::string token;
  // False while more of the first rows are to come.
  bool in_force = false;
  // All the changes so far are known to make up one instant, as a backup does.
  bool is_instant = false;
};

// Totals since the client was made.
struct ClientCounters {
  uint64_t packets_sent = 0;
  uint64_t packets_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t ships = 0;
  uint64_t fetches = 0;
  uint64_t version_checks = 0;
  // Reads that the client answered from its own mirrors, and changes that it replayed on them.
  uint64_t mirrored_reads = 0;
  uint64_t mirrored_changes = 0;
  uint64_t retries = 0;
};

struct ClientOptions {
  // HOST:PORT of any of the cluster's servers. One that answers is enough.
  std::vector<std::string> cluster;
  std::chrono::nanoseconds timeout = std::chrono::seconds(10);
  Policy policy = Policy::kAdaptive;
  // The most memory to spend on copies of nodes.
  size_t cache_bytes = 32 << 20;
  // If false, the client starts no thread. It then belongs to one thread, and makes progress only
  // inside run_until and the blocking calls.
  bool own_thread = true;
  // For a cluster that uses TLS: a folder from `roamtree certs`. If it cannot be used, every call
  // ends in kBadInput and says why.
  // TLS is off because it needs certificates, and costs a client 7 to 14% more CPU. It keeps
  // strangers out, so turn it on, with the servers, across machines (journal/security.md).
  std::string credentials;
};

class Client {
 public:
  using Callback = std::function<void(Result)>;

  // Connects in the background. If the cluster cannot be reached, calls are refused.
  explicit Client(ClientOptions options);
  // Ends the calls in flight as if their deadlines had come. If writes have ended in kUnknown, it
  // then waits up to two seconds for their cancellations (docs/retries.md).
  ~Client();
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;

  Result get(std::string key, ReadOptions options = {});
  // Stores the value only if the key is absent.
  Result insert(std::string key, std::string value, WriteOptions options = {});
  Result put(std::string key, std::string value, WriteOptions options = {});
  Result erase(std::string key, WriteOptions options = {});
  // Runs the steps, on any keys, all at one instant. If one fails, none has any effect, and the
  // outcome is kNo. Put the most contended key first: it is never kept waiting for the others.
  Result atomic(std::vector<AtomicStep> steps, AtomicOptions options = {});
  // Adds to a signed 64-bit decimal number, or to zero if the key is absent. The result's value is
  // the sum. Any other value, or an overflow, is kBadInput.
  Result add(std::string key, int64_t delta, AddOptions options = {});
  // Gives a key that is present a new time to live, or makes it permanent.
  Result touch(std::string key, Ttl ttl, TouchOptions options = {});
  Result scan(ScanOptions options);
  // Puts many rows, much faster than one by one, and fastest when they are neighbours. Of two rows
  // with one key, the later wins. Not atomic: after kUnknown, any of them may have been stored.
  // A row whose expiry time has passed changes nothing, and is counted in Result::ended_rows.
  Result load(std::vector<Row> rows, Timeout timeout = {});
  // Goes up through each span in turn, and inserts the first `count` consecutive absent keys that
  // it finds, all at one instant and with this value. kNo if it found none, or if a step failed.
  // Rivals do not fail each other: each gets the next run.
  Result claim(std::vector<Span> spans, uint32_t count, std::string value,
               ClaimOptions options = {});
  // These three work on the keys in [from, to). To count, an empty bound is open. To the two that
  // remove rows it is kBadInput; use first_key() or end_of_keys() where that is meant.
  //
  // Removes and returns the first rows, as from the head of a queue. No row goes to two callers. It
  // may return fewer than there are, and at most 1 MiB. kNo if there was none.
  Result take(std::string from, std::string to, TakeOptions options = {});
  // As exact as a scan, and its timeout counts as a scan's does.
  Result count(std::string from, std::string to, ReadOptions options = {});
  // Removes every key that is present throughout. Not atomic: after kUnknown, any part of the
  // range may be gone. No late or repeated attempt removes what was written afterwards.
  Result erase_range(std::string from, std::string to, EraseRangeOptions options = {});
  // Every change to a range, each once. The first call returns when the watch is in force. Pass
  // each call's token to the next, which waits for changes.
  Watched watch(WatchOptions options);
  // Says that a range is about to be busy. Its rows are spread over the servers, and stay so for
  // `length` even if no traffic comes. Sets `count` to their number. It is a definite no if some
  // could not be moved.
  Result prepare(std::string from, std::string to, std::chrono::milliseconds length,
                 ReadOptions options = {});
  // The same for the keys of a claim's spans, though none exists yet.
  Result prepare_spans(std::vector<Span> spans, std::chrono::milliseconds length,
                       ReadOptions options = {});
  // A lookup that also reports the path that it took.
  Explanation explain_get(std::string key, ReadOptions options = {});
  // kDone if a server of the cluster has answered within the last second, or does so in time;
  // otherwise kRefused, with the reason. It does not show that every key is being served.
  Result ping(Timeout timeout = {});

  // The asynchronous forms, which return at once. `done` is called exactly once, and never from
  // inside the call, unless the process has no thread or descriptor to start the client with.
  void get(std::string key, ReadOptions options, Callback done);
  void insert(std::string key, std::string value, WriteOptions options, Callback done);
  void put(std::string key, std::string value, WriteOptions options, Callback done);
  void erase(std::string key, WriteOptions options, Callback done);
  void atomic(std::vector<AtomicStep> steps, AtomicOptions options, Callback done);
  void add(std::string key, int64_t delta, AddOptions options, Callback done);
  void touch(std::string key, Ttl ttl, TouchOptions options, Callback done);
  void scan(ScanOptions options, Callback done);
  void load(std::vector<Row> rows, Timeout timeout, Callback done);
  void claim(std::vector<Span> spans, uint32_t count, std::string value, ClaimOptions options,
             Callback done);
  void take(std::string from, std::string to, TakeOptions options, Callback done);
  void count(std::string from, std::string to, ReadOptions options, Callback done);
  void prepare(std::string from, std::string to, std::chrono::milliseconds length,
               ReadOptions options, Callback done);
  void prepare_spans(std::vector<Span> spans, std::chrono::milliseconds length, ReadOptions options,
                     Callback done);
  void erase_range(std::string from, std::string to, EraseRangeOptions options, Callback done);
  void watch(WatchOptions options, std::function<void(Watched)> done);
  void explain_get(std::string key, ReadOptions options, std::function<void(Explanation)> done);
  void ping(Timeout timeout, Callback done);

  // For a client without its own thread: sends, receives and runs callbacks until `deadline`.
  void run_until(std::chrono::steady_clock::time_point deadline);
  // The same, but if calls begun at `deadline` would only wait for the next packet, it goes on
  // until that is about to leave, some milliseconds later. A program that then begins the calls
  // which it has gathered wakes less often, and its calls leave just as soon.
  void run_until_ready_to_send(std::chrono::steady_clock::time_point deadline);

  ClientCounters counters() const;
  // About one attempt in a thousand is traced. This returns those that have been answered since it
  // was last called, or the latest thousand of them.
  std::vector<CallTrace> take_traces();

 private:
  class Impl;
  friend struct GivingUp;
  friend struct RequestDates;
  friend class StampedLookups;

  std::unique_ptr<Impl> impl_;
};

}  // namespace roamtree
