// The kernel dates only a socket's last segment. This tells when that was all of the last read, so
// that the date holds for every command in it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace roamtree::gateway {

class SegmentCount {
 public:
  // A read has given bytes and emptied the socket, so it took at least one new segment.
  void note_read() { reads_++; }
  // The time since the last read's input came, to within a tick. It is known only if each read
  // since the last call took just one segment, and no other has come.
  std::optional<Duration> age_of_last_read(int socket);

 private:
  // The segments that had come when the kernel was last asked and nothing was unread, and the reads
  // since.
  uint32_t segments_ = 0;
  uint32_t reads_ = 0;
};

}  // namespace roamtree::gateway
