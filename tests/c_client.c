/* Uses roamtree/c.h from C, for tests/test_c.py: c_client CLUSTER PREFIX SCENARIO. */
#include <poll.h>
#include <pthread.h>
#include <roamtree/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

#include "c_checks.h"

enum { kCalls = 2000, kTakers = 4 };

static roamtree_client* client;
static const char* prefix;
static const roamtree_bytes kEmpty = {NULL, 0};

/* Valid until the next call. */
static roamtree_bytes key(int number) {
  static char text[256];
  snprintf(text, sizeof text, "%s%05d", prefix, number);
  return roamtree_text(text);
}

static int is_readable(roamtree_queue* queue, int wait_ms) {
  struct pollfd watched = {roamtree_queue_fd(queue), POLLIN, 0};
  return poll(&watched, 1, wait_ms) == 1;
}

static void operations(void) {
  const roamtree_write_options if_empty = {sizeof if_empty, .if_value = &kEmpty,
                                           .flags = ROAMTREE_RETURN_PREVIOUS};
  expect(roamtree_insert(client, key(1), kEmpty, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_put(client, key(1), roamtree_text("a"), &if_empty), ROAMTREE_DONE, "");
  expect(roamtree_delete(client, key(1), &if_empty), ROAMTREE_NO, "a");
  expect(roamtree_get(client, kEmpty, NULL), ROAMTREE_BAD_INPUT, NULL);

  const roamtree_row row = {key(2), roamtree_text("b"), 4000000000000};
  expect(roamtree_load(client, &row, 1, NULL), ROAMTREE_DONE, NULL);
  const roamtree_scan_options last = {sizeof last, .flags = ROAMTREE_REVERSE, .limit = 1};
  roamtree_result* found = roamtree_scan(client, kEmpty, key(3), &last);
  CHECK(found->row_count == 1 && found->rows[0].expires_at_ms == row.expires_at_ms);
  expect(found, ROAMTREE_DONE, NULL);
  found = roamtree_explain_get(client, key(2), NULL);
  CHECK(found->path_length > 0 && strstr(found->path[found->path_length - 1].node, "leaf"));
  expect(found, ROAMTREE_DONE, "b");
}

/* As a program would that was built with a later header. */
static void versions(void) {
  struct {
    roamtree_write_options known;
    uint64_t later;
  } options = {{sizeof options}, 1};
  expect(roamtree_insert(client, key(1), kEmpty, &options.known), ROAMTREE_BAD_INPUT, NULL);
  options.later = 0;
  options.known.flags = 1 << 20;
  expect(roamtree_insert(client, key(1), kEmpty, &options.known), ROAMTREE_BAD_INPUT, NULL);
  options.known.flags = 0;
  options.known.size = 0;
  expect(roamtree_insert(client, key(1), kEmpty, &options.known), ROAMTREE_BAD_INPUT, NULL);
  options.known.size = sizeof options;
  expect(roamtree_insert(client, key(1), kEmpty, &options.known), ROAMTREE_DONE, NULL);

  struct {
    roamtree_counters known;
    uint64_t later;
  } counters = {{sizeof counters}, 1};
  roamtree_read_counters(client, &counters.known);
  CHECK(counters.known.packets_sent > 0 && counters.later == 0);
}

static char times_seen[kCalls];

static void* take_a_share(void* queue) {
  for (int taken = 0; taken < kCalls / kTakers; taken++) {
    roamtree_result* result = NULL;
    CHECK(roamtree_queue_take(queue, &result, 1, -1) == 1);
    times_seen[result->tag]++;
    expect(result, ROAMTREE_DONE, NULL);
  }
  return NULL;
}

static void queues(void) {
  roamtree_queue* queue = roamtree_queue_new();
  CHECK(!is_readable(queue, 0));
  pthread_t takers[kTakers];
  for (int i = 0; i < kTakers; i++) pthread_create(&takers[i], NULL, take_a_share, queue);
  for (int i = 0; i < kCalls; i++) roamtree_insert_async(client, key(i), kEmpty, NULL, queue, i);
  for (int i = 0; i < kTakers; i++) pthread_join(takers[i], NULL);
  for (int i = 0; i < kCalls; i++) CHECK(times_seen[i] == 1);

  /* Calls outlive a queue, and results outlive a client. */
  roamtree_queue* abandoned = roamtree_queue_new();
  for (int i = 0; i < 100; i++) roamtree_get_async(client, key(i), NULL, abandoned, i);
  roamtree_queue_free(abandoned);
  for (int i = 0; i < 2; i++) roamtree_get_async(client, key(i), NULL, queue, i);
  roamtree_close(client);
  client = NULL;
  for (int i = 0; i < 2; i++) {
    roamtree_result* result = NULL;
    CHECK(is_readable(queue, 0) && roamtree_queue_take(queue, &result, 1, 0) == 1);
    roamtree_result_free(result);
  }
  CHECK(!is_readable(queue, 0));
  roamtree_queue_free(queue);
}

static void forks(void) {
  roamtree_queue* queue = roamtree_queue_new();
  roamtree_result* results[2];
  roamtree_insert_async(client, key(1), roamtree_text("parent"), NULL, queue, 1);
  CHECK(is_readable(queue, -1));
  if (fork() == 0) {
    CHECK(!is_readable(queue, 0));
    roamtree_get_async(client, key(1), NULL, queue, 2);
    CHECK(roamtree_queue_take(queue, results, 2, -1) == 1 && results[0]->tag == 2);
    expect(results[0], ROAMTREE_DONE, "parent");
    roamtree_queue_free(queue);
    roamtree_close(client);
    _exit(0);
  }
  int status = -1;
  CHECK(wait(&status) > 0 && status == 0);
  CHECK(is_readable(queue, 0) && roamtree_queue_take(queue, results, 2, 0) == 1);
  expect(results[0], ROAMTREE_DONE, NULL);
  roamtree_queue_free(queue);
}

int main(int count, char** arguments) {
  CHECK(count == 4);
  const char* problem = NULL;
  CHECK(roamtree_open(NULL, &problem) == NULL && strstr(problem, "cluster"));
  const roamtree_client_options options = {sizeof options, .cluster = arguments[1],
                                           .timeout_ms = INT64_MAX};
  client = roamtree_open(&options, NULL);
  prefix = arguments[2];
  const struct {
    const char* name;
    void (*run)(void);
  } scenarios[] = {
      {"operations", operations}, {"versions", versions}, {"queues", queues}, {"forks", forks}};
  for (size_t i = 0; i < sizeof scenarios / sizeof *scenarios; i++) {
    if (strcmp(arguments[3], scenarios[i].name) != 0) continue;
    scenarios[i].run();
    roamtree_close(client);
    return 0;
  }
  return 1;
}
