#include "traffic/answers.h"

namespace roamtree::traffic {
namespace {

constexpr Fault kStrangeKey = "a scan returned a key that the benchmark does not write";

}  // namespace

Fault AnswerChecker::check(const Operation& operation, uint32_t writer, uint64_t nonce,
                           const Result& result, Instant sent) const {
  if (operation.verb == Verb::kScan) return check_scan(operation, result, sent);
  if (!result.ok() && result.outcome != Outcome::kNo) return nullptr;
  if (operation.verb == Verb::kLookup) return check_lookup(operation, result, sent);
  if (operation.verb == Verb::kInsert) return check_insert(operation, writer, nonce, result, sent);
  if (operation.verb == Verb::kDelete) return check_delete(operation, result, sent);
  return result.ok() ? nullptr : "a put without a condition lost";
}

bool AnswerChecker::must_be_present(Key key, Instant sent) const {
  if (key.item != 0) return own_.is_present(key, sent);
  const Role role = seating_.role_of(key);
  return role == Role::kAlwaysHeld || role == Role::kPutOnly;
}

bool AnswerChecker::must_be_absent(Key key, Instant sent) const {
  return seating_.role_of(key) == Role::kAlwaysFree || (key.item != 0 && own_.is_absent(key, sent));
}

Fault AnswerChecker::check_value(Key key, std::string_view value, bool expires) const {
  const std::optional<uint32_t> writer = records_.writer_of(key, value);
  if (!writer) return "a value is damaged, or belongs to another key";
  if (expires != ((*writer & kHoldWriter) != 0)) {
    return expires ? "a permanent value has an expiry time" : "a hold has no expiry time";
  }
  const Role role = seating_.role_of(key);
  if (role == Role::kAlwaysFree) return "a key that nobody writes is present";
  if (role == Role::kAlwaysHeld &&
      (writer != kLoader || value.size() != records_.size_of_value(seating_.seat_of(key) / 2))) {
    return "a key that nobody writes has changed";
  }
  return nullptr;
}

Fault AnswerChecker::check_lookup(const Operation& lookup, const Result& result,
                                  Instant sent) const {
  if (result.ok() != result.value.has_value()) return "a lookup's outcome and value disagree";
  if (!result.value) {
    const bool missed = lookup.own_key || must_be_present(lookup.key, sent);
    return missed ? "a lookup missed a key that nobody deletes" : nullptr;
  }
  if (const Fault fault = check_value(lookup.key, *result.value, result.expires_at.has_value())) {
    return fault;
  }
  return must_be_absent(lookup.key, sent) ? "a lookup found a key that was deleted" : nullptr;
}

Fault AnswerChecker::check_insert(const Operation& insert, uint32_t writer, uint64_t nonce,
                                  const Result& result, Instant sent) const {
  if (result.ok()) {
    return must_be_present(insert.key, sent) ? "an insert won a key that was present" : nullptr;
  }
  if (insert.own_key) return "an insert of a new key lost";
  if (!result.value) return "a losing insert named no holder";
  if (const Fault fault = check_value(insert.key, *result.value, result.expires_at.has_value())) {
    return fault;
  }
  const bool is_own =
      records_.writer_of(insert.key, *result.value) == writer &&
      *result.value == records_.make_value(insert.key, writer, nonce, insert.recorded);
  return is_own ? "an insert lost to itself" : nullptr;
}

Fault AnswerChecker::check_delete(const Operation& deletion, const Result& result,
                                  Instant sent) const {
  if (result.ok()) {
    return must_be_absent(deletion.key, sent) ? "a delete won a key that was absent" : nullptr;
  }
  if (deletion.own_key) return "a delete missed an acknowledged insert";
  return result.value ? "a delete lost to a value" : nullptr;
}

Fault AnswerChecker::check_scan(const Operation& scan, const Result& result, Instant sent) const {
  const Rows& rows = result.rows;
  if (result.outcome == Outcome::kNo) return "a scan was answered with no";
  if (rows.size() > scan.limit) return "a scan went past its limit";
  if (scan.own_key && (rows.empty() ? result.ok() : records_.decode(rows[0].key) != scan.key)) {
    return "a scan missed an acknowledged insert";
  }
  // A scan that failed or reached its limit speaks only for the keys up to its last row.
  std::optional<Key> last;
  if (!result.ok() || rows.size() == scan.limit) {
    if (rows.empty()) return nullptr;
    last = records_.decode(rows.back().key);
    if (!last) return kStrangeKey;
  }
  if (scan.reverse) {
    const Key from = std::max(scan.bound.value_or(Key{}), last.value_or(Key{}));
    Rows ascending;
    for (size_t index = rows.size(); index-- > 0;) ascending.push_back(rows[index]);
    return check_ascending(from, scan.key.successor(), ascending, sent);
  }
  const Key until = std::min(scan.bound.value_or(kEnd), last ? last->successor() : kEnd);
  return check_ascending(scan.key, until, rows, sent);
}

Fault AnswerChecker::check_rows(Key from, std::optional<Key> until, const Rows& rows) const {
  return check_ascending(from, until, rows, {});
}

Fault AnswerChecker::check_ascending(Key from, std::optional<Key> until, const Rows& rows,
                                     Instant sent) const {
  // The loop is compiled apart for small keys, which have no items, and so is much shorter.
  const auto small = [](std::string_view key) { return Records::decode_small(key); };
  const auto any = [this](std::string_view key) { return records_.decode(key); };
  return records_.has_small_keys() ? check_decoded(small, from, until, rows, sent)
                                   : check_decoded(any, from, until, rows, sent);
}

template <typename Decode>
Fault AnswerChecker::check_decoded(Decode decode, Key from, std::optional<Key> until,
                                   const Rows& rows, Instant sent) const {
  constexpr Fault kMissed = "a scan missed a key that nobody deletes";
  // The next seat that must come.
  uint64_t expected = Seating::next_always_held(seating_.seats_below(from));
  size_t own_keys_left = until ? own_.count_present(from, *until, sent) : 0;
  for (const RowView row : rows) {
    const std::optional<Key> key = decode(row.key);
    if (!key) return kStrangeKey;
    if (*key < from) return "a scan's rows are out of order, repeated or below its range";
    if (until && *key >= *until) return "a scan's rows are out of order or above its range";
    if (const Fault fault = check_value(*key, row.value, row.expires_at.has_value())) return fault;
    const uint64_t seat = seating_.seats_below(*key);
    if (seat > expected) return kMissed;
    if (key->item != 0) {
      if (own_.is_absent(*key, sent)) return "a scan returned a key that was deleted";
      own_keys_left -= own_.is_present(*key, sent);
    } else if (seat == expected) {
      expected = Seating::next_always_held(seat + 1);
    }
    from = key->successor();
  }
  if (own_keys_left > 0) return "a scan missed an acknowledged insert";
  return until && expected < seating_.seats_below(*until) ? kMissed : nullptr;
}

}  // namespace roamtree::traffic
