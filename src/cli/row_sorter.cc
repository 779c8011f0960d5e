#include "cli/row_sorter.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <optional>
#include <tuple>

#include "backup/patch.h"
#include "client/call.h"
#include "tree/rows.h"

namespace roamtree::cli {
namespace {

// What a held row takes beside its key and value, while it is sorted.
constexpr size_t kBytesPerHeldRow = 48;
// A merge gives the disk back each time that it has read this much of a run.
constexpr uint64_t kDiscardBytes = 1 << 20;

// Orders a row mostly without a look at its key.
struct SortEntry {
  // The first eight bytes of the key after those that all the keys share.
  uint64_t head = 0;
  size_t row = 0;
};

std::vector<SortEntry> order_of(const Rows& rows) {
  std::string_view shared = rows.empty() ? "" : rows.front().key;
  for (const RowView row : rows) {
    shared = {shared.begin(), std::ranges::mismatch(shared, row.key).in1};
  }
  std::vector<SortEntry> order(rows.size());
  for (size_t row = 0; row < rows.size(); row++) {
    uint64_t head = 0;
    rows[row].key.copy(reinterpret_cast<char*>(&head), sizeof head, shared.size());
    order[row] = {be64toh(head), row};
  }
  std::ranges::sort(order, [&](const SortEntry& one, const SortEntry& other) {
    if (one.head != other.head) return one.head < other.head;
    return std::pair(rows[one.row].key, one.row) < std::pair(rows[other.row].key, other.row);
  });
  return order;
}

Lane lane_of(RowSource next_row) {
  return [next_row = std::move(next_row)] { return Chunk{read_chunk(next_row)}; };
}

}  // namespace

class RowSorter::RunReader {
 public:
  RunReader(std::shared_ptr<const BlockSpool> spool, Run run)
      : spool_(std::move(spool)), begin_(run.begin), discarded_to_(run.begin), unread_(run) {}
  RunReader(const RunReader&) = delete;

  // Returns false at the end. The last row is then no longer valid.
  bool advance() {
    while (!(row_ = rows_.next()) && unread_.begin != unread_.end) {
      spool_->read(unread_.begin, block_);
      rows_ = tree::RowReader(block_);
    }
    return row_.has_value();
  }
  const tree::Row& row() const { return *row_; }

  void discard_what_is_read() {
    if (row_ && unread_.begin < discarded_to_ + kDiscardBytes) return;
    spool_->discard(begin_, unread_.begin);
    discarded_to_ = unread_.begin;
  }

 private:
  const std::shared_ptr<const BlockSpool> spool_;
  const uint64_t begin_;
  uint64_t discarded_to_;
  Run unread_;
  std::string block_;
  tree::RowReader rows_{block_};
  std::optional<tree::Row> row_;
};

class RowSorter::RunWriter {
 public:
  RunWriter(BlockSpool& spool, size_t block_bytes, uint64_t lane_bytes = UINT64_MAX)
      : spool_(spool), block_bytes_(block_bytes), lane_bytes_(lane_bytes), parts_{{spool.end()}} {}

  void add(const tree::Row& row) {
    const bool ends_lane =
        spool_.end() - parts_.back().begin >= lane_bytes_ && row.key != rows_->last_key();
    if (ends_lane || block_.size() >= block_bytes_) flush();
    if (ends_lane) parts_.push_back({spool_.end()});
    rows_->add(row);
  }

  std::vector<Run> finish() {
    flush();
    return std::move(parts_);
  }

 private:
  void flush() {
    spool_.append(block_);
    parts_.back().end = spool_.end();
    block_.clear();
    rows_.emplace(block_);
  }

  BlockSpool& spool_;
  const size_t block_bytes_;
  const uint64_t lane_bytes_;
  std::vector<Run> parts_;
  std::string block_;
  std::optional<tree::RowWriter> rows_{std::in_place, block_};
};

void RowSorter::add(const Row& row) {
  if (is_full()) spill();
  if (came_in_order_) {
    came_in_order_ = last_key_ <= row.key;
    last_key_ = row.key;
  }
  held_.push_back({row.key, row.value, row.expires_at});
  held_bytes_ += row.key.size() + row.value.size() + kBytesPerHeldRow;
}

void RowSorter::spill() {
  await_spill();
  if (spool_ == nullptr) spool_ = std::make_shared<BlockSpool>();
  const size_t count = held_.size();
  auto write_run = [this, rows = std::exchange(held_, {})] {
    RunWriter writer(*spool_, settings_.block_bytes);
    for (const SortEntry& entry : order_of(rows)) {
      const RowView row = rows[entry.row];
      writer.add({row.key, row.value, client::expiry_ms(row.expires_at)});
    }
    return writer.finish().front();
  };
  spilling_ = std::async(std::launch::async | std::launch::deferred, std::move(write_run));
  held_.reserve(count, std::exchange(held_bytes_, 0) - count * kBytesPerHeldRow);
}

void RowSorter::await_spill() {
  if (spilling_.valid()) runs_.push_back(spilling_.get());
}

std::vector<Lane> RowSorter::finish() {
  if (spool_ == nullptr) return lanes_in_memory();
  spill();
  await_spill();
  held_ = {};
  const uint64_t lane_bytes = lane_bytes_for(spool_->end());
  ProgressLine progress;
  while (runs_.size() > settings_.runs_per_merge) {
    const std::vector<Run> runs = std::exchange(runs_, {});
    for (std::span rest(runs); !rest.empty();) {
      const size_t count = std::min(rest.size(), settings_.runs_per_merge);
      runs_.push_back(merge(rest.first(count), UINT64_MAX, progress).front());
      rest = rest.subspan(count);
    }
  }
  std::vector<Lane> lanes;
  for (const Run& part : merge(runs_, lane_bytes, progress)) {
    lanes.push_back(lane_of([reader = std::make_shared<RunReader>(spool_, part)] {
      return reader->advance() ? std::optional(backup::copy_of(reader->row())) : std::nullopt;
    }));
  }
  return lanes;
}

std::vector<RowSorter::Run> RowSorter::merge(std::span<const Run> runs, uint64_t lane_bytes,
                                             ProgressLine& progress) {
  std::deque<RunReader> readers;
  struct Head {
    std::string_view key;
    size_t run;
    RunReader* reader;
  };
  std::vector<Head> heap;
  for (const Run& run : runs) {
    RunReader& reader = readers.emplace_back(spool_, run);
    if (reader.advance()) heap.push_back({reader.row().key, readers.size(), &reader});
  }
  const auto comes_after = [](const Head& one, const Head& other) {
    return std::tie(one.key, one.run) > std::tie(other.key, other.run);
  };
  std::ranges::make_heap(heap, comes_after);
  RunWriter writer(*spool_, settings_.block_bytes, lane_bytes);
  for (uint64_t rows = 1; !heap.empty(); rows++) {
    std::ranges::pop_heap(heap, comes_after);
    RunReader& least = *heap.back().reader;
    writer.add(least.row());
    if (least.advance()) {
      heap.back().key = least.row().key;
      std::ranges::push_heap(heap, comes_after);
    } else {
      heap.pop_back();
    }
    least.discard_what_is_read();
    if (rows % kRowsPerProgress == 0) progress.show(fmt::format("Sorted {} rows", rows));
  }
  return writer.finish();
}

std::vector<Lane> RowSorter::lanes_in_memory() {
  const auto rows = std::make_shared<const Rows>(std::exchange(held_, {}));
  const auto order = std::make_shared<const std::vector<SortEntry>>(order_of(*rows));
  const auto row_at = [rows, order](size_t place) { return (*rows)[(*order)[place].row]; };
  const uint64_t lane_bytes = lane_bytes_for(held_bytes_);
  std::vector<Lane> lanes;
  for (size_t end = 0; end < rows->size();) {
    const size_t begin = end;
    for (uint64_t bytes = 0; end < rows->size(); end++) {
      if (bytes >= lane_bytes && row_at(end).key != row_at(end - 1).key) break;
      bytes += row_at(end).key.size() + row_at(end).value.size();
    }
    lanes.push_back(lane_of([row_at, place = begin, end]() mutable {
      return place < end ? std::optional(Row(row_at(place++))) : std::nullopt;
    }));
  }
  return lanes;
}

}  // namespace roamtree::cli
