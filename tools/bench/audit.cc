#include "bench/audit.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "bench/target.h"
#include "check/checker.h"
#include "check/history_file.h"

namespace roamtree::bench {
namespace {

// Long enough for a cluster to come back from the faults of a test.
constexpr Duration kFinalReadTimeout = 60s;
constexpr size_t kFinalReadsInFlight = 1'000;

std::vector<check::Call> read_finally(const Settings& settings, const check::History& history) {
  std::set<std::string_view> written;
  for (const check::Call& call : history.calls) {
    if (call.kind != check::Kind::kGet && call.kind != check::Kind::kScan) written.insert(call.key);
  }
  std::vector<check::Call> reads;
  reads.reserve(written.size());
  size_t in_flight = 0;
  bool failed = false;
  const std::unique_ptr<Target> target = connect(settings);
  for (const std::string_view key : written) {
    while (in_flight >= kFinalReadsInFlight) target->run_until(now() + 1ms);
    // One missing read fails the audit; there is no need to wait out the rest.
    if (failed) break;
    ++in_flight;
    check::Call& read = reads.emplace_back(check::Call{.client = settings.workload.clients,
                                                       .start = now(),
                                                       .key = std::string(key),
                                                       .final = true});
    target->start({.key = read.key, .timeout = kFinalReadTimeout}, [&](Result result) {
      failed |= !result.ok() && result.outcome != Outcome::kNo;
      read.end = now();
      read.result = std::move(result);
      --in_flight;
    });
  }
  while (in_flight > 0) target->run_until(now() + 1ms);
  return reads;
}

}  // namespace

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
  for (check::Call& read : read_finally(settings, history)) {
    file.append(check::to_line(read));
    history.calls.push_back(std::move(read));
  }
  const check::Verdict verdict = check::check_history(history);
  tally.wrong_answers += verdict.violations.size();
  if (!verdict.ok()) {
    tally.examples.insert(tally.examples.begin(), describe(verdict.violations.front(), history));
  }
  return history.calls.size();
}

}  // namespace roamtree::bench
