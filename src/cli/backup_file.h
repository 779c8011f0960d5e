// The bytes of a backup: rows in checksummed blocks, and a mark at the end
// (docs/formats/backup.md). Both classes work in bounded memory.
#pragma once

#include <cstdint>
#include <functional>
#include <iosfwd>
#include <optional>
#include <string>

#include "roamtree/client.h"
#include "tree/rows.h"

namespace roamtree::cli {

class BackupWriter {
 public:
  using Sink = std::function<void(std::string_view)>;

  explicit BackupWriter(Sink sink);

  void add(const Row& row);
  // Writes the end mark, without which the output is not a valid backup.
  void finish();

 private:
  void write_block();

  const Sink sink_;
  uint64_t checksum_;
  std::string block_;
  std::optional<tree::RowWriter> rows_;
};

// Throws a Failure at anything that a BackupWriter would not have written. Rows come before later
// blocks are checked, so read to the end once before trusting any.
class BackupReader {
 public:
  // `name` is what messages call the input. All that is read goes to `copy`, unless that is null.
  BackupReader(std::istream& input, std::string name, std::ostream* copy = nullptr);
  BackupReader(const BackupReader&) = delete;

  // Empty at the end.
  std::optional<Row> next();

 private:
  void read_block();
  std::string read(size_t size);
  [[noreturn]] void refuse(std::string_view problem) const;

  std::istream& input_;
  const std::string name_;
  std::ostream* const copy_;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
  std::string block_;
  tree::RowReader rows_{""};
  bool ended_ = false;
};

}  // namespace roamtree::cli
