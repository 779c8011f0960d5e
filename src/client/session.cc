#include "client/session.h"

#include <utility>

#include "base/probes.h"

namespace roamtree::client {
namespace {

// Longer than an election, since each further session costs every group a mark for ten minutes.
constexpr Duration kHeldUpAfter = 1s;
// Beyond so many, groups that hold up writes share a session.
constexpr size_t kMostSessions = 8;
// Far more than a client's open writes, and still short on the wire.
constexpr uint64_t kMostSkipped = 1 << 20;

// The write that has been open for too long, if there is one.
const OpenWrite* holding_up(const Session& session, Instant now) {
  if (session.open.empty()) return nullptr;
  const OpenWrite* oldest = session.open.begin()->second;
  return now - oldest->numbered_at >= kHeldUpAfter ? oldest : nullptr;
}

}  // namespace

void OpenWrite::note_sent(GroupId group, Doubt attempt) {
  sent_to = group;
  if (is_undated()) return;
  home_time.reset();
  in_doubt.push_back(attempt);
}

bool Sessions::identify(OpenWrite& write, Destination destination, Instant now,
                        pb::Write& attempt) {
  // Once an attempt is in doubt its date is fixed, and a wrong one would leave it so for good.
  if (write.in_doubt.empty()) {
    if (!write.home_time && !discovery_.is_sure_of_time()) return false;
    release_if_unused(write);
    write.uses_session = true;
    write.session = &choose_session(destination, now);
    write.sequence = write.session->next_sequence++;
    write.created = choose_date(write);
    write.numbered_at = now;
    write.session->open.emplace_hint(write.session->open.end(), write.sequence, &write);
  }
  pb::SessionId& id = *attempt.mutable_session_id();
  id.set_session(write.session->id);
  id.set_sequence(write.sequence);
  id.set_acknowledged(write.session->open.begin()->first);
  id.set_created_ms(to_unix_ms(write.created));
  return true;
}

WallTime Sessions::choose_date(const OpenWrite& write) const {
  if (write.home_time) return *write.home_time;
  return discovery_.is_time_disputed() ? OpenWrite::kUndated : discovery_.cluster_time();
}

Session& Sessions::choose_session(Destination destination, Instant now) {
  Session* flowing = nullptr;
  Session* held_up = nullptr;
  for (Session& session : sessions_) {
    if (session.is_shared) continue;
    if (const OpenWrite* oldest = holding_up(session, now)) {
      if (oldest->sent_to == destination()) return session;
      held_up = &session;
    } else if (flowing == nullptr) {
      flowing = &session;
    }
  }
  if (flowing != nullptr) return *flowing;
  if (held_up != nullptr) {
    if (sessions_.size() >= kMostSessions) return *held_up;
    RT_REACHED("client: a stuck write's session was left to its group");
  }
  sessions_.remove_if([](const Session& old) { return old.is_shared && old.open.empty(); });
  return sessions_.emplace_back(Session{.id = random_.next()});
}

void Sessions::take_home_time(OpenWrite& write, const pb::Reply& reply) {
  RT_REACHED("client: a write asked its home for the time");
  // A server of an older version does not say.
  write.home_time =
      reply.time_ms() != 0 ? from_unix_ms(reply.time_ms()) : discovery_.cluster_time();
  discovery_.home_said(*write.home_time);
}

void Sessions::close(OpenWrite& write) {
  write.uses_session = false;
  write.in_doubt.clear();
  release_if_unused(write);
}

void Sessions::release_if_unused(OpenWrite& write) {
  if (write.session == nullptr || !write.in_doubt.empty()) return;
  std::exchange(write.session, nullptr)->open.erase(write.sequence);
}

void Sessions::skip_numbers() {
  for (Session& session : sessions_) session.next_sequence += random_.below(kMostSkipped);
}

}  // namespace roamtree::client
