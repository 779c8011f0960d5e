// A mirror: some of the leaves of one range whose home is elsewhere, kept up to date by replaying
// the home's changes on them. A range is all that lies below one node of level 1, which is usually
// a hundred leaves or so. Leaves are added one by one, as reads make them worth their price.
//
// Invariant: all the leaves hold exactly the rows that the range had at one version of one feed
// (home/change_feeds.h). An update that does not follow from that version replaces them all. That
// version may be old, so a mirror answers a read only once a check has confirmed it (checks.h).
#pragma once

#include <string_view>
#include <vector>

#include "base/keys.h"
#include "proto/walk.pb.h"
#include "tree/node.h"
#include "tree/row_changes.h"

namespace roamtree::walk {

class Mirror {
 public:
  struct Leaf {
    tree::NodeRef node;
    // `head_of` its low fence, so that a search touches few nodes.
    uint64_t head = 0;
    // The size beyond which the leaf is split here, whatever its home has done with it.
    uint32_t split_bytes = 0;
    // For the repeat policy.
    uint16_t reads_since_change = 0;
    bool reads_repeat = true;
  };

  explicit Mirror(KeyRange range)
      : range_(std::move(range)), prefix_size_(tree::shared_prefix_size(range_.low, range_.high)) {}

  const KeyRange& range() const { return range_; }
  uint64_t feed() const { return feed_; }
  uint64_t version() const { return version_; }
  size_t leaf_count() const { return leaves_.size(); }
  size_t bytes() const { return bytes_; }

  // The leaf that covers the position, or null. It is valid until the next change to the mirror.
  Leaf* leaf_at(Position at);

  // These two take an update for this range, in this order, and are safe on any input. The mirror
  // is then at the update's version, or a later one. The first returns how many changes it
  // replayed.
  size_t take_changes(const pb::Update& update);
  void take_leaves(const pb::Update& update);

  void erase(const Leaf& leaf);
  void clear();

 private:
  using Leaves = std::vector<Leaf>;

  uint64_t head_of(std::string_view key) const;
  Leaves::iterator first_after(Position at);
  void replay(const tree::RowChange& change);
  void split(const Leaf& leaf);
  void insert(tree::NodeRef node);

  const KeyRange range_;
  // The bytes with which every key of the range begins.
  const size_t prefix_size_;
  uint64_t feed_ = 0;
  uint64_t version_ = 0;
  // In order, and disjoint.
  Leaves leaves_;
  size_t bytes_ = 0;
};

}  // namespace roamtree::walk
