#include "group/retry_records.h"

#include "base/bound.h"
#include "base/keys.h"
#include "base/probes.h"
#include "base/uuid.h"
#include "group/fingerprint.h"
#include "group/owned_branches.h"
#include "group/perform.h"
#include "group/request_id_table.h"

namespace roamtree::group {
namespace {

// A session may hold the free bytes divided by this. A session that is alone therefore gets a fifth
// of the limit.
constexpr uint64_t kShareDivisor = 4;
// The limit divided by these is kept from new sessions, and from all but sessions' oldest writes.
constexpr uint64_t kKnownSessionsDivisor = 4;
constexpr uint64_t kOldestWritesDivisor = 8;
// Reads wait for cancellations, so those may exceed a limit by the limit divided by the first of
// these, or by the second if that is more.
constexpr uint64_t kCancellationsDivisor = 4;
constexpr uint64_t kLeastCancellationBytes = 4 << 20;
// Bounds the time that one purge takes to apply.
const Bound kRequestIdTableRowsPerPurge{"retry records in a purge", 2000, /*least=*/1};
constexpr size_t kLeavesPerStepOfPass = 16;
// A slice that did not fit in a packet could be neither adopted nor refused, and would stay sealed.
// So a slice's sessions may take at most their bound divided by this, which is usually 4 MiB.
constexpr size_t kSlicesPerSessionBound = 8;

// The row that says that this call of a write with a caller's ID was cancelled. The nonce changes
// only the ID's last bytes, and so not its date.
std::string row_key_of_cancellation(const LoggedWrite& write) {
  std::string row_key = request_id_table::row_key(write.key, write.caller_id);
  char* last_bytes = &row_key[row_key.size() - sizeof write.nonce];
  tree::put_fixed(last_bytes, tree::load<uint64_t>(last_bytes) ^ write.nonce);
  return row_key;
}

std::string row_key_of(const LoggedWrite& write) {
  return write.kind == pb::Write::CANCEL ? row_key_of_cancellation(write)
                                         : request_id_table::row_key(write.key, write.caller_id);
}

}  // namespace

uint64_t request_date_ms(const LoggedWrite& write) {
  return write.has_caller_id() ? uuid_time_ms(write.caller_id) : write.session_id.created_ms;
}

bool has_room_for_session(Usage all_sessions, uint64_t bytes) {
  return bytes <= all_sessions.free() / kShareDivisor;
}

bool has_room_in_request_id_table(Usage request_id_table, uint64_t value_bytes) {
  const uint64_t first_row_bytes = std::min<uint64_t>(value_bytes, kMaxValueBytes);
  return request_id_table.free() > request_id_table.limit / 2 * first_row_bytes / kMaxValueBytes +
                                       (value_bytes - first_row_bytes);
}

void RetryRecords::save(pb::SavedGroup& saved) const {
  sessions_.export_to(*saved.mutable_sessions(), KeyRange{});
  save_branch(table_, *saved.mutable_request_id_table());
  if (pass_from_) saved.set_purge_ahead_from(*pass_from_);
}

void RetryRecords::restore(const pb::SavedGroup& saved) {
  sessions_.import_from(saved.sessions());
  table_ = restore_branch(saved.request_id_table());
  if (saved.has_purge_ahead_from()) pass_from_ = saved.purge_ahead_from();
}

Usage RetryRecords::session_usage() const {
  const uint64_t limit = config_.session_bytes();
  return {sessions_.bytes(), limit != 0 ? limit : kUsualSessionBytes};
}

Usage RetryRecords::new_session_usage() const {
  Usage usage = session_usage();
  if (level_ >= kSessionReserve) usage.limit -= usage.limit / kKnownSessionsDivisor;
  return usage;
}

Usage RetryRecords::request_id_table_usage() const {
  const uint64_t limit = config_.request_id_table_bytes();
  return {table_.summary.pages * tree::kPageBytes, limit != 0 ? limit : kUsualRequestIdTableBytes};
}

void RetryRecords::prefetch(tree::NodeSource& nodes, const LoggedWrite& write) const {
  if (!write.has_caller_id()) return;
  tree::descend(nodes, table_, Position{request_id_table::row_key(write.key, write.caller_id)});
}

RetryRecords::Lookup RetryRecords::find(tree::NodeSource& nodes, const LoggedWrite& write,
                                        pb::WriteResult& result) const {
  if (!write.has_caller_id()) {
    if (!sessions_.find(write, result)) return Lookup::kAbsent;
    RT_REACHED("home: the library's ID was retried");
    return Lookup::kFound;
  }

  const std::string row_key = row_key_of(write);
  const tree::Node* leaf = tree::descend(nodes, table_, Position{row_key});
  if (leaf == nullptr) return Lookup::kNodeMissing;
  const std::optional<tree::Row> row = leaf->find(row_key);
  if (!row) {
    if (write.nonce == 0) return Lookup::kAbsent;
    const std::string cancellation = row_key_of_cancellation(write);
    const Position at{cancellation};
    if (!leaf->covers(at)) leaf = tree::descend(nodes, table_, at);
    if (leaf == nullptr) return Lookup::kNodeMissing;
    return leaf->find(cancellation) ? Lookup::kCancelled : Lookup::kAbsent;
  }
  RT_REACHED("home: a caller's ID was retried");
  if (!request_id_table::read_result(row->value, write, result)) return Lookup::kIdReused;
  return result.further_rows() == 0 ? Lookup::kFound : read_further_rows(nodes, write, result);
}

// A purge may have dropped some of a record's rows, and not yet the others.
RetryRecords::Lookup RetryRecords::read_further_rows(tree::NodeSource& nodes,
                                                     const LoggedWrite& write,
                                                     pb::WriteResult& result) const {
  const std::string first_key = request_id_table::row_key(write.key, write.caller_id);
  bool is_loaded = true;
  bool is_whole = true;
  pb::WriteResult piece;
  for (size_t row = 1; row <= std::min<size_t>(result.further_rows(), UINT8_MAX); row++) {
    const std::string key = request_id_table::further_row_key(first_key, row);
    const tree::Node* leaf = tree::descend(nodes, table_, Position{key});
    const std::optional<tree::Row> found = leaf != nullptr ? leaf->find(key) : std::nullopt;
    is_loaded &= leaf != nullptr;
    is_whole &= found && request_id_table::read_result(found->value, write, piece);
    if (is_whole) result.mutable_value()->append(piece.value());
  }
  result.clear_further_rows();
  if (!is_whole) result.Clear();
  if (!is_loaded) return Lookup::kNodeMissing;
  return is_whole ? Lookup::kFound : Lookup::kPartlyDropped;
}

bool RetryRecords::is_acknowledged(const LoggedWrite& write) const {
  return !write.has_caller_id() && sessions_.is_acknowledged(write.session_id);
}

void RetryRecords::acknowledge(const LoggedWrite& write) {
  if (!write.has_caller_id()) sessions_.acknowledge(write.session_id);
}

RetryRecords::Claim RetryRecords::claim_of(const LoggedWrite& write) const {
  const SessionId& id = write.session_id;
  Claim claim{session_usage(), sessions_.bytes_needed(id, write.key)};
  if (level_ < kSessionReserve) return claim;
  if (!sessions_.knows(id)) {
    claim.room = new_session_usage();
  } else if (!sessions_.is_first_of_oldest(id)) {
    claim.room.limit -= claim.room.limit / kOldestWritesDivisor;
    // Further writes under the oldest number are charged like any other.
    if (id.sequence <= id.acknowledged) claim.bytes += sessions_.record_bytes(id);
  }
  return claim;
}

bool RetryRecords::has_room_for(const LoggedWrite& write, const tree::Node& leaf) const {
  // The largest value nearly always fits, and then the leaf need not be searched.
  if (has_room_for(write, kMaxValueBytes)) return true;
  const std::optional<tree::Row> row = leaf.find(write.key);
  return has_room_for(write, returns_value(write, row) ? row->value.size() : 0);
}

bool RetryRecords::has_room_for(const LoggedWrite& write, uint64_t value_bytes) const {
  if (!is_bounded()) return true;
  if (write.kind == pb::Write::CANCEL) {
    const Usage usage = write.has_caller_id() ? request_id_table_usage() : session_usage();
    return usage.used <
           usage.limit + std::max(usage.limit / kCancellationsDivisor, kLeastCancellationBytes);
  }
  if (write.has_caller_id()) {
    return has_room_in_request_id_table(request_id_table_usage(), value_bytes);
  }
  const Claim claim = claim_of(write);
  return has_room_for_session(claim.room, claim.bytes + value_bytes);
}

bool RetryRecords::record(tree::Edit& edit, const LoggedWrite& write,
                          const pb::WriteResult& result) {
  if (!write.has_caller_id()) {
    const uint64_t request = write.kind == pb::Write::CANCEL ? Sessions::kCancellation
                             : is_bounded()                  ? session_fingerprint(write, level_)
                                                             : Sessions::kAnyRequest;
    sessions_.record(write.session_id, request, write.key, result);
    return true;
  }

  const std::string row_key = row_key_of(write);
  const uint64_t expiry_ms = request_date_ms(write) + config_.retention_ms();
  tree::Branch table = table_;
  const std::vector<std::string> values = request_id_table::row_values(write, level_, result);
  for (size_t row = 0; row < values.size(); row++) {
    const std::string key = request_id_table::further_row_key(row_key, row);
    if (!edit.put(table, {key, values[row], expiry_ms})) return false;
  }
  table_ = std::move(table);
  return true;
}

std::optional<bool> RetryRecords::fit_in_slice(tree::Edit& edit, const KeyRange& keys,
                                               uint64_t max_pages) const {
  if (sessions_.export_bytes(keys) > session_usage().limit / kSlicesPerSessionBound) return false;
  const KeyRange rows = request_id_table::rows_for(keys);
  const std::optional<std::string> furthest =
      tree::key_pages_away(edit, table_, Position{rows.low}, max_pages);
  if (!furthest) return std::nullopt;
  return lower_high(rows.high, *furthest) == rows.high;
}

bool RetryRecords::has_room_for(const pb::Slice& slice) const {
  if (!is_bounded()) return true;
  return (slice.sessions().empty() || new_session_usage().free() > 0) &&
         (slice.request_id_table_rows().empty() || request_id_table_usage().free() > 0);
}

std::optional<tree::Branch> RetryRecords::prepare_import(tree::Edit& edit,
                                                         const pb::Slice& slice) const {
  tree::Branch table = table_;
  if (planted(Bug::kDropRetryRecordsInMove)) return table;
  if (!edit.put_sorted(table, slice.request_id_table_rows())) return std::nullopt;
  return table;
}

void RetryRecords::commit_import(const pb::Slice& slice, tree::Branch table) {
  table_ = std::move(table);
  if (!planted(Bug::kDropRetryRecordsInMove)) sessions_.import_from(slice.sessions());
}

bool RetryRecords::forget(tree::Edit& edit, std::span<const KeyRange> ranges) {
  tree::Branch table = table_;
  for (const KeyRange& range : ranges) {
    if (is_movable(range) && !request_id_table::erase(edit, table, range)) return false;
  }
  table_ = std::move(table);
  for (const KeyRange& range : ranges) sessions_.forget_records(range);
  return true;
}

bool RetryRecords::has_old(uint64_t now_ms, uint64_t horizon_ms) const {
  return is_in_pass() || table_.summary.has_expired_rows(now_ms) ||
         sessions_.any_idle_since(horizon_ms);
}

std::optional<std::string> RetryRecords::take_step_of_pass(tree::Edit& edit, tree::Branch& table,
                                                           uint64_t now_ms,
                                                           std::vector<uint64_t>& dropped) const {
  std::vector<std::string> row_keys;
  std::string from = pass_from_.value_or("");
  for (size_t count = 0; count < kLeavesPerStepOfPass && (count == 0 || !from.empty()); ++count) {
    const tree::Node* leaf = tree::descend(edit, table, Position{from});
    if (leaf == nullptr) return std::nullopt;
    for (size_t index = 0; index < leaf->count(); ++index) {
      std::string row_key = leaf->key_at(index);
      const uint64_t date_ms = request_id_table::date_of(row_key);
      if (date_ms <= now_ms + kMostFutureMs) continue;
      dropped.push_back(date_ms);
      row_keys.push_back(std::move(row_key));
    }
    from = leaf->high();
  }
  for (const std::string& row_key : row_keys) {
    if (!edit.erase(table, row_key)) return std::nullopt;
  }
  return from;
}

bool RetryRecords::purge(tree::Edit& edit, uint64_t now_ms, uint64_t horizon_ms,
                         std::vector<uint64_t>& dropped_ahead) {
  tree::Branch table = table_;
  const auto erased = edit.erase_expired(table, now_ms, kRequestIdTableRowsPerPurge.value());
  if (!erased) return false;
  if (is_in_pass()) {
    const std::optional<std::string> next = take_step_of_pass(edit, table, now_ms, dropped_ahead);
    if (!next) return false;
    pass_from_ = next->empty() ? std::nullopt : next;
  }
  kRequestIdTableRowsPerPurge.note_use(*erased);
  RT_REACHED("home: old retry records were purged");
  table_ = std::move(table);
  sessions_.forget_idle_since(horizon_ms);
  return true;
}

bool RetryRecords::clear(tree::Edit& edit) {
  if (!edit.drop(table_)) return false;
  create(edit);
  sessions_ = {};
  return true;
}

}  // namespace roamtree::group
