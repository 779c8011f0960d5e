#include "raft/entries.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <string_view>

#include "base/probes.h"

namespace roamtree::raft {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// A packed entry is its term, its size with its kind in these low bits, and then its data.
constexpr int kKindBits = 2;
// Two varints.
constexpr size_t kMaxHeaderBytes = 20;

void put_entry(const Entry& entry, std::string& out) {
  const uint64_t size_and_kind = entry.data.size() << kKindBits | raw(entry.kind);
  uint8_t header[kMaxHeaderBytes];
  uint8_t* end = CodedOutputStream::WriteVarint64ToArray(raw(entry.term), header);
  end = CodedOutputStream::WriteVarint64ToArray(size_and_kind, end);
  out.append(reinterpret_cast<const char*>(header), end - header).append(entry.data);
}

struct EntryView {
  Term term;
  EntryKind kind;
  std::string_view data;
};

std::optional<EntryView> take_entry(std::string_view& in) {
  uint64_t term;
  uint64_t size_and_kind;
  CodedInputStream header(reinterpret_cast<const uint8_t*>(in.data()), static_cast<int>(in.size()));
  if (!header.ReadVarint64(&term) || !header.ReadVarint64(&size_and_kind)) return std::nullopt;
  in.remove_prefix(header.CurrentPosition());
  const uint64_t size = size_and_kind >> kKindBits;
  const auto kind = static_cast<EntryKind>(size_and_kind & ((1 << kKindBits) - 1));
  if (size > in.size()) return std::nullopt;
  const EntryView entry{Term{term}, kind, in.substr(0, size)};
  in.remove_prefix(size);
  return entry;
}

// Two leaders of one term differ in the data of their first entries.
bool is_in(const Log& log, LogPosition at, const EntryView& entry) {
  return log.contains(at) && log.at(at.index).data == entry.data;
}

// Checks every entry before anything changes, so that a message is taken whole or not at all.
std::optional<Merged> find_refusal(std::string_view packed, LogPosition previous, Term senders_term,
                                   const Log& log) {
  const Merged malformed{Merged::kMalformed};
  const LogPosition committed = log.known_committed().position;
  while (!packed.empty()) {
    const std::optional<EntryView> entry = take_entry(packed);
    if (!entry || entry->term < previous.term || entry->term > senders_term) return malformed;
    if (entry->kind == EntryKind::kMembership && !parse_membership(entry->data)) return malformed;
    previous = {entry->term, previous.index + 1};
    if (previous.index <= committed.index && !is_in(log, previous, *entry)) {
      return Merged{Merged::kMismatch, committed};
    }
  }
  return std::nullopt;
}

}  // namespace

pb::LogPosition to_proto(LogPosition position) {
  pb::LogPosition message;
  message.set_term(raw(position.term));
  message.set_index(raw(position.index));
  return message;
}

LogPosition from_proto(const pb::LogPosition& message) {
  return {Term{message.term()}, Index{message.index()}};
}

Index end_of_batch(const Log& log, Index previous, size_t max_bytes) {
  if (log.bytes_between(previous, log.last_index()) <= max_bytes) return log.last_index();
  RT_REACHED("bound: bytes in an append");
  Index end = previous + 1;
  while (end < log.last_index() && log.bytes_between(previous, end + 1) <= max_bytes) ++end;
  return end;
}

void pack(const Log& log, Index previous, Index through, pb::RaftMessage::Entries& message) {
  message.set_previous_term(raw(log.position(previous).term));
  message.set_previous_index(raw(previous));
  message.set_previous_term_id(raw(log.id_of(previous).term_id));
  message.set_commit(raw(log.commit()));
  if (previous == through) return;
  RT_CHECK(!log.is_open(through));

  std::string& packed = *message.mutable_packed();
  packed.reserve(log.bytes_between(previous, through));
  for (Index index = previous + 1; index <= through; ++index) put_entry(log.at(index), packed);
}

Merged merge(const pb::RaftMessage::Entries& message, Term senders_term, Log& log) {
  LogPosition at{Term{message.previous_term()}, Index{message.previous_index()}};
  if (!log.contains(at)) {
    return {Merged::kMismatch, log.last_possible_match(at).value_or(log.base())};
  }
  if (log.lacks({at, TermId{message.previous_term_id()}})) {
    return {Merged::kMismatch, log.known_committed().position};
  }
  std::string_view packed = message.packed();
  if (const auto refusal = find_refusal(packed, at, senders_term, log)) return *refusal;

  while (const std::optional<EntryView> entry = take_entry(packed)) {
    at = {entry->term, at.index + 1};
    if (at.index <= log.last_index()) {
      if (is_in(log, at, *entry)) continue;
      log.truncate_from(at.index);
    }
    log.append({entry->term, entry->kind, std::string(entry->data)});
  }
  log.commit_through(std::min(Index{message.commit()}, at.index));
  return {Merged::kMatches, at};
}

}  // namespace roamtree::raft
