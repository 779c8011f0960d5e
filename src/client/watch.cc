#include "client/watch.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/probes.h"

namespace roamtree::client {
namespace {

// A watch whose first rows take longer gives changes among them, so as not to fall behind.
constexpr Duration kLongestWaitForRows = 10s;
// Beyond this a token takes long to make, so a call waits a little for all the groups' answers.
constexpr size_t kFewGroups = 16;
// A watch that is behind reads on until it holds this much, so that it does not go at the pace of
// its caller's calls (journal/bugs/watchers-catch-up.md).
constexpr size_t kBytesReadAhead = 1 << 20;
// The most that is held back for an instant.
constexpr size_t kMostHeldBytes = 256 << 20;

KeyChange::Kind kind_of(const walk::Change& change) {
  using enum walk::Change::Kind;
  if (change.kind == kEraseRange) return KeyChange::Kind::kEraseRange;
  if (change.kind == kExpire) return KeyChange::Kind::kExpire;
  return change.kind == kDelete ? KeyChange::Kind::kErase : KeyChange::Kind::kPut;
}

size_t bytes_of(const KeyChange& change) {
  return sizeof change + change.key.size() + change.value.size() +
         (change.previous ? change.previous->size() : 0);
}

// The sum over some changes is the same in any order, and however legs divide an erased range.
uint64_t checksum_of(const walk::Change& change) {
  const auto hash = [](std::string_view bytes, uint64_t seed) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  };
  if (change.is_of_range()) {
    const uint64_t high = change.high.empty() ? 0 : hash(change.high, change.label);
    return hash(change.row.key, change.label) - high;
  }
  std::string packed;
  walk::append_change(packed, change);
  return hash(packed, 0);
}

}  // namespace

Watch::Watch(Engine& engine, ParsedToken from, bool whole_instants, std::function<void()> wake)
    : engine_(engine),
      notes_(from.notes),
      whole_instants_(whole_instants),
      wake_(std::move(wake)),
      rows_come_first_until_(notes_.with_rows ? engine.timers().now() + kLongestWaitForRows
                                              : kNever),
      begins_at_instant_(whole_instants && !notes_.with_rows && from.place.legs().empty()),
      is_new_(from.place.legs().empty()),
      reader_(engine, std::move(from.place),
              {.with_rows = notes_.with_rows,
               .with_previous = true,
               .interval = engine.settings().watch_interval},
              *this) {
  reader_.hold_changes(true);
}

std::optional<Watched> Watch::answer(bool has_waited_enough) {
  const uint64_t cluster = engine_.directory().get().cluster();
  if (notes_.cluster == 0) notes_.cluster = cluster;
  if (cluster != 0 && notes_.cluster != cluster) {
    failure_ = {.outcome = Outcome::kBadInput,
                .message = "The token is from another cluster; begin a new watch."};
  }
  if (std::optional<Result> failure = std::exchange(failure_, std::nullopt)) {
    return Watched{.result = std::move(*failure)};
  }
  if (!reader_.is_in_force()) {
    if (changes_.empty()) return std::nullopt;
    return give_all({.in_force = false});
  }
  if (is_new_ && !(label_at_call_ && check_beginning())) return std::nullopt;
  // Rows that an earlier call read need a later mark. With a token, that may take several calls.
  if (is_new_ && notes_.with_rows && called_after_ != 0) {
    next_mark_.reset();
    return give_all({.in_force = false});
  }
  // If each call resumed afresh and ended with the first changes to come, one busy group could keep
  // another's from ever being shown.
  if (!has_been_in_force_ && held_bytes_ < kBytesReadAhead && !reader_.has_read_to_end_since(0)) {
    return std::nullopt;
  }

  const bool is_instant = reader_.is_at_one_instant() || (notes_.is_instant && changes_.empty());
  // A deposed home may lack changes that were given, so only a mark can show that they are lost.
  const bool misses_given = notes_.given_mark != 0 && reader_.has_read_to_end_since(0);
  if ((whole_instants_ && !is_instant) || misses_given) return answer_at_mark();
  next_mark_.reset();
  if (!is_due(has_waited_enough)) return std::nullopt;
  return give_all({.in_force = true, .is_instant = is_instant});
}

bool Watch::check_beginning() {
  if (notes_.with_rows || whole_instants_) return true;
  std::optional<bool> is_even = changes_.empty();
  if (changes_.empty() && (beginning_check_ != nullptr || !reader_.is_at_one_instant())) {
    if (beginning_check_ == nullptr) {
      beginning_check_ = std::make_unique<BeginningCheck>(engine_, reader_, wake_);
    }
    is_even = beginning_check_->is_even();
  }
  if (!is_even.has_value()) return false;
  notes_.began_unevenly = !*is_even;
  beginning_check_.reset();
  is_new_ = false;
  return true;
}

bool Watch::is_due(bool has_waited_enough) const {
  if (changes_.empty()) {
    return (has_waited_enough || !has_been_in_force_) &&
           reader_.has_read_to_end_since(called_after_);
  }
  const bool awaits_more =
      reads_ahead() || (reader_.place().legs().size() > kFewGroups && reader_.awaits_changes());
  return !awaits_more || has_waited_enough ||
         engine_.timers().now() >= given_at_ + 2 * engine_.settings().watch_interval;
}

std::optional<Watched> Watch::answer_at_mark() {
  if (next_mark_ == nullptr) next_mark_ = std::make_unique<NextMark>(engine_, reader_, wake_);
  std::optional<Result> result = next_mark_->attempt.advance();
  if (!result) {
    if (!holds_too_much()) return std::nullopt;
    return Watched{{.outcome = Outcome::kRefused,
                    .message = "No instant was reached; see `roamtree status`, and try again."}};
  }
  const uint64_t mark = next_mark_->attempt.mark().number;
  if (result->ok() && next_mark_->is_of_earlier_call && is_empty_up_to(mark)) {
    if (!label_at_call_) return std::nullopt;
    if (*label_at_call_ > mark) {
      next_mark_.reset();
      return answer_at_mark();
    }
  }
  const std::unique_ptr<NextMark> ended = std::move(next_mark_);
  if (!result->ok()) return Watched{.result = std::move(*result)};
  if (notes_.given_sum != 0 || mark <= notes_.given_mark) return Watched{{.outcome = Outcome::kNo}};

  RT_REACHED("stream: a watcher was given the changes up to a mark");
  notes_.given_mark = 0;
  Watched watched = give(mark, {.in_force = true, .is_instant = true});
  TokenNotes notes = notes_;
  for (const auto& [label, sum] : ended->sums) {
    if (label <= mark) notes.given_sum += sum;
  }
  if (notes.given_sum != 0) notes.given_mark = mark;
  watched.token = ended->asked_at.token(notes);
  return watched;
}

bool Watch::is_empty_up_to(uint64_t mark) const {
  return begins_at_instant_ ||
         std::ranges::all_of(labels_, [mark](uint64_t label) { return label > mark; });
}

void Watch::pause(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) && !is_paused) {
    called_after_ = reader_.requests();
    label_at_call_.reset();
    // The cluster may have recovered since.
    if (failure_ && failure_->outcome == Outcome::kRefused) failure_.reset();
    if (next_mark_ != nullptr) {
      next_mark_->is_of_earlier_call = true;
      const std::optional<Result> result = next_mark_->attempt.advance();
      if (result && !result->ok()) next_mark_.reset();
    }
  }
  reader_.pause(is_paused && !reads_ahead());
}

bool Watch::reads_ahead() const {
  return reader_.is_catching_up() && held_bytes_ < kBytesReadAhead && !failure_;
}

bool Watch::holds_too_much() const { return held_bytes_ > kMostHeldBytes; }

Watched Watch::give_all(Watched claims) {
  Watched watched = give(UINT64_MAX, std::move(claims));
  watched.token = reader_.place().token(notes_);
  return watched;
}

Watched Watch::give(uint64_t last_label, Watched watched) {
  is_new_ = false;
  notes_.with_rows &= !watched.in_force;
  notes_.is_instant = watched.is_instant;
  watched.is_instant &= !notes_.began_unevenly;
  has_been_in_force_ = watched.in_force;
  given_at_ = engine_.timers().now();

  std::vector<KeyChange> changes = std::exchange(changes_, {});
  const std::vector<uint64_t> labels = std::exchange(labels_, {});
  held_bytes_ = 0;
  watched.changes.reserve(changes.size());
  for (size_t index = 0; index < changes.size(); index++) {
    const bool is_held = labels[index] > last_label;
    (is_held ? changes_ : watched.changes).push_back(std::move(changes[index]));
    if (!is_held) continue;
    labels_.push_back(labels[index]);
    held_bytes_ += bytes_of(changes_.back());
  }
  if (std::exchange(begins_at_instant_, false)) watched.changes.clear();
  return watched;
}

void Watch::began(const KeyRanges& /*keys*/, uint64_t /*last_mark*/, std::string_view packed_rows) {
  for (tree::RowReader rows(packed_rows); const std::optional<tree::Row> row = rows.next();) {
    gather({.row = *row});
  }
}

void Watch::changed(std::span<const walk::Change> changes) {
  for (const walk::Change& change : changes) {
    if (next_mark_ != nullptr) next_mark_->sums[change.label] += checksum_of(change);
    if (change.label > notes_.given_mark) {
      gather(change);
    } else if (notes_.given_sum != 0) {
      notes_.given_sum -= checksum_of(change);
      if (notes_.given_sum == 0) notes_.given_mark = 0;
    }
  }
}

void Watch::gather(const walk::Change& change) {
  KeyChange& added = changes_.emplace_back(KeyChange{.kind = kind_of(change),
                                                     .key = std::string(change.row.key),
                                                     .to = std::string(change.high),
                                                     .value = std::string(change.row.value),
                                                     .expires_at = expires_at(change.row.expiry)});
  if (change.previous) added.previous = change.previous->value;
  labels_.push_back(change.label);
  held_bytes_ += bytes_of(added);
}

void Watch::fell_behind(const KeyRanges& /*keys*/) { failure_ = {.outcome = Outcome::kNo}; }

void Watch::progressed() {
  if (!label_at_call_ && reader_.has_read_to_end_since(called_after_)) {
    label_at_call_ = labels_.empty() ? 0 : std::ranges::max(labels_);
  }
  reader_.hold_changes(!reader_.is_in_force() && engine_.timers().now() < rows_come_first_until_);
  if (is_paused_) pause(true);
  wake_();
}

void Watch::failed(const Result& result) {
  if (!failure_) failure_ = result;
  wake_();
}

}  // namespace roamtree::client
