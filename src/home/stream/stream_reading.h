// Reads a replica's stream of changes from a reader's cursor, which needs no leadership.
//
// Readers ask a group's home (stream_service.h). But a home that has restarted lacks the changes
// from before its checkpoint. So before a reader gives up, it asks each member by name. While
// its token may be under a minute old, it waits for any that is out of reach, or has yet to apply
// those changes.
#pragma once

#include <optional>

#include "group/group.h"
#include "home/counters.h"
#include "proto/stream.pb.h"
#include "replica/host.h"
#include "walk/walker.h"

namespace roamtree::home {

// The continuation must be a well-formed reading of changes.
pb::ChangeRequest change_request_of(const pb::Continuation& continuation);
// Nothing unless this replica can read from it.
std::optional<group::Cursor> find_cursor(const pb::ChangeRequest& request,
                                         const group::Group& group);
void set_cursor(const group::ChangeStream& stream, group::Cursor cursor, pb::ChangeBatch& batch);
// Adds the part of a change that is in the range, since the reader may have no right to other keys.
void add_change(walk::Change change, const KeyRange& range, pb::ChangeBatch& batch);
// Says that a cursor cannot be read from, with an offset that pb::ChangeBatch explains.
void deny_cursor(uint64_t offset, pb::Reply& reply);
void state_era(const group::Group& group, const pb::Continuation& continuation, pb::Reply& reply);

// What a reading may use.
struct StreamParts {
  uint32_t window_bytes = 0;
  Counters& counters;
};

// Gives the batch its changes and its cursor, and returns whether that is at the end.
bool read_stream(const group::ChangeStream& stream, group::Cursor from, const KeyRange& range,
                 const pb::ChangeRequest& request, const StreamParts& parts,
                 pb::ChangeBatch& batch);

// If the reading names a member, this answers it or passes it on, and returns true.
bool read_at_member(pb::Continuation& continuation, replica::Host& replicas, walk::Walker& walker,
                    net::Transport& transport, const StreamParts& parts);

}  // namespace roamtree::home
