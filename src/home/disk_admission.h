// Decides which writes a group may log while its disks lack room (replica/disk_room.h).
//
// A write is judged by all that it will store: its rows, and its retry record. The record of a
// write with the caller's request ID stays for minutes, with any value that the write returned or
// lost to. A session's record goes once it is acknowledged, and does not count.
//
//   Every majority has a disk that is   The group logs
//   down to its reserve                 what does not grow the rows
//   down to half of it                  of that, what leaves no such record, and deletes
//   full                                only what reads wait for: resolutions and cancellations
#pragma once

#include "home/leadership.h"

namespace roamtree::home {

enum class DiskAdmission { kLog, kRefuse, kWaitForLeaf };

// If so, any write may be logged.
inline bool has_room_on_disks(const Leadership& leadership) {
  return leadership.replica().voters_without_room().empty();
}

// `leaf` holds the write's first key, and is null while it is being loaded.
DiskAdmission admit_to_disks(const pb::Continuation& continuation, const tree::Node* leaf,
                             Leadership& leadership);

}  // namespace roamtree::home
