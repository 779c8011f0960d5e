#include "bench/audit.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "check/checker.h"
#include "check/history_file.h"

namespace roamtree::bench {
namespace {

// Long enough for a cluster to come back from the faults of a test.
constexpr Duration kFinalReadTimeout = 60s;
constexpr size_t kFinalReadsInFlight = 1'000;
constexpr Duration kRetryPause = 50ms;

bool is_answered(const check::Call& read) {
  return read.result.ok() || read.result.outcome == Outcome::kNo;
}

}  // namespace

std::vector<check::Call> read_finally(Target& target, const std::set<std::string_view>& keys,
                                      uint32_t client, Duration timeout) {
  std::vector<check::Call> reads;
  reads.reserve(keys.size());
  size_t unfinished = 0;
  std::vector<check::Call*> refused;
  bool failed = false;
  const auto send = [&](check::Call* read) {
    const Instant deadline = read->start + timeout;
    const Duration left = std::max<Duration>(deadline - now(), kRetryPause);
    target.start({.key = read->key, .timeout = left}, [&, read, deadline](Result result) {
      read->end = now();
      read->result = std::move(result);
      if (read->result.outcome == Outcome::kRefused && now() < deadline) {
        refused.push_back(read);
        return;
      }
      failed |= !is_answered(*read);
      --unfinished;
    });
  };
  const auto wait_for_fewer_than = [&](size_t most) {
    while (unfinished >= most) {
      target.run_until(now() + (refused.empty() ? 1ms : kRetryPause));
      for (check::Call* read : std::exchange(refused, {})) send(read);
    }
  };
  for (const std::string_view key : keys) {
    wait_for_fewer_than(kFinalReadsInFlight);
    // One missing read fails the audit; there is no need to wait out the rest.
    if (failed) break;
    ++unfinished;
    send(&reads.emplace_back(
        check::Call{.client = client, .start = now(), .key = std::string(key), .final = true}));
  }
  wait_for_fewer_than(1);
  return reads;
}

HistoryFile::HistoryFile(const std::string& path)
    : file_(path.empty() ? std::tmpfile() : std::fopen(path.c_str(), "w"), std::fclose) {
  if (!file_ || fcntl(fileno(file_.get()), F_SETFL, O_APPEND) != 0) {
    throw Failure(Outcome::kBadInput,
                  fmt::format("Cannot write the history {}: {}. Choose another --history.", path,
                              std::strerror(errno)));
  }
  std::ostringstream header;
  check::write_history({.preloaded = true}, header);
  append(header.str());
}

void HistoryFile::append(std::string_view lines) const {
  if (write(fileno(file_.get()), lines.data(), lines.size()) != std::ssize(lines)) {
    throw Failure(Outcome::kRefused, "The history could not be written. Is its disk full?");
  }
}

check::History HistoryFile::read() const {
  std::ifstream in(fmt::format("/proc/self/fd/{}", fileno(file_.get())));
  check::History history;
  if (const auto problem = in ? check::read_history(in, history) : "it cannot be opened") {
    throw Failure(Outcome::kRefused, "The history could not be read back: " + *problem);
  }
  return history;
}

size_t finish_audit(const Settings& settings, const HistoryFile& file, Tally& tally) {
  check::History history = file.read();
  std::set<std::string_view> written;
  for (const check::Call& call : history.calls) {
    if (call.kind != check::Kind::kGet && call.kind != check::Kind::kScan) written.insert(call.key);
  }
  std::optional<Result> unanswered;
  const std::unique_ptr<Target> target = connect(settings);
  for (check::Call& read :
       read_finally(*target, written, settings.workload.clients, kFinalReadTimeout)) {
    // In a later run's history this hold would be a permanent value, and its end a lost write.
    if (read.result.expires_at) {
      target->call({.verb = Verb::kDelete, .key = read.key, .timeout = settings.client.timeout});
    }
    // The checker would take a final read that failed for a lost write.
    read.final = is_answered(read);
    if (!read.final) unanswered = read.result;
    file.append(check::to_line(read));
    history.calls.push_back(std::move(read));
  }
  const check::Verdict verdict = check::check_history(history);
  tally.wrong_answers += verdict.violations.size();
  if (!verdict.ok()) {
    tally.examples.insert(tally.examples.begin(), describe(verdict.violations.front(), history));
  }
  if (unanswered && tally.wrong_answers == 0) {
    throw Failure(unanswered->outcome,
                  "The audit is incomplete, since a key could not be read. " + unanswered->message);
  }
  return history.calls.size();
}

}  // namespace roamtree::bench
