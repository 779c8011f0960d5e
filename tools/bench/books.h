// The audit of a run of purchases: reads the books (traffic/box_office.h) from the cluster.
#pragma once

#include <string>

#include "bench/settings.h"
#include "traffic/box_office.h"

namespace roamtree::bench {

// The counters and the orders. Throws a Failure if they cannot be read, or are malformed.
Books read_accounts(const Settings& settings);

struct BooksAudit {
  // Empty if the books balance.
  std::string imbalance;
  uint64_t keys = 0;
};

// Reads the whole index, once the clients have stopped. Given the accounts from before a run, it
// also compares their change with what the clients were told.
BooksAudit audit_books(const Settings& settings, const Books* before = nullptr,
                       const Takings& since = {});

}  // namespace roamtree::bench
