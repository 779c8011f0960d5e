// Decides what a home gives away to keep the tree even and in few pieces: data that the planner
// wants elsewhere, branches that have all but emptied, and lent ones that have cooled.
#pragma once

#include <set>
#include <string>

#include "home/move/mover.h"

namespace roamtree::home {

class Balancer {
 public:
  Balancer(Leadership& leadership, Mover& mover) : leadership_(leadership), mover_(mover) {}

  Instant turn(Instant now);

 private:
  struct Order {
    uint64_t serial = 0;
    GroupId target = kTopGroup;
    uint64_t pages_left = 0;
    // Where the last slice ended, so that the target can join the next to it.
    std::optional<std::string> resume_at;
    Instant next_slice_at{};
  };

  Instant follow_orders(Instant now);
  void give_slice();
  std::optional<KeyRange> first_slice_of(const group::OwnedBranch& owned) const;
  bool is_near_tail(const group::OwnedBranch& owned) const;
  void give_back_strays();
  float work_per_s_within(const KeyRange& range) const;
  bool is_stray(const group::OwnedBranch& owned) const;

  Leadership& leadership_;
  Mover& mover_;
  Order order_;
  Instant tidy_at_{};
  // The low ends of those found at the last look.
  std::set<std::string> strays_;
};

}  // namespace roamtree::home
