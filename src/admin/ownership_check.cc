#include "admin/ownership_check.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/keys.h"

namespace roamtree::admin {
namespace {

constexpr int kRoundsToBeSure = 5;
constexpr size_t kMostRangesListed = 10;

// By how much the numbers of claims, and of claims that are not sealed, change at a key.
struct Step {
  int claims = 0;
  int unsealed = 0;
};

}  // namespace

std::string restore_command(const KeyRange& range, std::string_view mode) {
  std::string command = fmt::format("roamtree restore BACKUP {} --escaped", mode);
  for (const auto& [flag, key] : {std::pair("from", range.low), std::pair("to", range.high)}) {
    if (key.empty()) continue;
    command += fmt::format(" --{}='{}'", flag, absl::StrReplaceAll(escape(key), {{"'", "\\x27"}}));
  }
  return command;
}

std::string how_to_refill(const KeyRange& range) {
  return "  To refill them: " + restore_command(range);
}

std::string in_words(const KeyRange& range) {
  return fmt::format("from \"{}\" to {}", escape(range.low),
                     range.high.empty() ? "the end" : '"' + escape(range.high) + '"');
}

void OwnershipCheck::surveyed(const ClusterStatus& status) {
  if (is_done_) return;
  if (nonce_ == 0) nonce_ = context_.random.nonzero();
  asked_.clear();
  net::Transport& transport = context_.transport;
  for (const ClusterStatus::Group& group : status.groups) {
    if (group.id == kTopGroup || (!group.founded && group.leader.empty())) continue;
    asked_.insert(group.id);
    if (group.leader.empty() || answers_.contains(group.id)) continue;
    pb::OwnershipQuery& query =
        *transport.to(transport.introduce(group.leader)).add_control()->mutable_ownership_query();
    query.set_group(raw(group.id));
    query.set_nonce(nonce_);
  }
  end_round();
}

void OwnershipCheck::receive(const pb::RescueAnswer& answer) {
  if (nonce_ == 0 || answer.nonce() != nonce_) return;
  answers_[GroupId{answer.group()}] = answer;
  has_met_a_rescue_ |= answer.state().frozen();
  end_round();
}

void OwnershipCheck::end_round() {
  const auto has_answered = [&](GroupId group) { return answers_.contains(group); };
  if (asked_.empty() || !std::ranges::all_of(asked_, has_answered)) return;
  std::map<std::string, Step> steps = {{"", {}}};
  for (const auto& [group, answer] : answers_) {
    for (const pb::RescueAnswer::Claim& claim : answer.claims()) {
      const auto count = [&](const std::string& key, int sign) {
        steps[key].claims += sign;
        if (!claim.has_move()) steps[key].unsealed += sign;
      };
      count(claim.low(), +1);
      if (!claim.high().empty()) count(claim.high(), -1);
    }
  }
  KeyRanges shared;
  KeyRanges served_twice;
  KeyRanges unowned;
  Step total;
  for (auto next = steps.begin(); next != steps.end();) {
    const auto& [low, step] = *next++;
    const KeyRange range{low, next == steps.end() ? "" : next->first};
    total = {total.claims + step.claims, total.unsealed + step.unsealed};
    if (total.claims > 1) append(shared, range);
    if (total.unsealed > 1) append(served_twice, range);
    if (total.claims == 0) append(unowned, range);
  }
  shared_ = intersection_of(shared_, shared);
  unowned_ = intersection_of(unowned_, unowned);
  is_done_ = (shared_.empty() && unowned_.empty()) || ++rounds_ == kRoundsToBeSure;
  // A move may seal disputed keys for a round, which settles nothing. But a move that is sound
  // also leaves two claims for a while, and in one round both may be seen unsealed.
  if (!intersection_of(shared_, served_twice).empty()) rounds_served_twice_++;
  if (is_done_ && rounds_served_twice_ < 2) shared_ = {};
  nonce_ = 0;
  answers_.clear();
}

std::string OwnershipCheck::disputes() const {
  std::string lines;
  const auto list = [&](const KeyRanges& ranges, std::string_view holder) {
    for (const KeyRange& range : ranges | std::views::take(kMostRangesListed)) {
      lines += fmt::format("  {} holds the keys {}.\n", holder, in_words(range));
    }
    if (ranges.size() <= kMostRangesListed) return;
    lines +=
        fmt::format("  The same goes for {} more ranges.\n", ranges.size() - kMostRangesListed);
  };
  list(shared_, "More than one group");
  list(unowned_, "No group");
  return lines;
}

}  // namespace roamtree::admin
