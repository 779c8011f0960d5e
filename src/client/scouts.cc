#include "client/scouts.h"

#include <algorithm>

#include "base/bound.h"
#include "base/intervals.h"

namespace roamtree::client {
namespace {

// Fewer are quicker to cross one by one.
const Bound kEmptyBeforeScouts{"empty branches that a call crosses before it sends scouts", 3,
                               /*least=*/1};
// A scout costs far less than a hop. This bounds the work that is wasted if rows come next.
constexpr size_t kScoutsPerEmptyBranch = 32;
const Bound kMostScouts{"scouts of a call at once", 2048, /*least=*/1};

}  // namespace

void Scouts::note_empty(size_t branches, KeyRange keys_left, bool reverse) {
  crossed_ += branches;
  reverse_ = reverse;
  if (kEmptyBeforeScouts.is_reached_by(crossed_)) keys_left_ = std::move(keys_left);
}

size_t Scouts::first_ahead_of(Position at) const {
  const auto is_passed = [&](const Stretch& stretch) {
    return at.before ? !is_below(stretch.keys.low, at.key) : !is_below(at.key, stretch.keys.high);
  };
  return std::ranges::partition_point(findings_->stretches, is_passed) -
         findings_->stretches.begin();
}

std::optional<std::string> Scouts::empty_until(Position at) const {
  if (findings_ == nullptr) return std::nullopt;
  const auto ahead = std::span(findings_->stretches).subspan(first_ahead_of(at));
  const auto end = std::ranges::find(ahead, false, &Stretch::is_empty);
  if (end == ahead.begin() || !ahead.front().keys.contains(at)) return std::nullopt;
  return at.before ? end[-1].keys.low : end[-1].keys.high;
}

// The call crosses the route that it is in by itself. Otherwise a scout whose route was stale would
// send another over the same keys.
std::vector<Scouts::Stretch> Scouts::stretches_ahead(const routing::Routes& routes,
                                                     Position at) const {
  const auto high_of = [](const routing::Routes::Stretch& route) -> auto& { return route.high; };
  const size_t most = kMostScouts.clamp(crossed_ * kScoutsPerEmptyBranch);
  std::vector<Stretch> stretches;
  for (bool is_first = true; stretches.size() < most; is_first = false) {
    const auto route = find_interval(routes.all(), at, high_of);
    if (route == routes.all().end()) break;
    KeyRange keys{std::max(route->first, keys_left_->low),
                  std::string(lower_high(route->second.high, keys_left_->high))};
    const bool is_last = reverse_ ? keys.low == keys_left_->low : keys.high == keys_left_->high;
    if (!is_first) stretches.push_back({std::move(keys)});
    if (is_last) break;
    at.key = reverse_ ? route->first : route->second.high;
  }
  return stretches;
}

std::vector<Scouts::Errand> Scouts::take_errands(const routing::Routes& routes, Duration timeout) {
  std::vector<Errand> errands;
  if (!keys_left_) return errands;
  const Position at{reverse_ ? keys_left_->high : keys_left_->low, reverse_};
  if (findings_ == nullptr || first_ahead_of(at) == findings_->stretches.size()) {
    if (findings_ != nullptr) {
      crossed_ += std::ranges::count(findings_->stretches, true, &Stretch::is_empty);
    }
    findings_ = std::make_shared<Findings>(Findings{stretches_ahead(routes, at)});
    for (Stretch& stretch : findings_->stretches) {
      const auto done = [findings = findings_, &stretch](const Result& result) {
        stretch.is_empty = result.ok() && result.rows.empty();
        findings->out--;
      };
      errands.push_back(
          {{.from = stretch.keys.low, .to = stretch.keys.high, .limit = 1, .timeout = timeout},
           done});
    }
    findings_->out = errands.size();
  }
  keys_left_.reset();
  return errands;
}

}  // namespace roamtree::client
