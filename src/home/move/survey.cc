#include "home/move/survey.h"

#include <algorithm>
#include <span>

namespace roamtree::home {
namespace {

using balance::Situation;

// A branch is nearly empty if it is one leaf, less than this share full.
constexpr size_t kSliversPerNode = 3;
// Leaves with no samples go with the piece before them, unless they would fill this share of a
// slice.
constexpr float kWidestGap = 0.25F;

// A scan or a take that meets a boundary leaves its batch, and travels on by itself. That adds this
// many times its own work (journal/openings.md).
constexpr float kWorkOfCrossing = 3;

// A sample, and where it fell in the tree.
struct Hit {
  std::string key;
  float work = 0;
  const tree::Node* leaf = nullptr;
  const tree::Node* parent = nullptr;
  size_t child = 0;
  bool is_take = false;
};

// The keys at which a boundary would cut a scan, as far as its first leaf tells. A scan that has
// come from another branch has crossed one already.
KeyRange crossed_by(const balance::Sample& sample, const tree::Node& leaf) {
  const balance::Sample::Scan& scan = *sample.scan;
  const size_t rows = scan.limit == 0 ? leaf.count() + 1 : scan.limit;
  if (sample.before) {
    const size_t below = leaf.count_below(sample.key);
    const std::string last =
        rows <= below ? successor_of(leaf.key_at(below - rows)) : std::string(leaf.low());
    const bool is_open = sample.key.empty() || !scan.has_come_far;
    return {std::max(last, successor_of(scan.bound)),
            is_open ? sample.key : successor_of(sample.key)};
  }
  const size_t first = leaf.lower_bound(sample.key);
  const std::string last =
      rows <= leaf.count() - first ? leaf.key_at(first + rows - 1) : std::string(leaf.high());
  const std::string end = last.empty() ? last : successor_of(last);
  return {scan.has_come_far ? sample.key : successor_of(sample.key),
          std::string(lower_high(end, scan.bound))};
}

// Every take begins at the low end of its range, and in time the rows before any boundary are gone.
KeyRange crossed_by_take(const balance::Sample& take) {
  return {take.scan->has_come_far ? take.key : successor_of(take.key), take.scan->bound};
}

// Adds the home's samples to the heat, and returns them in order.
std::vector<Hit> locate(const Home& home, const balance::Round& round, Situation& situation) {
  std::vector<Hit> hits;
  tree::Path path;
  for (const balance::Sample& sample : round.samples) {
    if (sample.group != home.id()) continue;
    const Position at{sample.key, sample.before};
    const group::OwnedBranch* owned = home.owned_branches().find(at);
    if (owned == nullptr || owned->sealed_for || home.mover().is_leaving(at)) continue;
    situation.servers.front().work += sample.work;
    const tree::Node* leaf = tree::descend(home.nodes(), owned->branch, at, 0, &path);
    if (leaf == nullptr) continue;

    Hit& hit = hits.emplace_back(Hit{.key = sample.key, .work = sample.work, .leaf = leaf});
    if (at.before) {
      const size_t below = leaf->count_below(at.key);
      hit.key = below > 0 ? leaf->key_at(below - 1) : std::string(leaf->low());
    }
    if (path.size() > 1) {
      hit.parent = path[path.size() - 2];
      hit.child = hit.parent->child_index(at);
    }
    situation.heat.add(hit.key, hit.work);
    hit.is_take = sample.scan && sample.is_write;
    if (!sample.scan) continue;
    situation.heat.add_crossing(hit.is_take ? crossed_by_take(sample) : crossed_by(sample, *leaf),
                                kWorkOfCrossing * hit.work);
  }
  std::ranges::stable_sort(hits, {}, &Hit::key);
  return hits;
}

// How many leaves lie between those of two hits, if that is easy to tell.
std::optional<size_t> leaves_between(const Hit& left, const Hit& right) {
  if (left.parent == right.parent) return right.child - left.child - 1;
  if (left.parent->right() != right.parent->id()) return std::nullopt;
  return left.parent->count() - left.child - 1 + right.child;
}

// Adds a piece for the leaf that all these hits are in or, if it is too hot, one for each key. A
// queue begins a piece of its own, since the leaf may also hold the tail of the queue before it.
void add_leaf(std::span<const Hit> hits, float most_per_leaf, Situation& situation) {
  const tree::Node& leaf = *hits.front().leaf;
  std::vector<Situation::Piece>& pieces = situation.pieces;
  pieces.push_back({.branch = situation.branches.size() - 1,
                    .range = {std::string(leaf.low()), std::string(leaf.high())},
                    .pages = static_cast<float>(leaf.pages())});
  float work = 0;
  for (const Hit& hit : hits) work += hit.work;
  for (size_t index = 1; index < hits.size(); index++) {
    if (work <= most_per_leaf && !hits[index].is_take) continue;
    const std::string& key = hits[index].key;
    if (key == hits[index - 1].key || key.size() > kMaxKeyBytes) continue;
    pieces.back().range.high = key;
    pieces.push_back({.branch = pieces.back().branch, .range = {key, std::string(leaf.high())}});
  }
}

// For the branch that was added last. The pieces of a small one cover all of it, so that no remnant
// need be left behind.
void add_pieces(std::span<const Hit> hits, float most_per_leaf, Situation& situation) {
  const Situation::Branch& branch = situation.branches.back();
  const bool is_small = branch.pages <= situation.slice_pages;
  const size_t first_piece = situation.pieces.size();
  for (auto first = hits.begin(); first != hits.end();) {
    if (first != hits.begin()) {
      const std::optional<size_t> leaves = leaves_between(first[-1], *first);
      const auto gap = static_cast<float>(leaves.value_or(0) * first->leaf->pages());
      if (is_small || (leaves && gap <= kWidestGap * situation.slice_pages)) {
        situation.pieces.back().range.high = first->leaf->low();
        situation.pieces.back().pages += gap;
      }
    }
    const auto end =
        std::find_if(first, hits.end(), [&](const Hit& hit) { return hit.leaf != first->leaf; });
    add_leaf({first, end}, most_per_leaf, situation);
    first = end;
  }
  if (!is_small || hits.empty()) return;
  situation.pieces[first_piece].range.low = branch.range.low;
  situation.pieces.back().range.high = branch.range.high;
}

bool is_nearly_empty(const Home& home, const tree::Branch& branch, size_t node_bytes) {
  if (branch.root_level != 0) return false;
  const tree::Node* leaf = home.nodes().get(branch.root);
  return leaf != nullptr &&
         (leaf->count() == 0 || leaf->bytes().size() * kSliversPerNode <= node_bytes);
}

}  // namespace

void survey(const Home& home, const balance::Round& round, const Settings& settings,
            Situation& situation) {
  const std::vector<Hit> hits = locate(home, round, situation);
  auto first = hits.begin();
  for (const auto& [low, owned] : home.owned_branches().all()) {
    const KeyRange& range = owned.branch.range;
    const auto end =
        std::find_if(first, hits.end(), [&](const Hit& hit) { return !range.contains(hit.key); });
    const std::span<const Hit> within(std::exchange(first, end), end);
    if (owned.sealed_for) continue;
    const bool is_loose =
        (owned.lent || is_nearly_empty(home, owned.branch, settings.node_bytes)) &&
        !home.expects_traffic_in(range);
    if (within.empty() && !is_loose) continue;
    situation.branches.push_back({.group = home.id(),
                                  .range = range,
                                  .pages = static_cast<float>(owned.branch.summary.pages),
                                  .is_loose = is_loose});
    add_pieces(within, settings.comfortable_load, situation);
  }
}

}  // namespace roamtree::home
