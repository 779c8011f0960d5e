// SCAN's cursors. An ordered scan resumes from a key, but clients want a number, and many keep it
// in a signed 64-bit integer or a double.
//
// A short cursor, the default, is a random number below 2^53 that names a key which only this
// process remembers, and only for a while. Because it is random, one that was rounded, forgotten or
// made by another process is not taken for some other key: the chance is under one in ten billion.
//
// A long cursor is the key itself, with a checksum, as one decimal number. It means the same to
// every gateway for ever, and needs more than 64 bits. Every gateway accepts long cursors,
// whichever kind it makes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "base/random.h"

namespace roamtree::gateway {

struct CursorSettings {
  // A long cursor holds the key itself, so a scan can go on at any gateway, or after a restart.
  // That gain was not measured. It is off because some clients cannot hold one: phpredis got 100 of
  // 1,024 keys, and no error. Turn it on if scans move between gateways, and every client keeps a
  // cursor as a string or a big integer (journal/scan-cursors.md).
  bool are_long = false;
  // The memory for short cursors and their keys, which is enough for half a million if keys are
  // short.
  size_t max_bytes = 64 << 20;
};

class Cursors {
 public:
  Cursors(const CursorSettings& settings, Random random) : settings_(settings), random_(random) {}

  // Makes a cursor that resumes after the key. It is never "0", which begins and ends a scan.
  std::string make(std::string_view last_key);
  // Empty if the cursor was changed, made up or forgotten.
  std::optional<std::string> last_key(std::string_view cursor);

 private:
  struct Entry {
    uint64_t cursor = 0;
    std::string key;
    bool is_used = false;
  };
  // Entries, oldest first. Each of the two queues has half of `max_bytes`.
  struct Queue {
    std::list<Entry> entries;
    size_t bytes = 0;
  };

  void trim(Queue& queue);

  const CursorSettings settings_;
  Random random_;
  // A cursor that has been sent back is needed only if its page is asked for again. Those are kept
  // apart, so that the many pages of quick scans never push out the one cursor of a slow scan.
  Queue unused_;
  Queue used_;
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> by_cursor_;
};

}  // namespace roamtree::gateway
