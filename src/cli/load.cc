#include "cli/load.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iostream>

#include "cli/failure.h"
#include "cli/lanes.h"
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

// Differs after any write to a file.
auto size_and_time_of(const std::string& path) {
  std::error_code ignored;
  return std::pair(std::filesystem::file_size(path, ignored),
                   std::filesystem::last_write_time(path, ignored));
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
      loader.store(sorter_->finish(), sorter_->came_in_order());
    } else if (is_in_order_) {
      loader.store(lanes_of_file());
    } else {
      store_in_parts(loader);
    }
    return loader.stored();
  }

  std::vector<std::string> doubts() const { return reader_->doubts(); }

 private:
  struct LaneStart {
    TextReader::Place place;
    size_t chunk = 0;
  };

  void check() {
    if (!is_regular_file_) return read_into_sorter();
    const auto before = size_and_time_of(name_);
    const auto require_unchanged = [&] {
      if (size_and_time_of(name_) == before) return;
      throw bad_input("{} changed while it was checked; give a file that nothing is writing.",
                      name_);
    };
    try {
      const uint64_t bytes = before.first;
      const bool can_sort = has_room_to_spool(bytes);
      note_chunks(lane_bytes_for(bytes), /*stops_at_disorder=*/can_sort);
      if (!is_in_order_ && can_sort) {
        file_.clear();
        file_.seekg(0);
        read_into_sorter();
      }
    } catch (const Failure&) {
      require_unchanged();
      throw;
    }
    // Both readings would agree on a file that was cut short ahead of the first.
    require_unchanged();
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

  // Notes what a second reading must find, and where its lanes can begin.
  void note_chunks(uint64_t lane_bytes, bool stops_at_disorder) {
    ProgressLine progress;
    const RowSource next_row = begin_check(progress);
    std::string last_key;
    while (is_in_order_ || !stops_at_disorder) {
      TextReader::Place place = reader_->place();
      const std::vector<Row> rows = read_chunk(next_row);
      if (rows.empty()) return;
      is_in_order_ &= last_key <= rows.front().key && std::ranges::is_sorted(rows, {}, &Row::key);
      if (place.offset >= lane_starts_.size() * lane_bytes && last_key != rows.front().key) {
        lane_starts_.push_back({std::move(place), chunk_hashes_.size()});
      }
      chunk_hashes_.push_back(hash_of(rows));
      last_key = rows.back().key;
    }
  }

  // Gives no row that differs from the first reading.
  Lane read_again(const LaneStart& start, size_t end_chunk) {
    const auto reader = std::make_shared<RowReader>(file_, name_, start.place);
    return [this, reader, chunk = start.chunk, end_chunk]() mutable -> Chunk {
      if (chunk == end_chunk) return {};
      try {
        std::vector<Row> rows = read_chunk([&] { return reader->next(); });
        if (hash_of(rows) == chunk_hashes_[chunk++]) return {std::move(rows)};
      } catch (const Failure&) {
        // It would blame a line that was sound.
      }
      throw bad_input(
          "{} changed or could no longer be read; run this again on a file that nothing is "
          "writing.",
          name_);
    };
  }

  std::vector<Lane> lanes_of_file() {
    std::vector<Lane> lanes;
    for (size_t next = 1; next <= lane_starts_.size(); next++) {
      const bool is_last = next == lane_starts_.size();
      lanes.push_back(read_again(lane_starts_[next - 1],
                                 is_last ? chunk_hashes_.size() : lane_starts_[next].chunk));
    }
    return lanes;
  }

  void store_in_parts(LaneLoader& loader) {
    const Lane file = read_again(lane_starts_.front(), chunk_hashes_.size());
    std::optional<RowSorter> part(std::in_place);
    const auto next_rows = [&] {
      try {
        return file().rows;
      } catch (const Failure& failure) {
        throw loader.stopped_by(failure);
      }
    };
    for (auto rows = next_rows(); !rows.empty(); rows = next_rows()) {
      for (const Row& row : rows) {
        if (part->is_full()) {
          loader.store(part->finish(), part->came_in_order());
          part.emplace();
        }
        part->add(row);
      }
    }
    loader.store(part->finish(), part->came_in_order());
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
  // It has all the rows, unless the file is to be read again.
  std::optional<RowSorter> sorter_;
  bool is_in_order_ = true;
  std::vector<size_t> chunk_hashes_;
  std::vector<LaneStart> lane_starts_;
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
