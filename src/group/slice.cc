#include "group/slice.h"

#include <algorithm>

#include "base/network.h"
#include "group/request_id_table.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

// The entry that adopts a slice must fit in a packet, with what an append adds to it, or it could
// never be replicated. A source seals no more than about 12 MiB.
constexpr size_t kMaxSliceBytes = kMaxPacketBytes - (64 << 10);

}  // namespace

std::optional<KeyRange> measure_rows(const Group& group, tree::NodeSource& nodes,
                                     const KeyRange& range, uint64_t pages) {
  const OwnedBranch& owned = *group.owned_branches().find(Position{range.low});
  const auto by_rows = tree::key_pages_away(nodes, owned.branch, Position{range.low}, pages);
  if (!by_rows) return std::nullopt;
  return KeyRange{range.low, std::string(lower_high(range.high, *by_rows))};
}

std::optional<KeyRange> measure_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range, uint64_t pages) {
  const std::optional<KeyRange> by_rows = measure_rows(group, nodes, range, pages);
  const auto by_records = group.retry_records().end_of_slice(nodes, range.low, pages);
  if (!by_rows || !by_records) return std::nullopt;
  return KeyRange{range.low, std::string(lower_high(by_rows->high, *by_records))};
}

std::optional<PackedSlice> pack_contents(const Group& group, tree::NodeSource& nodes,
                                         const KeyRange& range, bool leaves_records) {
  const OwnedBranch& owned = *group.owned_branches().find(Position{range.low});
  PackedSlice packed;
  pb::Slice& slice = packed.slice;
  const auto rows = tree::pack_rows(nodes, owned.branch, range, *slice.mutable_rows());
  const bool has_records =
      leaves_records ||
      group.request_id_table().pack(nodes, range, *slice.mutable_request_id_table_rows());
  if (!rows || !has_records) return std::nullopt;

  packed.rows = *rows;
  pb::IntentTable intents;
  group.intents().export_to(intents, range);
  if (intents.ByteSizeLong() != 0) *slice.mutable_intents() = std::move(intents);
  return packed;
}

std::optional<PackedSlice> pack_slice(const Group& group, tree::NodeSource& nodes,
                                      const KeyRange& range) {
  const FormerOwners& former_owners = group.retry_records().former_owners();
  std::optional<PackedSlice> packed =
      pack_contents(group, nodes, range, former_owners.lists(group.id(), range));
  if (!packed) return std::nullopt;
  const OwnedBranch& owned = *group.owned_branches().find(Position{range.low});
  pb::Slice& slice = packed->slice;
  slice.set_low(range.low);
  slice.set_high(range.high);
  slice.set_epoch(owned.epoch + 1);
  if (owned.sealed_for) slice.set_stamp(group.move_clock().seal_stamp(*owned.sealed_for));
  slice.set_feature_level(raw(group.level()));
  slice.set_lent(owned.lent);
  slice.set_last_mark(group.marks().last());
  group.time().export_to(slice);
  slice.set_shifted_at_ms(group.hold_shift().shifted_at_ms());
  slice.set_total_shift_ms(group.hold_shift().total_ms());
  group.hold_shift().export_to(slice);
  group.given_ends().export_to(slice);
  slice.set_retention_ms(group.retention_ms());
  group.sessions().export_to(*slice.mutable_sessions(), range);
  former_owners.export_to(*slice.mutable_former_owners(), range);
  group.stream().export_to(slice);
  group.fences().export_to(slice, range);
  return packed;
}

std::optional<pb::Slice> pack_retry_records(const Group& group, tree::NodeSource& nodes) {
  pb::Slice slice;
  std::string& records = *slice.mutable_request_id_table_rows();
  if (!group.request_id_table().pack(nodes, KeyRange{}, records)) return std::nullopt;
  group.sessions().export_to(*slice.mutable_sessions(), KeyRange{});
  return slice;
}

std::optional<pb::Slice> rebase_retry_records(const pb::Slice& slice, int64_t total_shift_ms) {
  if (slice.total_shift_ms() == total_shift_ms) return std::nullopt;
  const auto rebase = [&](pb::WriteResult& result) {
    if (result.expiry_ms() == tree::kNoExpiry) return;
    // Unsigned, since a peer gave two of these.
    const auto own_ms = static_cast<uint64_t>(result.total_shift_ms());
    result.set_total_shift_ms(
        static_cast<int64_t>(own_ms - slice.total_shift_ms() + total_shift_ms));
  };
  pb::Slice rebased;
  *rebased.mutable_sessions() = slice.sessions();
  for (pb::Session& session : *rebased.mutable_sessions()) {
    for (pb::Session::Record& record : *session.mutable_records()) rebase(*record.mutable_result());
  }
  tree::RowWriter writer(*rebased.mutable_request_id_table_rows());
  for (tree::RowReader rows(slice.request_id_table_rows()); const auto row = rows.next();) {
    writer.add({row->key, request_id_table::change_result(row->value, rebase), row->expiry});
  }
  return rebased;
}

bool has_holds(const pb::Slice& slice) {
  for (tree::RowReader rows(slice.rows()); const auto row = rows.next();) {
    if (row->expiry != tree::kNoExpiry) return true;
  }
  return std::ranges::any_of(slice.intents().pins(),
                             [](const pb::Pin& pin) { return pin.expiry_ms() != tree::kNoExpiry; });
}

bool is_well_formed(const pb::Slice& slice) {
  const auto is_sound = [](const pb::FormerOwner& former) {
    return is_movable({former.low(), former.high()}) && GroupId{former.group()} != kTopGroup;
  };
  return std::ranges::all_of(slice.former_owners(), is_sound) &&
         slice.ByteSizeLong() <= kMaxSliceBytes && is_movable({slice.low(), slice.high()}) &&
         tree::count_sorted_rows(slice.rows()) &&
         tree::count_sorted_rows(slice.request_id_table_rows()) &&
         is_well_formed(slice.intents(), {slice.low(), slice.high()});
}

}  // namespace roamtree::group
