#include "cli/load.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>

#include "cli/failure.h"
#include "cli/row_text.h"
#include "cli/terminal.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

// Several of the library's chunks, so that waiting for a batch's last one costs little.
constexpr size_t kBatchBytes = 1 << 20;
// Enough to keep a home busy while the next batch is read.
constexpr size_t kBatchesInFlight = 4;

// Sends batches without waiting for each, except where their order could show.
class Pipeline {
 public:
  // Unless `prepare` is null, it is called once the pipeline is full, and nothing is sent before.
  Pipeline(Client& client, std::function<void()> prepare)
      : client_(client), prepare_(std::move(prepare)) {}

  void send(std::vector<Row> rows) {
    if (!prepare_) return launch(std::move(rows));
    held_.push_back(std::move(rows));
    if (held_.size() == kBatchesInFlight) release();
  }

  void finish() {
    if (prepare_) release();
    while (!in_flight_.empty()) await_oldest();
  }

  uint64_t stored() const { return stored_; }

 private:
  struct Batch {
    size_t rows = 0;
    absl::flat_hash_set<size_t> key_hashes;
    std::future<Result> result;
  };

  void release() {
    std::exchange(prepare_, nullptr)();
    for (std::vector<Row>& rows : std::exchange(held_, {})) launch(std::move(rows));
  }

  void launch(std::vector<Row> rows) {
    Batch batch{.rows = rows.size()};
    for (const Row& row : rows) batch.key_hashes.insert(std::hash<std::string>()(row.key));
    while (in_flight_.size() >= kBatchesInFlight || may_overtake(batch)) await_oldest();

    const auto promise = std::make_shared<std::promise<Result>>();
    batch.result = promise->get_future();
    in_flight_.push_back(std::move(batch));
    client_.load(std::move(rows), {},
                 [promise](Result result) { promise->set_value(std::move(result)); });
  }

  bool may_overtake(const Batch& batch) const {
    return std::ranges::any_of(in_flight_, [&](const Batch& earlier) {
      return std::ranges::any_of(batch.key_hashes,
                                 [&](size_t hash) { return earlier.key_hashes.contains(hash); });
    });
  }

  void await_oldest() {
    Batch oldest = std::move(in_flight_.front());
    in_flight_.pop_front();
    const Result result = oldest.result.get();
    if (!result.ok()) fail(result);
    stored_ += oldest.rows;
  }

  // A refusal promises that nothing was stored, which takes every batch to agree.
  [[noreturn]] void fail(const Result& result) {
    bool untouched = stored_ == 0 && result.outcome != Outcome::kUnknown;
    for (Batch& batch : in_flight_) untouched &= batch.result.get().outcome == Outcome::kRefused;
    if (untouched) throw Failure(result.outcome, result.message);
    throw Failure(Outcome::kUnknown,
                  fmt::format("The load stopped after row {}, and some later rows may be stored "
                              "too; run it again once `roamtree status` shows the cluster serving.",
                              stored_));
  }

  Client& client_;
  std::function<void()> prepare_;
  std::vector<std::vector<Row>> held_;
  std::deque<Batch> in_flight_;
  uint64_t stored_ = 0;
};

// A file without a name, so that it is gone however the command ends.
std::fstream open_spool() {
  std::string path = std::filesystem::temp_directory_path() / "roamtree-load-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) throw bad_input("Cannot create {}; set TMPDIR to a writable folder.", path);
  std::fstream spool(path, std::ios::in | std::ios::out);
  close(descriptor);
  unlink(path.c_str());
  return spool;
}

std::vector<Row> read_batch(const RowSource& next_row) {
  std::vector<Row> rows;
  for (size_t bytes = 0; bytes < kBatchBytes;) {
    std::optional<Row> row = next_row();
    if (!row) break;
    bytes += row->key.size() + row->value.size();
    rows.push_back(std::move(*row));
  }
  return rows;
}

size_t hash_of(const std::vector<Row>& rows) {
  size_t hash = 0;
  for (const Row& row : rows) {
    hash = absl::HashOf(hash, row.key, row.value, client::expiry_ms(row.expires_at));
  }
  return hash;
}

// Differs after any write to a file.
auto size_and_time_of(const std::string& path) {
  std::error_code ignored;
  return std::pair(std::filesystem::file_size(path, ignored),
                   std::filesystem::last_write_time(path, ignored));
}

// What the first reading of the input found, so that the second stores nothing else.
struct CheckedInput {
  uint64_t rows = 0;
  std::vector<size_t> batch_hashes;
};

CheckedInput check_rows(const RowSource& next_row) {
  ProgressLine progress;
  CheckedInput checked;
  for (auto rows = read_batch(next_row); !rows.empty(); rows = read_batch(next_row)) {
    checked.rows += rows.size();
    checked.batch_hashes.push_back(hash_of(rows));
    progress.show(fmt::format("Checked {} rows", checked.rows));
  }
  return checked;
}

// Empty unless the batch can be read, and is what it was before.
std::vector<Row> read_batch_again(const RowSource& next_row, size_t hash) {
  try {
    std::vector<Row> rows = read_batch(next_row);
    if (hash_of(rows) == hash) return rows;
  } catch (const Failure&) {
    // Its outcome would say that nothing has changed.
  }
  return {};
}

uint64_t store_rows(Pipeline& pipeline, const RowSource& next_row, const CheckedInput& checked,
                    const std::string& name) {
  ProgressLine progress;
  for (const size_t hash : checked.batch_hashes) {
    std::vector<Row> rows = read_batch_again(next_row, hash);
    if (rows.empty()) break;
    pipeline.send(std::move(rows));
    progress.show(fmt::format("Stored {} of {} rows", pipeline.stored(), checked.rows));
  }
  pipeline.finish();
  if (pipeline.stored() == checked.rows) return checked.rows;
  throw Failure(
      pipeline.stored() == 0 ? Outcome::kBadInput : Outcome::kUnknown,
      fmt::format("Only the first {} of {} rows were stored, since {} changed or could no "
                  "longer be read; run this again on a file that nothing is writing.",
                  pipeline.stored(), checked.rows, name));
}

RowSource read_lines(std::istream& input, const std::string& name, std::ostream* copy) {
  return [reader = RowReader(input, name), copy]() mutable {
    std::optional<Row> row = reader.next();
    if (row && copy != nullptr) *copy << format_row_with_expiry(*row);
    return row;
  };
}

}  // namespace

void load(Client& client, const std::string& path) {
  print(fmt::format("Loaded {} rows.\n", check_and_store(client, path, read_lines)));
}

uint64_t check_and_store(Client& client, const std::string& path, const RowFormat& format,
                         std::function<void()> prepare) {
  const bool from_stdin = path == "-";
  const std::string name = from_stdin ? "standard input" : path;
  std::ifstream file(from_stdin ? "" : path);
  if (!from_stdin && !file) {
    throw bad_input("Cannot open {}; check its name and permissions.", path);
  }
  std::istream& input = from_stdin ? std::cin : file;

  // What can be read only once is copied while it is checked.
  const bool spooled = from_stdin || !std::filesystem::is_regular_file(path);
  std::fstream spool = spooled ? open_spool() : std::fstream();
  const auto before_check = size_and_time_of(path);
  const auto require_unchanged = [&] {
    if (spooled || size_and_time_of(path) == before_check) return;
    throw bad_input("{} changed while it was checked; give a file that nothing is writing.", name);
  };
  CheckedInput checked;
  try {
    checked = check_rows(format(input, name, spooled ? &spool : nullptr));
  } catch (const Failure&) {
    require_unchanged();
    throw;
  }
  // Both readings would agree on a file that was cut short ahead of the first.
  require_unchanged();
  if (spooled && !spool.flush()) {
    throw bad_input("Cannot keep a copy of the input; set TMPDIR to a folder with more room.");
  }

  std::istream& again = spooled ? spool : input;
  again.clear();
  again.seekg(0);
  Pipeline pipeline(client, std::move(prepare));
  return store_rows(pipeline, format(again, name, nullptr), checked, name);
}

}  // namespace roamtree::cli
