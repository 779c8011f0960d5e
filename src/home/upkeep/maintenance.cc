#include "home/upkeep/maintenance.h"

#include "home/move/retiring.h"

namespace roamtree::home {

pb::Config config_for(const Settings& settings) {
  pb::Config config;
  config.set_node_bytes(settings.node_bytes);
  config.set_retention_ms(settings.retention / 1ms);
  config.set_session_bytes(settings.session_bytes);
  config.set_request_id_table_bytes(settings.request_id_table_bytes);
  config.set_max_date_intervals(settings.max_date_intervals);
  return config;
}

Instant Maintenance::turn(Instant now) {
  if (!leadership_.has_applied(logged_at_)) return kNever;
  // A rise in the feature level does not wait until it is due, because slices from groups that have
  // risen stay sealed until this group has risen too.
  if (now < due_ && leadership_.group().level() >= directory_.highest_level()) return due_;
  std::optional<pb::Command> task = next();
  if (!task) {
    due_ = now + tidy_interval_;
  } else if (const std::optional<replica::LogIndex> index = leadership_.propose(*task)) {
    logged_at_ = *index;
    due_ = now + settings_.slice_pause;
  } else {
    due_ = now + settings_.move_retry;
  }
  return due_;
}

std::optional<pb::Command> Maintenance::next() {
  pb::Command command;
  if (leadership_.group().level() < directory_.highest_level()) {
    command.set_feature_level(raw(directory_.highest_level()));
    command.set_stream_secret(settings_.stream_secret());
  } else if (!leadership_.group().has_begun()) {
    *command.mutable_begin() = config_;
  } else if (should_close(leadership_.group(), directory_.get())) {
    command.set_close(true);
  } else if (leadership_.group().has_old_records(leadership_.clocks().attested_ms())) {
    command.mutable_purge();
  } else {
    return std::nullopt;
  }
  return command;
}

}  // namespace roamtree::home
