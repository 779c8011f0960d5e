// The bytes of a backup: rows in checksummed blocks, a mark at their end, and the dates of the
// request IDs that had been run (docs/formats/backup.md). Both classes work in bounded memory.
#pragma once

#include <cstdint>
#include <functional>
#include <iosfwd>
#include <optional>
#include <string>

#include "base/keys.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"
#include "tree/rows.h"

namespace roamtree::cli {

// The used dates may have at most this many intervals.
inline constexpr size_t kMaxDateIntervals = 32;

class BackupWriter {
 public:
  using Sink = std::function<void(std::string_view)>;

  explicit BackupWriter(Sink sink, const KeyRange& range = {});

  void add(const Row& row);
  // Writes the end mark and the dates, without which the output is not a valid backup.
  void finish(const pb::DateSet& used_dates = {});

 private:
  // Returns the block as it is written, and begins the next.
  std::string close_block();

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
  // The keys that were backed up.
  const KeyRange& range() const { return range_; }
  // At the end, this is a checksum of the whole backup.
  uint64_t checksum() const { return checksum_; }
  // Empty until the end, and in a backup from an older cluster or program.
  const pb::DateSet& used_dates() const { return used_dates_; }

 private:
  void read_block();
  void read_used_dates();
  bool has_more() const;
  std::string read(size_t size);
  [[noreturn]] void refuse(std::string_view problem) const;

  std::istream& input_;
  const std::string name_;
  std::ostream* const copy_;
  uint32_t version_ = 0;
  KeyRange range_;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
  std::string block_;
  tree::RowReader rows_{""};
  bool ended_ = false;
  pb::DateSet used_dates_;
};

}  // namespace roamtree::cli
