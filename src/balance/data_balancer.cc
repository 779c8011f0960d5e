#include "balance/data_balancer.h"

#include <algorithm>

#include "base/probes.h"

namespace roamtree::balance {
namespace {

// How many light groups each server is told of.
constexpr size_t kGroupsOffered = 4;
// About what a home moves while one order ends and the next is given.
constexpr uint64_t kLeastPagesFromRetiring = 512;

// The groups that a server is told of are drawn at random from the best quarter, so that the homes
// do not all pick the same few.
template <typename T>
std::vector<T> best_quarter(std::vector<T> sorted) {
  sorted.resize(std::min(sorted.size(), std::max(kGroupsOffered, sorted.size() / 4)));
  return sorted;
}

template <typename T>
T take_out(std::vector<T>& items, size_t index) {
  T item = items[index];
  items.erase(items.begin() + static_cast<int64_t>(index));
  return item;
}

uint64_t excess(uint64_t a, uint64_t b) { return a > b ? a - b : 0; }

}  // namespace

DataBalancer::DataBalancer(const Settings& settings, const ClusterView& cluster_view,
                           Random& random)
    : settings_(settings), cluster_view_(cluster_view), random_(random) {}

void DataBalancer::plan(const pb::Directory& directory) {
  for (auto entry = orders_.begin(); entry != orders_.end();) {
    if (!has_ended(entry->second, directory)) {
      ++entry;
      continue;
    }
    engaged_until_[entry->first] = cluster_view_.now();
    engaged_until_[GroupId{entry->second.order.to_group()}] = cluster_view_.now();
    entry = orders_.erase(entry);
  }
  absl::erase_if(engaged_until_,
                 [&](const auto& entry) { return find_group(directory, entry.first) == nullptr; });

  std::vector<Sized> open = measure(directory);
  lightest_ = best_quarter(open);
  if (cluster_view_.is_complete()) give_orders(directory, std::move(open));
}

pb::PlannerAdvice DataBalancer::advise(const pb::Report& report) {
  pb::PlannerAdvice planner_advice;
  planner_advice.set_mean_pages(mean_pages_);
  for (const pb::ReplicaReport& led : report.groups()) {
    const auto entry = orders_.find(GroupId{led.group()});
    if (entry != orders_.end()) *planner_advice.add_orders() = entry->second.order;
  }
  for (const Sized& light : draw_from(lightest_)) planner_advice.add_light_groups(raw(light.group));
  return planner_advice;
}

std::vector<DataBalancer::Sized> DataBalancer::measure(const pb::Directory& directory) {
  std::vector<Sized> open;
  uint64_t total_pages = 0;
  uint64_t measured = 0;
  for (const pb::Directory::Group& group : directory.groups()) {
    const GroupId id{group.id()};
    const ClusterView::Group* heard = cluster_view_.last_heard(id);
    if (id == kTopGroup || !group.founded() || heard == nullptr) continue;
    total_pages += heard->report.pages();
    if (!group.retiring()) measured++;
    if (cluster_view_.is_open_to_moves(group)) open.push_back({id, heard->report.pages()});
  }
  mean_pages_ = measured == 0 ? 0 : total_pages / measured;
  std::ranges::stable_sort(open, {}, &Sized::pages);
  return open;
}

bool DataBalancer::has_ended(Order& order, const pb::Directory& directory) const {
  const ClusterView::Group* from = cluster_view_.led(GroupId{order.order.from_group()});
  const ClusterView::Group* to = cluster_view_.led(GroupId{order.order.to_group()});
  if (from == nullptr || to == nullptr) return true;
  const auto is_retiring = [&](uint32_t id) {
    const pb::Directory::Group* listed = find_group(directory, GroupId{id});
    return listed == nullptr || listed->retiring();
  };
  const bool empties = order.order.empties();
  if (is_retiring(order.order.to_group()) ||
      (empties ? from->report.pages() == 0 : is_retiring(order.order.from_group()))) {
    return true;
  }
  // Traffic changes both sizes meanwhile, and may hide the move from either one. But writes to
  // the target must not keep a retiring group from trying another.
  const uint64_t moved = std::max(excess(order.from_pages, from->report.pages()),
                                  empties ? 0 : excess(to->report.pages(), order.to_pages));
  // Homes cut between leaves and pack what they move, so an order is never met to the page.
  if (moved * 4 >= order.order.pages() * 3) return true;
  if (moved > order.moved_pages) {
    order.moved_pages = moved;
    order.moved_at = cluster_view_.now();
  }
  return cluster_view_.now() - order.moved_at >
         cluster_view_.period() * settings_.order_life_reports;
}

void DataBalancer::give_orders(const pb::Directory& directory, std::vector<Sized> open) {
  std::erase_if(open, [&](const Sized& sized) { return is_engaged(sized.group); });
  std::vector<Sized> retiring;
  for (const pb::Directory::Group& group : directory.groups()) {
    const GroupId id{group.id()};
    const ClusterView::Group* led = group.retiring() ? cluster_view_.led(id) : nullptr;
    if (led == nullptr || led->report.pages() == 0 || is_engaged(id)) continue;
    retiring.push_back({id, led->report.pages()});
  }
  // Chance has a part in both choices, since either group may be unable to do as it is told.
  while (!retiring.empty() && !open.empty()) {
    const Sized from = take_out(retiring, random_.below(retiring.size()));
    const size_t drawn = random_.below(open.size());
    const Sized to = take_out(open, random_.below(drawn + 1));
    const uint64_t wanted = std::max(excess(mean_pages_, to.pages), kLeastPagesFromRetiring);
    order(from, to, std::min(wanted, settings_.max_order_pages)).set_empties(true);
  }
  for (size_t pair = 0; pair < open.size() / 2; pair++) {
    const Sized& light = open[pair];
    const Sized& heavy = open[open.size() - 1 - pair];
    const uint64_t pages = pages_to_give(heavy.pages, light.pages);
    if (pages == 0) break;
    RT_REACHED("planner: a heavy group was ordered to give to a light one");
    order(heavy, light, pages);
  }
}

bool DataBalancer::is_engaged(GroupId group) const {
  const auto engaged = engaged_until_.find(group);
  return engaged != engaged_until_.end() &&
         cluster_view_.led(group)->reported_at <= engaged->second;
}

pb::PlannerAdvice::Order& DataBalancer::order(Sized from, Sized to, uint64_t pages) {
  Order& given = orders_[from.group];
  given = {.from_pages = from.pages, .to_pages = to.pages, .moved_at = cluster_view_.now()};
  given.order.set_from_group(raw(from.group));
  given.order.set_to_group(raw(to.group));
  given.order.set_pages(pages);
  // Random, because the next planner knows nothing of this one's.
  given.order.set_serial(random_.nonzero());
  engaged_until_[from.group] = kNever;
  engaged_until_[to.group] = kNever;
  return given.order;
}

// Never more than half the difference, so every order brings the two closer and the orders end.
uint64_t DataBalancer::pages_to_give(uint64_t heavy, uint64_t light) const {
  if (heavy <= mean_pages_ || light > mean_pages_) return 0;
  const uint64_t over = heavy - mean_pages_;
  const uint64_t under = mean_pages_ - light;
  const auto share = static_cast<double>(mean_pages_) * settings_.size_tolerance;
  if (std::max(over, under) <= static_cast<uint64_t>(share) + settings_.slack_pages) return 0;
  const uint64_t worthwhile = std::max(std::min(over, under), settings_.slack_pages);
  return std::min({worthwhile, (heavy - light) / 2, settings_.max_order_pages});
}

std::vector<DataBalancer::Sized> DataBalancer::draw_from(std::vector<Sized>& pool) {
  std::vector<Sized> drawn;
  for (size_t next = 0; next < std::min(kGroupsOffered, pool.size()); next++) {
    std::swap(pool[next], pool[next + random_.below(pool.size() - next)]);
    drawn.push_back(pool[next]);
  }
  return drawn;
}

}  // namespace roamtree::balance
