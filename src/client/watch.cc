#include "client/watch.h"

#include <utility>

#include "base/probes.h"

namespace roamtree::client {
namespace {

// A watch whose first rows take longer gives changes among them, so as not to fall behind.
constexpr Duration kLongestWaitForRows = 10s;
// A mark may have to wait this long for its turn (home/marks/mark_coordinator.h).
constexpr Duration kLongestRestBetweenMarks = 3s;
// Beyond this a token takes long to make, so a call waits a little for all the groups' answers.
constexpr size_t kFewGroups = 16;
// A watch that is behind reads on until it holds this much, so that it does not go at the pace of
// its caller's calls (journal/watchers-catch-up.md).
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

}  // namespace

Watch::Watch(Engine& engine, ParsedToken from, bool whole_instants, std::function<void()> wake)
    : engine_(engine),
      notes_(from.notes),
      whole_instants_(whole_instants),
      wake_(std::move(wake)),
      rows_come_first_until_(notes_.with_rows ? engine.timers().now() + kLongestWaitForRows
                                              : kNever),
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
    return give(UINT64_MAX, reader_.place(), /*is_instant=*/false);
  }

  const bool is_instant = reader_.is_at_one_instant();
  if (!whole_instants_ || is_instant || (changes_.empty() && !notes_.with_rows)) {
    if (changes_.empty() && has_been_in_force_ && !has_waited_enough) return std::nullopt;
    const bool awaits_more =
        (has_been_in_force_ && reads_ahead()) ||
        (reader_.place().legs().size() > kFewGroups && reader_.awaits_changes());
    if (awaits_more && !has_waited_enough &&
        engine_.timers().now() < given_at_ + 2 * engine_.settings().watch_interval) {
      return std::nullopt;
    }
    return give(UINT64_MAX, reader_.place(), is_instant || whole_instants_);
  }
  if (next_mark_ == nullptr) take_mark();
  if (next_mark_->number != 0 && reader_.complete_mark() >= next_mark_->number) {
    RT_REACHED("stream: a watcher was given the changes up to a mark");
    notes_.given_mark = next_mark_->number;
    return give(notes_.given_mark, next_mark_->asked_at, /*is_instant=*/true);
  }
  if (!holds_too_much()) return std::nullopt;
  return Watched{{.outcome = Outcome::kRefused,
                  .message = "No instant was reached; see `roamtree status`, and try again."}};
}

void Watch::pause(bool is_paused) {
  is_paused_ = is_paused;
  reader_.pause(is_paused && !reads_ahead());
}

bool Watch::reads_ahead() const {
  return reader_.is_catching_up() && held_bytes_ < kBytesReadAhead && !failure_;
}

bool Watch::holds_too_much() const { return held_bytes_ > kMostHeldBytes; }

void Watch::take_mark() {
  next_mark_ = std::make_shared<NextMark>(NextMark{reader_.place()});
  engine_.take_mark(engine_.settings().options.timeout + kLongestRestBetweenMarks,
                    [this, wanted = std::weak_ptr(next_mark_)](const TakenMark& mark) {
                      if (wanted.expired()) return;
                      next_mark_->number = mark.number;
                      if (mark.number != 0) return wake_();
                      next_mark_.reset();
                      failed({.outcome = Outcome::kRefused, .message = mark.problem});
                    });
}

Watched Watch::give(uint64_t last_label, const StreamPlace& place, bool is_instant) {
  Watched watched{.in_force = reader_.is_in_force(), .is_instant = is_instant};
  notes_.with_rows &= !watched.in_force;
  watched.token = place.token(notes_);
  has_been_in_force_ = watched.in_force;
  given_at_ = engine_.timers().now();
  next_mark_.reset();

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
  return watched;
}

void Watch::began(const KeyRanges& /*keys*/, uint64_t /*last_mark*/, std::string_view packed_rows) {
  for (tree::RowReader rows(packed_rows); const std::optional<tree::Row> row = rows.next();) {
    gather({.row = *row});
  }
}

void Watch::changed(std::span<const walk::Change> changes) {
  for (const walk::Change& change : changes) {
    if (change.label > notes_.given_mark) gather(change);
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
  reader_.hold_changes(!reader_.is_in_force() && engine_.timers().now() < rows_come_first_until_);
  if (is_paused_) pause(true);
  wake_();
}

void Watch::failed(const Result& result) {
  if (!failure_) failure_ = result;
  wake_();
}

}  // namespace roamtree::client
