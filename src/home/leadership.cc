#include "home/leadership.h"

#include "base/serialize.h"

namespace roamtree::home {

std::optional<replica::LogIndex> Leadership::propose(pb::Command& command) {
  if (!is_held()) return std::nullopt;
  command.set_time_ms(clocks_.earliest_ms());
  using enum raft::EntryKind;
  return replica_.propose(serialize(command), command.has_feature_level() ? kUpgrade : kCommand);
}

std::chrono::milliseconds Leadership::time_ahead() const {
  if (group_.time().now_ms() <= clocks_.earliest_ms()) return 0ms;
  const auto ahead = from_unix_ms(group_.time().now_ms()) - from_unix_ms(clocks_.median_ms());
  return ahead.count() > most_time_ahead_ / 1ms ? ahead : 0ms;
}

}  // namespace roamtree::home
