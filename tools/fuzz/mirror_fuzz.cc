// Any bytes are safe to read as a list of changes, what is read can be listed again, and a mirror
// that replays it is left with sound leaves.
#include <string>

#include "base/check.h"
#include "walk/mirror.h"
#include "walk/testing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree;
  const std::string_view list(reinterpret_cast<const char*>(data), size);
  walk::ScriptedFeed feed;
  walk::Mirror mirror(feed.range);
  const pb::Update first = feed.update_from(0, routing::leaf_of({"c", ""}, {"seat 1", "seat 2"}));
  mirror.take_changes(first);
  mirror.take_leaves(first);

  for (std::string_view rest = list; const auto change = tree::take_change(rest);) {
    const size_t before = feed.changes.size();
    feed.add(*change);
    std::string_view again = std::string_view(feed.changes).substr(before);
    RT_CHECK(tree::take_change(again) == change && again.empty());

    mirror.take_changes(feed.update_from(before));
    const walk::Mirror::Leaf* leaf = mirror.leaf_at(Position{change->row.key});
    if (leaf == nullptr) continue;
    RT_CHECK(tree::Node::parse(leaf->node->bytes()));
    const bool is_put = change->kind == tree::RowChange::Kind::kPut;
    RT_CHECK(leaf->node->find(change->row.key) ==
             (is_put ? std::optional(change->row) : std::nullopt));
  }
  feed.changes += list;
  mirror.take_changes(feed.update_from(mirror.version()));
  return 0;
}
