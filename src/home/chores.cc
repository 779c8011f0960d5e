#include "home/chores.h"

namespace roamtree::home {

pb::Charter charter_for(const Settings& settings) {
  pb::Charter charter;
  charter.set_node_bytes(settings.node_bytes);
  charter.set_retention_ms(settings.retention / 1ms);
  charter.set_session_bytes(settings.session_bytes);
  charter.set_ledger_bytes(settings.ledger_bytes);
  charter.set_max_date_intervals(settings.max_date_intervals);
  return charter;
}

Instant Chores::turn(Instant now) {
  if (!seat_.has_applied(logged_at_)) return kNever;
  // Slices from groups that have risen stay sealed until this one has too.
  if (now < due_ && seat_.group.level() >= cluster_level()) return due_;
  const Settings& settings = seat_.context.settings;
  std::optional<pb::Command> chore = next();
  if (!chore) {
    due_ = now + settings.tidy_interval;
  } else if (const std::optional<replica::LogIndex> index = seat_.propose(*chore)) {
    logged_at_ = *index;
    due_ = now + settings.slice_pause;
  } else {
    due_ = now + settings.move_retry;
  }
  return due_;
}

FeatureLevel Chores::cluster_level() const {
  return FeatureLevel{seat_.context.directory.get().feature_level()};
}

std::optional<pb::Command> Chores::next() {
  pb::Command command;
  if (seat_.group.level() < cluster_level()) {
    command.set_feature_level(raw(cluster_level()));
  } else if (!seat_.group.has_begun()) {
    *command.mutable_begin() = charter_for(seat_.context.settings);
  } else if (seat_.group.has_old_records(seat_.clocks.earliest_ms())) {
    command.mutable_purge();
  } else {
    return std::nullopt;
  }
  return command;
}

}  // namespace roamtree::home
