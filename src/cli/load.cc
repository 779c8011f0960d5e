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
#include "cli/own_prefixes.h"
#include "cli/row_text.h"
#include "cli/terminal.h"
#include "client/call.h"
#include "client/request_dates.h"

namespace roamtree::cli {
namespace {

// Several of the library's chunks, so that waiting for a batch's last one costs little.
constexpr size_t kBatchBytes = 1 << 20;
// Enough to keep a home busy while the next batch is read.
constexpr size_t kBatchesInFlight = 4;

// Sends batches without waiting for each, except where their order could show.
class Pipeline {
 public:
  Pipeline(Client& client, LoadMode mode) : client_(client), mode_(mode) {}

  // Without `may_repeat`, no other batch has any of these keys. `next_key` is the first of the
  // next batch.
  void send(std::vector<Row> rows, bool may_repeat, const std::string& next_key = "") {
    Batch batch{.rows = rows.size()};
    if (may_repeat) {
      for (const Row& row : rows) batch.key_hashes.insert(std::hash<std::string>()(row.key));
    }
    while (in_flight_.size() >= kBatchesInFlight || may_overtake(batch)) await_oldest();

    const auto promise = std::make_shared<std::promise<Result>>();
    batch.result = promise->get_future();
    in_flight_.push_back(std::move(batch));
    const auto done = [promise](Result result) { promise->set_value(std::move(result)); };
    if (mode_ == LoadMode::kOverwrite) return client_.load(std::move(rows), {}, done);
    RequestDates::load_absent(client_, std::move(rows), next_key, done);
  }

  void finish() {
    while (!in_flight_.empty()) await_oldest();
  }

  // The rows whose batches have been answered, and what became of those.
  uint64_t answered() const { return answered_; }
  const Stored& stored() const { return stored_; }

 private:
  struct Batch {
    size_t rows = 0;
    absl::flat_hash_set<size_t> key_hashes;
    std::future<Result> result;
  };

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
    const uint64_t kept = std::stoull(result.value.value_or("0"));
    answered_ += oldest.rows;
    stored_.rows += oldest.rows - result.ended_rows - kept;
    stored_.ended_rows += result.ended_rows;
    stored_.kept_keys += kept;
  }

  // A refusal promises that nothing was stored, which takes every batch to agree.
  [[noreturn]] void fail(const Result& result) {
    bool untouched = answered_ == 0 && result.outcome != Outcome::kUnknown;
    for (Batch& batch : in_flight_) untouched &= batch.result.get().outcome == Outcome::kRefused;
    if (untouched) throw Failure(result.outcome, result.message);
    throw Failure(Outcome::kUnknown,
                  fmt::format("The load stopped after row {}, and some later rows may be stored "
                              "too; run it again once `roamtree status` shows the cluster serving.",
                              answered_));
  }

  Client& client_;
  const LoadMode mode_;
  std::deque<Batch> in_flight_;
  uint64_t answered_ = 0;
  Stored stored_;
};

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

}  // namespace

std::fstream open_spool() {
  std::string path = std::filesystem::temp_directory_path() / "roamtree-load-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) throw bad_input("Cannot create {}; set TMPDIR to a writable folder.", path);
  std::fstream spool(path, std::ios::in | std::ios::out);
  close(descriptor);
  unlink(path.c_str());
  return spool;
}

void finish_spool(std::fstream& spool) {
  if (spool.flush()) return;
  throw bad_input("Cannot keep a copy of the input; set TMPDIR to a folder with more room.");
}

Stored store_rows(Client& client, const RowSource& next_row, LoadMode mode) {
  ProgressLine progress;
  Pipeline pipeline(client, mode);
  const auto next_batch = [&] {
    try {
      return read_batch(next_row);
    } catch (const Failure& failure) {
      pipeline.finish();
      if (pipeline.answered() == 0) throw;
      throw Failure(Outcome::kUnknown, fmt::format("Only the first {} rows were stored: {}",
                                                   pipeline.answered(), failure.what()));
    }
  };
  for (auto rows = next_batch(); !rows.empty();) {
    std::vector<Row> batch = std::exchange(rows, next_batch());
    pipeline.send(std::move(batch), /*may_repeat=*/false, rows.empty() ? "" : rows.front().key);
    progress.show(fmt::format("Stored {} rows", pipeline.answered()));
  }
  pipeline.finish();
  return pipeline.stored();
}

CheckedFile::CheckedFile(const std::string& path, RowFormat format)
    : name_(path == "-" ? "standard input" : path), format_(std::move(format)) {
  const bool from_stdin = path == "-";
  std::fstream file(from_stdin ? "" : path, std::ios::in);
  if (!from_stdin && !file) {
    throw bad_input("Cannot open {}; check its name and permissions.", path);
  }

  // What can be read only once is copied while it is checked.
  const bool spooled = from_stdin || !std::filesystem::is_regular_file(path);
  if (spooled) file_ = open_spool();
  const auto before_check = size_and_time_of(path);
  const auto require_unchanged = [&] {
    if (spooled || size_and_time_of(path) == before_check) return;
    throw bad_input("{} changed while it was checked; give a file that nothing is writing.", name_);
  };
  try {
    check(format_(from_stdin ? std::cin : file, name_, spooled ? &file_ : nullptr));
  } catch (const Failure&) {
    require_unchanged();
    throw;
  }
  // Both readings would agree on a file that was cut short ahead of the first.
  require_unchanged();
  if (!spooled) {
    file_ = std::move(file);
  } else {
    finish_spool(file_);
  }
}

void CheckedFile::check(const RowSource& next_row) {
  ProgressLine progress;
  for (auto rows = read_batch(next_row); !rows.empty(); rows = read_batch(next_row)) {
    rows_ += rows.size();
    batch_hashes_.push_back(hash_of(rows));
    progress.show(fmt::format("Checked {} rows", rows_));
  }
}

CheckedFile::BatchSource CheckedFile::read_again() {
  file_.clear();
  file_.seekg(0);
  return [this, next_row = format_(file_, name_, nullptr), batch = size_t{0}]() mutable {
    if (batch == batch_hashes_.size()) return std::vector<Row>();
    return read_batch_again(next_row, batch_hashes_[batch++]);
  };
}

Stored CheckedFile::store(Client& client) {
  ProgressLine progress;
  Pipeline pipeline(client, LoadMode::kOverwrite);
  const BatchSource next_batch = read_again();
  for (auto rows = next_batch(); !rows.empty(); rows = next_batch()) {
    pipeline.send(std::move(rows), /*may_repeat=*/true);
    progress.show(fmt::format("Stored {} of {} rows", pipeline.answered(), rows_));
  }
  pipeline.finish();
  if (pipeline.answered() == rows_) return pipeline.stored();
  throw Failure(
      pipeline.answered() == 0 ? Outcome::kBadInput : Outcome::kUnknown,
      fmt::format("Only the first {} of {} rows were stored, since {} changed or could no "
                  "longer be read; run this again on a file that nothing is writing.",
                  pipeline.answered(), rows_, name_));
}

void load(Client& client, const std::string& path) {
  const std::shared_ptr<const Prefixes> prefixes = prefixes_of(client);
  std::shared_ptr<RowReader> first_reading;
  CheckedFile file(path, [&](std::istream& input, const std::string& name, std::ostream* copy) {
    const auto reader = std::make_shared<RowReader>(input, name);
    if (first_reading == nullptr) first_reading = reader;
    return [reader, copy, prefixes] {
      std::optional<Row> row = reader->next();
      if (row && prefixes && !contains_key(prefixes->writable(), row->key)) {
        throw bad_input("{}", prefixes->explain_refusal("write '" + escape(row->key) + "'"));
      }
      if (row && copy != nullptr) *copy << format_row_with_expiry(*row);
      return row;
    };
  });
  const Stored stored = file.store(client);
  print(fmt::format("Loaded {} rows.\n", stored.rows));
  for (const std::string& doubt : first_reading->doubts()) print_aside(doubt + '\n');
  if (stored.ended_rows == 0) return;
  print(fmt::format(
      "Skipped {} rows that had ended; expires= is in milliseconds since 1970, not in seconds.\n",
      stored.ended_rows));
}

}  // namespace roamtree::cli
