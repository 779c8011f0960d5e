#include "simbench/packet_contents.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "group/logged_write.h"
#include "proto/packet.pb.h"

namespace roamtree::sim {
namespace {

using google::protobuf::io::CodedInputStream;
using Wire = google::protobuf::internal::WireFormatLite;

CodedInputStream stream_of(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// Parsing the packet a second time would slow the simulator by a fifth.
void for_each_nested(std::string_view message, const auto& visit) {
  CodedInputStream stream = stream_of(message);
  while (const uint32_t tag = stream.ReadTag()) {
    if (Wire::GetTagWireType(tag) != Wire::WIRETYPE_LENGTH_DELIMITED) {
      Wire::SkipField(&stream, tag);
    } else if (int size = 0; stream.ReadVarintSizeAsInt(&size)) {
      visit(Wire::GetTagFieldNumber(tag), message.substr(stream.CurrentPosition(), size));
      stream.Skip(size);
    }
  }
}

std::string_view nested(std::string_view message, int number) {
  std::string_view found;
  for_each_nested(message, [&](int each, std::string_view bytes) {
    if (each == number) found = bytes;
  });
  return found;
}

void add_message(std::string_view message, int field_of_checks, PacketContents& contents) {
  if (nested(message, field_of_checks).data() != nullptr) {
    contents.checks++;
    return;
  }
  contents.operations++;
  contents.operation_bytes += message.size();
}

// Unlike the rest of an update, its changes grow with the rate.
void add_changes(std::string_view reply, PacketContents& contents) {
  for_each_nested(reply, [&](int number, std::string_view update) {
    if (number != pb::Reply::kUpdatesFieldNumber) return;
    contents.operation_bytes += nested(update, pb::Update::kChangesFieldNumber).size();
  });
}

// See raft/entries.cc. Other entries than writes, such as a move's, do not grow with the rate.
void add_entries(std::string_view packed, PacketContents& contents) {
  CodedInputStream stream = stream_of(packed);
  uint64_t term = 0;
  uint64_t size_and_kind = 0;
  while (stream.ReadVarint64(&term) && stream.ReadVarint64(&size_and_kind)) {
    const size_t size = size_and_kind >> 2;
    const std::string_view entry = packed.substr(stream.CurrentPosition(), size);
    stream.Skip(static_cast<int>(size));
    if (!group::is_batch(entry)) continue;
    for (group::BatchReader batch(entry); batch.next();) contents.operations++;
    contents.operation_bytes += size;
  }
}

void add_replication(std::string_view message, PacketContents& contents) {
  using Raft = pb::RaftMessage;
  contents.replication_messages++;
  const std::string_view raft = nested(message, pb::ReplicaMessage::kRaftFieldNumber);
  contents.acknowledges |= !nested(raft, Raft::kAppendReplyFieldNumber).empty();
  const std::string_view entries =
      nested(nested(raft, Raft::kAppendFieldNumber), Raft::Append::kEntriesFieldNumber);
  add_entries(nested(entries, Raft::Entries::kPackedFieldNumber), contents);
}

}  // namespace

PacketContents contents_of(std::string_view packet) {
  PacketContents contents;
  for_each_nested(packet, [&](int number, std::string_view message) {
    if (number == pb::Packet::kReplicationFieldNumber) {
      add_replication(message, contents);
    } else if (number == pb::Packet::kContinuationsFieldNumber) {
      add_message(message, pb::Continuation::kCheckFieldNumber, contents);
    } else if (number == pb::Packet::kRepliesFieldNumber) {
      add_message(message, pb::Reply::kUpdatesFieldNumber, contents);
      add_changes(message, contents);
    }
  });
  return contents;
}

}  // namespace roamtree::sim
