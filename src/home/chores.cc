#include "home/chores.h"

namespace roamtree::home {

Instant Chores::turn(Instant now) {
  if (!seat_.has_applied(logged_at_)) return kNever;
  if (now < due_) return due_;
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

std::optional<pb::Command> Chores::next() {
  pb::Command command;
  const uint32_t cluster_level = seat_.context.directory.get().feature_level();
  if (raw(seat_.group.level()) < cluster_level) {
    command.set_feature_level(cluster_level);
  } else if (!seat_.group.has_begun()) {
    command.mutable_begin()->set_node_bytes(seat_.context.settings.node_bytes);
    command.mutable_begin()->set_retention_ms(seat_.context.settings.retention / 1ms);
    command.mutable_begin()->set_session_bytes(seat_.context.settings.session_bytes);
    command.mutable_begin()->set_ledger_bytes(seat_.context.settings.ledger_bytes);
    command.mutable_begin()->set_max_date_intervals(seat_.context.settings.max_date_intervals);
  } else if (seat_.group.has_old_records(seat_.clocks.earliest_ms())) {
    command.mutable_purge();
  } else {
    return std::nullopt;
  }
  return command;
}

}  // namespace roamtree::home
