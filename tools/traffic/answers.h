// Checks one answer from what any client can know, with no memory of other answers. That cannot
// show a stale read; the audit does.
#pragma once

#include "roamtree/client.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

// What is wrong with an answer, or null.
using Fault = const char*;

class AnswerChecker {
 public:
  AnswerChecker(Records records, Seating seating) : records_(records), seating_(seating) {}

  // A write sent make_value(key, writer, nonce). A failure is not a wrong answer, but the rows that
  // came before it may be.
  Fault check(const Operation& operation, uint32_t writer, uint64_t nonce,
              const Result& result) const;
  // Rows that begin at `from`. If `until` is given, they are all that there are before it.
  Fault check_rows(Key from, std::optional<Key> until, const std::vector<Row>& rows) const;

  static constexpr Key kEnd = {~uint64_t{0}, ~uint64_t{0}};

 private:
  Fault check_value(Key key, std::string_view value) const;
  Fault check_lookup(const Operation& lookup, const Result& result) const;
  Fault check_scan(const Operation& scan, const Result& result) const;

  Records records_;
  Seating seating_;
};

}  // namespace roamtree::traffic
