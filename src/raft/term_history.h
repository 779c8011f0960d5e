// Tells apart two histories of one group.
//
// In Raft a term and an index name one entry, because a term has one leader. But if a majority goes
// back to old disks that look current, it elects another leader in a term that it has used before.
// The group has then *forked*, and a disk with the forgotten history may turn up at any time.
//
// So each term has an ID: a hash of its first entry, in which a leader puts a random number. An
// EntryId adds that to a position, and names a whole log even across a fork. Three rules use it:
//
//  1. Entries follow only the very entry that they follow in the sender's log (entries.h).
//  2. A replica remembers, on its disk too, the last entry that it knows to be committed. It never
//     gives that up for another, and names it in each vote, rejection and request for a copy.
//  3. Whoever lacks that entry does not count the vote, sends no snapshot, and says `Forked`.
//
// A replica that hears this from its leader is set aside for the operator, and refilled. One that
// hears it from the member which it must catch up with waits for a leader, or for a rescue.
//
// An older program states no IDs, and drops them from its checkpoints. An ID that is unknown
// contradicts no other, so none of this needs a feature level.
#pragma once

#include <optional>
#include <vector>

#include "proto/raft.pb.h"
#include "raft/types.h"

namespace roamtree::raft {

enum class TermId : uint64_t {};
inline constexpr TermId kUnknownTermId{0};

// The default is the place before the first entry, which every log has.
struct EntryId {
  LogPosition position;
  TermId term_id = kUnknownTermId;

  bool operator==(const EntryId&) const = default;
};

pb::EntryId to_proto(const EntryId& entry);
EntryId from_proto(const pb::EntryId& message);

// How many terms a checkpoint remembers, in about 5 KiB. Only terms that had a leader count.
inline constexpr size_t kMaxRememberedTerms = 256;

// Where each of a log's latest terms begins, whether or not its entries have been compacted away.
class TermHistory {
 public:
  // Takes note of the log's next entry.
  void append(Index index, const Entry& entry);
  void truncate_from(Index index);
  // Keeps only kMaxRememberedTerms of the terms that begin at or before `index`.
  void compact(Index index);
  // What a checkpoint at `last` remembers. If this does not lead there, that is `last` alone.
  TermHistory through(LogPosition last) const;

  // Empty if the index is before all the terms here. The last term has no end.
  std::optional<EntryId> at(Index index) const;
  // Whether another entry is known to be in that one's place.
  bool contradicts(const EntryId& entry) const;

  bool operator==(const TermHistory&) const = default;

  friend pb::TermHistory to_proto(const TermHistory& history);
  friend TermHistory from_proto(const pb::TermHistory& message);

 private:
  std::vector<EntryId>::const_iterator first_after(Index index) const;

  // The earliest known entry of each term.
  std::vector<EntryId> starts_;
};

pb::TermHistory to_proto(const TermHistory& history);
// A malformed message gives an empty history.
TermHistory from_proto(const pb::TermHistory& message);

}  // namespace roamtree::raft
