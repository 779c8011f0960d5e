#include "raft/testing/safety_checker.h"

#include <fmt/format.h>

namespace roamtree::raft::testing {

void SafetyChecker::require(bool holds, const Server& server, std::string_view otherwise) {
  if (holds || !violation_.empty()) return;
  violation_ =
      fmt::format("server {} in term {} {}", raw(server.id), raw(server.raft->term()), otherwise);
}

void SafetyChecker::saw_write(const Server& server, const Write& write) {
  const Raft& raft = *server.raft;
  for (Index index = write.first; index < write.end; ++index) {
    const std::pair seen{raft.position(index - 1).term, raft.entry(index)};
    const auto known = written_.try_emplace({seen.second.term, index}, seen).first;
    require(known->second == seen, server, "wrote another entry at a known position");
  }
}

void SafetyChecker::saw_applied(const Server& server, Index index) {
  const Entry& entry = server.raft->entry(index);
  if (raw(index) > committed_.size()) committed_.push_back({entry, server.raft->term()});
  require(committed_.at(raw(index) - 1).entry == entry, server, "applied another entry");
}

void SafetyChecker::begin_read(const Server& server) {
  const Term term = server.raft->term();
  const ReadTicket ticket = server.raft->take_read_ticket();
  if (leaders_.upper_bound(term) != leaders_.end()) stale_reads_.try_emplace(term, ticket);
}

void SafetyChecker::inspect(const Server& server, Instant now) {
  if (!server.raft || !server.raft->is_leader()) return;
  const Raft& raft = *server.raft;
  const auto [leader, is_new] = leaders_.try_emplace(raft.term(), &server);
  require(leader->second == &server, server, "is the term's second leader");
  if (is_new) saw_elected(server, now);

  const Instant end = has_leases_ ? server.true_time(raft.lease_end()) : Instant{};
  if (now < end) {
    require(raft.term() == leaders_.rbegin()->first, server, "kept its lease too long");
  }
  if (raft.term() >= lease_.term) lease_ = {raft.term(), end};
  if (const auto stale = stale_reads_.find(raft.term()); stale != stale_reads_.end()) {
    require(raft.confirmed_reads() < stale->second, server, "confirmed a stale read");
  }
  if (has_leases_ && server.serves_reads(now)) {
    require(raw(server.applied) == committed_.size(), server, "would serve a stale read");
  }
}

void SafetyChecker::saw_elected(const Server& server, Instant now) {
  const Raft& raft = *server.raft;
  require(raft.term() < lease_.term || now >= lease_.end, server, "was elected inside a lease");
  for (Index index = raft.first_index(); raw(index) <= committed_.size(); ++index) {
    const Committed& committed = committed_[raw(index) - 1];
    if (committed.in_term >= raft.term()) continue;
    require(index <= raft.last_index() && raft.entry(index) == committed.entry, server,
            "was elected without a committed entry");
  }
}

std::vector<std::string> SafetyChecker::committed_commands() const {
  std::vector<std::string> commands;
  for (const Committed& committed : committed_) {
    if (committed.entry.kind == EntryKind::kCommand) commands.push_back(committed.entry.data);
  }
  return commands;
}

}  // namespace roamtree::raft::testing
