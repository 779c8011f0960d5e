#include "traffic/answers.h"

namespace roamtree::traffic {

Fault AnswerChecker::check(const Operation& operation, uint32_t writer, uint64_t nonce,
                           const Result& result) const {
  if (operation.verb == Verb::kScan) return check_scan(operation, result);
  if (!result.ok() && result.outcome != Outcome::kNo) return nullptr;
  if (operation.verb == Verb::kLookup) return check_lookup(operation, result);
  if (result.ok()) return nullptr;
  if (operation.verb == Verb::kPut) return "a put without a condition lost";
  if (operation.verb == Verb::kDelete) return result.value ? "a delete lost to a value" : nullptr;
  if (operation.own_key) return "an insert of a new key lost";
  if (!result.value) return "a losing insert named no holder";
  if (*result.value == records_.make_value(operation.key, writer, nonce)) {
    return "an insert lost to itself";
  }
  return check_value(operation.key, *result.value);
}

Fault AnswerChecker::check_value(Key key, std::string_view value) const {
  const std::optional<uint32_t> writer = records_.writer_of(key, value);
  if (!writer) return "a value is damaged, or belongs to another key";
  const Role role = seating_.role_of(key);
  if (role == Role::kAlwaysFree) return "a key that nobody writes is present";
  if (role == Role::kAlwaysHeld && writer != kLoader) return "a key that nobody writes has changed";
  return nullptr;
}

Fault AnswerChecker::check_lookup(const Operation& lookup, const Result& result) const {
  if (result.ok() != result.value.has_value()) return "a lookup's outcome and value disagree";
  if (result.value) return check_value(lookup.key, *result.value);
  const Role role = seating_.role_of(lookup.key);
  if (lookup.own_key || role == Role::kAlwaysHeld || role == Role::kPutOnly) {
    return "a lookup missed a key that nobody deletes";
  }
  return nullptr;
}

Fault AnswerChecker::check_scan(const Operation& scan, const Result& result) const {
  const std::vector<Row>& rows = result.rows;
  if (result.outcome == Outcome::kNo) return "a scan was answered with no";
  if (rows.size() > scan.limit) return "a scan went past its limit";
  if (scan.own_key && (rows.empty() ? result.ok() : records_.decode(rows[0].key) != scan.key)) {
    return "a scan missed an acknowledged insert";
  }
  const bool reached_end = result.ok() && rows.size() < scan.limit;
  return check_rows(scan.key, reached_end ? std::optional(kEnd) : std::nullopt, rows);
}

Fault AnswerChecker::check_rows(Key from, std::optional<Key> until,
                                const std::vector<Row>& rows) const {
  constexpr Fault kMissed = "a scan missed a key that nobody deletes";
  uint64_t expected = Seating::next_always_held(seating_.seat_of(from));
  for (const Row& row : rows) {
    const std::optional<Key> key = records_.decode(row.key);
    if (!key) return "a scan returned a key that the benchmark does not write";
    if (*key < from) return "a scan's rows are out of order, repeated or before its start";
    if (until && *key >= *until) return "a scan went past its end";
    if (const Fault fault = check_value(*key, row.value)) return fault;
    const uint64_t seat = seating_.seat_of(*key);
    if (seat > expected) return kMissed;
    if (seat == expected) expected = Seating::next_always_held(seat + 1);
    from = key->next();
  }
  return until && expected < seating_.seat_of(*until) ? kMissed : nullptr;
}

}  // namespace roamtree::traffic
