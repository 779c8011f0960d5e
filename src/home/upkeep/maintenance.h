// What a home logs on its own account: a rise in the feature level, a new group's configuration,
// and the purging of old retry records.
#pragma once

#include "home/leadership.h"
#include "home/settings.h"
#include "routing/directory.h"

namespace roamtree::home {

// What a group begins with, on a server that has these settings.
pb::Config config_for(const Settings& settings);

class Maintenance {
 public:
  // `config` is logged if the group is new. Entries are spaced and retried as the slices of a move
  // are.
  Maintenance(const Settings& settings, Leadership& leadership, const routing::Directory& directory,
              pb::Config config, Duration tidy_interval)
      : settings_(settings),
        leadership_(leadership),
        directory_(directory),
        config_(std::move(config)),
        tidy_interval_(tidy_interval) {}

  Instant turn(Instant now);

 private:
  std::optional<pb::Command> next();

  const Settings& settings_;
  Leadership& leadership_;
  const routing::Directory& directory_;
  const pb::Config config_;
  const Duration tidy_interval_;

  // The latest entry. Only one is in the log at a time.
  replica::LogIndex logged_at_{};
  Instant due_{};
};

}  // namespace roamtree::home
