#include "replica/restart_token.h"

#include <string_view>

#include "store/bytes.h"

namespace roamtree::replica {
namespace {

// The cold groups follow this. A token without it has none.
constexpr GroupId kEndOfGroups{UINT32_MAX};

}  // namespace

RestartToken::Verdict RestartToken::load() const {
  const std::string token = disk_.load_restart_token();
  std::string_view rest = token;
  store::LogPosition end{};
  PeerId server = kNobody;
  uint64_t durable = 0;
  uint64_t in_flight = 0;
  if (!store::take(rest, end) || !store::take(rest, server) || server != self_) return {};
  if (!store::take(rest, durable) || !store::take(rest, in_flight)) return {};
  std::vector<GroupId> groups;
  std::vector<GroupId> cold;
  GroupId group{};
  while (store::take(rest, group) && group != kEndOfGroups) groups.push_back(group);
  while (store::take(rest, group)) cold.push_back(group);
  if (log_.durable_checksum() == durable || log_.durable_checksum() == in_flight) {
    return {.current = std::move(groups), .cold = std::move(cold)};
  }
  // A longer log may be from a process that could not write this token.
  return log_.durable() < end ? Verdict{.old = std::move(groups)} : Verdict{};
}

void RestartToken::save(const std::vector<GroupId>& groups, const std::vector<GroupId>& cold) {
  bytes_.clear();
  store::put(bytes_, log_.durable());
  store::put(bytes_, self_);
  store::put(bytes_, log_.durable_checksum());
  store::put(bytes_, log_.last_checksum());
  for (const GroupId group : groups) store::put(bytes_, group);
  store::put(bytes_, kEndOfGroups);
  for (const GroupId group : cold) store::put(bytes_, group);
  if (bytes_ == saved_) return;
  saved_.swap(bytes_);
  disk_.save_restart_token(saved_);
}

}  // namespace roamtree::replica
