#include "group/change_stream.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <utility>

#include "base/bound.h"
#include "base/check.h"
#include "base/probes.h"
#include "routing/routes.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

using Kind = walk::Change::Kind;

// They are part of every checkpoint.
const Bound kMostSubscribedBytes{"bytes of the ranges that are subscribed to in a group", 1 << 20,
                                 /*least=*/256};
// What a range counts besides its bounds. docs/watching.md states both.
constexpr size_t kBytesPerRange = 128;
// The limit below kKeyedStreams, beyond which all the ranges are joined into one.
constexpr size_t kMostRangesOfOldLevels = 512;
// An attachment is read whole, so this is small beside an answer's window.
constexpr size_t kBytesPerAttachment = 16 << 10;
// Far more than a group adopts in the life of a token.
constexpr size_t kMostAdoptionsKept = 16384;

// The first range of the set that ends beyond the key.
KeyRanges::const_iterator first_beyond(const KeyRanges& set, std::string_view key) {
  return std::ranges::partition_point(
      set, [&](const KeyRange& range) { return !is_below(key, range.high); });
}

bool covers(const KeyRanges& set, const KeyRange& range) {
  const auto found = first_beyond(set, range.low);
  return found != set.end() && found->low <= range.low &&
         lower_high(range.high, found->high) == range.high;
}

walk::Change change_of_range(Kind kind, const KeyRange& range) {
  return {.kind = kind, .row = {.key = range.low}, .high = range.high};
}

// Fills the narrowest gaps between the ranges, until the set is within its bound. A gap is the
// narrower the longer the prefix that its two ends share.
void join_nearest(KeyRanges& set) {
  size_t bytes = 0;
  for (const KeyRange& range : set) bytes += kBytesPerRange + range.low.size() + range.high.size();
  if (!kMostSubscribedBytes.is_exceeded_by(bytes)) return;
  // The length of that prefix, and the index of the range after the gap.
  std::vector<std::pair<ptrdiff_t, size_t>> gaps;
  for (size_t index = 1; index < set.size(); index++) {
    const std::string& low = set[index].low;
    gaps.emplace_back(std::ranges::mismatch(low, set[index - 1].high).in1 - low.begin(), index);
  }
  std::ranges::sort(gaps, std::greater());
  std::vector<bool> joins(set.size());
  for (auto gap = gaps.begin(); gap != gaps.end() && bytes > kMostSubscribedBytes.value(); ++gap) {
    joins[gap->second] = true;
    bytes -= kBytesPerRange + set[gap->second - 1].high.size() + set[gap->second].low.size();
  }
  KeyRanges joined;
  for (size_t index = 0; index < set.size(); index++) {
    if (!joins[index]) joined.push_back({.low = std::move(set[index].low)});
    joined.back().high = std::move(set[index].high);
  }
  set = std::move(joined);
}

}  // namespace

void add_subscription(KeyRanges& set, const KeyRanges& added, FeatureLevel level) {
  set = union_of(set, added);
  if (level >= kKeyedStreams) return join_nearest(set);
  if (set.size() > kMostRangesOfOldLevels) set = {{set.front().low, set.back().high}};
}

void ChangeStream::save(pb::SavedGroup& saved) const {
  if (subscribed_.empty() && log_.end() == Cursor{} && secret_.empty()) return;
  pb::SavedGroup::Stream& stream = *saved.mutable_stream();
  *stream.mutable_subscribed() = routing::to_routes(subscribed_);
  *stream.mutable_renewed() = routing::to_routes(renewed_);
  stream.set_waited_ms(waited_ms_);
  stream.set_offset(log_.end().offset);
  stream.set_digest(log_.end().digest);
  stream.set_secret(secret_);
  stream.set_keyed_after(keyed_after_);
}

void ChangeStream::restore(const pb::SavedGroup& saved) {
  subscribed_ = routing::to_ranges(saved.stream().subscribed());
  renewed_ = routing::to_ranges(saved.stream().renewed());
  waited_ms_ = saved.stream().waited_ms();
  restored_at_ = saved.stream().offset();
  overflowed_until_ = 0;
  log_ = ChangeLog({saved.stream().offset(), saved.stream().digest()});
  secret_ = saved.stream().secret();
  keyed_after_ = saved.stream().keyed_after();
}

void ChangeStream::take_secret(std::string_view secret) {
  if (!secret_.empty() || secret.empty()) return;
  secret_ = secret;
  keyed_after_ = log_.end().offset;
}

Cursor ChangeStream::for_reader(Cursor cursor) const {
  if (secret_.empty() || cursor.offset <= keyed_after_) return cursor;
  std::string input = secret_;
  input.append(reinterpret_cast<const char*>(&cursor), sizeof cursor);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), hash.data());
  std::memcpy(&cursor.digest, hash.data(), sizeof cursor.digest);
  return cursor;
}

std::optional<Cursor> ChangeStream::from_reader(Cursor cursor) const {
  const std::optional<Cursor> found = log_.cursor_at(cursor.offset);
  return found && for_reader(*found) == cursor ? found : std::nullopt;
}

bool ChangeStream::is_subscribed(const KeyRange& range) const { return covers(subscribed_, range); }

bool ChangeStream::is_renewed(const KeyRange& range) const { return covers(renewed_, range); }

bool ChangeStream::is_any_subscribed(const KeyRange& range) const {
  const auto found = first_beyond(subscribed_, range.low);
  return found != subscribed_.end() && found->overlaps(range);
}

std::optional<Cursor> ChangeStream::find_adoption(GroupId source, uint64_t move) const {
  const auto found = std::find_if(adoptions_.rbegin(), adoptions_.rend(), [&](const auto& each) {
    return each.source == source && each.move == move;
  });
  if (found == adoptions_.rend()) return std::nullopt;
  return found->cursor;
}

void ChangeStream::export_to(pb::Slice& slice) const {
  *slice.mutable_subscribed() =
      routing::to_routes(intersection_of(subscribed_, {{slice.low(), slice.high()}}));
}

void ChangeStream::begin(const Command& command) {
  command_ = command;
  has_listed_changes_ = false;
  gathered_.clear();
  gathered_sizes_.clear();
}

// A record spells out its key and the row that it replaced, so one command can make hundreds of
// times its own size. What the log could not hold becomes a gap.
void ChangeStream::add(const walk::Change& change) {
  const size_t before = gathered_.size();
  if (before > most_bytes_of_changes()) return;
  walk::append_change(gathered_, change);
  gathered_sizes_.push_back(gathered_.size() - before);
}

void ChangeStream::commit() {
  const bool overflows = gathered_.size() > most_bytes_of_changes();
  if (overflows) {
    begin(command_);
    gathered_.shrink_to_fit();
    add({.kind = Kind::kGap});
  }
  std::string_view rest = gathered_;
  for (size_t index = 0; index < gathered_sizes_.size();) {
    const size_t retimes = level_ >= kKeyedStreams && !command_.kind ? attach_retimes(rest) : 0;
    index += retimes;
    if (retimes != 0) continue;
    log_.append(rest.substr(0, gathered_sizes_[index]));
    rest.remove_prefix(gathered_sizes_[index++]);
  }
  if (overflows) overflowed_until_ = log_.end().offset;
  if (has_subscriptions()) return;
  log_.drop_all();
  adoptions_.clear();
  std::string().swap(gathered_);
}

// A move or a jump of the clocks may retime every hold, and that must not end watchers' tokens.
size_t ChangeStream::attach_retimes(std::string_view& records) {
  const std::string_view all = records;
  KeyRange keys;
  size_t count = 0;
  for (std::string_view rest = all; all.size() - rest.size() < kBytesPerAttachment; count++) {
    const std::optional<walk::Change> change = walk::take_change(rest);
    if (!change || change->kind != Kind::kRetime || change->row.key < keys.high) break;
    if (count == 0) keys.low = change->row.key;
    keys.high = successor_of(change->row.key);
    records = rest;
  }
  if (count == 0) return 0;
  std::string record;
  walk::append_change(record, change_of_range(Kind::kRetimedRange, keys));
  log_.append(record, all.substr(0, all.size() - records.size()));
  return count;
}

void ChangeStream::note_in_turn(std::span<const walk::Change> changes) {
  if (!has_subscriptions() || changes.empty()) return;
  has_listed_changes_ = true;
  for (walk::Change change : changes) {
    change.label = command_.label;
    if (contains_key(subscribed_, change.row.key)) add(change);
  }
}

void ChangeStream::note(const tree::RowChange& change, const tree::Node* leaf) {
  const std::string_view key = change.row.key;
  if (has_listed_changes_ || !contains_key(subscribed_, key)) return;
  walk::Change record{.label = command_.label, .row = change.row};
  const bool is_put = change.kind == tree::RowChange::Kind::kPut;
  if (is_put && !command_.kind) {
    record.kind = Kind::kRetime;
    // The next owner of a sealed hold may have its old end or its new one.
    if (level_ >= kKeyedStreams && branches_.find({key})->sealed_for) {
      const std::string next = successor_of(key);
      return add({.kind = Kind::kRetimedRange, .row = {.key = key}, .high = next});
    }
    return add(record);
  }
  // A load has read these nodes, and has not yet replaced them.
  if (leaf == nullptr) leaf = tree::descend(nodes_, branches_.find({key})->branch, {key});
  RT_CHECK(leaf != nullptr);
  record.previous = leaf->find(key);
  if (!is_put) {
    record.kind = change.kind == tree::RowChange::Kind::kDelete ? Kind::kDelete : Kind::kExpire;
  } else if (record.previous && tree::has_expired(record.previous->expiry, command_.now_ms) &&
             command_.kind != pb::Write::RESOLVE) {
    // A pinned row does not expire, so a resolution never comes here.
    RT_REACHED("stream: a put replaced a hold that had ended");
    add({Kind::kExpire, record.label, {.key = key}, std::exchange(record.previous, std::nullopt)});
  }
  if (planted(Bug::kDropResolvedChanges) && command_.kind == pb::Write::RESOLVE) return;
  add(record);
}

void ChangeStream::note_erasure(tree::NodeSource& nodes, const tree::Branch& branch,
                                const KeyRange& range) {
  if (!is_any_subscribed(range)) return;
  if (command_.kind == pb::Write::DELETE_RANGE) {
    walk::Change record = change_of_range(Kind::kEraseRange, range);
    record.label = command_.label;
    return add(record);
  }
  tree::for_each_leaf(nodes, branch.root, range, [&](const tree::Node& leaf) {
    using enum tree::RowChange::Kind;
    const size_t end = leaf.count_below(range.high);
    for (size_t index = leaf.lower_bound(range.low); index < end; index++) {
      const bool has_ended = tree::has_expired(leaf.expiry_at(index), command_.now_ms);
      note({has_ended ? kExpire : kDelete, {.key = leaf.key_at(index)}}, &leaf);
    }
  });
}

void ChangeStream::subscribe(const pb::Command::Subscribe& command) {
  renew(routing::to_ranges(command.ranges()));
  waited_ms_ = command.is_review() ? 0 : waited_ms_ + command.waited_ms();
  if (command.is_review()) keep_only(std::exchange(renewed_, {}));
}

// The gap is labelled with the time, so no cursor beyond it is found in a group that has been
// restored to before it.
void ChangeStream::log_dated_gap(const KeyRange& range) {
  walk::Change gap = change_of_range(Kind::kGap, range);
  gap.label = command_.now_ms;
  std::string record;
  walk::append_change(record, gap);
  log_.append(record);
}

void ChangeStream::note_arrival(const KeyRange& range) {
  if (level_ >= kArrivalsInStreams && is_any_subscribed(range)) log_dated_gap(range);
}

void ChangeStream::renew(const KeyRanges& ranges) {
  const KeyRanges before = subscribed_;
  add_subscription(renewed_, ranges, level_);
  add_subscription(subscribed_, renewed_, level_);
  for (const KeyRange& added : difference_of(subscribed_, before)) log_dated_gap(added);
}

void ChangeStream::end_subscriptions() {
  renewed_.clear();
  keep_only({});
}

void ChangeStream::keep_only(KeyRanges kept) {
  for (const KeyRange& ended : difference_of(subscribed_, kept)) {
    RT_REACHED("stream: a subscription ended");
    add(change_of_range(Kind::kGap, ended));
  }
  subscribed_ = std::move(kept);
}

// The home may have moved the ends of the slice's holds, to fit this group's time.
void ChangeStream::note_adoption(GroupId source, const pb::Slice& slice, uint64_t move,
                                 uint64_t label) {
  const KeyRanges ranges = routing::to_ranges(slice.subscribed());
  if (ranges.empty()) return;
  if (!planted(Bug::kDropSubscriptionsInMove)) renew(ranges);
  if (adoptions_.size() == kMostAdoptionsKept) adoptions_.pop_front();
  adoptions_.push_back({source, move, log_.end()});
  for (tree::RowReader rows(slice.rows()); const std::optional<tree::Row> row = rows.next();) {
    if (row->expiry == tree::kNoExpiry || !contains_key(ranges, row->key)) continue;
    if (level_ >= kKeyedStreams && row->expiry > slice.retimed_until_ms()) continue;
    add({.kind = Kind::kRetime, .label = label, .row = *row});
  }
}

void ChangeStream::note_moved_away(const KeyRange& range, GroupId target, uint64_t move) {
  if (!is_any_subscribed(range)) return;
  walk::Change record = change_of_range(Kind::kMovedAway, range);
  record.target = target;
  record.move = move;
  add(record);
}

}  // namespace roamtree::group
