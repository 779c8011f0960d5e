#include "group/retry_records.h"

#include "base/keys.h"
#include "base/probes.h"
#include "base/uuid.h"
#include "group/fingerprint.h"
#include "group/foresight.h"
#include "group/owned_branches.h"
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
// Hot keys have far more records than rows, so a slice may have this many times the pages of those.
constexpr uint64_t kRecordPagesFactor = 4;
// A slice that did not fit in a packet could be neither adopted nor refused, and would stay sealed.
// So a slice's sessions may take at most their bound divided by this, which is usually 4 MiB.
constexpr size_t kSlicesPerSessionBound = 8;

// The row that says that this call of a write with a caller's ID was cancelled. The nonce changes
// only the ID's last bytes, and so not its date.
void make_key_of_cancellation(const LoggedWrite& write, std::string& row_key) {
  char* last_bytes = &row_key[row_key.size() - sizeof write.nonce];
  tree::put_fixed(last_bytes, tree::load<uint64_t>(last_bytes) ^ write.nonce);
}

}  // namespace

void set_record_key(const LoggedWrite& write, std::string& row_key) {
  request_id_table::set_row_key(write.key, write.caller_id, row_key);
  if (write.kind == pb::Write::CANCEL) make_key_of_cancellation(write, row_key);
}

// The keys of a record and of its cancellations differ only in their last bytes. If neither of its
// neighbours begins as they do, there are none between those.
bool shows_no_record(std::string_view row_key, const tree::Place& place) {
  const tree::Node& leaf = *place.leaf;
  const size_t shared = leaf.prefix().size();
  const size_t stem = row_key.size() - sizeof LoggedWrite::nonce;
  if (place.index == 0 || place.index == leaf.count() || shared >= stem) return false;
  const std::string_view start = row_key.substr(shared, stem - shared);
  return !tree::begins_with(leaf.entry_at(place.index - 1).suffix, start) &&
         !tree::begins_with(leaf.entry_at(place.index).suffix, start);
}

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
  table_.save(saved);
  former_owners_.export_to(*saved.mutable_former_owners(), KeyRange{});
}

void RetryRecords::restore(const pb::SavedGroup& saved) {
  sessions_.import_from(saved.sessions());
  table_.restore(saved);
  former_owners_.import_from(saved.former_owners(), /*own=*/kTopGroup);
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
  return {table_.total().pages * tree::kPageBytes, limit != 0 ? limit : kUsualRequestIdTableBytes};
}

void RetryRecords::prefetch(tree::NodeSource& nodes, const LoggedWrite& write) const {
  if (!write.has_caller_id()) return;
  std::string row_key;
  set_record_key(write, row_key);
  table_.find_first(nodes, {&row_key, 1});
}

RetryRecords::Lookup RetryRecords::find(tree::NodeSource& nodes, const LoggedWrite& write,
                                        pb::WriteResult& result) const {
  if (!write.has_caller_id()) {
    if (!sessions_.find(write, result)) return Lookup::kAbsent;
    RT_REACHED("home: the library's ID was retried");
    return Lookup::kFound;
  }

  if (table_.is_known_to_lack(nodes, write.foresight)) return Lookup::kAbsent;
  auto& keys = sought_keys_;
  set_record_key(write, keys[0]);
  keys[1] = keys[0];
  if (write.kind != pb::Write::CANCEL) make_key_of_cancellation(write, keys[1]);
  const std::optional<IdGenerations::Found> row = table_.find_first(nodes, keys, write.foresight);
  if (!row) return Lookup::kNodeMissing;
  if (row->key != 0) return row->key == keys.size() ? Lookup::kAbsent : Lookup::kCancelled;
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
    const std::optional<IdGenerations::Found> found = table_.find_first(nodes, {&key, 1});
    is_loaded &= found.has_value();
    is_whole &=
        found && found->key == 0 && request_id_table::read_result(found->value, write, piece);
    if (is_whole) result.mutable_value()->append(piece.value());
  }
  result.clear_further_rows();
  if (!is_whole) result.Clear();
  if (!is_loaded) return Lookup::kNodeMissing;
  return is_whole ? Lookup::kFound : Lookup::kPartlyDropped;
}

// The record looks like one that a purge has partly dropped.
bool RetryRecords::record_without_result(tree::Edit& edit, const LoggedWrite& write,
                                         uint64_t now_ms) {
  if (!write.has_caller_id() || write.kind == pb::Write::PREPARE) return true;
  pb::WriteResult first_of_two;
  first_of_two.set_further_rows(1);
  return record(edit, write, first_of_two, now_ms);
}

bool RetryRecords::is_acknowledged(const LoggedWrite& write) const {
  return !write.has_caller_id() && sessions_.is_acknowledged(write.session_id, write.key);
}

std::optional<bool> RetryRecords::is_cancelled(tree::NodeSource& nodes,
                                               const LoggedWrite& write) const {
  if (write.nonce == 0) return false;
  if (!write.has_caller_id()) return is_acknowledged(write);
  std::string key = request_id_table::row_key(write.key, write.caller_id);
  make_key_of_cancellation(write, key);
  const std::optional<IdGenerations::Found> row = table_.find_first(nodes, {&key, 1});
  return row ? std::optional(row->key == 0) : std::nullopt;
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

bool RetryRecords::record(tree::Edit& edit, const LoggedWrite& write, const pb::WriteResult& result,
                          uint64_t now_ms) {
  if (!write.has_caller_id()) {
    const uint64_t request = write.kind == pb::Write::CANCEL
                                 ? cancellation_fingerprint(write.key, level_)
                             : is_bounded() ? session_fingerprint(write, level_)
                                            : Sessions::kAnyRequest;
    sessions_.record(write.session_id, request, write.key, result);
    return true;
  }

  const uint64_t expiry_ms = request_date_ms(write) + config_.retention_ms();
  request_id_table::set_row_values(write, level_, result, row_values_);
  row_keys_.resize(row_values_.size());
  if (write.foresight == nullptr) set_record_key(write, row_keys_[0]);
  const std::string& first_key =
      write.foresight != nullptr ? write.foresight->record_key : row_keys_[0];
  absl::InlinedVector<tree::Row, 1> rows;
  for (size_t row = 0; row < row_values_.size(); row++) {
    if (row != 0) row_keys_[row] = request_id_table::further_row_key(first_key, row);
    rows.push_back(
        {row == 0 ? std::string_view(first_key) : row_keys_[row], row_values_[row], expiry_ms});
  }
  return table_.add(edit, rows, level_, now_ms, write.foresight);
}

uint64_t RetryRecords::pages_in_slice(uint64_t pages_of_rows) const {
  if (level_ < kIdGenerations) return pages_of_rows;
  return std::min(pages_of_rows, UINT64_MAX / kRecordPagesFactor) * kRecordPagesFactor;
}

std::optional<std::string> RetryRecords::end_of_slice(tree::NodeSource& nodes,
                                                      const std::string& low,
                                                      uint64_t pages) const {
  return table_.end_of_slice(nodes, low, pages_in_slice(pages));
}

std::optional<bool> RetryRecords::fit_in_slice(tree::NodeSource& nodes, const KeyRange& keys,
                                               uint64_t max_pages) const {
  if (sessions_.export_bytes(keys) > session_usage().limit / kSlicesPerSessionBound) return false;
  return table_.fits(nodes, keys, pages_in_slice(max_pages));
}

bool RetryRecords::may_stay_behind(const KeyRange& keys, uint64_t now_ms) const {
  return level_ >= kFormerOwners && table_.newest_ms(now_ms) && former_owners_.has_room_at(keys) &&
         sessions_.export_bytes(keys) <= session_usage().limit / kSlicesPerSessionBound;
}

bool RetryRecords::has_room_for(const pb::Slice& slice) const {
  if (!is_bounded()) return true;
  return former_owners_.has_room_for(slice.former_owners()) &&
         (slice.sessions().empty() || new_session_usage().free() > 0) &&
         (slice.request_id_table_rows().empty() || request_id_table_usage().free() > 0);
}

std::optional<IdGenerations> RetryRecords::prepare_import(tree::Edit& edit,
                                                          const pb::Slice& slice) const {
  IdGenerations table = table_;
  if (planted(Bug::kDropRetryRecordsInMove)) return table;
  if (!table.add_packed(edit, slice.request_id_table_rows())) return std::nullopt;
  return table;
}

void RetryRecords::commit_import(const pb::Slice& slice, IdGenerations table) {
  table_ = std::move(table);
  if (!planted(Bug::kDropRetryRecordsInMove)) sessions_.import_from(slice.sessions());
}

bool RetryRecords::forget(tree::Edit& edit, std::span<const KeyRange> ranges) {
  IdGenerations table = table_;
  for (const KeyRange& range : ranges) {
    if (is_movable(range) && !table.erase(edit, range)) return false;
  }
  table_ = std::move(table);
  for (const KeyRange& range : ranges) sessions_.forget_records(range);
  return true;
}

bool RetryRecords::has_old(uint64_t now_ms, uint64_t horizon_ms) const {
  return table_.has_old(now_ms, horizon_ms) || sessions_.any_idle_since(horizon_ms);
}

bool RetryRecords::purge(tree::Edit& edit, uint64_t now_ms, uint64_t horizon_ms,
                         std::vector<uint64_t>& dropped_ahead) {
  IdGenerations table = table_;
  if (!table.purge(edit, now_ms, horizon_ms, dropped_ahead)) return false;
  RT_REACHED("home: old retry records were purged");
  table_ = std::move(table);
  sessions_.forget_idle_since(horizon_ms);
  return true;
}

bool RetryRecords::clear(tree::Edit& edit) {
  IdGenerations table = table_;
  if (!table.clear(edit, level_)) return false;
  table_ = std::move(table);
  sessions_ = {};
  return true;
}

}  // namespace roamtree::group
