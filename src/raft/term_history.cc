#include "raft/term_history.h"

#include <xxhash.h>

#include <algorithm>

namespace roamtree::raft {

pb::EntryId to_proto(const EntryId& entry) {
  pb::EntryId message;
  message.set_term(raw(entry.position.term));
  message.set_index(raw(entry.position.index));
  message.set_term_id(raw(entry.term_id));
  return message;
}

EntryId from_proto(const pb::EntryId& message) {
  return {{Term{message.term()}, Index{message.index()}}, TermId{message.term_id()}};
}

std::vector<EntryId>::const_iterator TermHistory::first_after(Index index) const {
  return std::ranges::upper_bound(starts_, index, {},
                                  [](const EntryId& start) { return start.position.index; });
}

void TermHistory::append(Index index, const Entry& entry) {
  if (!starts_.empty() && starts_.back().position.term == entry.term) return;
  const TermId id{XXH3_64bits(entry.data.data(), entry.data.size()) | 1};
  starts_.push_back({{entry.term, index}, id});
}

void TermHistory::truncate_from(Index index) {
  starts_.erase(first_after(index - 1), starts_.end());
}

void TermHistory::compact(Index index) {
  const auto excess = first_after(index) - starts_.begin() - ptrdiff_t{kMaxRememberedTerms};
  if (excess > 0) starts_.erase(starts_.begin(), starts_.begin() + excess);
}

TermHistory TermHistory::through(LogPosition last) const {
  TermHistory part = *this;
  part.truncate_from(last.index + 1);
  part.compact(last.index);
  if (part.at(last.index).value_or(EntryId{}).position != last) part.starts_ = {EntryId{last}};
  return part;
}

std::optional<EntryId> TermHistory::at(Index index) const {
  const auto later = first_after(index);
  if (later == starts_.begin()) return std::nullopt;
  EntryId entry = *std::prev(later);
  entry.position.index = index;
  return entry;
}

bool TermHistory::contradicts(const EntryId& entry) const {
  const std::optional<EntryId> own = at(entry.position.index);
  if (!own || own == entry) return false;
  return own->position != entry.position ||
         (own->term_id != kUnknownTermId && entry.term_id != kUnknownTermId);
}

pb::TermHistory to_proto(const TermHistory& history) {
  pb::TermHistory message;
  for (const EntryId& start : history.starts_) *message.add_starts() = to_proto(start);
  return message;
}

TermHistory from_proto(const pb::TermHistory& message) {
  TermHistory history;
  LogPosition previous;
  for (const pb::EntryId& start : message.starts()) {
    const LogPosition position = history.starts_.emplace_back(from_proto(start)).position;
    if (position.term <= previous.term || position.index <= previous.index) return {};
    previous = position;
  }
  return history;
}

}  // namespace roamtree::raft
