// buy: buyers that each begin a purchase as soon as their last has ended, as pgbench's clients do.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "bench/commands.h"

namespace roamtree::bench {
namespace {

constexpr uint32_t kSeatsInPurchase = 4;
constexpr uint32_t kSeatDigits = 9;
// A claim looks this far beyond the last seat that its process has seen sold.
constexpr uint64_t kSeatsInClaim = 200'000;
// So many that two buyers seldom choose the same seats. scripts/postgresql.sql has the same.
constexpr uint64_t kChoicesInEvent = 100'000'000;

std::string prefix_of(uint64_t event) { return fmt::format("seat/{:06}/", event); }

class Buyers {
 public:
  Buyers(const Settings& settings, const Buying& buying)
      : buying_(buying), first_free_(buying.events), client_(settings.client) {
    for (uint64_t event = 0; buying.seats == "best" && event < buying.events; event++) {
      const Result last = client_.scan(
          {.from = prefix_of(event), .to = prefix_of(event + 1), .limit = 1, .reverse = true});
      if (!last.ok()) throw Failure(last.outcome, last.message);
      note_sold(event, last.rows);
    }
  }

  // Returns how long each purchase took, in milliseconds, of those that ended in [from, until).
  std::vector<double> run(Instant from, Instant until) {
    from_ = from;
    until_ = until;
    for (; open_ < buying_.buyers; open_++) buy();
    while (open_ > 0) client_.run_until(now() + 10ms);
    if (failure_) throw Failure(failure_->outcome, failure_->message);
    return std::move(times_ms_);
  }
  uint64_t sold() const { return sold_; }

 private:
  void buy() {
    const uint64_t event = random_.below(buying_.events);
    const std::string prefix = prefix_of(event);
    const std::string order = fmt::format("{:016x}", random_.next());
    const AtomicStep record_order = AtomicStep::insert("order/" + order, prefix);
    auto done = [this, event, began = now()](Result result) {
      note(event, began, std::move(result));
    };
    if (buying_.seats == "best") {
      const uint64_t first = first_free_[event];
      return client_.claim({{prefix, first, first + kSeatsInClaim, kSeatDigits}}, kSeatsInPurchase,
                           order, {.with = {record_order}}, done);
    }
    std::vector<AtomicStep> steps;
    const uint64_t first = random_.below(kChoicesInEvent) * kSeatsInPurchase;
    for (uint64_t seat = first; seat < first + kSeatsInPurchase; seat++) {
      steps.push_back(
          AtomicStep::insert(fmt::format("{}{:0{}}", prefix, seat, kSeatDigits), order));
    }
    steps.push_back(record_order);
    client_.atomic(std::move(steps), {}, done);
  }

  void note(uint64_t event, Instant began, Result result) {
    const Instant ended = now();
    if (result.ok()) {
      sold_++;
      if (ended >= from_ && ended < until_) times_ms_.push_back((ended - began) / 1.0ms);
      note_sold(event, result.rows);
    } else if (result.outcome != Outcome::kNo) {
      failure_ = std::move(result);
    }
    if (ended < until_ && !failure_) return buy();
    open_--;
  }

  void note_sold(uint64_t event, const Rows& seats) {
    if (seats.empty()) return;
    const std::string_view key = seats[seats.size() - 1].key;
    const uint64_t last = std::stoull(std::string(key.substr(key.size() - kSeatDigits)));
    first_free_[event] = std::max(first_free_[event], last + 1);
  }

  const Buying& buying_;
  Random random_{uint64_t{std::random_device()()} << 32 | std::random_device()()};
  std::vector<uint64_t> first_free_;
  Instant from_;
  Instant until_;
  uint32_t open_ = 0;
  uint64_t sold_ = 0;
  std::vector<double> times_ms_;
  std::optional<Result> failure_;
  Client client_;
};

}  // namespace

int buy(const Settings& settings, const Buying& buying) {
  Buyers buyers(settings, buying);
  const Instant from = now() + from_seconds(settings.warmup_seconds);
  std::vector<double> times_ms = buyers.run(from, from + std::chrono::seconds(settings.seconds));
  std::ranges::sort(times_ms);
  const double per_s = static_cast<double>(times_ms.size()) / settings.seconds;
  const double p99_ms = times_ms.empty() ? 0 : times_ms[times_ms.size() * 99 / 100];
  if (settings.json) {
    const nlohmann::json figures{{"per_s", per_s}, {"p99_ms", p99_ms}, {"sold", buyers.sold()}};
    fmt::print("{}\n", figures.dump());
  } else {
    fmt::print("{:.0f} purchases a second, p99 {:.1f} ms; {} in all\n", per_s, p99_ms,
               buyers.sold());
  }
  return 0;
}

}  // namespace roamtree::bench
