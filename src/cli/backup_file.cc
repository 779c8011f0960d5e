#include "cli/backup_file.h"

#include <xxhash.h>

#include <iostream>

#include "base/check.h"
#include "cli/failure.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

constexpr std::string_view kMagic = "roamtree backup\n";
constexpr uint32_t kVersionWithoutDates = 1;
constexpr uint32_t kVersionWithDates = 2;
constexpr uint32_t kVersionWithRange = 3;
constexpr std::string_view kDatesMark = "dates\n";
constexpr size_t kIntervalBytes = 2 * sizeof(uint64_t);
// A block ends with the first row that takes it past this.
constexpr size_t kBlockBytes = 256 << 10;
// A damaged length must not be believed.
constexpr size_t kMaxBlockBytes = 1 << 20;

template <typename Number>
std::string bytes_of(Number number) {
  std::string bytes(sizeof number, '\0');
  tree::put_fixed(bytes.data(), number);
  return bytes;
}

std::string header(uint32_t version) { return std::string(kMagic) + bytes_of(version); }

// Each checksum seeds the next, so a block that is lost, repeated or out of place is noticed too.
uint64_t checksum_of(std::string_view bytes, uint64_t previous) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), previous);
}

// The oldest that will do, so that older programs can restore as much as possible.
uint32_t version_for(const KeyRange& range) {
  return range == KeyRange() ? kVersionWithDates : kVersionWithRange;
}

bool is_storable(const tree::Row& row) {
  return is_key(row.key) && row.value.size() <= kMaxValueBytes;
}

}  // namespace

BackupWriter::BackupWriter(Sink sink, const KeyRange& range)
    : sink_(std::move(sink)), checksum_(checksum_of(header(version_for(range)), 0)), rows_(block_) {
  sink_(header(version_for(range)));
  if (version_for(range) != kVersionWithRange) return;
  for (const std::string& bound : {range.low, range.high}) {
    block_ = bound;
    sink_(close_block());
  }
}

void BackupWriter::add(const Row& row) {
  rows_->add({row.key, row.value, client::expiry_ms(row.expires_at)});
  if (block_.size() >= kBlockBytes) sink_(close_block());
}

void BackupWriter::finish(const pb::DateSet& used_dates) {
  if (!block_.empty()) sink_(close_block());
  // An empty block marks the end of the rows.
  sink_(close_block());
  for (const pb::DateSet::Interval& interval : used_dates.intervals()) {
    block_ += bytes_of(interval.first_ms()) + bytes_of(interval.last_ms());
  }
  sink_(std::string(kDatesMark) + close_block());
}

std::string BackupWriter::close_block() {
  checksum_ = checksum_of(block_, checksum_);
  std::string bytes = bytes_of(static_cast<uint32_t>(block_.size())) + block_ + bytes_of(checksum_);
  block_.clear();
  rows_.emplace(block_);
  return bytes;
}

BackupReader::BackupReader(std::istream& input, std::string name, std::ostream* copy)
    : input_(input), name_(std::move(name)), copy_(copy) {
  // A byte at a time, to tell a short file of another kind from a backup that is cut short.
  for (const char expected : kMagic) {
    if (read(1)[0] == expected) continue;
    throw bad_input("{} is not a backup; if it came from dump, give it to load.", name_);
  }
  version_ = tree::load<uint32_t>(read(sizeof version_).data());
  if (version_ < kVersionWithoutDates || version_ > kVersionWithRange) {
    throw bad_input(
        "{} is in backup format {}, and this program reads up to {}; use a newer roamtree.", name_,
        version_, kVersionWithRange);
  }
  checksum_ = checksum_of(header(version_), 0);
  if (version_ != kVersionWithRange) return;
  for (std::string* bound : {&range_.low, &range_.high}) {
    read_block();
    *bound = block_;
  }
}

std::optional<Row> BackupReader::next() {
  while (!ended_) {
    const std::optional<tree::Row> row = rows_.next();
    if (rows_.malformed() || (row && !is_storable(*row))) refuse("holds a malformed row");
    if (row) {
      return Row{std::string(row->key), std::string(row->value), client::expires_at(row->expiry)};
    }
    read_block();
    rows_ = tree::RowReader(block_);
    ended_ = block_.empty();
    // Some programs after 0.3.0 wrote dates under the first version.
    if (ended_ && (version_ >= kVersionWithDates || has_more())) read_used_dates();
  }
  return std::nullopt;
}

void BackupReader::read_block() {
  const auto size = tree::load<uint32_t>(read(sizeof(uint32_t)).data());
  if (size > kMaxBlockBytes) refuse("is damaged");
  block_ = read(size);
  checksum_ = checksum_of(block_, checksum_);
  if (read(sizeof checksum_) != bytes_of(checksum_)) refuse("is damaged");
}

void BackupReader::read_used_dates() {
  for (const char expected : kDatesMark) {
    if (read(1)[0] != expected) refuse("goes on past its end");
  }
  read_block();
  if (block_.size() % kIntervalBytes != 0 || block_.size() > kMaxDateIntervals * kIntervalBytes) {
    refuse("holds malformed dates");
  }
  for (size_t at = 0; at < block_.size(); at += kIntervalBytes) {
    pb::DateSet::Interval& interval = *used_dates_.add_intervals();
    interval.set_first_ms(tree::load<uint64_t>(&block_[at]));
    interval.set_last_ms(tree::load<uint64_t>(&block_[at + sizeof(uint64_t)]));
  }
  if (has_more()) refuse("goes on past its end");
}

bool BackupReader::has_more() const { return input_.peek() != std::istream::traits_type::eof(); }

std::string BackupReader::read(size_t size) {
  std::string bytes(size, '\0');
  input_.read(bytes.data(), static_cast<std::streamsize>(size));
  offset_ += input_.gcount();
  if (!input_) refuse(input_.bad() ? "cannot be read" : "is cut short");
  if (copy_ != nullptr) *copy_ << bytes;
  return bytes;
}

void BackupReader::refuse(std::string_view problem) const {
  throw bad_input("{} {}, at or before byte {}; use another copy of the backup.", name_, problem,
                  offset_);
}

}  // namespace roamtree::cli
