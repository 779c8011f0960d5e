#include "walk/outage.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/keys.h"

namespace roamtree::walk {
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

}  // namespace roamtree::walk
