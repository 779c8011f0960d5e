/* The roamtree client, for C and for every language that can call C. See docs/c.md.
 *
 *   roamtree_client_options options = {sizeof options, .cluster = "127.0.0.1:7400"};
 *   roamtree_client* client = roamtree_open(&options, NULL);
 *   roamtree_result* hold =
 *       roamtree_insert(client, roamtree_text("event7/seat12"), roamtree_text("alice"), NULL);
 *   if (hold->outcome == ROAMTREE_NO) puts("The seat is taken.");
 *   roamtree_result_free(hold);
 *
 * The operations, and what they promise, are those of roamtree/client.h.
 *
 * Every call ends in exactly one result, which the caller frees. A blocking call returns it, and an
 * asynchronous call puts it in a queue. The library never calls the caller's code, and has copied
 * every argument by the time that a function returns. If memory runs out, the process aborts.
 *
 * Clients and queues are safe to share between threads. After fork(), parent and child may both go
 * on using them: the child's client connects afresh, and its queue is empty and has a new file
 * descriptor. Calls that were in flight end only in the parent.
 *
 * A program that is built against this header works with every later libroamtree_c.so.1, which may
 * only add functions, flags, and fields at the end of a struct that says so. A struct that the
 * caller allocates begins with `size`, to be set to its sizeof, and zero in any other field means
 * the default. An option that is set, and that the library is too old to know, is bad input.
 */
#ifndef ROAMTREE_C_H
#define ROAMTREE_C_H

#include <stddef.h>
#include <stdint.h>
#include <string.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct roamtree_client roamtree_client;
typedef struct roamtree_queue roamtree_queue;

/* Any bytes. `data` may be NULL if `size` is zero. */
typedef struct roamtree_bytes {
  const char* data;
  size_t size;
} roamtree_bytes;

static inline roamtree_bytes roamtree_text(const char* text) {
  const roamtree_bytes bytes = {text, strlen(text)};
  return bytes;
}

/* Results */

/* The numbers are the exit codes of the roamtree command. */
enum {
  ROAMTREE_DONE = 0,
  /* Not found, already exists, or condition not met. */
  ROAMTREE_NO = 1,
  /* Nothing changed. */
  ROAMTREE_BAD_INPUT = 2,
  /* Unavailable or overloaded. No attempt of this call has taken or will take effect. */
  ROAMTREE_REFUSED = 3,
  /* The write may have taken effect. If it had a request ID, retry with that to find out. */
  ROAMTREE_UNKNOWN = 4
};

typedef struct roamtree_row {
  roamtree_bytes key;
  roamtree_bytes value;
  /* Unix time by the servers' clocks, or zero if the row is permanent. */
  int64_t expires_at_ms;
} roamtree_row;

/* One node on the path of a lookup, in words that are meant for people. */
typedef struct roamtree_path_step {
  const char* node;
  const char* where;
  const char* move;
  const char* why;
  uint64_t group;
} roamtree_path_step;

enum {
  ROAMTREE_CHANGE_PUT = 0,
  ROAMTREE_CHANGE_DELETE = 1,
  ROAMTREE_CHANGE_EXPIRE = 2,
  /* The keys in [key, to) were cleared. An empty `to` is open. */
  ROAMTREE_CHANGE_DELETE_RANGE = 3
};

typedef struct roamtree_change {
  int32_t kind;
  /* Only a put has a value, or an expiry time. */
  roamtree_row row;
  roamtree_bytes to;
  /* What the key held before. NULL if nothing, for a range, and for a watch's first rows. */
  const roamtree_bytes* previous;
} roamtree_change;

/* Only the library allocates one, so fields may be added. It owns all that it points to, and may
 * outlive its client and its queue. */
typedef struct roamtree_result {
  /* What the caller gave to the asynchronous call. */
  uint64_t tag;
  int32_t outcome;
  /* Unless the outcome is DONE or NO, a sentence that says what went wrong. Never NULL. */
  const char* message;
  /* What a lookup found, what stood in the way of a write, or what a write with
   * ROAMTREE_RETURN_PREVIOUS replaced. NULL if there was nothing. */
  const roamtree_bytes* value;
  /* When that value expires, or zero if it is permanent; and how long that is from now. */
  int64_t expires_at_ms;
  int64_t ttl_ms;
  /* After UNKNOWN, the ID that ROAMTREE_MAKE_REQUEST_ID asked for. Otherwise it may be NULL. */
  const char* request_id;
  /* The rows that a scan found, that a take removed or that a claim inserted. If a scan failed, the
   * rows found until then. Steps add a row for each add, for each get that found its key, and for
   * each key that an insert-any inserted. */
  const roamtree_row* rows;
  size_t row_count;
  /* The path that roamtree_explain_get took. */
  const roamtree_path_step* path;
  size_t path_length;
  /* How many rows a load skipped because their expiry times had passed. */
  uint64_t ended_rows;
  /* After atomic or claim: for each row, the number of its step, counted from 1. It is zero for the
   * claimed keys, which come first. NULL if there are no such rows. */
  const uint32_t* row_steps;
  /* The number of a step that failed, or zero. `value` is then what its key held at that step. */
  uint64_t failed_step;
  /* What roamtree_count found. */
  uint64_t count;
  /* What roamtree_watch found, as in Watched of client.h. `token` is NULL unless that is DONE. */
  const roamtree_change* changes;
  size_t change_count;
  const char* token;
  int32_t in_force;
  int32_t is_instant;
} roamtree_result;

/* Like the other functions that free or close something, it accepts NULL. */
void roamtree_result_free(roamtree_result* result);

/* Clients */

/* Fields may be added. */
typedef struct roamtree_client_options {
  size_t size;
  /* HOST:PORT of some of the cluster's servers, with commas between. One that answers is enough. */
  const char* cluster;
  /* For a cluster that uses TLS: a folder from `roamtree certs`. If it cannot be used, every call
   * ends in BAD_INPUT and says why. */
  const char* credentials;
  /* For each call; for a scan or a load, since its last progress. The default is ten seconds. */
  int64_t timeout_ms;
  /* A name from docs/policies.md. The default is "adaptive". */
  const char* policy;
  /* The most memory to spend on copies of nodes. The default is 32 MiB. */
  uint64_t cache_bytes;
} roamtree_client_options;

/* Starts a thread, which connects in the background. On failure it returns NULL and, unless
 * `problem` is NULL, points that at a constant sentence which says why. */
roamtree_client* roamtree_open(const roamtree_client_options* options, const char** problem);

/* Ends the asynchronous calls in flight as if their deadlines had come; their results are in their
 * queues when it returns. It waits up to two seconds to cancel the writes that have ended in
 * UNKNOWN. No other thread may be inside a function with this client. */
void roamtree_close(roamtree_client* client);

/* Totals since the client was opened, or first used in this process. Fields may be added. */
typedef struct roamtree_counters {
  size_t size;
  uint64_t packets_sent;
  uint64_t packets_received;
  uint64_t bytes_sent;
  uint64_t bytes_received;
  uint64_t ships;
  uint64_t fetches;
  uint64_t retries;
} roamtree_counters;

void roamtree_read_counters(roamtree_client* client, roamtree_counters* counters);

/* The library's version, such as "0.2.0". */
const char* roamtree_version(void);

/* Options. Each function takes NULL for the defaults, and fields may be added to each struct. A
 * `timeout_ms` takes the place of the client's. */

typedef struct roamtree_call_options {
  size_t size;
  int64_t timeout_ms;
} roamtree_call_options;

/* These are off by default. WriteOptions, in client.h, says for each what it gains, why it is off
 * and when to turn it on. */
enum {
  /* For put: only if the key holds something. */
  ROAMTREE_IF_PRESENT = 1,
  /* For put and delete: the result carries what the key held before. */
  ROAMTREE_RETURN_PREVIOUS = 2,
  /* If no request ID is given, makes one that is dated by the servers' clocks. */
  ROAMTREE_MAKE_REQUEST_ID = 4
};

typedef struct roamtree_write_options {
  size_t size;
  int64_t timeout_ms;
  uint64_t flags;
  /* For put and delete: only if the key holds exactly this. */
  const roamtree_bytes* if_value;
  /* For insert and put: the key is erased this long after the write. Without it, the key is
   * permanent, whatever it was before. */
  int64_t ttl_ms;
  /* A UUIDv7 as text, which names one write to one key. For ten minutes from its creation, any
   * process that repeats the write with it gets the first attempt's result. */
  const char* request_id;
} roamtree_write_options;

/* With the zero byte at its end. */
enum { ROAMTREE_REQUEST_ID_SIZE = 37 };

void roamtree_new_request_id(char id[ROAMTREE_REQUEST_ID_SIZE]);

/* Off by default; see ScanOptions::reverse in client.h. */
enum { ROAMTREE_REVERSE = 1 };

typedef struct roamtree_scan_options {
  size_t size;
  int64_t timeout_ms;
  uint64_t flags;
  /* The most rows to return. The default is no limit. */
  uint64_t limit;
} roamtree_scan_options;

/* Blocking calls. None returns NULL, and a signal interrupts none. */

roamtree_result* roamtree_get(roamtree_client* client, roamtree_bytes key,
                              const roamtree_call_options* options);
/* Stores the value only if the key is absent. */
roamtree_result* roamtree_insert(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                                 const roamtree_write_options* options);
roamtree_result* roamtree_put(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                              const roamtree_write_options* options);
roamtree_result* roamtree_delete(roamtree_client* client, roamtree_bytes key,
                                 const roamtree_write_options* options);
/* The keys in [from, to), in either direction. An empty bound is open. It is not a snapshot. */
roamtree_result* roamtree_scan(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                               const roamtree_scan_options* options);
/* Puts many rows quickly. Not atomic: after UNKNOWN, any of them may have been stored. A row
 * whose expiry time has passed changes nothing, and is counted in `ended_rows`. */
roamtree_result* roamtree_load(roamtree_client* client, const roamtree_row* rows, size_t row_count,
                               const roamtree_call_options* options);
/* A lookup that also reports the path that it took. */
roamtree_result* roamtree_explain_get(roamtree_client* client, roamtree_bytes key,
                                      const roamtree_call_options* options);

/* Queues. One queue may collect the results of any number of clients' calls. */

roamtree_queue* roamtree_queue_new(void);

/* Frees the results in it. Calls in flight go on, and their results are dropped. No other thread
 * may be inside a function with this queue. */
void roamtree_queue_free(roamtree_queue* queue);

/* Moves at most `capacity` results to `results`, oldest first, and returns how many. If there are
 * none, it waits for one for at most `wait_ms`, or without end if that is negative. */
size_t roamtree_queue_take(roamtree_queue* queue, roamtree_result** results, size_t capacity,
                           int32_t wait_ms);

/* A file descriptor that is readable for as long as the queue holds a result, for an event loop to
 * watch. Do not read or close it. It is made at the first call, which may return -1 and set errno.
 */
int roamtree_queue_fd(roamtree_queue* queue);

/* Asynchronous calls, which return at once. Each puts one result with that tag in that queue, even
 * for bad input. Thousands may be in flight, and they end in no particular order. */

void roamtree_get_async(roamtree_client* client, roamtree_bytes key,
                        const roamtree_call_options* options, roamtree_queue* queue, uint64_t tag);
void roamtree_insert_async(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag);
void roamtree_put_async(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                        const roamtree_write_options* options, roamtree_queue* queue, uint64_t tag);
void roamtree_delete_async(roamtree_client* client, roamtree_bytes key,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag);
void roamtree_scan_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                         const roamtree_scan_options* options, roamtree_queue* queue, uint64_t tag);
void roamtree_load_async(roamtree_client* client, const roamtree_row* rows, size_t row_count,
                         const roamtree_call_options* options, roamtree_queue* queue, uint64_t tag);
void roamtree_explain_get_async(roamtree_client* client, roamtree_bytes key,
                                const roamtree_call_options* options, roamtree_queue* queue,
                                uint64_t tag);

/* Ends the client's calls with this queue and tag as if their deadlines had come, and returns at
 * once. Each still puts its result in the queue. A write that is given up takes effect before this
 * client's later calls on its keys, or never. A call that has ended already is left alone. */
void roamtree_give_up(roamtree_client* client, roamtree_queue* queue, uint64_t tag);

/* Steps, which happen at one instant. See docs/several-keys.md.
 *
 * The calls from here on take from roamtree_write_options the timeout, the request ID and
 * ROAMTREE_MAKE_REQUEST_ID. Any other option is bad input, unless the call says that it takes it.
 */

/* The least and the greatest that a sum may be. Set both; INT64_MIN and INT64_MAX leave one open.
 */
typedef struct roamtree_bounds {
  int64_t min;
  int64_t max;
} roamtree_bounds;

/* The kinds of step. Each ignores the fields, other than `key`, that are not named here. */
enum {
  /* `value`, `ttl_ms`. Fails if the key is present. */
  ROAMTREE_STEP_INSERT = 1,
  /* `value`, `ttl_ms`. */
  ROAMTREE_STEP_PUT = 2,
  /* Succeeds if the key is absent too. */
  ROAMTREE_STEP_DELETE = 3,
  /* `delta`, `bounds`, and `ttl_ms` if it creates the key. Fails if the sum is out of bounds. */
  ROAMTREE_STEP_ADD = 4,
  /* `ttl_ms`. Fails if the key is absent. */
  ROAMTREE_STEP_TOUCH = 5,
  /* `value`. Fails unless the key holds exactly that. */
  ROAMTREE_STEP_EXPECT = 6,
  ROAMTREE_STEP_EXPECT_PRESENT = 7,
  ROAMTREE_STEP_EXPECT_ABSENT = 8,
  ROAMTREE_STEP_GET = 9,
  /* `delta`, `bounds`, `value`, `ttl_ms`. Inserts the first `delta` absent keys of a span of at
   * most 256, and fails if fewer are absent. The span is `key` followed by each number from
   * `bounds->min` to `bounds->max`, in as many digits as the last has. Any further zeros belong in
   * `key`. */
  ROAMTREE_STEP_INSERT_ANY = 12,
  /* The same with unsigned binary numbers, most significant byte first. */
  ROAMTREE_STEP_INSERT_ANY_BINARY = 13
};

typedef struct roamtree_step {
  int32_t kind;
  roamtree_bytes key;
  roamtree_bytes value;
  /* Zero for a permanent key. */
  int64_t ttl_ms;
  int64_t delta;
  /* NULL for none. */
  const roamtree_bounds* bounds;
} roamtree_step;

/* Runs up to 1,000 steps, on any keys, at one instant. If one fails, none has any effect, and the
 * outcome is NO. */
roamtree_result* roamtree_atomic(roamtree_client* client, const roamtree_step* steps,
                                 size_t step_count, const roamtree_write_options* options);
void roamtree_atomic_async(roamtree_client* client, const roamtree_step* steps, size_t step_count,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag);

/* Adds to a signed 64-bit decimal number, or to zero if the key is absent. The result's `value` is
 * the sum, as text. `bounds` may be NULL. It takes `ttl_ms`, for a key that it creates. */
roamtree_result* roamtree_add(roamtree_client* client, roamtree_bytes key, int64_t delta,
                              const roamtree_bounds* bounds, const roamtree_write_options* options);
void roamtree_add_async(roamtree_client* client, roamtree_bytes key, int64_t delta,
                        const roamtree_bounds* bounds, const roamtree_write_options* options,
                        roamtree_queue* queue, uint64_t tag);

/* Gives a key that is present a new time to live, or with zero makes it permanent. It takes
 * `if_value`. */
roamtree_result* roamtree_touch(roamtree_client* client, roamtree_bytes key, int64_t ttl_ms,
                                const roamtree_write_options* options);
void roamtree_touch_async(roamtree_client* client, roamtree_bytes key, int64_t ttl_ms,
                          const roamtree_write_options* options, roamtree_queue* queue,
                          uint64_t tag);

/* Claims */

/* The keys that are `prefix` followed by each number from `first` to `last`, both included. A
 * number takes `width` bytes, with zeros before it. */
typedef struct roamtree_span {
  roamtree_bytes prefix;
  uint64_t first;
  uint64_t last;
  uint32_t width;
  /* Unless this is zero, the numbers are binary, most significant byte first, and not decimal. */
  uint32_t big_endian;
} roamtree_span;

/* Off by default; see ClaimOptions in client.h. */
enum { ROAMTREE_LEAVE_NO_SINGLE = 8, ROAMTREE_APART = 16 };

/* Fields may be added. The first five are as in roamtree_write_options. */
typedef struct roamtree_claim_options {
  size_t size;
  int64_t timeout_ms;
  /* ROAMTREE_LEAVE_NO_SINGLE, ROAMTREE_APART and ROAMTREE_MAKE_REQUEST_ID. */
  uint64_t flags;
  int64_t ttl_ms;
  const char* request_id;
  /* Steps that happen with the claim or stop it. They may name no key of the spans. */
  const roamtree_step* with;
  size_t with_count;
} roamtree_claim_options;

/* Goes up through each span in turn, and inserts the first `count` consecutive absent keys that it
 * finds, at one instant. The outcome is NO if it found none, or if a step failed. */
roamtree_result* roamtree_claim(roamtree_client* client, const roamtree_span* spans,
                                size_t span_count, uint32_t count, roamtree_bytes value,
                                const roamtree_claim_options* options);
void roamtree_claim_async(roamtree_client* client, const roamtree_span* spans, size_t span_count,
                          uint32_t count, roamtree_bytes value,
                          const roamtree_claim_options* options, roamtree_queue* queue,
                          uint64_t tag);

/* Ranges: the keys in [from, to). An empty bound is open to the calls that only read, and bad input
 * to those that remove rows. These two say "from the very start" and "to the very end". */

static inline roamtree_bytes roamtree_first_key(void) {
  const roamtree_bytes zero_byte = {"", 1};
  return zero_byte;
}

/* 1,025 bytes of 0xff, which is one more than the greatest key has. */
static inline roamtree_bytes roamtree_end_of_keys(void) {
#define ROAMTREE_X4(text) text text text text
  return roamtree_text(
      ROAMTREE_X4(ROAMTREE_X4(ROAMTREE_X4(ROAMTREE_X4(ROAMTREE_X4("\xff"))))) "\xff");
#undef ROAMTREE_X4
}

/* Removes and returns the first rows, at most `limit`, which is from 1 to 1,000. No row goes to two
 * callers. The outcome is NO if there was none. */
roamtree_result* roamtree_take(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                               uint32_t limit, const roamtree_write_options* options);
void roamtree_take_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                         uint32_t limit, const roamtree_write_options* options,
                         roamtree_queue* queue, uint64_t tag);

/* As exact as a scan. */
roamtree_result* roamtree_count(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                const roamtree_call_options* options);
void roamtree_count_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                          const roamtree_call_options* options, roamtree_queue* queue,
                          uint64_t tag);

/* Spreads a range that is about to be busy over the servers, and keeps it so for `for_ms`. The
 * outcome is NO if some of its keys could not be moved. */
roamtree_result* roamtree_prepare(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                  int64_t for_ms, const roamtree_call_options* options);
void roamtree_prepare_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                            int64_t for_ms, const roamtree_call_options* options,
                            roamtree_queue* queue, uint64_t tag);

/* The same for the keys of a claim's spans, though none exists yet. */
roamtree_result* roamtree_prepare_spans(roamtree_client* client, const roamtree_span* spans,
                                        size_t span_count, int64_t for_ms,
                                        const roamtree_call_options* options);
void roamtree_prepare_spans_async(roamtree_client* client, const roamtree_span* spans,
                                  size_t span_count, int64_t for_ms,
                                  const roamtree_call_options* options, roamtree_queue* queue,
                                  uint64_t tag);

/* Removes every key that is present throughout. Not atomic: after UNKNOWN, a part may be gone. */
roamtree_result* roamtree_delete_range(roamtree_client* client, roamtree_bytes from,
                                       roamtree_bytes to, const roamtree_write_options* options);
void roamtree_delete_range_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                 const roamtree_write_options* options, roamtree_queue* queue,
                                 uint64_t tag);

/* Watching. See docs/watching.md. */

/* Off by default; see WatchOptions in watch.h. */
enum { ROAMTREE_WITH_ROWS = 1, ROAMTREE_WHOLE_INSTANTS = 2 };

/* Fields may be added. */
typedef struct roamtree_watch_options {
  size_t size;
  /* If nothing changes for this long, the call is DONE with only a fresh token. The default is ten
   * seconds. */
  int64_t wait_ms;
  uint64_t flags;
  /* The token of the last call. Without one, the watch begins now. */
  const char* resume;
} roamtree_watch_options;

/* Every change to the range, each once. The first call returns when the watch is in force. Pass
 * each call's token to the next, which waits for changes. The outcome is NO if some are no longer
 * kept. */
roamtree_result* roamtree_watch(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                const roamtree_watch_options* options);
void roamtree_watch_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                          const roamtree_watch_options* options, roamtree_queue* queue,
                          uint64_t tag);

#ifdef __cplusplus
}
#endif

#endif
