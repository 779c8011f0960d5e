#include "client/outages.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/keys.h"

namespace roamtree::client {
namespace {

constexpr int kMostRangesInSentence = 3;

std::string in_words(const pb::Outage::Range& range) {
  const auto bound = [](const std::string& key, const char* otherwise) {
    return key.empty() ? otherwise : fmt::format("\"{}\"", escape(key));
  };
  return fmt::format("from {} to {}", bound(range.low(), "the start"),
                     bound(range.high(), "the end"));
}

std::string ranges_in_words(const pb::Outage& outage) {
  const int named = std::min(outage.ranges_size(), kMostRangesInSentence);
  std::vector<std::string> parts;
  for (int i = 0; i < named; i++) parts.push_back(in_words(outage.ranges(i)));
  if (const uint32_t more = outage.ranges_size() - named + outage.unlisted_ranges(); more > 0) {
    parts.push_back(fmt::format("in {} more {}", more, more == 1 ? "range" : "ranges"));
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

constexpr size_t kMostEntries = 64;

}  // namespace

std::string describe(const pb::Outage& outage) {
  const char* refused = !outage.reads() ? "Writes" : outage.writes() ? "Reads and writes" : "Reads";
  return fmt::format("{} of keys {} (group {}) have been refused for {} s, because {}. {}", refused,
                     ranges_in_words(outage), outage.group(), outage.duration_ms() / 1000,
                     outage.reason(), outage.remedy());
}

std::string name_of(pb::Outage::Cause cause) {
  if (!pb::Outage::Cause_IsValid(cause)) cause = pb::Outage::UNEXPLAINED;
  return absl::AsciiStrToLower(pb::Outage::Cause_Name(cause));
}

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

std::string RecentOutages::describe_for(Position at, bool is_write, Instant since) const {
  if (!has_any_since(since)) return "";
  for (const auto& [outage, heard_at] : entries_) {
    if (heard_at >= since && (is_write ? outage.writes() : outage.reads()) &&
        at.within(outage.ranges(0).low(), outage.ranges(0).high())) {
      return describe(outage);
    }
  }
  return "";
}

}  // namespace roamtree::client
