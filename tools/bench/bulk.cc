// load and count. Both cut the keys into contiguous streams, and work through each in order, a
// batch at a time, on a thread with a client of its own.
#include <fmt/format.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "base/keys.h"
#include "bench/books.h"
#include "bench/commands.h"
#include "bench/target.h"
#include "cli/terminal.h"
#include "traffic/answers.h"

namespace roamtree::bench {
namespace {

constexpr size_t kBatchBytes = 256 << 10;
// Both kinds of batch may safely be repeated, and a long job should outlast a fail-over or two.
constexpr int kAttempts = 6;

class Job {
 public:
  explicit Job(const Settings& settings)
      : settings_(settings),
        records_(records_of(settings.workload)),
        batch_rows_(kBatchBytes / (records_.key_bytes() + records_.value_bytes())) {}

  // A stream covers the loaded keys numbered from `begin` to before `end`.
  using Stream = void (Job::*)(Target&, uint64_t begin, uint64_t end);
  void load_stream(Target& target, uint64_t begin, uint64_t end);
  void count_stream(Target& target, uint64_t begin, uint64_t end);

  // Runs this part's streams, and prints the result.
  void run(std::string_view verb, Stream stream);

 private:
  std::future<void> start(Stream stream, uint32_t index);
  Result insist(const auto& call) const;

  const Settings& settings_;
  const Records records_;
  const uint64_t batch_rows_;
  std::atomic<uint64_t> keys_ = 0;
  std::atomic<bool> failed_ = false;
};

Result Job::insist(const auto& call) const {
  for (int attempt = 1;; ++attempt) {
    Result result = call();
    if (result.ok()) return result;
    if (attempt == kAttempts || result.outcome == Outcome::kBadInput) {
      throw Failure(result.outcome, result.message);
    }
  }
}

void Job::load_stream(Target& target, uint64_t begin, uint64_t end) {
  const bool is_of_purchases = settings_.workload.is_of_purchases();
  while (begin < end && !failed_) {
    const uint64_t count = std::min(batch_rows_, end - begin);
    insist([&] {
      std::vector<Row> rows;
      rows.reserve(count);
      for (uint64_t n = begin; n < begin + count; ++n) {
        rows.push_back(is_of_purchases ? aisle_row(n) : loaded_row(records_, n));
      }
      return target.load(std::move(rows), settings_.client.timeout);
    });
    begin += count;
    keys_ += count;
  }
}

// The first and last streams are open-ended, so that no key anywhere goes uncounted.
void Job::count_stream(Target& target, uint64_t begin, uint64_t end) {
  const AnswerChecker checker(records_, Seating(settings_.workload.keys));
  const bool is_last = end == settings_.workload.keys;
  Key from = Seating::key_of(2 * begin);
  const Key until = is_last ? AnswerChecker::kEnd : Seating::key_of(2 * end);
  Request scan{.verb = Verb::kScan,
               .key = begin == 0 ? "" : records_.encode(from),
               .to = is_last ? "" : records_.encode(until),
               .limit = batch_rows_,
               .timeout = settings_.client.timeout};
  while (!failed_) {
    const Rows rows = insist([&] { return target.call(scan); }).rows;
    const bool ended = rows.size() < scan.limit;
    if (Fault fault = checker.check_rows(from, ended ? std::optional(until) : std::nullopt, rows)) {
      throw Failure(Outcome::kNo, fmt::format("Wrong answer in event {}: {}.", from.major, fault));
    }
    keys_ += rows.size();
    if (ended) return;
    from = records_.decode(rows.back().key)->successor();
    scan.key = successor_of(rows.back().key);
  }
}

std::future<void> Job::start(Stream stream, uint32_t index) {
  const uint64_t first = settings_.part.begin(settings_.workload.keys);
  const uint64_t keys = settings_.part.end(settings_.workload.keys) - first;
  const Part share{index, settings_.streams};
  return std::async(std::launch::async, [=, this] {
    if (share.begin(keys) == share.end(keys)) return;
    try {
      (this->*stream)(*connect(settings_), first + share.begin(keys), first + share.end(keys));
    } catch (...) {
      failed_ = true;
      throw;
    }
  });
}

void Job::run(std::string_view verb, Stream stream) {
  const uint64_t total = settings_.workload.keys;
  const uint64_t expected = settings_.part.end(total) - settings_.part.begin(total);
  const Instant began = now();
  std::vector<std::future<void>> streams;
  for (uint32_t i = 0; i < settings_.streams; ++i) streams.push_back(start(stream, i));
  {
    cli::ProgressLine line(/*log_period=*/0s);
    Instant next_line = began + 1s;
    uint64_t before = 0;
    for (std::future<void>& running : streams) {
      for (; running.wait_until(next_line) != std::future_status::ready; next_line += 1s) {
        const uint64_t keys = keys_;
        line.show(fmt::format("{} {} of {} keys ({:.0f}%), {} a second", verb, keys, expected,
                              100.0 * keys / expected, keys - std::exchange(before, keys)));
      }
      running.get();
    }
  }
  const uint64_t keys = keys_;
  const double seconds = to_seconds(now() - began);
  const nlohmann::json json = {
      {"keys", keys}, {"seconds", seconds}, {"keys_per_s", keys / seconds}};
  fmt::print("{}\n", settings_.json ? json.dump()
                                    : fmt::format("{} {} keys in {:.1f} s, {:.0f} a second", verb,
                                                  keys, seconds, keys / seconds));
}

}  // namespace

int load(const Settings& settings) {
  Job(settings).run("loaded", &Job::load_stream);
  return 0;
}

int count(const Settings& settings) {
  if (settings.workload.is_of_purchases()) {
    const auto [imbalance, keys] = audit_books(settings);
    if (!imbalance.empty())
      throw Failure(Outcome::kNo, "The books do not balance: " + imbalance + ".");
    fmt::print("{}\n", settings.json ? nlohmann::json{{"keys", keys}}.dump()
                                     : fmt::format("counted {} keys, and the books balance", keys));
    return 0;
  }
  Job(settings).run("counted", &Job::count_stream);
  return 0;
}

}  // namespace roamtree::bench
