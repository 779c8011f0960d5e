// The bytes of a backup, which are checksummed blocks (docs/formats/backup.md). A backup of one
// instant holds a message in each. A *plain scan*, which is all that earlier releases made, holds
// rows, a mark at their end, and the dates of the request IDs that had been run.
//
// All these classes work in bounded memory.
#pragma once

#include <cstdint>
#include <functional>
#include <iosfwd>
#include <optional>
#include <string>

#include "base/key_ranges.h"
#include "proto/backup.pb.h"
#include "roamtree/client.h"
#include "tree/rows.h"

namespace roamtree::cli {

using ByteSink = std::function<void(std::string_view)>;

// Writes a plain scan.
class BackupWriter {
 public:
  // The file says nothing of the keys in `gaps`. cli/pinned_rows.h tells of `pins`.
  explicit BackupWriter(ByteSink sink, const KeyRange& range = {}, const KeyRanges& gaps = {},
                        const std::vector<pb::Pin>& pins = {});

  void add(const Row& row);
  // Writes the end mark and the dates, without which the output is not a valid backup.
  void finish(const pb::DateSet& used_dates = {});

 private:
  // Returns the block as it is written, and begins the next.
  std::string close_block();

  const ByteSink sink_;
  uint64_t checksum_;
  std::string block_;
  std::optional<tree::RowWriter> rows_;
};

// Writes a backup of one instant, which is valid once its instant has been added.
class InstantWriter {
 public:
  InstantWriter(ByteSink sink, const pb::BackupHeader& header);

  void add(const pb::BackupBlock& block);

 private:
  const ByteSink sink_;
  uint64_t checksum_;
};

// Reads either kind, and throws a Failure at anything that would not have been written. Patches
// come before later blocks are checked, so read to the end once before trusting any.
class BackupReader {
 public:
  // Where a block is, and the checksums before it and of it.
  struct Place {
    uint64_t offset = 0;
    uint64_t seed = 0;
    uint64_t checksum = 0;
    bool is_plain = false;
  };

  // `name` is what messages call the input. All that is read goes to `copy`, unless that is null.
  BackupReader(std::istream& input, std::string name, std::ostream* copy = nullptr);
  BackupReader(const BackupReader&) = delete;

  // The next patch or later patch, which is well formed and lasts until the next call. Null at the
  // end.
  const pb::BackupBlock* next();
  const Place& place() const { return place_; }
  // The packed rows of a patch that `next` has given. Nothing if the input has changed there.
  static std::optional<std::string> read_again(std::istream& input, const Place& place);

  // That of a plain scan has only its bounds.
  const pb::BackupHeader& header() const { return header_; }
  // Empty until the end. That of a plain scan has only its dates, if it has any.
  const pb::BackupInstant& instant() const { return instant_; }

 private:
  void read_block();
  void read_message();
  void read_plain_rows();
  void read_used_dates();
  bool has_more() const;
  std::string read(size_t size);
  [[noreturn]] void refuse(std::string_view problem) const;

  std::istream& input_;
  const std::string name_;
  std::ostream* const copy_;
  uint32_t version_ = 0;
  uint64_t offset_ = 0;
  Place place_;
  std::string block_;
  pb::BackupBlock message_;
  pb::BackupHeader header_;
  pb::BackupInstant instant_;
};

}  // namespace roamtree::cli
