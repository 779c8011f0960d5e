#include "admin/store_check.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamtree::admin {

void StoreCheck::add(GroupId group, const std::string& server) {
  awaited_[group].insert(server);
  ask(group, server);
}

bool StoreCheck::forget_unless_among(GroupId group, const std::vector<std::string>& servers) {
  const auto found = awaited_.find(group);
  const auto is_among = [&](const auto& each) { return std::ranges::count(servers, each) != 0; };
  if (found == awaited_.end() || std::ranges::all_of(found->second, is_among)) return false;
  awaited_.erase(found);
  return true;
}

void StoreCheck::ask() {
  for (const auto& [group, servers] : awaited_) {
    for (const std::string& server : servers) ask(group, server);
  }
}

void StoreCheck::ask(GroupId group, const std::string& server) {
  net::Transport& transport = context_.transport;
  pb::AuditQuery& query =
      *transport.to(transport.introduce(server)).add_control()->mutable_audit_query();
  query.set_group(raw(group));
  query.set_read_within_ms((context_.clock.now() - began_) / 1ms);
}

bool StoreCheck::receive(PeerId from, const pb::AuditAnswer& answer) {
  const auto found = awaited_.find(GroupId{answer.group()});
  if (found == awaited_.end()) return false;
  if (!answer.is_sound()) {
    return bytes_read_[from].note_done(static_cast<int64_t>(answer.bytes_read()));
  }
  found->second.erase(context_.transport.address_of(from));
  if (found->second.empty()) awaited_.erase(found);
  return passed_.emplace(GroupId{answer.group()}, from).second;
}

std::string StoreCheck::describe_awaited() const {
  const auto& [group, servers] = *awaited_.begin();
  return fmt::format("the replica of group {} on {}", raw(group), *servers.begin());
}

}  // namespace roamtree::admin
