#include "store/pages/commit.h"

#include <algorithm>

#include "base/check.h"
#include "store/copy_stream.h"
#include "store/workers.h"

namespace roamtree::store::pages {
namespace {

// A commit copies at most this many times what it writes itself, which is enough when an eighth as
// much may be dead as is live. Even the smallest may copy a little.
constexpr uint64_t kMostCopiedPerWritten = 5;
constexpr uint64_t kLeastCleaningBudgetBytes = 4 * kSegmentBytes;
// A segment with less to gain is never worth copying.
constexpr uint64_t kLeastDeadShareDivisor = 8;

Status flaw(const char* description) { return {Status::kDamaged, description}; }

Fingerprint fingerprint_of(const Ref& ref) {
  return {ref.checksum, static_cast<uint32_t>(ref.place.size())};
}

}  // namespace

Commit::Commit(const File& file, const Version& last, Plan plan)
    : file_(file),
      last_(last),
      plan_(std::move(plan)),
      next_{.meta = {.number = last.meta.number + 1},
            .earlier_meta = last.meta,
            .checkpoint = {"", last.checkpoint.node_count, last.checkpoint.node_bytes,
                           last.checkpoint.digest},
            .segments = last.segments},
      writer_(file, next_.segments, last.head, plan_.free, next_.meta.stamp()),
      table_(last.table, file) {}

Status Commit::write(const Changes& changes) {
  constexpr const char* kBadTable = "its table of nodes is not sound";
  next_.checkpoint.blob = changes.blob;
  for (const Ref& root : last_.roots) next_.segments.remove(root);

  // In order of ID, so that new entries go to the table's end, and a copy reads in sequence.
  std::vector<std::pair<NodeId, const tree::Node*>> written;
  written.reserve(changes.written.size());
  for (const auto& [id, node] : changes.written) written.emplace_back(id, node.get());
  std::ranges::stable_sort(written, {}, [](const auto& each) { return each.first; });
  for (const auto& [id, node] : written) {
    RT_CHECK(id != kNoNode && node != nullptr && node->id() == id);
    if (!replace(id, writer_.append(Kind::kNode, node->bytes(), id))) return flaw(kBadTable);
  }
  for (const NodeId id : changes.freed) {
    give_way();
    if (!replace(id, {})) return flaw(kBadTable);
  }

  if (const std::vector<size_t> chosen = choose_to_clean(); !chosen.empty()) {
    has_cleaned_ = true;
    PageBuffer buffer(kSegmentBytes);
    for (const size_t number : chosen) {
      if (!clean(number, buffer)) return flaw("a node is not what was last written");
    }
  }
  next_.table = table_.write(writer_, next_.segments, plan_.allowance);
  if (plan_.writes_roots) next_.write_roots(writer_);
  next_.head = writer_.head();
  return writer_.flush();
}

bool Commit::replace(NodeId id, const Ref& ref) {
  const std::optional<Ref> former = table_.replace(id, ref);
  if (!former) return false;
  if (!former->is_null()) {
    next_.segments.remove(*former);
    fingerprint_of(*former).remove_from(next_.checkpoint);
  }
  if (!ref.is_null()) fingerprint_of(ref).add_to(next_.checkpoint);
  return true;
}

std::vector<size_t> Commit::choose_to_clean() const {
  const SegmentMap& segments = next_.segments;
  std::vector<size_t> candidates;
  uint64_t dead_bytes = 0;
  for (size_t number = 0; number < last_.segments.size(); number++) {
    const Segment& segment = segments[number];
    const bool is_being_written = number == last_.head || last_.segments[number].is_free();
    if (segment.is_free() || is_being_written || plan_.is_pinned[number]) continue;
    dead_bytes += segment.dead_bytes();
    if (segment.dead_bytes() * kLeastDeadShareDivisor >= segment.written_bytes()) {
      candidates.push_back(number);
    }
  }
  if (dead_bytes <= plan_.allowed_dead_bytes) return {};

  std::ranges::sort(candidates, {}, [&](size_t number) { return segments[number].live_bytes; });
  const uint64_t budget = kLeastCleaningBudgetBytes + kMostCopiedPerWritten * written_bytes();
  size_t count = 0;
  for (uint64_t copied = 0;
       count < candidates.size() && dead_bytes > plan_.allowed_dead_bytes && copied < budget;
       count++) {
    dead_bytes -= segments[candidates[count]].dead_bytes();
    copied += segments[candidates[count]].live_bytes;
  }
  candidates.resize(count);
  return candidates;
}

// The table's blocks leave the segment when the table is written.
bool Commit::clean(size_t number, PageBuffer& buffer) {
  const Segment& segment = next_.segments[number];
  const uint64_t offset = offset_of_segment(number);
  std::vector<std::pair<Item, Ref>> live;
  const auto keep = [&](const Item& item, const Ref& ref) { live.emplace_back(item, ref); };
  if (!segment.visit_live(buffer.read(file_, offset, segment.written_bytes()), offset, keep)) {
    return false;
  }
  give_way();
  return std::ranges::all_of(live, [&](const std::pair<Item, Ref>& each) {
    const auto& [item, ref] = each;
    if (item.kind == Kind::kTableBlock) return table_.move_block(item.bytes);
    return replace(item.node(), writer_.append_with(ref.checksum, Kind::kNode, item.bytes));
  });
}

}  // namespace roamtree::store::pages
