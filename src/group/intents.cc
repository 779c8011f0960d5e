#include "group/intents.h"

#include <algorithm>

#include "base/bound.h"
#include "base/check.h"
#include "group/fingerprint.h"
#include "tree/rows.h"
#include "walk/continuation.h"
#include "walk/steps.h"

namespace roamtree::group {
namespace {

// Some 50,000 pins, which is a tenth of a second's worth for a group that does nothing else.
const Bound kMostBytes{"bytes in a group's intents", 16 << 20, /*least=*/2000};
// With the rows and the retry records, a slice must fit in a packet.
constexpr size_t kMostBytesInSlice = 1 << 20;
// What an entry takes besides its keys and value. Replicas must agree on it, so it is no sizeof.
constexpr size_t kBytesPerEntry = 256;
// A pin is a dozen allocations, so some small ones are kept for reuse.
constexpr size_t kMostSparePins = 256;
constexpr size_t kMostBytesOfASparePin = 2 * kBytesPerEntry;

size_t bytes_of(const pb::Pin& pin) {
  return kBytesPerEntry + pin.key().size() + pin.value().size() +
         pin.attempt().deciding_key().size();
}

// The same for a fetched row, for a change of one, and for a date.
constexpr size_t kBytesPerDetail = 16;

bool is_joint(const pb::CommitRecord& commit) {
  return !commit.intents().empty() && !commit.intents(0).rows().empty();
}

// This is a sum, so that it can be kept up as the record grows.
size_t bytes_of_joint(const pb::CommitRecord& commit) {
  size_t bytes =
      kBytesPerEntry + commit.deciding_key().size() + kBytesPerDetail * commit.dates_ms_size();
  for (const pb::CommitRecord::Intent& intent : commit.intents()) {
    for (const pb::FetchedRow& row : intent.rows()) {
      bytes += kBytesPerEntry + 2 * row.key().size() + row.value().size();
      for (const auto& change : row.changes()) bytes += kBytesPerDetail + change.value().size();
    }
  }
  return bytes;
}

// Returns how many bytes that adds, which may wrap round.
size_t make_change(pb::FetchedRow::Change change, pb::FetchedRow& row) {
  const size_t bytes = kBytesPerDetail + change.value().size() - row.value().size();
  if (change.kind() == pb::Pin::PUT) row.set_value(change.value());
  if (change.kind() == pb::Pin::ERASE) row.clear_value();
  if (!change.keeps_expiry()) row.clear_expiry_ms();
  *row.add_changes() = std::move(change);
  return bytes + row.value().size();
}

// Clang 16 cannot compile std::ranges::subrange over these iterators.
template <typename Iterator>
struct Entries {
  Iterator first;
  Iterator last;

  Iterator begin() const { return first; }
  Iterator end() const { return last; }
};

// The entries of a map for the keys in [low, high), which must not be reversed.
auto entries_in(auto& map, std::string_view low, std::string_view high) {
  using Name = std::pair<std::string_view, uint64_t>;
  return Entries<decltype(map.end())>{map.lower_bound(Name{low, 0}),
                                      high.empty() ? map.end() : map.lower_bound(Name{high, 0})};
}

bool has_key(const auto& map, std::string_view key) {
  const auto first = map.lower_bound(std::pair<std::string_view, uint64_t>{key, 0});
  return first != map.end() && first->first.first == key;
}

size_t bytes_in(const auto& map, const KeyRange& keys) {
  size_t bytes = 0;
  for (const auto& [name, entry] : entries_in(map, keys.low, keys.high)) bytes += entry.bytes;
  return bytes;
}

}  // namespace

const pb::FetchedRow* find_fetched(const pb::CommitRecord& commit, std::string_view key) {
  for (const pb::CommitRecord::Intent& intent : commit.intents()) {
    const auto found = std::ranges::find(intent.rows(), key, &pb::FetchedRow::key);
    if (found != intent.rows().end()) return &*found;
  }
  return nullptr;
}

bool Intents::has_room() const { return !kMostBytes.is_reached_by(bytes_); }

size_t Intents::bucket_of(std::string_view key) const { return hash_of(key) % pin_counts_.size(); }

bool Intents::blocks(std::string_view key, Access access) const {
  if (!has_pins() || pin_counts_[bucket_of(key)] == 0) return false;
  return has_key(exclusive_, key) || (access == Access::kWrite && has_key(shared_, key));
}

bool Intents::blocks_despite(uint64_t intent, std::string_view key, Access access) const {
  if (!blocks(key, access)) return false;
  bool has_other = intent == 0;
  visit_pins(key, successor_of(key), access, [&](const pb::Pin& pin, uint64_t /*arrival*/) {
    has_other |= pin.intent() != intent;
  });
  return has_other;
}

bool Intents::blocks(std::string_view low, std::string_view high, Access access,
                     uint64_t last_arrival) const {
  const auto has_any = [&](const Pins& pins) {
    const auto entries = entries_in(pins, low, high);
    return std::any_of(entries.begin(), entries.end(),
                       [&](const auto& entry) { return entry.second.arrival <= last_arrival; });
  };
  return has_pins() && is_below(low, high) &&
         (has_any(exclusive_) || (access == Access::kWrite && has_any(shared_)));
}

std::optional<std::string_view> Intents::first_pinned(const KeyRange& range) const {
  std::optional<std::string_view> first;
  for (const Pins* pins : {&exclusive_, &shared_}) {
    const auto inside = entries_in(*pins, range.low, first.value_or(range.high));
    if (inside.begin() != inside.end()) first = inside.begin()->first.first;
  }
  return first;
}

bool Intents::blocks(const LoggedWrite& write) const {
  if (!has_pins()) return false;
  if (write.kind == pb::Write::LOAD) {
    for (tree::RowReader rows(write.value); const std::optional<tree::Row> row = rows.next();) {
      if (blocks(row->key, Access::kWrite)) return true;
    }
  }
  return write.kind <= pb::Write::DELETE && blocks(write.key, Access::kWrite);
}

void Intents::visit_pins(std::string_view low, std::string_view high, Access access,
                         PinVisitor visit) const {
  if (!is_below(low, high)) return;
  for (const Pins* pins : {&exclusive_, &shared_}) {
    for (const auto& [name, entry] : entries_in(*pins, low, high)) visit(*entry.pin, entry.arrival);
    if (access == Access::kRead) return;
  }
}

const pb::Pin* Intents::find_pin(std::string_view key, uint64_t intent) const {
  for (const Pins* pins : {&exclusive_, &shared_}) {
    const auto found = pins->find(Name{key, intent});
    if (found != pins->end()) return found->second.pin.get();
  }
  return nullptr;
}

std::unique_ptr<pb::Pin> Intents::make_pin() {
  if (spare_pins_.empty()) return std::make_unique<pb::Pin>();
  std::unique_ptr<pb::Pin> pin = std::move(spare_pins_.back());
  spare_pins_.pop_back();
  // Clearing a message frees those within it.
  pb::Attempt* attempt = pin->release_attempt();
  pin->Clear();
  if (attempt != nullptr) attempt->Clear();
  pin->set_allocated_attempt(attempt);
  return pin;
}

void Intents::insert(std::unique_ptr<pb::Pin> pin, uint64_t arrival) {
  const size_t bytes = bytes_of(*pin);
  const Name name{pin->key(), pin->intent()};
  Pins& pins = pin->is_exclusive() ? exclusive_ : shared_;
  if (pins.try_emplace(name, Pinned{std::move(pin), arrival, bytes}).second) {
    bytes_ += bytes;
    pin_counts_[bucket_of(name.first)]++;
  }
}

bool Intents::remove(Pins& pins, Name name) {
  const auto found = pins.find(name);
  if (found == pins.end()) return false;
  bytes_ -= found->second.bytes;
  if (found->second.bytes <= kMostBytesOfASparePin && spare_pins_.size() < kMostSparePins) {
    spare_pins_.push_back(std::move(found->second.pin));
  }
  pins.erase(found);
  return true;
}

void Intents::replace_pin(uint64_t intent, std::unique_ptr<pb::Pin> pin) {
  uint64_t arrival = 0;
  visit_pins(pin->key(), successor_of(pin->key()), Access::kWrite,
             [&](const pb::Pin& old, uint64_t its_arrival) {
               if (old.intent() == intent) arrival = its_arrival;
             });
  remove_pin(pin->key(), intent);
  insert(std::move(pin), arrival);
}

void Intents::remove_pin(std::string_view key, uint64_t intent) {
  unpinnings_++;
  // The key's bytes may be the pin's own.
  uint32_t& count = pin_counts_[bucket_of(key)];
  if (remove(exclusive_, {key, intent}) || remove(shared_, {key, intent})) count--;
}

void Intents::shift_holds(absl::FunctionRef<void(pb::Pin&)> shift) {
  for (auto& [name, entry] : exclusive_) shift(*entry.pin);
}

const pb::CommitRecord* Intents::find_commit(std::string_view deciding_key,
                                             uint64_t attempt) const {
  const auto found = commits_.find(Name{deciding_key, attempt});
  if (found == commits_.end()) return nullptr;
  if (found->second.joint) return found->second.joint.get();
  const auto record = std::span(found->second.packed).subspan(deciding_key.size());
  RT_CHECK(found_commit_.ParseFromArray(record.data(), static_cast<int>(record.size())));
  return &found_commit_;
}

const pb::CommitRecord* Intents::find_joint_commit(std::string_view deciding_key,
                                                   uint64_t attempt) const {
  const auto found = commits_.find(Name{deciding_key, attempt});
  return found == commits_.end() ? nullptr : found->second.joint.get();
}

std::vector<Intents::Name> Intents::commits_where(
    absl::FunctionRef<bool(const Name&)> is_wanted) const {
  std::vector<Name> names;
  for (const auto& [name, commit] : commits_) {
    if (is_wanted(name)) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::vector<Intents::Name> Intents::commits_in(const KeyRange& keys) const {
  return commits_where([&](const Name& name) { return keys.contains(name.first); });
}

void Intents::add(const pb::CommitRecord& commit) {
  const std::string& key = commit.deciding_key();
  const size_t record_bytes = is_joint(commit) ? 0 : commit.ByteSizeLong();
  Commit entry{std::vector<char>(key.size() + record_bytes), {}, kBytesPerEntry + record_bytes};
  char* const record = std::ranges::copy(key, entry.packed.data()).out;
  if (is_joint(commit)) {
    entry.joint = std::make_unique<pb::CommitRecord>(commit);
    entry.bytes = bytes_of_joint(commit);
  } else {
    commit.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(record));
  }
  const Name name{{entry.packed.data(), key.size()}, commit.attempt()};
  const auto [added, is_new] = commits_.try_emplace(name, std::move(entry));
  if (is_new) bytes_ += added->second.bytes;
}

void Intents::add_to_commit(const pb::CommitRecord& commit, std::span<FetchedChange> changes,
                            uint64_t date_ms) {
  auto& entry = commits_.at(Name{commit.deciding_key(), commit.attempt()});
  size_t added = 0;
  for (pb::CommitRecord::Intent& intent : *entry.joint->mutable_intents()) {
    for (pb::FetchedRow& row : *intent.mutable_rows()) {
      const auto found = std::ranges::find(changes, &row, &FetchedChange::row);
      if (found != changes.end()) added += make_change(std::move(found->change), row);
    }
  }
  if (date_ms != 0 && (commit.dates_ms().empty() || *commit.dates_ms().rbegin() != date_ms)) {
    entry.joint->add_dates_ms(date_ms);
    added += kBytesPerDetail;
  }
  entry.bytes += added;
  bytes_ += added;
}

void Intents::remove_commit(std::string_view deciding_key, uint64_t attempt) {
  const auto found = commits_.find(Name{deciding_key, attempt});
  if (found == commits_.end()) return;
  bytes_ -= found->second.bytes;
  commits_.erase(found);
}

void Intents::export_to(pb::IntentTable& table, const KeyRange& keys) const {
  visit_pins(keys.low, keys.high, Access::kWrite,
             [&](const pb::Pin& pin, uint64_t /*arrival*/) { *table.add_pins() = pin; });
  for (const auto& [key, attempt] : commits_in(keys)) {
    *table.add_commits() = *find_commit(key, attempt);
  }
}

bool Intents::fit_in_slice(const KeyRange& keys) const {
  if (bytes_ <= kMostBytesInSlice) return true;
  size_t bytes = bytes_in(exclusive_, keys) + bytes_in(shared_, keys);
  for (const auto& [name, commit] : commits_) bytes += keys.contains(name.first) ? commit.bytes : 0;
  return bytes <= kMostBytesInSlice;
}

void Intents::import_from(const pb::IntentTable& table) {
  for (const pb::Pin& pin : table.pins()) insert(std::make_unique<pb::Pin>(pin), /*arrival=*/0);
  for (const pb::CommitRecord& commit : table.commits()) add(commit);
}

void Intents::forget(const KeyRange& keys) {
  if (!is_below(keys.low, keys.high)) return;
  const auto forget_in = [&](auto& map) {
    bytes_ -= bytes_in(map, keys);
    const auto entries = entries_in(map, keys.low, keys.high);
    map.erase(entries.begin(), entries.end());
  };
  unpinnings_++;
  visit_pins(keys.low, keys.high, Access::kWrite, [&](const pb::Pin& pin, uint64_t /*arrival*/) {
    pin_counts_[bucket_of(pin.key())]--;
  });
  forget_in(exclusive_);
  forget_in(shared_);
  for (const auto& [key, attempt] : commits_in(keys)) remove_commit(key, attempt);
}

bool is_well_formed(const pb::IntentTable& table, const KeyRange& keys) {
  const auto is_among_keys = [&](std::string_view key) {
    return is_key(key) && keys.contains(key);
  };
  const auto is_sound_pin = [&](const pb::Pin& pin) {
    return is_among_keys(pin.key()) && is_key(pin.attempt().deciding_key()) &&
           pin.value().size() <= kMaxValueBytes && pin.expiry_ms() <= kLatestExpiryMs;
  };
  const auto is_sound_intent = [](const pb::CommitRecord::Intent& intent) {
    return !intent.keys().empty() && walk::are_well_formed_steps(intent.keys()) &&
           std::ranges::all_of(intent.rows(), walk::is_well_formed_row);
  };
  const auto is_sound_commit = [&](const pb::CommitRecord& commit) {
    return is_among_keys(commit.deciding_key()) &&
           std::ranges::all_of(commit.intents(), is_sound_intent);
  };
  return std::ranges::all_of(table.pins(), is_sound_pin) &&
         std::ranges::all_of(table.commits(), is_sound_commit);
}

}  // namespace roamtree::group
