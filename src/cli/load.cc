#include "cli/load.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "cli/failure.h"
#include "cli/lane_cutter.h"
#include "cli/own_prefixes.h"
#include "cli/row_sorter.h"
#include "cli/row_text.h"
#include "cli/terminal.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

size_t hash_of(const std::vector<Row>& rows) {
  size_t hash = 0;
  for (const Row& row : rows) {
    hash = absl::HashOf(hash, row.key, row.value, client::expiry_ms(row.expires_at));
  }
  return hash;
}

// Empty unless the chunk can be read, and is what it was before.
std::vector<Row> read_chunk_again(RowReader& reader, size_t hash) {
  try {
    std::vector<Row> rows = read_chunk([&] { return reader.next(); });
    if (hash_of(rows) == hash) return rows;
  } catch (const Failure&) {
    // It would blame a line that was sound.
  }
  return {};
}

// Differs after any write to a file.
auto size_and_time_of(const std::string& path) {
  std::error_code ignored;
  return std::pair(std::filesystem::file_size(path, ignored),
                   std::filesystem::last_write_time(path, ignored));
}

void store_sorted(RowSorter& sorter, LaneLoader& loader) {
  std::vector<Lane> lanes = sorter.finish();
  auto next = lanes.begin();
  loader.store([&] { return next == lanes.end() ? nullptr : std::move(*next++); },
               sorter.came_in_order());
}

// Sorts and stores as many rows at a time as fit in memory.
void store_in_parts(LaneLoader& loader, const RowSource& next_row) {
  for (bool has_more = true; has_more;) {
    RowSorter part;
    while (has_more && !part.is_full()) {
      const std::optional<Row> row = next_row();
      has_more = row.has_value();
      if (has_more) part.add(*row);
    }
    store_sorted(part, loader);
  }
}

// One run of the command.
class Load {
 public:
  Load(Client& client, const std::string& path)
      : client_(client),
        prefixes_(prefixes_of(client)),
        name_(path == "-" ? "standard input" : path),
        input_(path == "-" ? std::cin : file_),
        is_regular_file_(path != "-" && std::filesystem::is_regular_file(path)) {
    if (path != "-") file_.open(path);
    if (!input_) throw bad_input("Cannot open {}; check its name and permissions.", path);
  }

  Stored run() {
    check();
    LaneLoader loader(client_, LoadMode::kOverwrite, rows_);
    if (sorter_) {
      store_sorted(*sorter_, loader);
    } else if (is_in_order_) {
      store_in_order(loader, read_again(), bytes_);
    } else {
      store_in_parts(loader, read_again());
    }
    if (loader.answered_rows() == rows_) return loader.stored();
    throw Failure(
        loader.answered_rows() == 0 ? Outcome::kBadInput : Outcome::kUnknown,
        fmt::format("Only the first {} of {} rows were stored, since {} changed or could no "
                    "longer be read; run this again on a file that nothing is writing.",
                    loader.answered_rows(), rows_, name_));
  }

  std::vector<std::string> doubts() const { return reader_->doubts(); }

 private:
  void check() {
    if (!is_regular_file_) return read_into_sorter();
    const auto before = size_and_time_of(name_);
    const auto require_unchanged = [&] {
      if (size_and_time_of(name_) == before) return;
      throw bad_input("{} changed while it was checked; give a file that nothing is writing.",
                      name_);
    };
    try {
      bytes_ = before.first;
      const bool can_sort = has_room_to_spool(bytes_);
      note_chunks(/*stops_at_disorder=*/can_sort);
      if (!is_in_order_ && can_sort) {
        rewind();
        read_into_sorter();
      }
    } catch (const Failure&) {
      require_unchanged();
      throw;
    }
    // Both readings would agree on a file that was cut short ahead of the first.
    require_unchanged();
  }

  void rewind() {
    file_.clear();
    file_.seekg(0);
  }

  RowSource begin_check(ProgressLine& progress) {
    rows_ = 0;
    reader_.emplace(input_, name_);
    return [this, &progress] {
      std::optional<Row> row = reader_->next();
      if (row && prefixes_ && !contains_key(prefixes_->writable(), row->key)) {
        throw bad_input("{}", prefixes_->explain_refusal("write '" + escape(row->key) + "'"));
      }
      if (row && ++rows_ % kRowsPerProgress == 0) {
        progress.show(fmt::format("Checked {} rows", rows_));
      }
      return row;
    };
  }

  void read_into_sorter() {
    ProgressLine progress;
    sorter_.emplace();
    const RowSource next_row = begin_check(progress);
    while (const std::optional<Row> row = next_row()) sorter_->add(*row);
  }

  // Notes what a second reading must find.
  void note_chunks(bool stops_at_disorder) {
    ProgressLine progress;
    const RowSource next_row = begin_check(progress);
    std::string last_key;
    while (is_in_order_ || !stops_at_disorder) {
      const std::vector<Row> rows = read_chunk(next_row);
      if (rows.empty()) return;
      is_in_order_ &= last_key <= rows.front().key && std::ranges::is_sorted(rows, {}, &Row::key);
      chunk_hashes_.push_back(hash_of(rows));
      last_key = rows.back().key;
    }
  }

  // It ends early where the file has changed, and gives no row that differs from the first reading.
  RowSource read_again() {
    rewind();
    return [this, reader = std::make_shared<RowReader>(file_, name_), chunk = size_t{0},
            rows = std::vector<Row>(), given = size_t{0}]() mutable -> std::optional<Row> {
      if (given == rows.size()) {
        if (chunk == chunk_hashes_.size()) return std::nullopt;
        rows = read_chunk_again(*reader, chunk_hashes_[chunk++]);
        given = 0;
      }
      return rows.empty() ? std::nullopt : std::optional(std::move(rows[given++]));
    };
  }

  Client& client_;
  const std::shared_ptr<const Prefixes> prefixes_;
  const std::string name_;
  std::ifstream file_;
  std::istream& input_;
  const bool is_regular_file_;

  // Of the last reading that checked the input.
  std::optional<RowReader> reader_;
  uint64_t rows_ = 0;
  uint64_t bytes_ = 0;
  // It has all the rows, unless the file is to be read again.
  std::optional<RowSorter> sorter_;
  bool is_in_order_ = true;
  std::vector<size_t> chunk_hashes_;
};

}  // namespace

void load(Client& client, const std::string& path) {
  Load job(client, path);
  const Stored stored = job.run();
  print(fmt::format("Loaded {} rows.\n", stored.rows));
  for (const std::string& doubt : job.doubts()) print_aside(doubt + '\n');
  if (stored.ended_rows == 0) return;
  print(fmt::format(
      "Skipped {} rows that had ended; expires= is in milliseconds since 1970, not in seconds.\n",
      stored.ended_rows));
}

}  // namespace roamtree::cli
