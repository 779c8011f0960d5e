// The backup command, and what it shares with restore (docs/backups.md).
#pragma once

#include <optional>
#include <string>

#include "base/clock.h"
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
  // The path is a folder of instants. It is off because the command then runs until it is stopped.
  // Turn it on to recover to any time, or for a standby (journal/backups-of-one-instant.md).
  bool follow = false;

  // Throws a Failure unless the bounds make a range that can hold a key.
  KeyRange range() const;
};

struct NewBackupRequest : BackupRequest {
  // It needs no group outside its range. It is off because it is of no one instant. Turn it on
  // while another group is down (the same journal entry).
  bool plain_scan = false;
  // For how long a folder's instants are kept. Empty for ever.
  std::optional<Duration> keep;
};

// A file is replaced only by a whole backup.
void back_up(const ClientOptions& options, const NewBackupRequest& request);
// Prints what a backup would hold, as `dump` does.
void dump_one_instant(const ClientOptions& options, const KeyRange& range);

// What the branches of these keys answer to a pb::DatesQuery.
pb::DateSet ask_for_dates(Client& client, const KeyRange& keys = {});

}  // namespace roamtree::cli
