#include "traffic/capacity.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>

namespace roamtree::traffic {
namespace {

// A rate is named by its place on the grid: the first rate times kGridRatio to that power.
constexpr double kGridRatio = 1.05;
// The first rate is often a good guess, and a trial far beyond the capacity is slow to recover
// from. So a stride begins short, and doubles until it doubles the rate.
constexpr int kFirstShortStride = 4;
constexpr int kLongestStride = 14;
// Confirming takes long, so it gives up at about a tenth of the rate that it began with.
constexpr int kMostPlacesDown = 48;
constexpr int kFailuresToBelieve = 2;

// Chooses the places to try, until one is served and the next has failed often enough.
class Bracket {
 public:
  Bracket(int first, int first_stride, int lowest)
      : next_(first), first_stride_(first_stride), stride_(first_stride), lowest_(lowest) {}

  void rule_out(int place) { failures_[place] = kFailuresToBelieve; }
  std::optional<int> next() const { return next_; }
  std::optional<int> served() const { return served_; }

  // The result of trying next().
  void note(bool was_served) {
    if (!was_served) {
      ++failures_[*next_];
    } else {
      served_ = next_;
      if (failures_.erase(*next_) > 0) stride_ = first_stride_;
    }
    next_ = choose();
  }

 private:
  std::optional<int> choose() {
    if (failures_.empty()) return *served_ + take_stride();
    const auto [failed, times] = *failures_.begin();
    if (!served_) {
      if (failed <= lowest_) return std::nullopt;
      return std::max(failed - take_stride(), lowest_);
    }
    if (failed > *served_ + 1) return *served_ + (failed - *served_) / 2;
    return times < kFailuresToBelieve ? std::optional(failed) : std::nullopt;
  }
  int take_stride() { return std::exchange(stride_, std::min(2 * stride_, kLongestStride)); }

  std::optional<int> next_;
  const int first_stride_;
  int stride_;
  const int lowest_;
  // The highest place that was served, and how often each above it has failed.
  std::optional<int> served_;
  std::map<int, int> failures_;
};

class Searcher {
 public:
  Searcher(const SearchSettings& settings, const std::function<Measured(const Trial&)>& run,
           const std::function<void(const SearchStep&)>& show)
      : settings_(settings),
        limits_{settings.p99_limit_ms, rule_of(settings.workload.name)},
        run_(run),
        show_(show),
        reached_(settings.skip) {}

  Search search() && {
    const int lowest =
        std::ceil(std::log(settings_.least_rate / settings_.first_rate) / std::log(kGridRatio));
    std::optional<int> most = 0;
    if (settings_.step_seconds > 0) most = narrow(Bracket(0, kFirstShortStride, lowest), false);
    if (!most) return std::move(search_);
    Bracket confirming(*most, 1, std::max(lowest, *most - kMostPlacesDown));
    confirming.rule_out(*most + 1);
    if (!narrow(confirming, true)) search_.capacity = 0;
    return std::move(search_);
  }

 private:
  std::optional<int> narrow(Bracket bracket, bool confirming) {
    while (const std::optional<int> place = bracket.next()) {
      bracket.note(
          is_served(std::round(settings_.first_rate * std::pow(kGridRatio, *place)), confirming));
      if (search_.tally.wrong_answers > 0) return std::nullopt;
    }
    return bracket.served();
  }

  bool is_served(double rate, bool confirming) {
    const Trial trial{
        .rate = rate,
        .seconds = confirming ? settings_.confirm_seconds : settings_.step_seconds,
        .confirming = confirming,
        .elapsed = next_start(confirming),
        .follows_success = !search_.steps.empty() && search_.steps.back().why_not.empty()};
    Measured measured = run_(trial);
    reached_ = trial.elapsed + std::chrono::seconds(measured.seconds);
    const SearchStep& step = search_.steps.emplace_back(judge(trial, measured));
    if (show_) show_(step);

    const bool served = step.why_not.empty();
    if (served || search_.capacity == 0 || measured.tally.wrong_answers > 0) {
      search_.reported = search_.steps.size() - 1;
      search_.tally = std::move(measured.tally);
    }
    if (served && confirming) search_.capacity = rate;
    return served;
  }

  // A trial begins with the events that are hot now, and opens ones that are still cold. Since
  // `drop` is calm between its openings, a short trial of it begins just before one, and a long
  // trial just after a peak.
  Duration next_start(bool confirming) const {
    const Duration period = settings_.workload.opening_period;
    if (settings_.workload.name != "drop") {
      return settings_.skip + (reached_ - settings_.skip) / period * period;
    }
    const Duration opened = reached_ / period * period;
    return opened +
           (confirming ? std::chrono::ceil<std::chrono::seconds>(period / 3) : period - 1s);
  }

  SearchStep judge(const Trial& trial, const Measured& measured) const {
    const Tally& tally = measured.tally;
    const auto rule = trial.confirming ? why_not_served : why_not_keeping_up;
    SearchStep step{.rate = trial.rate,
                    .seconds = measured.seconds,
                    .confirming = trial.confirming,
                    .served_per_s = 1.0 * tally.total(&Tick::served) / measured.seconds,
                    .why_not = rule(tally, limits_).value_or("")};
    if (measured.seconds < trial.seconds && step.why_not.empty())
      step.why_not = "too many were slow";
    for (const Histogram& latencies : tally.judged_by(limits_.opening).overall) {
      step.p99_ms = std::max(step.p99_ms, latencies.quantile_ms(0.99));
    }
    return step;
  }

  const SearchSettings& settings_;
  const Limits limits_;
  const std::function<Measured(const Trial&)>& run_;
  const std::function<void(const SearchStep&)>& show_;
  // How far the workload's schedule had got when the last trial ended.
  Duration reached_;
  Search search_;
};

}  // namespace

Search find_capacity(const SearchSettings& settings,
                     const std::function<Measured(const Trial&)>& run,
                     const std::function<void(const SearchStep&)>& show) {
  return Searcher(settings, run, show).search();
}

}  // namespace roamtree::traffic
