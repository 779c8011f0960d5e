#include "client/recent_outages.h"

#include "walk/continuation.h"
#include "walk/outage.h"

namespace roamtree::client {
namespace {

constexpr size_t kMostEntries = 64;

}  // namespace

// In a reply, an outage names only the range that holds the refused key.
void RecentOutages::add(const pb::Outage& outage, Instant now) {
  if (outage.ranges().empty()) return;
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.outage.ranges(0).low() == outage.ranges(0).low() &&
           entry.outage.writes() == outage.writes();
  });
  entries_.push_front({outage, now});
  if (entries_.size() > kMostEntries) entries_.pop_back();
}

std::string RecentOutages::describe_for(const Call& call, Instant since) const {
  if (entries_.empty() || entries_.front().heard_at < since) return "";
  pb::Continuation request;
  call.describe(request);
  for (const auto& [outage, heard_at] : entries_) {
    if (heard_at >= since && (request.has_write() ? outage.writes() : outage.reads()) &&
        walk::position_of(request).within(outage.ranges(0).low(), outage.ranges(0).high())) {
      return walk::describe(outage);
    }
  }
  return "";
}

}  // namespace roamtree::client
