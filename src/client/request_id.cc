#include "client/request_id.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <bit>
#include <charconv>
#include <utility>

#include "base/entropy.h"
#include "base/probes.h"
#include "base/uuid.h"
#include "net/system_clock.h"

namespace roamtree {
namespace {

// A RequestId is a UUID of version 7, as in RFC 9562: 48 bits of Unix milliseconds, then random
// bits.
constexpr size_t kVersionByte = 6;
constexpr size_t kVariantByte = 8;
constexpr uint8_t kVersion = 0x70;
constexpr uint8_t kVersionMask = 0xf0;
constexpr uint8_t kVariant = 0x80;
constexpr uint8_t kVariantMask = 0xc0;
constexpr size_t kTextLength = 36;

bool follows_hyphen(size_t byte) { return byte == 4 || byte == 6 || byte == 8 || byte == 10; }

// Turns random bytes into a UUID.
RequestId stamped(RequestId id, WallTime created) {
  set_uuid_time_ms(id.bytes, to_unix_ms(created));
  id.bytes[kVersionByte] = (id.bytes[kVersionByte] & ~kVersionMask) | kVersion;
  id.bytes[kVariantByte] = (id.bytes[kVariantByte] & ~kVariantMask) | kVariant;
  return id;
}

}  // namespace

RequestId client::make_request_id(WallTime created, Random& random, uint64_t salt) {
  const std::array<uint64_t, 2> halves = {random.next() ^ salt, random.next() ^ salt};
  return stamped(std::bit_cast<RequestId>(halves), created);
}

WallTime client::created_at(const RequestId& id) { return from_unix_ms(uuid_time_ms(id.bytes)); }

RequestId RequestId::generate() {
  RequestId id;
  fill_with_entropy(std::as_writable_bytes(std::span(id.bytes)));
  // The kernel of a cloned machine may repeat itself for a while, but its clock's last digits do
  // not.
  const net::SystemClock clock;
  uint64_t ticks = clock.now().time_since_epoch().count();
  for (size_t i = id.bytes.size() - 1; i > kVariantByte; i--, ticks >>= 8) {
    id.bytes[i] ^= static_cast<uint8_t>(ticks);
  }
  return stamped(id, clock.wall());
}

std::optional<RequestId> RequestId::parse(std::string_view text) {
  if (text.size() != kTextLength) return std::nullopt;
  RequestId id;
  const char* next = text.data();
  for (size_t i = 0; i < id.bytes.size(); i++, next += 2) {
    if (follows_hyphen(i) && *next++ != '-') return std::nullopt;
    if (std::from_chars(next, next + 2, id.bytes[i], 16).ptr != next + 2) return std::nullopt;
  }
  if ((id.bytes[kVersionByte] & kVersionMask) != kVersion) return std::nullopt;
  if ((id.bytes[kVariantByte] & kVariantMask) != kVariant) return std::nullopt;
  return id;
}

std::string RequestId::to_string() const {
  std::string text;
  for (size_t i = 0; i < bytes.size(); i++) {
    text += fmt::format("{}{:02x}", follows_hyphen(i) ? "-" : "", bytes[i]);
  }
  return text;
}

}  // namespace roamtree

namespace roamtree::client {
namespace {

// A write that has been open for this long holds up its session. That is longer than an election,
// since every group must remember each further session for ten minutes.
constexpr Duration kHeldUpAfter = 1s;
// Beyond this many sessions, the groups that hold up writes share one.
constexpr size_t kMostSessions = 8;
// Two copies skip alike once in so many times. At a million turns a second, the numbers would
// last for a year; at a thousand, for a thousand years.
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
  // Once an attempt is in doubt the date is fixed, and a wrong date would leave the write in doubt
  // for good.
  if (write.in_doubt.empty() && !number(write, destination, now)) return false;
  restate(write, *attempt.mutable_session_id());
  return true;
}

bool Sessions::number(OpenWrite& write, Destination destination, Instant now) {
  if (!write.home_time && !discovery_.is_sure_of_time()) return false;
  release_if_unused(write);
  write.uses_session = true;
  write.session = &choose_session(destination, now);
  write.sequence = write.session->next_sequence++;
  write.created = choose_date(write);
  write.numbered_at = now;
  write.session->open.emplace_hint(write.session->open.end(), write.sequence, &write);
  return true;
}

void Sessions::adopt(OpenWrite& write, const OpenWrite& first, uint64_t sequence) {
  write = first;
  write.sequence = sequence;
  write.session->open.emplace(sequence, &write);
}

void Sessions::restate(const OpenWrite& write, pb::SessionId& id) {
  id.set_session(write.session->id);
  id.set_sequence(write.sequence);
  id.set_acknowledged(write.session->acknowledged());
  id.set_created_ms(to_unix_ms(write.created));
}

void Sessions::acknowledge_in(pb::SessionId& id) const {
  const auto session = std::ranges::find(sessions_, id.session(), &Session::id);
  if (session == sessions_.end()) return;
  // No further than is needed, since a copy of this process may be using the numbers beyond.
  const uint64_t enough = id.sequence() + 1;
  id.set_acknowledged(session->open.empty() ? enough
                                            : std::min(enough, session->open.begin()->first));
}

WallTime Sessions::choose_date(const OpenWrite& write) const {
  if (write.home_time) return *write.home_time;
  return discovery_.is_time_disputed() ? OpenWrite::kUndated : discovery_.cluster_time();
}

Session& Sessions::choose_session(Destination destination, Instant now) {
  Session* flowing = nullptr;
  Session* held_up = nullptr;
  // An abandoned write has no deadline, so its session might never acknowledge another.
  size_t set_aside = 0;
  for (Session& session : sessions_) {
    if (session.is_shared) continue;
    if (const OpenWrite* oldest = holding_up(session, now)) {
      if (oldest->is_abandoned) {
        set_aside++;
        continue;
      }
      if (oldest->sent_to == destination()) return session;
      held_up = &session;
    } else if (flowing == nullptr) {
      flowing = &session;
    }
  }
  if (flowing != nullptr) return *flowing;
  if (held_up != nullptr) {
    if (sessions_.size() >= kMostSessions + set_aside) return *held_up;
    RT_REACHED("client: a stuck write's session was left to its group");
  }
  sessions_.remove_if([](const Session& old) { return old.is_shared && old.open.empty(); });
  return sessions_.emplace_back(Session{.id = random_.next() ^ drawn_});
}

void Sessions::take_home_time(OpenWrite& write, const pb::Reply& reply) {
  RT_REACHED("client: a write asked its home for the time");
  // A server of an older version does not say.
  write.home_time =
      reply.time_ms() != 0 ? from_unix_ms(reply.time_ms()) : discovery_.cluster_time();
  discovery_.note_home_time(*write.home_time);
}

void Sessions::close(OpenWrite& write) {
  write.uses_session = false;
  write.in_doubt.clear();
  release_if_unused(write);
}

std::unique_ptr<OpenWrite> Sessions::keep_open(OpenWrite& write) {
  // With -O1, GCC 12 takes a move from an empty temporary for a read of uninitialised memory.
  static const OpenWrite kUnsent;
  auto kept = std::make_unique<OpenWrite>(write);
  write = kUnsent;
  kept->is_abandoned = true;
  if (kept->session != nullptr) kept->session->open[kept->sequence] = kept.get();
  return kept;
}

void Sessions::release_if_unused(OpenWrite& write) {
  if (write.session == nullptr || !write.in_doubt.empty()) return;
  std::exchange(write.session, nullptr)->open.erase(write.sequence);
}

void Sessions::skip_numbers(uint64_t drawn) {
  drawn_ = drawn;
  for (Session& session : sessions_) session.next_sequence += drawn % kMostSkipped;
}

}  // namespace roamtree::client
