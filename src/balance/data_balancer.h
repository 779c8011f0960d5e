// Evens out data by ordering heavy groups to give pages to light ones. Servers hold equally many
// groups, so equal groups make equal servers. A retiring group is ordered to give all that it has.
//
// Reports lag behind moves. So a group takes part in one order at a time, and in no other until it
// has reported again since that one ended: no page is counted twice.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "balance/cluster_view.h"
#include "base/random.h"

namespace roamtree::balance {

class DataBalancer {
 public:
  DataBalancer(const Settings& settings, const ClusterView& cluster_view, Random& random);

  void plan(const pb::Directory& directory);
  // The advice for the server that sent `report`.
  pb::PlannerAdvice advise(const pb::Report& report);

 private:
  struct Sized {
    GroupId group;
    uint64_t pages;
  };
  struct Order {
    pb::PlannerAdvice::Order order;
    // The two groups' sizes when the order was given.
    uint64_t from_pages = 0;
    uint64_t to_pages = 0;
    uint64_t moved_pages = 0;
    Instant moved_at{};
  };

  // Returns the groups that can give and take, the lightest first.
  std::vector<Sized> measure(const pb::Directory& directory);
  // Notes the order's progress, and says whether it has been carried out or has lapsed.
  bool has_ended(Order& order, const pb::Directory& directory) const;
  void give_orders(const pb::Directory& directory, std::vector<Sized> open);
  bool is_engaged(GroupId group) const;
  pb::PlannerAdvice::Order& order(Sized from, Sized to, uint64_t pages);
  uint64_t pages_to_give(uint64_t heavy, uint64_t light) const;
  std::vector<Sized> draw_from(std::vector<Sized>& pool);

  const Settings& settings_;
  const ClusterView& cluster_view_;
  Random& random_;
  uint64_t mean_pages_ = 0;
  absl::btree_map<GroupId, Order> orders_;
  // When each group's last order ended; kNever while it has one.
  absl::btree_map<GroupId, Instant> engaged_until_;
  std::vector<Sized> lightest_;
};

}  // namespace roamtree::balance
