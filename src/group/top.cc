#include "group/top.h"

#include <map>

#include "base/check.h"
#include "base/probes.h"

namespace roamtree::group::top {
namespace {

// The leaves that hold a range, and those that touch it on either side.
struct Stretch {
  routing::Routes routes;
  std::map<std::string, std::string> rows;
};

std::optional<Stretch> read_around(tree::Edit& edit, const tree::Branch& top,
                                   const KeyRange& range) {
  Stretch stretch;
  const tree::Node* leaf = tree::descend(edit, top, {range.low, !range.low.empty()});
  for (; leaf != nullptr; leaf = edit.get(leaf->right())) {
    stretch.routes.learn(*leaf);
    for (size_t row = 0; row < leaf->count(); row++) {
      stretch.rows.emplace(leaf->key_at(row), leaf->value_at(row));
    }
    if (leaf->high().empty() || (!range.high.empty() && range.high < leaf->high())) return stretch;
  }
  return std::nullopt;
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

bool record(tree::Edit& edit, tree::Branch& top, const pb::Route& route) {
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
  return true;
}

}  // namespace roamtree::group::top
