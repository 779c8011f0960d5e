// What a home logs on its own account: a rise in the feature level, a new group's configuration,
// and the purging of old retry records.
#pragma once

#include "home/leadership.h"

namespace roamtree::home {

// What a group begins with, on a server that has these settings.
pb::Config config_for(const Settings& settings);

class Maintenance {
 public:
  explicit Maintenance(Leadership& leadership) : leadership_(leadership) {}

  Instant turn(Instant now);

 private:
  FeatureLevel cluster_level() const;
  std::optional<pb::Command> next();

  Leadership& leadership_;
  // There is one in the log at a time.
  replica::LogIndex logged_at_{};
  Instant due_{};
};

}  // namespace roamtree::home
