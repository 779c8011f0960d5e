#include "home/stream/stream_reading.h"

#include <algorithm>

#include "base/check.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "home/eras.h"
#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

// An answer passes over at most so many windows of other keys' changes.
constexpr uint64_t kWindowsSearched = 8;
// A member answers its leader far more often than this.
constexpr Duration kLongestSilence = 2s;

void add_retimes(walk::Change retimed, std::string_view attachment, const KeyRange& range,
                 pb::ChangeBatch& batch) {
  if (attachment.empty()) {
    retimed.kind = walk::Change::Kind::kGap;
    return add_change(retimed, range, batch);
  }
  while (const std::optional<walk::Change> retime = walk::take_change(attachment)) {
    if (retime->touches(range)) add_change(*retime, range, batch);
  }
}

}  // namespace

pb::ChangeRequest change_request_of(const pb::Continuation& continuation) {
  pb::ChangeRequest request;
  RT_CHECK(request.ParseFromString(continuation.read_changes()));
  return request;
}

void set_cursor(const group::ChangeStream& stream, group::Cursor cursor, pb::ChangeBatch& batch) {
  batch.mutable_cursor()->set_offset(cursor.offset);
  batch.mutable_cursor()->set_digest(stream.for_reader(cursor).digest);
}

void add_change(walk::Change change, const KeyRange& range, pb::ChangeBatch& batch) {
  if (change.is_of_range()) {
    change.row.key = std::max<std::string_view>(change.row.key, range.low);
    change.high = lower_high(change.high, range.high);
  }
  walk::append_change(*batch.mutable_changes(), change);
}

void deny_cursor(uint64_t offset, pb::Reply& reply) {
  pb::ChangeBatch batch;
  batch.mutable_cursor()->set_offset(offset);
  serialize(batch, *reply.mutable_value());
  reply.set_status(pb::Reply::NO);
}

std::optional<group::Cursor> find_cursor(const pb::ChangeRequest& request,
                                         const group::Group& group) {
  const group::ChangeStream& stream = group.stream();
  if (!request.has_cursor() || GroupId{request.group()} != group.id()) {
    return std::nullopt;
  }
  const pb::StreamCursor& named = request.cursor();
  const std::optional<group::Cursor> cursor =
      named.move() != 0 ? stream.find_adoption(GroupId{named.source()}, named.move())
                        : stream.from_reader({named.offset(), named.digest()});
  if (cursor && stream.log().has(*cursor)) return cursor;
  if (planted(Bug::kSkipLostChanges)) return stream.log().end();
  return std::nullopt;
}

// A group that was founded after a rescue knows its era only from its keys (eras.h). One that has
// none can only lead a reader on to other groups, so it is believed in any era.
void state_era(const group::Group& group, const pb::Continuation& continuation, pb::Reply& reply) {
  reply.set_era(group.branch_count() == 0 ? continuation.era() : raw(era_of_group(group)));
}

bool read_stream(const group::ChangeStream& stream, group::Cursor from, const KeyRange& range,
                 const pb::ChangeRequest& request, const StreamParts& parts,
                 pb::ChangeBatch& batch) {
  const uint64_t until = std::min(request.has_until() ? request.until() : UINT64_MAX,
                                  from.offset + kWindowsSearched * parts.window_bytes);
  const group::ChangeLog& log = stream.log();
  const group::Cursor to = log.read(from, [&](uint64_t offset, std::string_view record) {
    if (offset >= until || batch.changes().size() >= parts.window_bytes) return false;
    if (walk::is_row_outside(record, range)) return true;
    std::optional<walk::Change> change = walk::take_change(record);
    if (!change || !change->touches(range)) return true;
    using enum walk::Change::Kind;
    const bool is_retime = change->kind == kRetime || change->kind == kRetimedRange;
    if (is_retime && !request.with_retimes()) return true;
    if (change->kind == kRetimedRange) {
      add_retimes(*change, log.attachment_at(offset), range, batch);
      return true;
    }
    if (!request.with_previous()) change->previous.reset();
    add_change(*change, range, batch);
    parts.counters.streamed_changes++;
    return true;
  });
  set_cursor(stream, to, batch);
  parts.counters.stream_reads++;
  return to == log.end();
}

bool read_at_member(pb::Continuation& continuation, replica::Host& replicas, walk::Walker& walker,
                    net::Transport& transport, const StreamParts& parts) {
  const pb::ChangeRequest request = change_request_of(continuation);
  const PeerId member{request.member()};
  if (member == kNobody) return false;
  if (transport.is_full(continuation.priority()) || transport.is_backlogged(member)) {
    walker.refuse(continuation, pb::Reply::OVERLOADED);
    return true;
  }
  if (member != transport.self() && !transport.address_of(member).empty() &&
      !transport.is_down(member) && transport.silence_of(member) < kLongestSilence) {
    continuation.set_detoured(true);
    transport.post(member, flow::Urgency::kBatched, continuation);
    return true;
  }

  pb::Reply& reply = walker.answer(continuation);
  const replica::Replica* replica =
      member == transport.self() ? replicas.find(GroupId{request.group()}) : nullptr;
  const std::optional<group::Cursor> from =
      replica != nullptr ? find_cursor(request, group_of(*replica)) : std::nullopt;
  // A member that lags may have the cursor, and yet nothing that would take the reader further.
  if (!from || (request.cursor().move() == 0 && from == group_of(*replica).stream().log().end())) {
    deny_cursor(replica != nullptr ? group_of(*replica).stream().log().end().offset : 0, reply);
    reply.set_era(continuation.era());
    return true;
  }
  RT_REACHED("stream: a member had changes that its home lacked");
  const group::Group& group = group_of(*replica);
  state_era(group, continuation, reply);
  pb::ChangeBatch batch;
  read_stream(group.stream(), *from, {continuation.key(), request.bound()}, request, parts, batch);
  serialize(batch, *reply.mutable_value());
  return true;
}

}  // namespace roamtree::home
