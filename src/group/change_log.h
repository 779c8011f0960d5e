// The latest records of one group's stream of changes (change_stream.h), in one replica's memory.
//
// A *cursor* names a place between two records, by the bytes before it and a hash of them all. It
// means the same on every replica, and is found on none whose history differs, as it does after a
// restore from old disks. Only the cursor of the end is replicated state. How far back a replica
// reaches is its own affair: after a start or a snapshot, it has nothing from before that state.
//
// A record may have an *attachment*: bulky details that most readers do not want. Those have a
// bound of their own, so they never push a record out.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roamtree::group {

struct Cursor {
  uint64_t offset = 0;
  uint64_t digest = 0;

  bool operator==(const Cursor&) const = default;
};

class ChangeLog {
 public:
  explicit ChangeLog(Cursor end = {}) : end_(end) {}

  Cursor end() const { return end_; }
  uint64_t first_offset() const { return blocks_.empty() ? end_.offset : blocks_.front().offset; }
  size_t bytes() const { return end_.offset - first_offset(); }
  // Of the logs of one process, that with the least has the oldest records to drop.
  uint64_t age_rank() const { return blocks_.empty() ? UINT64_MAX : blocks_.front().last_append; }
  size_t attached_bytes() const { return attached_bytes_; }
  // That of the record at this offset. Empty if it has none, or none any more.
  std::string_view attachment_at(uint64_t offset) const;
  // Any offset may be asked about. There is a cursor only where a record begins, and at the end.
  std::optional<Cursor> cursor_at(uint64_t offset) const;
  bool has(Cursor cursor) const { return cursor_at(cursor.offset) == cursor; }
  // Shows each record from a cursor that the log has, with its offset, until `take` returns false.
  // Returns the cursor before the record that was not taken, or the end.
  Cursor read(Cursor from, absl::FunctionRef<bool(uint64_t, std::string_view)> take) const;

  // This may drop the oldest records and attachments.
  void append(std::string_view record, std::string_view attachment = {});
  void drop_oldest() { blocks_.pop_front(); }
  void drop_oldest_attachment();
  void drop_all();

 private:
  // Each record follows a header, which has the digest before it and its size.
  struct Block {
    uint64_t offset = 0;
    std::string bytes;
    // Where each header is in those.
    std::vector<uint16_t> starts;
    uint64_t last_append = 0;
  };

  std::deque<Block>::const_iterator block_at(uint64_t offset) const;

  std::deque<Block> blocks_;
  Cursor end_;
  std::map<uint64_t, std::string> attachments_;
  size_t attached_bytes_ = 0;
};

// The most bytes that a log holds.
size_t most_bytes_of_changes();

}  // namespace roamtree::group
