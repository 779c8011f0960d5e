// The latest changes to the ranges that are mirrored, as a group's home keeps them.
//
// A feed lists the changes that the group has applied to one range of keys. A change is encoded
// once, when it is applied, and every holder is sent the same bytes. A version of the range is the
// number of bytes that its feed has had, so the changes since any version are a suffix of the list.
// The home keeps nothing about who holds what.
//
// Invariants:
//
// - The feeds' ranges are disjoint.
// - A feed has every change that this home has applied to its range since `oldest_version`, and no
//   other. It knows nothing of moves, so it is valid only while its range stays in the group at the
//   same epoch. Whoever reads it must check that.
// - A feed's ID is drawn at random, so that no other feed has it, in any term or at any home.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/keys.h"
#include "base/random.h"
#include "home/settings.h"

namespace roamtree::home {

struct Feed {
  KeyRange range;
  uint64_t epoch = 0;
  uint64_t id = 0;
  uint64_t change_count = 0;
  // A list of changes (tree/row_changes.h), which may begin in the middle of one.
  std::string changes;
  uint64_t oldest_version = 0;
  // Until a holder has asked, a feed only counts its changes.
  bool is_followed = false;
  Instant used_at;

  uint64_t version() const { return oldest_version + changes.size(); }
  bool reaches_back_to(uint64_t held) const { return oldest_version <= held && held <= version(); }
};

class ChangeFeeds {
 public:
  ChangeFeeds(const FeedSettings& settings, Random& random)
      : settings_(settings), random_(random) {}

  // Finds the feed of exactly this range and epoch, or opens it in place of any that it overlaps.
  // The result is valid until the next call.
  Feed& open(std::string_view low, std::string_view high, uint64_t epoch, Instant now);
  // Adds each change in the list to the feed that covers its key, if there is one.
  void append(std::string_view changes);
  // For when changes have been applied that cannot be appended. Every mirror then begins again.
  void close_all();
  void close_idle(Instant now);

 private:
  using Map = absl::btree_map<std::string, std::unique_ptr<Feed>>;

  void make_room_near(const std::string& low);
  void forget_older_halves();
  void release(const Feed& feed);

  const FeedSettings& settings_;
  Random& random_;

  Map feeds_;
  // The memory that the feeds take without their changes, and that their changes take.
  size_t fixed_bytes_ = 0;
  size_t change_bytes_ = 0;
  Instant next_sweep_{};
};

}  // namespace roamtree::home
