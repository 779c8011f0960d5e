#include "cli/backup_file.h"

#include <xxhash.h>

#include <iostream>

#include "cli/failure.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

constexpr std::string_view kMagic = "roamtree backup\n";
constexpr uint32_t kVersion = 1;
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

std::string header() { return std::string(kMagic) + bytes_of(kVersion); }

// Each checksum seeds the next, so a block that is lost, repeated or out of place is noticed too.
uint64_t checksum_of(std::string_view bytes, uint64_t previous) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), previous);
}

bool is_storable(const tree::Row& row) {
  return is_key(row.key) && row.value.size() <= kMaxValueBytes;
}

}  // namespace

BackupWriter::BackupWriter(Sink sink)
    : sink_(std::move(sink)), checksum_(checksum_of(header(), 0)), rows_(block_) {
  sink_(header());
}

void BackupWriter::add(const Row& row) {
  rows_->add({row.key, row.value, client::expiry_ms(row.expires_at)});
  if (block_.size() >= kBlockBytes) write_block();
}

void BackupWriter::finish() {
  if (!block_.empty()) write_block();
  // An empty block marks the end.
  write_block();
}

void BackupWriter::write_block() {
  checksum_ = checksum_of(block_, checksum_);
  sink_(bytes_of(static_cast<uint32_t>(block_.size())) + block_ + bytes_of(checksum_));
  block_.clear();
  rows_.emplace(block_);
}

BackupReader::BackupReader(std::istream& input, std::string name, std::ostream* copy)
    : input_(input), name_(std::move(name)), copy_(copy), checksum_(checksum_of(header(), 0)) {
  // A byte at a time, to tell a short file of another kind from a backup that is cut short.
  for (const char expected : kMagic) {
    if (read(1)[0] == expected) continue;
    throw bad_input("{} is not a backup; if it came from dump, give it to load.", name_);
  }
  if (const auto version = tree::load<uint32_t>(read(sizeof kVersion).data());
      version != kVersion) {
    throw bad_input("{} is in backup format {}, and this program reads {}; use a newer roamtree.",
                    name_, version, kVersion);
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
  }
  return std::nullopt;
}

void BackupReader::read_block() {
  const auto size = tree::load<uint32_t>(read(sizeof(uint32_t)).data());
  if (size > kMaxBlockBytes) refuse("is damaged");
  block_ = read(size);
  checksum_ = checksum_of(block_, checksum_);
  if (read(sizeof checksum_) != bytes_of(checksum_)) refuse("is damaged");
  rows_ = tree::RowReader(block_);
  ended_ = size == 0;
  if (ended_ && input_.peek() != std::istream::traits_type::eof()) refuse("goes on past its end");
}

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
