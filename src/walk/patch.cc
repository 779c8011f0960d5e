#include "walk/patch.h"

#include "base/bound.h"
#include "tree/node_builder.h"
#include "tree/rows.h"

namespace roamtree::walk {
namespace {

// The receiver copies the leaf once for each row. Beyond this many rows, sending the whole leaf is
// cheaper.
const Bound kMostRows{"rows in a patch", 8, /*least=*/1};

bool have_same_frame(const tree::Node& a, const tree::Node& b) {
  return a.id() == b.id() && a.right() == b.right() && a.low() == b.low() && a.high() == b.high() &&
         a.prefix() == b.prefix();
}

tree::NodeRef spliced(const tree::Node& leaf, const tree::Splice& change, uint64_t version) {
  const std::optional<size_t> size = tree::NodeBuilder::size_after(leaf, change);
  if (!size || *size > tree::kMaxNodeBytes) return {};
  tree::NodeRef copy(&leaf);
  tree::NodeBuilder::splice(copy, change, version);
  return copy;
}

tree::NodeRef with_row(const tree::Node& leaf, const tree::Row& row, bool present,
                       uint64_t version) {
  if (!leaf.covers(Position{row.key})) return {};
  const size_t index = leaf.lower_bound(row.key);
  const auto adds = present ? std::optional(row) : std::nullopt;
  return spliced(leaf, {index, leaf.key_is(index, row.key), adds}, version);
}

}  // namespace

std::optional<pb::Patch> make_patch(const tree::Node& older, const tree::Node& newer) {
  if (!have_same_frame(older, newer)) return std::nullopt;
  pb::Patch patch;
  tree::RowWriter erased(*patch.mutable_erased());
  tree::RowWriter put(*patch.mutable_put());
  for (size_t from = 0, to = 0; from < older.count() || to < newer.count();) {
    const auto was = from < older.count() ? older.entry_at(from) : tree::Node::Entry{};
    const auto is = to < newer.count() ? newer.entry_at(to) : tree::Node::Entry{};
    const int order = from == older.count() ? 1
                      : to == newer.count() ? -1
                                            : was.suffix.compare(is.suffix);
    if (order < 0) {
      erased.add({older.key_at(from), ""});
    } else if (order > 0 || was.value != is.value || was.expiry != is.expiry) {
      put.add({newer.key_at(to), is.value, is.expiry});
    }
    if (kMostRows.is_exceeded_by(erased.count() + put.count())) return std::nullopt;
    if (order <= 0) from++;
    if (order >= 0) to++;
  }
  patch.set_version(newer.version());
  patch.set_checksum(newer.checksum());
  return patch;
}

tree::NodeRef apply_patch(const tree::Node& older, const pb::Patch& patch) {
  tree::NodeRef leaf(&older);
  size_t rows = 0;
  for (const bool present : {false, true}) {
    tree::RowReader reader(present ? patch.put() : patch.erased());
    while (const auto row = reader.next()) {
      leaf = with_row(*leaf, *row, present, patch.version());
      if (!leaf || kMostRows.is_exceeded_by(++rows)) return {};
    }
  }
  // The leaf's rows have changed back to what they were, so only its version is new.
  if (rows == 0) leaf = spliced(older, {}, patch.version());
  return leaf->checksum() == patch.checksum() ? leaf : tree::NodeRef();
}

}  // namespace roamtree::walk
