// For tests only: marks a test that shows a bug which is not fixed yet.
//
// Such a test sets up the bug with ordinary assertions, which must hold, and then states the broken
// promise with EXPECT_KNOWN_ISSUE. So it fails for its bug's reason alone. It also fails once the
// promise is kept, and whoever fixed the bug then makes it an ordinary expectation.
// docs/known-issues.md lists the known issues, and the journal has a file for each.
#pragma once

#include <gtest/gtest.h>

#include <iostream>

// `id` names the bug, such as "L13". `is_right` is what a correct system would make true.
#define EXPECT_KNOWN_ISSUE(id, is_right)                                             \
  do {                                                                               \
    if (is_right) {                                                                  \
      ADD_FAILURE() << "Known issue " << (id) << " did not show: " << #is_right;     \
    } else {                                                                         \
      std::cout << "[ EXPECTED ] Known issue " << (id) << ": " << #is_right << "\n"; \
    }                                                                                \
  } while (false)
