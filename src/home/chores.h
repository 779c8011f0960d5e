// What a home logs on its own account: a rise in the feature level, a new group's charter, and the
// purging of old retry records.
#pragma once

#include "home/seat.h"

namespace roamtree::home {

// What a group begins with, on a server that has these settings.
pb::Charter charter_for(const Settings& settings);

class Chores {
 public:
  explicit Chores(Seat& seat) : seat_(seat) {}

  Instant turn(Instant now);

 private:
  FeatureLevel cluster_level() const;
  std::optional<pb::Command> next();

  Seat& seat_;
  // There is one in the log at a time.
  replica::LogIndex logged_at_{};
  Instant due_{};
};

}  // namespace roamtree::home
