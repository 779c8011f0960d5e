#include "cli/records.h"

#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/keys.h"
#include "base/table.h"
#include "cli/failure.h"
#include "cli/range_reader.h"
#include "cli/row_text.h"
#include "cli/terminal.h"
#include "cli/write_outcome.h"

namespace roamtree::cli {
namespace {

// Enough to hide the round trips, and 35 MB if every row is of the largest size.
constexpr uint64_t kPageRows = 2048;

// Prints the value, if the lookup found one, and otherwise fails.
void conclude(const Result& result, const RecordRequest& request) {
  print(value_line(result, request.escaped));
  if (result.outcome == Outcome::kNo) throw Failure(result.outcome, std::string(kNotFound));
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

WriteOptions write_options(const RecordRequest& request) {
  WriteOptions options{.ttl = request.ttl};
  if (request.if_value) options.if_value = bytes_of(*request.if_value, request.escaped);
  return identified(std::move(options), request.request_id);
}

void conclude_write(const Result& result, const RecordRequest& request, const WriteOptions& options,
                    std::string_view conflict) {
  report_write(result, options.request_id, value_line(result, request.escaped),
               result.value ? conflict : kNotFound);
}

// The least key after `key` that a user may store, or "" if there is none.
std::string key_after(std::string_view key) {
  return key.size() < kMaxKeyBytes ? successor_of(key) : end_of_prefix(std::string(key));
}

// Narrows the scan to what lies beyond `last`. Returns whether anything can.
bool advance(ScanOptions& page, std::string_view last) {
  std::string& bound = page.reverse ? page.to : page.from;
  bound = page.reverse ? last : key_after(last);
  return !bound.empty() && is_below(page.from, page.to);
}

void print_path(const std::vector<Step>& path) {
  if (path.empty()) return;
  Table table = {{"NODE", "GROUP", "WHERE", "MOVE", "WHY"}};
  for (const Step& step : path) {
    table.push_back({step.node, std::to_string(step.group), step.where, step.move, step.why});
  }
  print(aligned(table));
}

// They differ from run to run, so they are kept out of what a script reads.
void print_waits(const std::vector<Wait>& waits) {
  std::vector<std::string> parts;
  for (const Wait& wait : waits) {
    parts.push_back(fmt::format("{} {:.2f}", wait.stage, wait.time / 1.0ms));
  }
  if (!parts.empty()) fmt::print(stderr, "Waited, in ms: {}\n", fmt::join(parts, ", "));
}

}  // namespace

std::string bytes_of(const std::string& argument, bool escaped) {
  if (!escaped) return argument;
  if (std::optional<std::string> bytes = unescape(argument)) return std::move(*bytes);
  throw bad_input("With --escaped, each backslash must begin a \\xNN; write a backslash as \\x5c.");
}

std::string value_line(const Result& result, bool escaped) {
  if (!result.value) return "";
  return (escaped ? escape(*result.value) : *result.value) + '\n';
}

void get(Client& client, const RecordRequest& request) {
  conclude(client.get(bytes_of(request.key, request.escaped)), request);
}

void show_ttl(Client& client, const RecordRequest& request) {
  Result result = client.get(bytes_of(request.key, request.escaped));
  if (result.ok()) result.value = result.ttl ? fmt::format("{:.3f}", *result.ttl / 1.0s) : "never";
  conclude(result, request);
}

void explain_get(Client& client, const RecordRequest& request) {
  const Explanation explanation = client.explain_get(bytes_of(request.key, request.escaped));
  print_path(explanation.path);
  print_waits(explanation.waits);
  if (explanation.result.value) print("\nValue: ");
  conclude(explanation.result, request);
}

void insert(Client& client, const RecordRequest& request) {
  const WriteOptions options = write_options(request);
  conclude_write(client.insert(bytes_of(request.key, request.escaped),
                               bytes_of(request.value, request.escaped), options),
                 request, options, "The key already exists.");
}

void put(Client& client, const RecordRequest& request) {
  const WriteOptions options = write_options(request);
  conclude_write(client.put(bytes_of(request.key, request.escaped),
                            bytes_of(request.value, request.escaped), options),
                 request, options, kHoldsAnotherValue);
}

void erase(Client& client, const RecordRequest& request) {
  const WriteOptions options = write_options(request);
  conclude_write(client.erase(bytes_of(request.key, request.escaped), options), request, options,
                 kHoldsAnotherValue);
}

void scan(Client& client, const ScanRequest& request) {
  for_each_row(client, request, [](const Row& row) { print(format_row(row)); });
}

void dump(Client& client, const ScanRequest& request) {
  // Rows that go to a terminal are progress enough, and a line would be lost among them.
  const bool shows_progress = isatty(STDERR_FILENO) == 1 && isatty(STDOUT_FILENO) != 1;
  const auto progress = shows_progress ? std::make_unique<ProgressLine>() : nullptr;
  uint64_t rows = 0;
  for_each_row(client, request, [&](const Row& row) {
    print(format_row_with_expiry(row));
    if (++rows % kRowsPerProgress == 0 && progress) {
      progress->show(fmt::format("Dumped {} rows", rows));
    }
  });
}

void for_each_row(Client& client, const ScanRequest& request,
                  const std::function<void(const Row&)>& use) {
  ScanOptions page{.from = bytes_of(request.from, request.escaped),
                   .to = bytes_of(request.to, request.escaped),
                   .reverse = request.reverse};
  if (request.limit == UINT64_MAX && !request.reverse && is_below(page.from, page.to)) {
    return read_range(client, {page.from, page.to}, use);
  }
  for (uint64_t wanted = request.limit; wanted > 0; wanted -= page.limit) {
    page.limit = std::min(wanted, kPageRows);
    const Result result = client.scan(page);
    for (const RowView row : result.rows) use(Row(row));
    if (!result.ok()) throw Failure(result.outcome, result.message);
    if (result.rows.size() < page.limit || !advance(page, result.rows.back().key)) return;
  }
}

}  // namespace roamtree::cli
