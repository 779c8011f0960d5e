/* The calls of roamtree/c.h on several keys, for tests/test_c.py:
 * c_several_keys SCENARIO PREFIX PREFIX PREFIX. The cluster is named as for the command. */
#include <roamtree/c.h>

#include "c_checks.h"

enum { kMostSteps = 1000, kMostSpans = 4096 };

static roamtree_client* client;
static roamtree_bytes a, b, c;

static int equal(roamtree_bytes left, roamtree_bytes right) {
  return left.size == right.size && memcmp(left.data, right.data, left.size) == 0;
}

/* `prefix` and then `rest`. Valid until the next call. */
static roamtree_bytes after(roamtree_bytes prefix, const char* rest) {
  static char text[256];
  snprintf(text, sizeof text, "%s%s", prefix.data, rest);
  return roamtree_text(text);
}

static void steps(void) {
  const roamtree_bounds up_to_four = {0, 4};
  const roamtree_step sale[] = {{ROAMTREE_STEP_INSERT, a, roamtree_text("alice"), .ttl_ms = 600000},
                                {ROAMTREE_STEP_ADD, b, .delta = 4, .bounds = &up_to_four},
                                {ROAMTREE_STEP_GET, c},
                                {ROAMTREE_STEP_GET, a}};
  roamtree_result* result = roamtree_atomic(client, sale, 4, NULL);
  CHECK(result->row_count == 2 && result->row_steps[0] == 2 && result->row_steps[1] == 4);
  CHECK(equal(result->rows[0].value, roamtree_text("4")) && result->rows[1].expires_at_ms > 0);
  expect(result, ROAMTREE_DONE, NULL);
  const roamtree_step more[] = {{ROAMTREE_STEP_DELETE, a}, sale[1]};
  result = roamtree_atomic(client, more, 2, NULL);
  CHECK(result->failed_step == 2 && result->row_steps == NULL);
  expect(result, ROAMTREE_NO, "4");

  char id[ROAMTREE_REQUEST_ID_SIZE];
  roamtree_new_request_id(id);
  const roamtree_write_options once = {sizeof once, .request_id = id};
  expect(roamtree_add(client, b, -5, NULL, &once), ROAMTREE_DONE, "-1");
  expect(roamtree_add(client, b, -5, NULL, &once), ROAMTREE_DONE, "-1");
  expect(roamtree_add(client, b, 0, &up_to_four, NULL), ROAMTREE_NO, "-1");

  const roamtree_write_options if_held = {sizeof if_held, .if_value = &sale[0].value};
  expect(roamtree_touch(client, b, 0, &if_held), ROAMTREE_NO, "-1");
  expect(roamtree_touch(client, a, 0, &if_held), ROAMTREE_DONE, NULL);
  result = roamtree_get(client, a, NULL);
  CHECK(result->expires_at_ms == 0);
  expect(result, ROAMTREE_DONE, "alice");

  /* A condition that a call does not take must not be ignored. */
  const roamtree_write_options hold = {sizeof hold, .ttl_ms = 1000};
  expect(roamtree_add(client, b, 1, NULL, &if_held), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_touch(client, a, 0, &hold), ROAMTREE_BAD_INPUT, NULL);
  const int32_t no_kinds[] = {0, -1, ROAMTREE_STEP_GET + 1, 256 + ROAMTREE_STEP_PUT};
  for (size_t i = 0; i < sizeof no_kinds / sizeof *no_kinds; i++) {
    const roamtree_step step = {no_kinds[i], c};
    expect(roamtree_atomic(client, &step, 1, NULL), ROAMTREE_BAD_INPUT, NULL);
  }
  static roamtree_step many[kMostSteps + 1];
  for (int i = 0; i <= kMostSteps; i++) {
    many[i] = (roamtree_step){ROAMTREE_STEP_ADD, i % 2 ? b : c, .delta = 1};
  }
  expect(roamtree_atomic(client, many, kMostSteps + 1, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_atomic(client, many, kMostSteps, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_get(client, c, NULL), ROAMTREE_DONE, "500");
}

static void claims(void) {
  const roamtree_bytes alice = roamtree_text("alice");
  const roamtree_span rows[] = {{c, 1, 5, 2}, {a, 0x4141, 0x4144, 2, .big_endian = 1}};
  const roamtree_bounds limit = {0, 4};
  const roamtree_step count_them = {ROAMTREE_STEP_ADD, b, .delta = 4, .bounds = &limit};
  const roamtree_claim_options options = {sizeof options, .flags = ROAMTREE_LEAVE_NO_SINGLE,
                                          .ttl_ms = 600000, .with = &count_them, .with_count = 1};
  roamtree_result* result = roamtree_claim(client, rows, 2, 4, alice, &options);
  CHECK(result->row_count == 5 && result->row_steps[3] == 0 && result->row_steps[4] == 1);
  CHECK(equal(result->rows[3].key, after(a, "AD")) && result->rows[3].expires_at_ms > 0);
  expect(result, ROAMTREE_DONE, NULL);
  result = roamtree_claim(client, rows, 2, 2, alice, &options);
  CHECK(result->failed_step == 1);
  expect(result, ROAMTREE_NO, "4");
  expect(roamtree_claim(client, rows, 2, 6, alice, NULL), ROAMTREE_NO, NULL);

  static roamtree_span many[kMostSpans + 1];
  for (int i = 0; i <= kMostSpans; i++) many[i] = rows[0];
  expect(roamtree_claim(client, many, kMostSpans + 1, 5, alice, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_claim(client, many, kMostSpans, 5, alice, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_get(client, after(c, "05"), NULL), ROAMTREE_DONE, "alice");
}

static uint64_t count_of(roamtree_bytes from, roamtree_bytes to) {
  roamtree_result* result = roamtree_count(client, from, to, NULL);
  const uint64_t count = result->count;
  expect(result, ROAMTREE_DONE, NULL);
  return count;
}

static void ranges(void) {
  expect(roamtree_put(client, a, b, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_put(client, after(a, "1"), b, NULL), ROAMTREE_DONE, NULL);
  const roamtree_bytes end = after(a, "~");
  CHECK(count_of(a, end) == 2 && count_of(a, c) > 500);
  expect(roamtree_prepare(client, a, end, 0, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_prepare(client, a, end, 1000, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_take(client, a, end, 0, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_take(client, a, end, 1001, NULL), ROAMTREE_BAD_INPUT, NULL);
  roamtree_result* result = roamtree_take(client, a, end, 1, NULL);
  CHECK(result->row_count == 1 && equal(result->rows[0].key, a) && equal(result->rows[0].value, b));
  expect(result, ROAMTREE_DONE, NULL);
  const roamtree_write_options only_if = {sizeof only_if, .if_value = &a};
  expect(roamtree_delete_range(client, a, end, &only_if), ROAMTREE_BAD_INPUT, NULL);
  const roamtree_bytes empty = {NULL, 0};
  expect(roamtree_take(client, a, empty, 1, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_delete_range(client, a, empty, NULL), ROAMTREE_BAD_INPUT, NULL);
  expect(roamtree_delete_range(client, empty, end, NULL), ROAMTREE_BAD_INPUT, NULL);
  CHECK(roamtree_first_key().size == 1 && roamtree_end_of_keys().size == 1025);
  CHECK(count_of(a, end) == 1);
  expect(roamtree_delete_range(client, a, end, NULL), ROAMTREE_DONE, NULL);
  expect(roamtree_take(client, a, end, 1000, NULL), ROAMTREE_NO, NULL);
}

static void watches(void) {
  const roamtree_bytes end = after(a, "~");
  expect(roamtree_put(client, a, roamtree_text("old"), NULL), ROAMTREE_DONE, NULL);
  roamtree_watch_options options = {sizeof options, .wait_ms = INT64_MAX,
                                    .flags = ROAMTREE_WITH_ROWS};
  roamtree_result* rows = roamtree_watch(client, a, end, &options);
  CHECK(rows->in_force && rows->change_count == 1 && rows->changes[0].previous == NULL);
  CHECK(equal(rows->changes[0].row.value, roamtree_text("old")));

  expect(roamtree_delete(client, a, NULL), ROAMTREE_DONE, NULL);
  options.resume = rows->token;
  roamtree_result* next = roamtree_watch(client, a, end, &options);
  CHECK(next->change_count == 1 && next->changes[0].kind == ROAMTREE_CHANGE_DELETE);
  CHECK(equal(next->changes[0].row.key, a) &&
        equal(*next->changes[0].previous, roamtree_text("old")));
  expect(rows, ROAMTREE_DONE, NULL);
  expect(next, ROAMTREE_DONE, NULL);

  options.resume = "no token";
  expect(roamtree_watch(client, a, end, &options), ROAMTREE_BAD_INPUT, NULL);
}

int main(int count, char** arguments) {
  CHECK(count == 5);
  const roamtree_client_options options = {sizeof options, .cluster = getenv("ROAMTREE_CLUSTER"),
                                           .credentials = getenv("ROAMTREE_CREDENTIALS"),
                                           .timeout_ms = INT64_MAX};
  client = roamtree_open(&options, NULL);
  a = roamtree_text(arguments[2]);
  b = roamtree_text(arguments[3]);
  c = roamtree_text(arguments[4]);
  if (strcmp(arguments[1], "steps") == 0) {
    steps();
  } else if (strcmp(arguments[1], "watches") == 0) {
    watches();
  } else if (strcmp(arguments[1], "claims") == 0) {
    claims();
  } else {
    CHECK(strcmp(arguments[1], "ranges") == 0);
    ranges();
  }
  roamtree_close(client);
}
