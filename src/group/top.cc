#include "group/top.h"

#include <map>
#include <ranges>

#include "base/check.h"
#include "base/probes.h"

namespace roamtree::group::top {
namespace {

// The leaves that hold a range, and those that touch it on either side.
struct Stretch {
  routing::Routes routes;
  std::map<std::string, std::string> rows;
};

// Begins to load all that can be reached of a range, so that the next try gets further than one
// leaf.
void ask_for(tree::NodeSource& nodes, NodeId id, const KeyRange& range) {
  const tree::Node* node = nodes.get(id);
  if (node == nullptr || node->is_leaf()) return;
  for (size_t index = 0; index < node->count(); index++) {
    const tree::Child child = node->child_at(index);
    if (child.range.overlaps(range)) ask_for(nodes, child.id, range);
  }
}

std::optional<Stretch> read_around(tree::NodeSource& nodes, const tree::Branch& top,
                                   const KeyRange& range) {
  Stretch stretch;
  const tree::Node* leaf = tree::descend(nodes, top, {range.low, !range.low.empty()});
  for (; leaf != nullptr; leaf = nodes.get(leaf->right())) {
    stretch.routes.learn(*leaf);
    for (size_t row = 0; row < leaf->count(); row++) {
      stretch.rows.emplace(leaf->key_at(row), leaf->value_at(row));
    }
    if (leaf->high().empty() || (!range.high.empty() && range.high < leaf->high())) return stretch;
  }
  ask_for(nodes, top.root, range);
  return std::nullopt;
}

// Drops each leaf whose only row repeats the route before it. With long keys such a leaf is not
// underfull, and would stay for ever. An emptied leaf is merged into its left sibling. A first
// child has none, so it keeps its low fence and gets its row back. Going from right to left, its
// parent has usually been merged by then.
bool drop_repeating_leaves(tree::Edit& edit, tree::Branch& top, const Stretch& stretch) {
  for (const std::string& key : std::views::reverse(std::views::keys(stretch.rows))) {
    if (stretch.routes.all().contains(key)) continue;
    const tree::Node* leaf = tree::descend(edit, top, Position{key});
    if (leaf == nullptr) return false;
    if (leaf->low() != key || leaf->count() > 1) continue;
    if (!edit.erase(top, key)) return false;
    leaf = tree::descend(edit, top, Position{key});
    if (leaf == nullptr) return false;
    if (leaf->low() == key && !edit.put(top, {key, stretch.routes.find(Position{key})->encode()})) {
      return false;
    }
  }
  return true;
}

}  // namespace

tree::Branch create(tree::Edit& edit) {
  tree::Branch top = edit.create({});
  RT_CHECK(edit.put(top, {"", routing::Owner{kFirstGroup, 1}.encode()}));
  return top;
}

routing::Owner owner_at(const tree::Node& leaf, Position at) {
  return routing::Owner::decode(leaf.value_at(leaf.floor(at).value())).value();
}

std::optional<std::vector<routing::Owner>> owners_of(tree::NodeSource& nodes,
                                                     const tree::Branch& top,
                                                     const KeyRange& range) {
  const std::optional<Stretch> stretch = read_around(nodes, top, range);
  if (!stretch) return std::nullopt;
  std::vector<routing::Owner> owners;
  for (const auto& [low, route] : stretch->routes.all()) {
    if (range.overlaps({low, route.high})) owners.push_back(route.owner);
  }
  return owners;
}

std::optional<routing::Routes> all_routes(tree::NodeSource& nodes, const tree::Branch& top) {
  std::optional<Stretch> stretch = read_around(nodes, top, KeyRange{});
  if (!stretch) return std::nullopt;
  return std::move(stretch->routes);
}

bool record(tree::Edit& edit, tree::Branch& top, const pb::Route& route, FeatureLevel level) {
  std::optional<Stretch> stretch = read_around(edit, top, {route.low(), route.high()});
  if (!stretch) return false;
  if (!stretch->routes.learn(route)) {
    RT_REACHED("top: a late or repeated route changed nothing");
    return true;
  }

  const routing::Routes::Map& wanted = stretch->routes.all();
  for (const auto& [low, run] : wanted) stretch->rows.try_emplace(low);
  for (const auto& [key, value] : stretch->rows) {
    const tree::Node* leaf = tree::descend(edit, top, Position{key});
    if (leaf == nullptr) return false;
    // A row at a leaf's low fence stays even where it repeats the route before it.
    if (!wanted.contains(key) && leaf->low() != key) {
      if (!edit.erase(top, key)) return false;
    } else if (const std::string owner = stretch->routes.find(Position{key})->encode();
               owner != value) {
      if (!edit.put(top, {key, owner})) return false;
    }
  }
  return level < kTopDropsBoundaries || drop_repeating_leaves(edit, top, *stretch);
}

}  // namespace roamtree::group::top
