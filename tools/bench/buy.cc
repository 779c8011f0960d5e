// buy: buyers that each begin a purchase as soon as their last has ended, as pgbench's clients do.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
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
// These lie before and after all the seats.
constexpr const char* kCounter = "sold";
constexpr std::array kAccounts = {"account/a", "wallet/b"};

std::string prefix_of(uint64_t event) { return fmt::format("seat/{:06}/", event); }

class Buyers {
 public:
  Buyers(const Settings& settings, const Buying& buying)
      : buying_(buying), first_free_(buying.events), client_(settings.client) {
    for (uint64_t event = 0; buying.seats == "best" && event < buying.events; event++) {
      const Result last = client_.scan(
          {.from = prefix_of(event), .to = prefix_of(event + 1), .limit = 1, .reverse = true});
      if (!last.ok()) throw Failure(last.outcome, last.message);
      if (!last.rows.empty()) note_sold(event, last.rows[0]);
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
  // How much the purchases have added to each of the shared keys.
  const std::map<std::string, int64_t>& added() const { return added_; }
  int64_t number_in(const std::string& key) {
    const Result found = client_.get(key);
    if (found.outcome > Outcome::kNo) throw Failure(found.outcome, found.message);
    return std::stoll(found.value.value_or("0"));
  }

 private:
  void transfer() {
    const size_t payer = random_.below(kAccounts.size());
    const std::string from = kAccounts.at(payer);
    const std::string to = kAccounts.at(1 - payer);
    auto done = [this, from, to, began = now()](Result result) {
      added_[from] -= result.ok() ? 1 : 0;
      added_[to] += result.ok() ? 1 : 0;
      result.rows = {};
      note(0, began, std::move(result));
    };
    client_.atomic({AtomicStep::add(from, -1), AtomicStep::add(to, 1)}, {}, done);
  }

  void buy() {
    if (buying_.transfers) return transfer();
    const uint64_t event = random_.below(buying_.events);
    const std::string prefix = prefix_of(event);
    const std::string order = fmt::format("{:016x}", random_.next());
    std::vector<AtomicStep> records{AtomicStep::insert("order/" + order, prefix)};
    if (buying_.counter) records.push_back(AtomicStep::add(kCounter, 1));
    auto done = [this, event, began = now()](Result result) {
      if (buying_.counter && result.ok()) added_[kCounter]++;
      note(event, began, std::move(result));
    };
    if (buying_.seats == "best") {
      const uint64_t first = first_free_[event];
      return client_.claim({{prefix, first, first + kSeatsInClaim, kSeatDigits}}, kSeatsInPurchase,
                           order, {.with = std::move(records)}, done);
    }
    std::vector<AtomicStep> steps;
    const uint64_t first = random_.below(kChoicesInEvent) * kSeatsInPurchase;
    for (uint64_t seat = first; seat < first + kSeatsInPurchase; seat++) {
      steps.push_back(
          AtomicStep::insert(fmt::format("{}{:0{}}", prefix, seat, kSeatDigits), order));
    }
    std::ranges::move(records, std::back_inserter(steps));
    client_.atomic(std::move(steps), {}, done);
  }

  void note(uint64_t event, Instant began, Result result) {
    const Instant ended = now();
    if (result.ok()) {
      sold_++;
      if (ended >= from_ && ended < until_) times_ms_.push_back((ended - began) / 1.0ms);
      if (buying_.seats == "best" && !result.rows.empty())
        note_sold(event, result.rows[kSeatsInPurchase - 1]);
    } else if (result.outcome != Outcome::kNo) {
      failure_ = std::move(result);
    }
    if (ended < until_ && !failure_) return buy();
    open_--;
  }

  void note_sold(uint64_t event, const RowView& last_seat) {
    const std::string_view key = last_seat.key;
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
  std::map<std::string, int64_t> added_;
  std::vector<double> times_ms_;
  std::optional<Result> failure_;
  Client client_;
};

}  // namespace

int buy(const Settings& settings, const Buying& buying) {
  Buyers buyers(settings, buying);
  std::map<std::string, int64_t> before;
  for (const char* key : {kCounter, kAccounts[0], kAccounts[1]})
    before[key] = buyers.number_in(key);
  const Instant from = now() + from_seconds(settings.warmup_seconds);
  std::vector<double> times_ms = buyers.run(from, from + std::chrono::seconds(settings.seconds));
  for (const auto& [key, added] : buyers.added()) {
    if (const int64_t found = buyers.number_in(key) - before[key]; found != added) {
      fmt::print(stderr, "{} has changed by {}, and not by {}.\n", key, found, added);
      return kExitWrongAnswer;
    }
  }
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
