#include "server/prefix_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "proto/stream.pb.h"
#include "tree/rows.h"
#include "walk/continuation.h"
#include "walk/spans.h"
#include "walk/steps.h"
#include "walk/travel.h"

namespace roamtree::server {
namespace {

using Forbidden = std::optional<std::string>;

constexpr const char* kCopyLeaves = "copy leaves";
constexpr const char* kChangeAll = "restore a backup or feed a standby";
constexpr const char* kUnnamed = "make a request about all keys";

// Shortened, since it is logged.
std::string quote(std::string_view key) {
  constexpr size_t kMostBytes = 100;
  return fmt::format("'{}'{}", escape(key.substr(0, kMostBytes)),
                     key.size() > kMostBytes ? "..." : "");
}

// The keys that one kind of access is allowed.
struct Allowed {
  std::string_view verb;
  const KeyRanges& keys;

  Forbidden check_key(std::string_view key) const {
    if (contains_key(keys, key)) return std::nullopt;
    return fmt::format("{} {}", verb, quote(key));
  }

  Forbidden check_range(std::string_view low, std::string_view high) const {
    const auto covers = [&](const KeyRange& range) {
      return range.contains(low) && lower_high(high, range.high) == high;
    };
    if (std::ranges::any_of(keys, covers)) return std::nullopt;
    if (high.empty()) return fmt::format("{} all keys from {} on", verb, quote(low));
    return fmt::format("{} the keys from {} to {}", verb, quote(low), quote(high));
  }

  Forbidden check_scan(Position from, std::string_view bound) const {
    return from.before ? check_range(bound, from.key) : check_range(from.key, bound);
  }

  // For a reader of packed rows or steps.
  template <typename Reader>
  Forbidden check_each(Reader reader) const {
    while (const auto each = reader.next()) {
      if (Forbidden forbidden = check_key(each->key)) return forbidden;
    }
    return std::nullopt;
  }
};

Forbidden check_travel(const Allowed& writing, std::string_view key, const pb::Write& write) {
  const std::optional<pb::Travel> travel = walk::parse_travel(write.kind(), key, write.value());
  if (!travel) return kUnnamed;
  if (write.kind() != pb::Write::CLAIM) return writing.check_range(key, travel->bound());
  for (const pb::Span& span : travel->spans()) {
    const KeyRange range = walk::range_of(span);
    if (Forbidden forbidden = writing.check_range(range.low, range.high)) return forbidden;
  }
  return std::nullopt;
}

// A step that only reads or expects needs no more than the right to read.
Forbidden check_steps(const Allowed& reading, const Allowed& writing, std::string_view packed) {
  for (walk::StepReader steps(packed); const std::optional<walk::StepView> step = steps.next();) {
    const Allowed& access = step->writes() ? writing : reading;
    if (Forbidden forbidden = access.check_key(step->key)) return forbidden;
  }
  return std::nullopt;
}

Forbidden check_write(const Allowed& reading, const Allowed& writing, std::string_view key,
                      const pb::Write& write) {
  // A write that names a version of its leaf is answered with the leaf.
  if (write.has_leaf()) return kCopyLeaves;
  switch (write.kind()) {
    case pb::Write::PUT:
    case pb::Write::INSERT:
    case pb::Write::DELETE:
      return writing.check_key(key);
    // It changes no row, and stops only the call whose random nonce it has. Its key is that of the
    // call's first step, which may only read.
    case pb::Write::CANCEL:
      return reading.check_key(key);
    case pb::Write::LOAD:
      return writing.check_each(tree::RowReader(write.value()));
    case pb::Write::ATOMIC:
      return check_steps(reading, writing, write.value());
    case pb::Write::CLAIM:
    case pb::Write::TAKE:
    case pb::Write::DELETE_RANGE:
      if (Forbidden forbidden = check_travel(writing, key, write)) return forbidden;
      return check_steps(reading, writing, walk::steps_of(write.kind(), write.value()));
    // It bars the request IDs of whoever else has keys in the branch.
    case pb::Write::BAR_DATES:
      return kChangeAll;
    case pb::Write::PREPARE:
    case pb::Write::RESOLVE:
    case pb::Write_Kind_Write_Kind_INT_MIN_SENTINEL_DO_NOT_USE_:
    case pb::Write_Kind_Write_Kind_INT_MAX_SENTINEL_DO_NOT_USE_:
      break;
  }
  return kUnnamed;
}

}  // namespace

Forbidden find_forbidden(const Prefixes& prefixes, const pb::Continuation& continuation) {
  const Allowed reading{"read", prefixes.readable()};
  const Allowed writing{"write", prefixes.writable()};
  const std::string& key = continuation.key();
  if (walk::policy_of(continuation) == Policy::kFetch) return kCopyLeaves;
  switch (continuation.operation_case()) {
    case pb::Continuation::OPERATION_NOT_SET:
      return reading.check_key(key);
    case pb::Continuation::kWrite:
      return check_write(reading, writing, key, continuation.write());
    case pb::Continuation::kScan:
      return reading.check_scan(walk::position_of(continuation), continuation.scan().bound());
    case pb::Continuation::kCount:
      return reading.check_range(key, continuation.count().bound());
    case pb::Continuation::kReadChanges: {
      pb::ChangeRequest request;
      if (!request.ParseFromString(continuation.read_changes())) break;
      return reading.check_range(key, request.bound());
    }
    case pb::Continuation::kForecast:
      return Allowed{"prepare", writing.keys}.check_range(key, continuation.forecast().bound());
    // The top branch holds only routes.
    case pb::Continuation::kFetch:
      return continuation.fetch().top() ? Forbidden() : kCopyLeaves;
    case pb::Continuation::kCheck:
    case pb::Continuation::kOldCheck:
      return kCopyLeaves;
    // A backup needs these dates, which belong to a whole branch and name no key.
    case pb::Continuation::kDatesQuery:
      return std::nullopt;
    case pb::Continuation::kInspect:
    case pb::Continuation::kOutcomeQuery:
    case pb::Continuation::kRecordQuery:
      break;
  }
  return kUnnamed;
}

Forbidden find_forbidden(const Prefixes& prefixes, Policy policy, const net::FlatCall& call) {
  if (policy == Policy::kFetch) return kCopyLeaves;
  if (call.is_write()) return Allowed{"write", prefixes.writable()}.check_key(call.key);
  const Allowed reading{"read", prefixes.readable()};
  return call.is_scan() ? reading.check_scan(call.position(), call.bound())
                        : reading.check_key(call.key);
}

Forbidden find_forbidden_with_prefixes(const pb::ControlMessage& message) {
  switch (message.body_case()) {
    case pb::ControlMessage::kDirectoryQuery:
    case pb::ControlMessage::kRouteQuery:
      return std::nullopt;
    case pb::ControlMessage::kMarkQuery:
      return message.mark_query().has_standby_change() || message.mark_query().has_restore_change()
                 ? kChangeAll
                 : Forbidden();
    default:
      return kUnnamed;
  }
}

}  // namespace roamtree::server
