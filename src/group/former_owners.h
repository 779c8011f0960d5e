// How hot keys move without the records of their callers' request IDs (retry_records.h).
//
// A hot row gains megabytes of such records in a second, and keeps them for minutes. No slice could
// carry those. So from the feature level kFormerOwners, a move may leave them where they are. The
// source is then a *former owner* of the keys, until its records have expired:
//
//  1. The seal lists the source for the range, with the latest date of any ID that it has a record
//     of. The list travels with the keys, through any number of moves.
//  2. A write whose ID is dated later than all that is listed for its key runs as ever. Within a
//     moment of a move that is true of every new ID.
//  3. For any other write, the home asks each of the former owners what it has (home/move/
//     record_finder.h), and logs the write with their *findings*.
//  4. Replicas go by the findings as by their own records. A write that lacks them, or whose keys
//     have been left by a further group meanwhile, has no effect, and its home asks again.
//
// The invariants:
//
//  - Each unexpired record of a key is with the key's owner, or with a listed former owner whose
//    date is no earlier than the record's.
//  - A group records nothing for keys that it does not serve. So a finding stays true until that
//    group has had the keys again, after which it is listed with a higher epoch or not at all.
//  - A former owner that may have dropped the record says so, and the write is then not run.
//  - A group is listed in its own list only while the range is sealed.
//
// A rescue may lose a former owner, or take it back in time. So its settlement ends every entry,
// and bars the dates instead. So does a purge to an entry that a wrong time has dated far ahead,
// which would otherwise concern every new ID. A group is not retired while it still has records.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/keys.h"
#include "group/logged_write.h"
#include "proto/group.pb.h"

namespace roamtree::group {

class FormerOwners {
 public:
  using List = google::protobuf::RepeatedPtrField<pb::FormerOwner>;

  // Those that a write must be asked about, each once, and the latest epoch at which any was left.
  struct Relevant {
    std::vector<GroupId> groups;
    uint64_t epoch = 0;
  };
  Relevant relevant_to(const LoggedWrite& write) const;
  // False for nearly every write, and quick.
  bool may_concern(const LoggedWrite& write) const;
  // The findings that a write may go by, which are empty if it needs none. Nothing if it lacks
  // them.
  std::optional<pb::Findings> findings_for(const LoggedWrite& write) const;

  // Whether the list of these keys may be made longer, and whether this group's may take a slice's.
  bool has_room_at(const KeyRange& keys) const;
  bool has_room_for(const List& others) const;
  bool lists(GroupId group, const KeyRange& keys) const;

  void add(const KeyRange& keys, GroupId group, uint64_t newest_ms, uint64_t epoch);
  // Leaves out `own`, which finds the records that it has left with its others.
  void import_from(const List& others, GroupId own);
  void export_to(List& others, const KeyRange& keys) const;
  // Forgets these keys' entries, or only those of one group.
  void forget(const KeyRange& keys, std::optional<GroupId> only = std::nullopt);

  struct Entry {
    KeyRange keys;
    GroupId group{};
    uint64_t newest_ms = 0;
    uint64_t epoch = 0;
  };
  const std::vector<Entry>& all() const { return entries_; }
  // These are about the entries dated at or before the first time, or after the second. Those of
  // `own` stay until their moves end.
  bool has_any_outside(uint64_t horizon_ms, uint64_t latest_ms, GroupId own) const;
  std::vector<Entry> take_outside(uint64_t horizon_ms, uint64_t latest_ms, GroupId own);

 private:
  void note_dates();

  std::vector<Entry> entries_;
  // Among the entries' dates.
  uint64_t earliest_ms_ = UINT64_MAX;
  uint64_t latest_ms_ = 0;
};

// Adds what one former owner has found to what others have.
void merge(const pb::Findings& found, pb::Findings& all);

}  // namespace roamtree::group
