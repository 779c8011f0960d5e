#include "group/id_generations.h"

#include <algorithm>
#include <deque>
#include <queue>

#include "base/bound.h"
#include "base/uuid.h"
#include "group/owned_branches.h"
#include "group/request_id_table.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

using request_id_table::date_of;
using request_id_table::rows_for;

// 12 MiB, which can all stay dirty from one checkpoint to the next.
const Bound kGenerationPages{"pages in a generation of request IDs", 3072, /*least=*/1};
// A slice takes a leaf from each, beyond those that are counted.
constexpr size_t kMostGenerations = 128;
// A generation stays open while it has an ID that is dated further ahead than this. Otherwise one
// client's fast clock would make every write search many.
constexpr uint64_t kMostLeadMs = 2000;
// Bounds the time that one purge takes to apply.
const Bound kRowsPerPurge{"retry records in a purge", 2000, /*least=*/1};
constexpr size_t kLeavesPerStepOfPass = 16;

void merge(std::span<const std::string> lists, std::string& merged) {
  struct Head {
    tree::Row row;
    tree::RowReader* rest;
    bool operator<(const Head& other) const { return row.key > other.row.key; }
  };
  std::priority_queue<Head> heads;
  const auto advance = [&](tree::RowReader& reader) {
    if (const std::optional<tree::Row> row = reader.next()) heads.push({*row, &reader});
  };
  std::deque<tree::RowReader> readers;
  for (const std::string& list : lists) advance(readers.emplace_back(list));
  for (tree::RowWriter writer(merged); !heads.empty();) {
    const Head least = heads.top();
    heads.pop();
    if (least.row.key != writer.last_key()) writer.add(least.row);
    advance(*least.rest);
  }
}

// Whether one leaf shows that the range has no rows.
std::optional<bool> is_plainly_empty(tree::NodeSource& nodes, const tree::Branch& branch,
                                     const KeyRange& range) {
  const tree::Node* leaf = tree::descend(nodes, branch, Position{range.low});
  if (leaf == nullptr) return std::nullopt;
  return lower_high(range.high, leaf->high()) == range.high &&
         leaf->lower_bound(range.low) == leaf->count_below(range.high);
}

// No leaf ever leaves its generation, and no ID is used twice. So if this leaf covers a key, a
// descent would end there.
const tree::Node* hinted_leaf(tree::NodeSource& nodes, const tree::Branch& generation,
                              const Foresight* seen) {
  const bool is_in_it = seen != nullptr && seen->record_root == generation.root;
  return is_in_it ? nodes.peek(seen->record.leaf) : nullptr;
}

size_t hinted_index(const Foresight* seen) {
  return seen != nullptr ? seen->record.index : SIZE_MAX;
}

bool shows_absence(const tree::Node* hinted, const Foresight* seen) {
  return hinted != nullptr && seen->is_unrecorded && seen->record.is_exact_in(*hinted);
}

}  // namespace

void IdGenerations::create(tree::Edit& edit, FeatureLevel level) {
  generations_ = {{edit.create({}), level >= kIdGenerations ? 0 : kUnknownDate}};
  count_closed();
}

void IdGenerations::save(pb::SavedGroup& saved) const {
  const Generation& open = generations_.back();
  save_branch(open.branch, *saved.mutable_request_id_table());
  if (open.newest_ms != kUnknownDate) saved.set_newest_id_ms(open.newest_ms);
  for (const Generation& generation : std::span(generations_).first(generations_.size() - 1)) {
    pb::SavedGroup::ClosedIds& closed = *saved.add_closed_ids();
    save_branch(generation.branch, *closed.mutable_branch());
    if (generation.newest_ms != kUnknownDate) closed.set_newest_ms(generation.newest_ms);
  }
  if (!pass_) return;
  saved.set_purge_ahead_from(pass_->from);
  saved.set_purge_ahead_generation(pass_->generation);
}

void IdGenerations::restore(const pb::SavedGroup& saved) {
  generations_.clear();
  for (const pb::SavedGroup::ClosedIds& closed : saved.closed_ids()) {
    generations_.push_back({restore_branch(closed.branch()),
                            closed.has_newest_ms() ? closed.newest_ms() : kUnknownDate});
  }
  generations_.push_back({restore_branch(saved.request_id_table()),
                          saved.has_newest_id_ms() ? saved.newest_id_ms() : kUnknownDate});
  count_closed();
  if (saved.has_purge_ahead_from())
    pass_ = {saved.purge_ahead_generation(), saved.purge_ahead_from()};
}

void IdGenerations::count_closed() {
  closed_ = {};
  closed_newest_ms_ = 0;
  for (const Generation& generation : std::span(generations_).first(generations_.size() - 1)) {
    closed_.nodes += generation.branch.summary.nodes;
    closed_.pages += generation.branch.summary.pages;
    closed_newest_ms_ = std::max(closed_newest_ms_, generation.newest_ms);
  }
}

tree::Summary IdGenerations::total() const {
  const tree::Summary& open = generations_.back().branch.summary;
  return {.nodes = closed_.nodes + open.nodes, .pages = closed_.pages + open.pages};
}

std::vector<tree::Branch> IdGenerations::branches() const {
  std::vector<tree::Branch> all;
  std::ranges::transform(generations_, std::back_inserter(all), &Generation::branch);
  return all;
}

std::optional<IdGenerations::Found> IdGenerations::find_first(tree::NodeSource& nodes,
                                                              std::span<const std::string> row_keys,
                                                              const Foresight* seen) const {
  const uint64_t date_ms = date_of(row_keys.front());
  Found found{.key = row_keys.size()};
  bool is_complete = true;
  const size_t searched = date_ms > closed_newest_ms_ ? 1 : generations_.size();
  for (const Generation& generation : std::span(generations_).last(searched)) {
    if (generation.newest_ms < date_ms) continue;
    const tree::Node* leaf = hinted_leaf(nodes, generation.branch, seen);
    for (size_t key = 0; key < found.key; ++key) {
      const Position at{row_keys[key]};
      if (leaf == nullptr || !leaf->covers(at)) leaf = tree::descend(nodes, generation.branch, at);
      is_complete &= leaf != nullptr;
      if (leaf == nullptr) continue;
      const std::optional<tree::Row> row =
          leaf->row_at(leaf->lower_bound(at.key, hinted_index(seen)), at.key);
      if (row) found = {key, row->value};
    }
  }
  return is_complete ? std::optional(found) : std::nullopt;
}

bool IdGenerations::is_known_to_lack(tree::NodeSource& nodes, const Foresight* seen) const {
  return shows_absence(hinted_leaf(nodes, generations_.back().branch, seen), seen) &&
         date_of(seen->record_key) > closed_newest_ms_;
}

bool IdGenerations::add(tree::Edit& edit, std::span<const tree::Row> rows, FeatureLevel level,
                        uint64_t now_ms, const Foresight* seen) {
  Generation& open = generations_.back();
  const tree::Row& first = rows.front();
  const Position at{first.key};
  const tree::Node* leaf = hinted_leaf(edit, open.branch, seen);
  tree::Splice splice{hinted_index(seen), /*removes=*/false, first};
  if (!shows_absence(leaf, seen)) {
    if (leaf == nullptr || !leaf->covers(at)) leaf = tree::descend(edit, open.branch, at);
    if (leaf == nullptr) return false;
    splice.index = leaf->lower_bound(first.key, splice.index);
    splice.removes = leaf->key_is(splice.index, first.key);
  }
  if (level < kIdGenerations || rows.size() > 1 ||
      !edit.change_in_place(open.branch, *leaf, splice)) {
    tree::Branch branch = open.branch;
    for (const tree::Row& row : rows) {
      if (!edit.put(branch, row)) return false;
    }
    open.branch = std::move(branch);
  }
  open.newest_ms = std::max(open.newest_ms, date_of(first.key));
  if (level >= kIdGenerations) close_if_large(edit, now_ms);
  return true;
}

std::optional<uint64_t> IdGenerations::newest_ms(uint64_t now_ms) const {
  const uint64_t newest_ms = std::max(closed_newest_ms_, generations_.back().newest_ms);
  return newest_ms <= now_ms + kMostLeadMs ? std::optional(newest_ms) : std::nullopt;
}

bool IdGenerations::empty() const {
  return std::ranges::all_of(generations_, [](const Generation& generation) {
    return generation.branch.summary.earliest_expiry == tree::kNoExpiry;
  });
}

void IdGenerations::close_if_large(tree::Edit& edit, uint64_t now_ms) {
  const Generation& open = generations_.back();
  const bool is_ahead = open.newest_ms != kUnknownDate && open.newest_ms > now_ms + kMostLeadMs;
  if (is_ahead || generations_.size() == kMostGenerations) return;
  if (!kGenerationPages.is_reached_by(open.branch.summary.pages)) return;
  generations_.push_back({edit.create({}), 0});
  count_closed();
}

// The generations may be very unlike, so each is first allowed all the pages, and then ever fewer.
std::optional<std::string> IdGenerations::end_of_slice(tree::NodeSource& nodes,
                                                       const std::string& low,
                                                       uint64_t pages) const {
  const std::string from = rows_for({low, ""}).low;
  for (uint64_t share = pages;; share /= 2) {
    std::string high;
    bool is_complete = true;
    for (const Generation& generation : generations_) {
      const auto fence = tree::key_pages_away(nodes, generation.branch, Position{from}, share);
      is_complete &= fence.has_value();
      if (fence) high = std::string(lower_high(high, request_id_table::written_key(*fence)));
    }
    const std::optional<bool> does_fit = fits(nodes, {low, high}, pages);
    if (!is_complete || !does_fit.has_value()) return std::nullopt;
    if (*does_fit || share <= 1) return high;
  }
}

std::optional<bool> IdGenerations::fits(tree::NodeSource& nodes, const KeyRange& keys,
                                        uint64_t pages) const {
  const KeyRange rows = rows_for(keys);
  // Older programs judge by this rule, and have no other generation.
  if (generations_.size() == 1) {
    const auto furthest =
        tree::key_pages_away(nodes, generations_[0].branch, Position{rows.low}, pages);
    if (!furthest) return std::nullopt;
    return lower_high(rows.high, *furthest) == rows.high;
  }
  uint64_t sum = 0;
  bool is_complete = true;
  for (const Generation& generation : generations_) {
    const std::optional<uint64_t> across = tree::pages_across(nodes, generation.branch, rows);
    is_complete &= across.has_value();
    sum += across.value_or(0);
  }
  return is_complete ? std::optional(sum <= pages) : std::nullopt;
}

bool IdGenerations::pack(tree::NodeSource& nodes, const KeyRange& keys, std::string& packed) const {
  const KeyRange rows = rows_for(keys);
  if (generations_.size() == 1)
    return tree::pack_rows(nodes, generations_[0].branch, rows, packed).has_value();
  std::vector<std::string> lists;
  bool is_complete = true;
  for (const Generation& generation : generations_) {
    is_complete &=
        tree::pack_rows(nodes, generation.branch, rows, lists.emplace_back()).has_value();
  }
  if (is_complete) merge(lists, packed);
  return is_complete;
}

bool IdGenerations::add_packed(tree::Edit& edit, std::string_view packed) {
  Generation& open = generations_.back();
  for (tree::RowReader rows(packed); const std::optional<tree::Row> row = rows.next();) {
    open.newest_ms = std::max(open.newest_ms, date_of(row->key));
  }
  return edit.put_sorted(open.branch, packed);
}

// Goes on past a missing node, so that each generation begins to load what it needs.
bool IdGenerations::erase(tree::Edit& edit, const KeyRange& keys) {
  const KeyRange rows = rows_for(keys);
  if (generations_.size() == 1) return edit.drop_range(generations_[0].branch, rows);
  bool is_complete = true;
  for (Generation& generation : generations_) {
    const std::optional<bool> is_empty = is_plainly_empty(edit, generation.branch, rows);
    is_complete &= is_empty.has_value() && (*is_empty || edit.drop_range(generation.branch, rows));
  }
  count_closed();
  return is_complete;
}

// Every row has an expiry time, so a tree with none is empty.
bool IdGenerations::can_be_dropped(const Generation& generation, uint64_t horizon_ms) const {
  return &generation != &generations_.back() && !pass_ &&
         (generation.newest_ms <= horizon_ms ||
          generation.branch.summary.earliest_expiry == tree::kNoExpiry);
}

// Only a generation that is not sure to be dropped within the retention time is purged row by row.
bool IdGenerations::has_rows_to_purge(const Generation& generation, uint64_t now_ms) const {
  return (&generation == &generations_.back() || generation.newest_ms > now_ms + kMostLeadMs) &&
         generation.branch.summary.has_expired_rows(now_ms);
}

bool IdGenerations::has_old(uint64_t now_ms, uint64_t horizon_ms) const {
  return is_in_pass() || std::ranges::any_of(generations_, [&](const Generation& generation) {
           return can_be_dropped(generation, horizon_ms) || has_rows_to_purge(generation, now_ms);
         });
}

bool IdGenerations::purge(tree::Edit& edit, uint64_t now_ms, uint64_t horizon_ms,
                          std::vector<uint64_t>& dropped_ahead) {
  for (auto generation = generations_.begin(); generation != generations_.end(); ++generation) {
    if (can_be_dropped(*generation, horizon_ms)) {
      RT_REACHED("home: a generation of request IDs was dropped");
      if (!edit.drop(generation->branch)) return false;
      generations_.erase(generation);
      break;
    }
    if (has_rows_to_purge(*generation, now_ms)) {
      const auto erased = edit.erase_expired(generation->branch, now_ms, kRowsPerPurge.value());
      if (!erased) return false;
      kRowsPerPurge.note_use(*erased);
      break;
    }
  }
  if (pass_ && !take_step(*pass_, edit, now_ms, dropped_ahead)) return false;
  if (pass_ && pass_->generation == generations_.size()) pass_.reset();
  count_closed();
  return true;
}

bool IdGenerations::take_step(Pass& pass, tree::Edit& edit, uint64_t now_ms,
                              std::vector<uint64_t>& dropped) {
  tree::Branch& branch = generations_.at(pass.generation).branch;
  std::vector<std::string> row_keys;
  for (size_t count = 0; count < kLeavesPerStepOfPass && (count == 0 || !pass.from.empty());
       ++count) {
    const tree::Node* leaf = tree::descend(edit, branch, Position{pass.from});
    if (leaf == nullptr) return false;
    for (size_t index = 0; index < leaf->count(); ++index) {
      std::string row_key = leaf->key_at(index);
      const uint64_t date_ms = date_of(row_key);
      if (date_ms <= now_ms + kMostFutureMs) continue;
      dropped.push_back(date_ms);
      row_keys.push_back(std::move(row_key));
    }
    pass.from = leaf->high();
  }
  if (pass.from.empty()) pass.generation++;
  return std::ranges::all_of(row_keys,
                             [&](const std::string& key) { return edit.erase(branch, key); });
}

bool IdGenerations::clear(tree::Edit& edit, FeatureLevel level) {
  bool is_complete = true;
  for (const Generation& generation : generations_) is_complete &= edit.drop(generation.branch);
  if (!is_complete) return false;
  create(edit, level);
  if (pass_) pass_->generation = 0;
  return true;
}

}  // namespace roamtree::group
