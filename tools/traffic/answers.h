// Checks one answer from what its client can know: the checksums, the keys that nobody changes, and
// the keys that only it writes. That cannot show a stale read of others' writes; the audit does.
#pragma once

#include "roamtree/client.h"
#include "traffic/own_keys.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

// What is wrong with an answer, or null.
using Fault = const char*;

class AnswerChecker {
 public:
  AnswerChecker(Records records, Seating seating)
      : records_(std::move(records)), seating_(seating) {}

  // A write sent make_value(key, writer, nonce). A failure is not a wrong answer, but the rows that
  // came before it may be.
  Fault check(const Operation& operation, uint32_t writer, uint64_t nonce, const Result& result,
              Instant sent = {}) const;
  // Rows that begin at `from`. If `until` is given, they are all that there are before it.
  Fault check_rows(Key from, std::optional<Key> until, const Rows& rows) const;

  // Its owner keeps this up to date.
  OwnKeys& own_keys() { return own_; }

  static constexpr Key kEnd = {~uint64_t{0}, ~uint64_t{0}};

 private:
  bool must_be_present(Key key, Instant sent) const;
  bool must_be_absent(Key key, Instant sent) const;
  Fault check_value(Key key, std::string_view value, bool expires) const;
  Fault check_lookup(const Operation& lookup, const Result& result, Instant sent) const;
  Fault check_insert(const Operation& insert, uint32_t writer, uint64_t nonce, const Result& result,
                     Instant sent) const;
  Fault check_delete(const Operation& deletion, const Result& result, Instant sent) const;
  Fault check_scan(const Operation& scan, const Result& result, Instant sent) const;
  Fault check_ascending(Key from, std::optional<Key> until, const Rows& rows, Instant sent) const;
  template <typename Decode>
  [[gnu::flatten]] Fault check_decoded(Decode decode, Key from, std::optional<Key> until,
                                       const Rows& rows, Instant sent) const;

  Records records_;
  Seating seating_;
  OwnKeys own_;
};

}  // namespace roamtree::traffic
