#include "group/owned_branches.h"

#include "base/era.h"
#include "base/intervals.h"
#include "base/prefetch.h"
#include "base/probes.h"
#include "tree/locate.h"

namespace roamtree::group {
namespace {

std::string_view high_of(const OwnedBranch& owned) { return owned.branch.range.high; }

std::optional<uint64_t> count_rows(tree::NodeSource& nodes, NodeId id) {
  const tree::Node* node = nodes.get(id);
  if (node == nullptr) return std::nullopt;
  if (node->is_leaf()) return node->count();
  // Goes on past a missing child, so that all begin to load.
  std::optional<uint64_t> rows = 0;
  for (size_t index = 0; index < node->count(); index++) {
    const std::optional<uint64_t> below = count_rows(nodes, node->child_at(index).id);
    rows = rows && below ? std::optional(*rows + *below) : std::nullopt;
  }
  return rows;
}

}  // namespace

OwnedBranches::Map& OwnedBranches::change_map() {
  index_.drop();
  return by_low_;
}

const OwnedBranch* OwnedBranches::find(Position at) const {
  return index_.find(by_low_, at, high_of);
}

void OwnedBranches::find_all(std::span<const Position> positions, const OwnedBranch** found) const {
  index_.find_all<tree::kMostDescents>(by_low_, positions, found,
                                       [](const OwnedBranch& owned) { return high_of(owned); });
  for (const OwnedBranch* owned : std::span(found, positions.size())) {
    if (owned != nullptr) prefetch<2 * kCacheLineBytes>(&owned->branch.root);
  }
}

OwnedBranch* OwnedBranches::find(Position at) {
  return const_cast<OwnedBranch*>(std::as_const(*this).find(at));
}

const OwnedBranch* OwnedBranches::find_served(std::string_view key) const {
  const OwnedBranch* owned = find(Position{key});
  return owned == nullptr || owned->sealed_for ? nullptr : owned;
}

OwnedBranch* OwnedBranches::find_served(std::string_view key) {
  return const_cast<OwnedBranch*>(std::as_const(*this).find_served(key));
}

bool OwnedBranches::overlaps(const KeyRange& range) const {
  const auto next = by_low_.lower_bound(range.low);
  return find(Position{range.low}) != nullptr ||
         (next != by_low_.end() && range.contains(next->first));
}

const Partner& OwnedBranches::partner(GroupId group) const {
  static const Partner no_moves;
  const auto found = partners_.find(group);
  return found == partners_.end() ? no_moves : found->second;
}

tree::Summary OwnedBranches::total() const {
  tree::Summary total;
  for (const auto& [low, owned] : by_low_) {
    total.nodes += owned.branch.summary.nodes;
    total.pages += owned.branch.summary.pages;
  }
  return total;
}

uint64_t OwnedBranches::earliest_expiry() const {
  uint64_t earliest = tree::kNoExpiry;
  for (const auto& [low, owned] : by_low_) {
    if (owned.sealed_for) continue;
    earliest = tree::earlier_expiry(earliest, owned.branch.summary.earliest_expiry);
  }
  return earliest;
}

const OwnedBranch* OwnedBranches::add(tree::Edit& edit, OwnedBranch added) {
  const auto neighbour = [&](Position at) -> std::optional<tree::Branch> {
    const OwnedBranch* owned = at.key.empty() ? nullptr : find(at);
    if (owned == nullptr || owned->sealed_for) return std::nullopt;
    RT_REACHED("home: a branch was joined to its neighbour");
    added.epoch = std::max(added.epoch, owned->epoch);
    added.lent = added.lent && owned->lent;
    return owned->branch;
  };
  const KeyRange& range = added.branch.range;
  const std::optional<tree::Branch> whole =
      edit.rejoin({neighbour({range.low, true}), added.branch, neighbour({range.high})});
  if (!whole) return nullptr;
  put({.branch = *whole, .epoch = added.epoch, .lent = added.lent});
  return find(Position{whole->range.low});
}

bool OwnedBranches::seal(tree::Edit& edit, const pb::Command::Seal& seal) {
  const GroupId target{seal.target()};
  const KeyRange range{seal.low(), seal.high()};
  const OwnedBranch* owned = find(Position{range.low});
  if (owned == nullptr || owned->sealed_for || partner(target).sealed ||
      lower_high(range.high, high_of(*owned)) != range.high) {
    return true;
  }

  const std::optional<std::string> furthest =
      tree::key_pages_away(edit, owned->branch, Position{range.low}, seal.max_pages());
  if (!furthest) return false;
  if (lower_high(range.high, *furthest) != range.high) {
    RT_REACHED("bound: a slice's growth before its seal");
    return true;
  }

  const std::optional<tree::Pieces> pieces = edit.cut_out(owned->branch, range);
  if (!pieces) return false;
  const uint64_t epoch = owned->epoch;
  const bool lent = owned->lent;
  put({pieces->middle, epoch, target, seal.lent()});
  if (pieces->left) put({.branch = *pieces->left, .epoch = epoch, .lent = lent});
  if (pieces->right) put({.branch = *pieces->right, .epoch = epoch, .lent = lent});
  partners_[target].last_sent = std::max(partner(target).last_sent, first_of(era_of(epoch))) + 1;
  partners_[target].sealed = range;
  return true;
}

bool OwnedBranches::unseal(tree::Edit& edit, GroupId target) {
  const OwnedBranch sealed = by_low_.at(partner(target).sealed->low);
  if (add(edit, sealed) == nullptr) return false;
  partners_[target].sealed.reset();
  return true;
}

void OwnedBranches::forget_sealed(GroupId target) {
  change_map().erase(partner(target).sealed->low);
  partners_[target].sealed.reset();
}

void OwnedBranches::note_received(GroupId source, const pb::MoveOutcome& outcome) {
  partners_[source].last_received = outcome;
}

std::optional<uint64_t> OwnedBranches::settle(tree::Edit& edit, const pb::Settlement& settlement,
                                              uint64_t epoch) {
  uint64_t dropped = 0;
  for (const pb::Route& route : settlement.given_up()) {
    const std::optional<uint64_t> rows = give_up(edit, {route.low(), route.high()});
    if (!rows) return std::nullopt;
    dropped += *rows;
  }
  for (const pb::Route& route : settlement.emptied()) {
    const KeyRange range{route.low(), route.high()};
    if (is_movable(range) && !overlaps(range)) put({.branch = edit.create(range)});
  }
  // `last_received` stays. It is still evidence of what this group adopted, should this rescue be
  // cut short and run again.
  for (auto& [group, partner] : partners_) partner.sealed.reset();
  for (const auto& [low, kept] : std::exchange(change_map(), {})) {
    if (add(edit, {.branch = kept.branch, .epoch = epoch}) == nullptr) return std::nullopt;
  }
  return dropped;
}

std::optional<uint64_t> OwnedBranches::give_up(tree::Edit& edit, const KeyRange& range) {
  const OwnedBranch* owned = is_movable(range) ? find(Position{range.low}) : nullptr;
  if (owned == nullptr || lower_high(range.high, high_of(*owned)) != range.high) return 0;
  const std::optional<tree::Pieces> pieces = edit.cut_out(owned->branch, range);
  if (!pieces) return std::nullopt;
  const std::optional<uint64_t> rows = count_rows(edit, pieces->middle.root);
  if (!rows || !edit.drop(pieces->middle)) return std::nullopt;
  change_map().erase(std::string(owned->branch.range.low));
  if (pieces->left) put({.branch = *pieces->left});
  if (pieces->right) put({.branch = *pieces->right});
  return rows;
}

// The new branch replaces any that it overlaps.
void OwnedBranches::put(OwnedBranch owned) {
  const KeyRange range = owned.branch.range;
  erase_overlapping(change_map(), range.low, range.high, high_of, [](const OwnedBranch&) {});
  change_map().emplace(range.low, std::move(owned));
}

void OwnedBranches::save(pb::SavedGroup& saved) const {
  for (const auto& [low, owned] : by_low_) {
    pb::SavedGroup::OwnedBranch& entry = *saved.add_owned_branches();
    save_branch(owned.branch, *entry.mutable_branch());
    entry.set_epoch(owned.epoch);
    entry.set_lent(owned.lent);
    if (owned.sealed_for) entry.set_sealed_for(raw(*owned.sealed_for));
  }
  for (const auto& [group, partner] : partners_) {
    pb::SavedGroup::Partner& entry = *saved.add_partners();
    entry.set_group(raw(group));
    entry.set_last_sent(partner.last_sent);
    *entry.mutable_last_received() = partner.last_received;
  }
}

void OwnedBranches::restore(const pb::SavedGroup& saved) {
  for (const pb::SavedGroup::Partner& entry : saved.partners()) {
    partners_[GroupId{entry.group()}] = {.last_sent = entry.last_sent(),
                                         .last_received = entry.last_received()};
  }
  for (const pb::SavedGroup::OwnedBranch& entry : saved.owned_branches()) {
    OwnedBranch owned{
        .branch = restore_branch(entry.branch()), .epoch = entry.epoch(), .lent = entry.lent()};
    if (entry.has_sealed_for()) {
      owned.sealed_for = GroupId{entry.sealed_for()};
      partners_[*owned.sealed_for].sealed = owned.branch.range;
    }
    put(std::move(owned));
  }
}

bool is_movable(const KeyRange& range) {
  return is_below(range.low, range.high) && range.low.size() <= kMaxKeyBytes &&
         range.high.size() <= kMaxKeyBytes;
}

void save_branch(const tree::Branch& branch, pb::SavedBranch& saved) {
  saved.set_low(branch.range.low);
  saved.set_high(branch.range.high);
  saved.set_root(raw(branch.root));
  saved.set_level(branch.root_level);
  saved.set_nodes(branch.summary.nodes);
  saved.set_pages(branch.summary.pages);
  saved.set_earliest_expiry_ms(branch.summary.earliest_expiry);
}

tree::Branch restore_branch(const pb::SavedBranch& saved) {
  return {.range = {saved.low(), saved.high()},
          .root = NodeId{saved.root()},
          .root_level = saved.level(),
          .summary = {saved.nodes(), saved.pages(), saved.earliest_expiry_ms()}};
}

}  // namespace roamtree::group
