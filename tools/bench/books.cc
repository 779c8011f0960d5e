#include "bench/books.h"

#include <thread>

#include "base/keys.h"
#include "bench/target.h"

namespace roamtree::bench {
namespace {

constexpr uint64_t kBatchRows = 50'000;
// Long enough for a cluster to come back from the faults of a test.
constexpr Duration kReadTimeout = 60s;

// Gives each row in [from, to) to the books, until they find fault with one.
void read_into(Books& books, std::string (Books::*add)(const RowView&), Request scan,
               const Settings& settings, BooksAudit& audit) {
  const std::unique_ptr<Target> target = connect(settings);
  scan.verb = Verb::kScan;
  scan.limit = kBatchRows;
  scan.timeout = kReadTimeout;
  while (true) {
    const Result result = target->call(scan);
    if (!result.ok()) {
      throw Failure(result.outcome, "The books could not be read. " + result.message);
    }
    for (const RowView row : result.rows) {
      ++audit.keys;
      audit.imbalance = (books.*add)(row);
      if (!audit.imbalance.empty()) return;
    }
    if (result.rows.size() < kBatchRows) return;
    scan.key = successor_of(result.rows.back().key);
  }
}

}  // namespace

Books read_accounts(const Settings& settings) {
  Books books(settings.workload.keys);
  BooksAudit audit;
  read_into(books, &Books::add_account, {.key = counter_key(0)}, settings, audit);
  if (audit.imbalance.empty()) return books;
  throw Failure(Outcome::kNo, "The books do not balance: " + audit.imbalance + ".");
}

BooksAudit audit_books(const Settings& settings, const Books* before, const Takings& since) {
  // A batch whose caller gave up may yet take effect, and the scans are no snapshot.
  if (since.least_orders != since.most_orders) std::this_thread::sleep_for(settings.client.timeout);
  Books books(settings.workload.keys);
  BooksAudit audit;
  std::string& imbalance = audit.imbalance;
  read_into(books, &Books::add_account, {.key = counter_key(0)}, settings, audit);
  if (imbalance.empty())
    read_into(books, &Books::add_seat, {.to = counter_key(0)}, settings, audit);
  if (imbalance.empty()) imbalance = books.close();
  if (imbalance.empty() && before != nullptr) imbalance = books.compare(*before, since);
  return audit;
}

}  // namespace roamtree::bench
