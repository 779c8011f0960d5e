#include "cli/itinerary.h"

#include <algorithm>
#include <vector>

#include "cli/failure.h"
#include "cli/span_file.h"
#include "cli/terminal.h"

namespace roamtree::cli {

const Itinerary::Branch& Itinerary::branch_of(const std::string& key) {
  if (const auto next = branches_.upper_bound(key);
      next != branches_.begin() && is_below(key, std::prev(next)->second.high)) {
    return std::prev(next)->second;
  }
  // A bound may be shorter or longer than a key.
  const Explanation found =
      client_.explain_get(key.empty() ? successor_of(key) : key.substr(0, kMaxKeyBytes));
  if (!found.result.ok() && found.result.outcome != Outcome::kNo) {
    throw Failure(found.result.outcome, found.result.message);
  }
  if (!found.branch_to || found.path.empty()) {
    throw Failure(Outcome::kRefused,
                  "The servers did not say where their keys end; upgrade them all, and try again.");
  }
  const std::string high = is_below(key, *found.branch_to) ? *found.branch_to : end_of_prefix(key);
  return branches_[found.branch_from] = {high, found.path.back().group, found.path.back().where};
}

void Itinerary::add_line(std::string keys, const Branch& branch, std::string_view work) {
  lines_.push_back({std::move(keys), std::to_string(branch.group), branch.home, std::string(work)});
  last_group_ = branch.group;
}

void Itinerary::add_range(const KeyRange& range, std::string_view work) {
  for (std::string key = range.low; is_below(key, range.high);) {
    const Branch& branch = branch_of(key);
    if (lines_.size() == 1 || branch.group != last_group_) {
      add_line("from " + (key.empty() ? "the first" : escape(key)), branch, work);
    }
    if (branch.high.empty()) return;
    key = branch.high;
  }
}

void Itinerary::add_steps(std::span<const AtomicStep> steps,
                          std::string_view (*work)(bool has_first)) {
  struct Share {
    Branch branch;
    size_t first_step = 0;
    size_t others = 0;
  };
  std::vector<Share> shares;
  for (size_t index = 0; index < steps.size(); index++) {
    const AtomicStep& step = steps[index];
    const bool has_span = step.kind == AtomicStep::Kind::kInsertAny;
    const Branch& branch = branch_of(has_span ? key_of(step.span, step.span.first) : step.key);
    const auto share = std::ranges::find(shares, branch.group,
                                         [](const Share& each) { return each.branch.group; });
    if (share == shares.end()) {
      shares.push_back({branch, index + 1});
    } else {
      share->others++;
    }
  }
  for (const auto& [branch, first_step, others] : shares) {
    add_line(
        fmt::format("step {}{}", first_step, others > 0 ? fmt::format(" and {} more", others) : ""),
        branch, work(first_step == 1));
  }
}

void Itinerary::print(std::string_view sentence) const {
  cli::print(fmt::format("{}\n{} Nothing was changed.\n", aligned(lines_), sentence));
}

}  // namespace roamtree::cli
