#include "net/lineage.h"

#include <algorithm>
#include <ranges>

namespace roamtree::net {
namespace {

// Every packet lists them, so only the latest are kept.
constexpr int kMostRescues = 16;

uint64_t latest_rescue(const pb::Lineage& lineage) {
  return lineage.rescues().empty() ? 0 : *lineage.rescues().rbegin();
}

// Whether `lineage` has a rescue of this era, or an earlier one, that `other` has not heard of.
bool has_news_for(const pb::Lineage& other, const pb::Lineage& lineage, Era through) {
  return std::ranges::any_of(lineage.rescues(), [&](uint64_t id) {
    return era_of(id) <= through && !knows_rescue(id, other);
  });
}

// Two rescues that are both still running may have reached the servers in different orders. That
// is no fork.
bool has_left_behind(const pb::Lineage& other, const pb::Lineage& lineage) {
  return has_news_for(other, lineage, Era{lineage.era()}) &&
         has_news_for(lineage, other, latest_era(other));
}

}  // namespace

Era latest_era(const pb::Lineage& lineage) {
  return std::max(Era{lineage.era()}, era_of(latest_rescue(lineage)));
}

bool names_era(Era era, const pb::Lineage& lineage) {
  const auto is_of_era = [&](uint64_t id) { return era_of(id) == era; };
  return era == Era{} || era == Era{lineage.era()} || knows_rescue(first_of(era), lineage) ||
         std::ranges::any_of(lineage.rescues(), is_of_era);
}

bool have_forked(const pb::Lineage& one, const pb::Lineage& other) {
  return has_left_behind(one, other) || has_left_behind(other, one);
}

void merge(const pb::Lineage& theirs, pb::Lineage& own) {
  if (theirs.rescues_size() > kMostRescues) return;
  uint32_t halted = std::max(own.halted_era(), theirs.halted_era());
  const bool forked = have_forked(own, theirs);
  const bool each_has_news =
      has_news_for(own, theirs, latest_era(theirs)) && has_news_for(theirs, own, latest_era(own));
  if (forked) halted = raw(std::max(latest_era(own), latest_era(theirs)));
  if (halted > own.halted_era()) {
    own.set_halted_era(halted);
    own.set_side(latest_rescue(own));
    // No group is of this era, so whoever hears of it believes neither side (home/eras.h).
    own.set_era(std::max(own.era(), halted + 1));
  }
  own.set_era(std::max(own.era(), theirs.era()));
  if (!forked && each_has_news) {
    // Neither rescue is known to have ended. The higher must not come to seem the other's heir.
    if (latest_rescue(theirs) > latest_rescue(own)) *own.mutable_rescues() = theirs.rescues();
    return;
  }
  for (const uint64_t id : theirs.rescues()) add_rescue(id, own);
}

void add_rescue(uint64_t id, pb::Lineage& lineage) {
  if (knows_rescue(id, lineage)) return;
  auto& rescues = *lineage.mutable_rescues();
  rescues.Add(id);
  std::sort(rescues.begin(), rescues.end());
  if (rescues.size() > kMostRescues) rescues.erase(rescues.begin());
}

// Of a rescue that is older than all in a full list, nothing can be said. It counts as known.
bool knows_rescue(uint64_t id, const pb::Lineage& lineage) {
  return std::ranges::count(lineage.rescues(), id) != 0 ||
         (lineage.rescues_size() >= kMostRescues && id < lineage.rescues(0));
}

}  // namespace roamtree::net
