#include "group/sessions.h"

#include <algorithm>

#include "base/check.h"
#include "group/fingerprint.h"

namespace roamtree::group {
namespace {

// The memory that a session and a record are counted as taking, besides their keys and values.
// Replicas must agree on these, so they are constants rather than sizeof.
constexpr uint64_t kBytesPerSession = 160;
constexpr uint64_t kBytesPerRecord = 80;

}  // namespace

Sessions::Record::Record(std::string_view key, const pb::WriteResult& result)
    : bytes_(key.size() + result.ByteSizeLong()), key_size_(key.size()) {
  char* encoding = std::ranges::copy(key, bytes_.data()).out;
  result.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(encoding));
}

pb::WriteResult Sessions::Record::result() const {
  pb::WriteResult result;
  RT_CHECK(result.ParseFromArray(bytes_.data() + key_size_, static_cast<int>(size() - key_size_)));
  return result;
}

uint64_t Sessions::Session::bytes() const {
  return kBytesPerSession + written.low.size() + written.high.size() + record_bytes;
}

bool Sessions::Session::finds_record_under(uint64_t sequence) const {
  const Request* first = records.lower_bound({sequence, 0}).first;
  return first != nullptr && first->first == sequence;
}

void Sessions::Session::widen(const KeyRange& keys) {
  if (keys.low < written.low) written.low = keys.low;
  if (lower_high(written.high, keys.high) == written.high) written.high = keys.high;
}

void Sessions::Session::widen(std::string_view key) {
  if (key < written.low) written.low = key;
  if (!is_below(key, written.high)) written.high.assign(key).push_back('\0');
}

void Sessions::Session::add(Request request, std::string_view key, const pb::WriteResult& result) {
  highest_sequence = std::max(highest_sequence, request.first);
  const Record* record = records.add(request, key, result);
  if (record != nullptr) record_bytes += kBytesPerRecord + record->size();
}

void Sessions::Session::advance(uint64_t mark) {
  acknowledged = std::max(acknowledged, mark);
  records.erase_below({acknowledged, 0}, [this](const Record& record) {
    record_bytes -= kBytesPerRecord + record.size();
  });
}

void Sessions::Session::forget(const KeyRange& keys) {
  records.erase_if([&](const Record& record) {
    if (!keys.contains(record.key())) return false;
    record_bytes -= kBytesPerRecord + record.size();
    return true;
  });
}

template <typename Change>
void Sessions::change(Session& session, Change how) {
  bytes_ -= session.bytes();
  how();
  bytes_ += session.bytes();
}

Sessions::Session* Sessions::search(const SessionId& id) const {
  const auto found = sessions_.find(id.session);
  last_.id = id.session;
  return last_.session = found == sessions_.end() ? nullptr : const_cast<Session*>(&found->second);
}

void Sessions::prefetch(const SessionId& id) const {
  const Session* found = look_up(id);
  if (found == nullptr) return;
  found->records.prefetch();
  __builtin_prefetch(found->written.low.data());
  __builtin_prefetch(found->written.high.data());
}

bool Sessions::find(const LoggedWrite& write, pb::WriteResult& result) const {
  const SessionId& id = write.session_id;
  const Session* found = look_up(id);
  if (found == nullptr) return false;
  const auto& records = found->records;
  // A new write needs no fingerprints.
  if (!found->has_record_under(id.sequence)) return false;
  const Record* record = nullptr;
  for (const FeatureLevel level : kFingerprintLevels) {
    record = records.find({id.sequence, session_fingerprint(write, level)});
    if (record != nullptr) break;
  }
  if (record == nullptr) record = records.find({id.sequence, kAnyRequest});
  if (record != nullptr) result = record->result();
  return record != nullptr;
}

bool Sessions::is_acknowledged(const SessionId& id, std::string_view key) const {
  const Session* session = look_up(id);
  if (session == nullptr) return false;
  if (id.sequence < session->acknowledged) return true;
  if (!session->has_record_under(id.sequence)) return false;
  return std::ranges::any_of(std::array{kCancellationsByKey, kNonces}, [&](FeatureLevel level) {
    return session->records.find({id.sequence, cancellation_fingerprint(key, level)}) != nullptr;
  });
}

void Sessions::acknowledge(const SessionId& id) {
  Session* found = look_up(id);
  if (found == nullptr) return;
  change(*found, [&] { found->advance(id.acknowledged); });
}

void Sessions::record(const SessionId& id, uint64_t fingerprint, std::string_view key,
                      const pb::WriteResult& result) {
  Session* known = look_up(id);
  Session& session =
      known != nullptr ? *known : find_or_add(id.session, {std::string(key), successor_of(key)});
  change(session, [&] {
    session.widen(key);
    // The queue is then often empty, and its front is used again.
    if (id.acknowledged > session.acknowledged) session.advance(id.acknowledged);
    if (id.sequence >= session.acknowledged) session.add({id.sequence, fingerprint}, key, result);
    session.newest_ms = std::max(session.newest_ms, id.created_ms);
  });
}

uint64_t Sessions::bytes_needed(const SessionId& id, std::string_view key) const {
  // The key may become both ends of what the session has written.
  const uint64_t alone = kBytesPerSession + kBytesPerRecord + 3 * key.size();
  const Session* found = look_up(id);
  if (found == nullptr || id.sequence <= id.acknowledged) return alone;
  return alone + found->record_bytes;
}

bool Sessions::is_first_of_oldest(const SessionId& id) const {
  if (id.sequence > id.acknowledged) return false;
  const Session* found = look_up(id);
  return found == nullptr || !found->has_record_under(id.sequence);
}

uint64_t Sessions::record_bytes(const SessionId& id) const {
  const Session* found = look_up(id);
  return found == nullptr ? 0 : found->record_bytes;
}

Sessions::Session& Sessions::find_or_add(uint64_t id, const KeyRange& keys) {
  last_ = {};
  const auto [place, is_new] = sessions_.try_emplace(id, Session{.written = keys});
  Session& session = place->second;
  if (is_new) bytes_ += session.bytes();
  change(session, [&] { session.widen(keys); });
  return session;
}

void Sessions::export_to(List& list, const KeyRange& range) const {
  for (const auto& [id, session] : sessions_) {
    if (!session.written.overlaps(range)) continue;
    pb::Session& exported = *list.Add();
    exported.set_low(session.written.low);
    exported.set_high(session.written.high);
    exported.set_id(id);
    exported.set_acknowledged(session.acknowledged);
    exported.set_newest_ms(session.newest_ms);
    session.records.for_each([&](const Request& request, const Record& record) {
      if (!range.contains(record.key())) return;
      pb::Session::Record& copy = *exported.add_records();
      copy.set_sequence(request.first);
      copy.set_fingerprint(request.second);
      copy.mutable_key()->assign(record.key());
      *copy.mutable_result() = record.result();
    });
  }
  // Every replica must save the same bytes.
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const pb::Session* a, const pb::Session* b) { return a->id() < b->id(); });
}

size_t Sessions::export_bytes(const KeyRange& range) const {
  // A session's or a record's numbers, tags and lengths.
  constexpr size_t kOverheadBytes = 48;
  size_t bytes = 0;
  for (const auto& [id, session] : sessions_) {
    if (!session.written.overlaps(range)) continue;
    bytes += kOverheadBytes + session.written.low.size() + session.written.high.size();
    session.records.for_each([&](const Request& /*request*/, const Record& record) {
      if (range.contains(record.key())) bytes += kOverheadBytes + record.size();
    });
  }
  return bytes;
}

void Sessions::import_from(const List& list) {
  for (const pb::Session& imported : list) {
    Session& session = find_or_add(imported.id(), {imported.low(), imported.high()});
    change(session, [&] {
      for (const pb::Session::Record& record : imported.records()) {
        session.add({record.sequence(), record.fingerprint()}, record.key(), record.result());
      }
      session.advance(imported.acknowledged());
      session.newest_ms = std::max(session.newest_ms, imported.newest_ms());
    });
  }
}

void Sessions::forget_records(const KeyRange& range) {
  for (auto& entry : sessions_) change(entry.second, [&] { entry.second.forget(range); });
}

bool Sessions::any_idle_since(uint64_t time_ms) const {
  return std::ranges::any_of(sessions_,
                             [&](const auto& entry) { return entry.second.newest_ms <= time_ms; });
}

void Sessions::forget_idle_since(uint64_t time_ms) {
  last_ = {};
  absl::erase_if(sessions_, [&](const auto& entry) {
    if (entry.second.newest_ms > time_ms) return false;
    bytes_ -= entry.second.bytes();
    return true;
  });
}

}  // namespace roamtree::group
