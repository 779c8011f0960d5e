// The backup command, and what it shares with restore.
#pragma once

#include <optional>
#include <string>

#include "base/keys.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"

namespace roamtree::cli {

struct BackupRequest {
  // "-" is the standard stream.
  std::string path;
  std::string from;
  std::string to;
  // Whether the bounds are written with \xNN.
  bool escaped = false;

  // Throws a Failure unless the bounds make a range that can hold a key.
  KeyRange range() const;
};

// One scan of a live index, so not a point in time. A file is replaced only by a whole backup.
void backup(Client& client, const BackupRequest& request);

// What all branches answer to a pb::DatesQuery.
pb::DateSet ask_for_dates(Client& client);

}  // namespace roamtree::cli
