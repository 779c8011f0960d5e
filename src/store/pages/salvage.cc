#include "store/pages/salvage.h"

#include <algorithm>

#include "store/copy_stream.h"
#include "store/pages/version.h"

namespace roamtree::store::pages {
namespace {

// The last commit first. A commit that was cut short may share its number with a later attempt.
std::vector<Meta> find_metas(const File& file, bool may_search) {
  if (const auto [status, both] = read_metas(file, ""); status.ok()) return {both[0], both[1]};
  std::vector<Meta> metas;
  const auto add = [&](std::string_view bytes) {
    const Result<Meta> meta = Meta::decode(bytes, "");
    if (meta.ok() && std::ranges::count(metas, meta.value) == 0) metas.push_back(meta.value);
    std::ranges::stable_sort(metas, std::greater(), &Meta::number);
    std::erase_if(metas, [last = metas.empty() ? 0 : metas.front().number](const Meta& each) {
      return each.number + 1 < last;
    });
  };
  PageBuffer buffer(kPageBytes);
  for (uint32_t page = 0; page < kMetaPages; page++) {
    add(buffer.read(file, page * kPageBytes, kPageBytes));
  }
  if (metas.empty() && !may_search) return metas;
  visit_all_items(file, [&](const Item& item) {
    if (item.kind == Kind::kMetaCopy) add(item.bytes);
  });
  return metas;
}

struct FoundNodes {
  void add(NodeId id, const Ref& ref) {
    if (!places.emplace(id, ref.place).second) return;
    Fingerprint{ref.checksum, static_cast<uint32_t>(ref.place.size())}.add_to(totals);
  }

  Remains::Places places;
  Checkpoint totals;
};

// For the nodes whose blocks of the table are lost.
void find_by_segments(const File& file, const Version& version,
                      const std::vector<NodeTable::Block>& lost_blocks, FoundNodes& found) {
  const auto consider = [&](const Item& item, const Ref& ref) {
    const NodeId id = item.node();
    const auto block = std::ranges::lower_bound(lost_blocks, id, {}, &NodeTable::Block::last);
    if (block != lost_blocks.end() && block->first <= id && tree::Node::parse(item.bytes)) {
      found.add(id, ref);
    }
  };
  PageBuffer buffer(kSegmentBytes);
  for (size_t number = 0; number < version.segments.size(); number++) {
    const Segment& segment = version.segments[number];
    if (segment.is_free()) continue;
    const uint64_t offset = offset_of_segment(number);
    segment.visit_live(buffer.read(file, offset, segment.written_bytes()), offset, consider);
  }
}

FoundNodes find_nodes(const File& file, const Version& version) {
  FoundNodes found;
  std::vector<NodeTable::Block> lost_blocks;
  NodeTable::Entries scratch;
  std::string bytes;
  for (const NodeTable::Block& block : version.table.blocks()) {
    const NodeTable::Entries* entries = block.load(file, scratch);
    if (entries == nullptr) {
      lost_blocks.push_back(block);
      continue;
    }
    for (const auto& [id, ref] : *entries) {
      if (read_item(file, ref, id, bytes)) found.add(id, ref);
    }
  }
  if (!lost_blocks.empty()) find_by_segments(file, version, lost_blocks, found);
  return found;
}

}  // namespace

std::optional<Remains> salvage(const File& file, bool may_search) {
  const std::vector<Meta> metas = find_metas(file, may_search);
  if (metas.empty()) return std::nullopt;
  Remains remains{.has_lost_last_map = true};
  for (const Meta& meta : metas) {
    const bool is_last = meta.number == metas.front().number;
    if (remains.nodes_add_up || (remains.checkpoint && !is_last)) break;
    const std::optional<Version> version = Version::read(file, meta, /*needs_both=*/false, nullptr);
    if (!version) {
      const std::optional<Version> map = Version::read_map(file, meta, false, nullptr);
      if (!is_last || !map || remains.checkpoint) continue;
      remains.unrecorded = find_nodes(file, *map).places;
      remains.has_lost_last_map = false;
      continue;
    }
    FoundNodes found = find_nodes(file, *version);
    remains.nodes_add_up = same_nodes(found.totals, version->checkpoint);
    if (remains.checkpoint && !remains.nodes_add_up) continue;
    if (is_last) {
      remains.unrecorded.clear();
      remains.has_lost_last_map = false;
    }
    remains.checkpoint = version->checkpoint;
    remains.nodes = std::move(found.places);
    remains.may_hold_old_nodes =
        !remains.nodes_add_up && found.totals.node_count >= version->checkpoint.node_count;
  }
  return remains;
}

void visit_all_items(const File& file, absl::FunctionRef<void(const Item&)> visit) {
  const uint64_t end = file.readable_bytes() / kPageBytes * kPageBytes;
  PageBuffer buffer(kSegmentBytes);
  for (uint64_t offset = 0; offset < end; offset += kSegmentBytes) {
    const size_t size = std::min<uint64_t>(kSegmentBytes, end - offset);
    visit_items(buffer.read(file, offset, size), offset, std::nullopt, visit);
  }
}

}  // namespace roamtree::store::pages
