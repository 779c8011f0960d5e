/* What the tests of the C interface share. */
#ifndef ROAMTREE_TESTS_C_CHECKS_H
#define ROAMTREE_TESTS_C_CHECKS_H

#include <roamtree/c.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (fprintf(stderr, "line %d: %s\n", __LINE__, #condition), abort()))

/* Checks a result and frees it. */
static void expect(roamtree_result* result, int outcome, const char* value) {
  CHECK(result->outcome == outcome);
  CHECK((result->message[0] != 0) == (outcome > ROAMTREE_NO));
  CHECK((result->value != NULL) == (value != NULL));
  CHECK(!value || (result->value->size == strlen(value) &&
                   memcmp(result->value->data, value, strlen(value)) == 0));
  roamtree_result_free(result);
}

#endif
