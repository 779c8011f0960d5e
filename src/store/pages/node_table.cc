#include "store/pages/node_table.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "store/bytes.h"
#include "store/id_search.h"
#include "store/workers.h"

namespace roamtree::store::pages {
namespace {

using Entry = NodeTable::Entry;
using Entries = NodeTable::Entries;

constexpr size_t kBlockEntries = kPayloadBytes / sizeof(Entry);

std::span<char> bytes_of(Entries& entries) {
  return {reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Entry)};
}

bool read_block(const NodeTable::Block& block, Entries& entries,
                absl::FunctionRef<bool(uint64_t, std::span<char>)> read) {
  entries.resize(block.ref.place.size() / sizeof(Entry));
  const std::span<char> bytes = bytes_of(entries);
  if (!read(block.ref.place.offset() + kItemHeaderBytes, bytes) ||
      checksum({bytes.data(), bytes.size()}) != block.ref.checksum) {
    return false;
  }
  block.kept->offer(entries);
  return true;
}

// Blocks are left equally full, except at the table's end, where new nodes will fill the last.
void append_blocks(std::span<const Entry> entries, bool ends_table, SegmentWriter& writer,
                   const std::shared_ptr<Allowance>& allowance,
                   std::vector<NodeTable::Block>& blocks) {
  while (!entries.empty()) {
    const size_t blocks_left = (entries.size() + kBlockEntries - 1) / kBlockEntries;
    const size_t count =
        ends_table ? std::min(entries.size(), kBlockEntries) : entries.size() / blocks_left;
    const std::span<const Entry> own = entries.first(count);
    const Ref ref = writer.append(Kind::kTableBlock,
                                  {reinterpret_cast<const char*>(own.data()), own.size_bytes()});
    blocks.push_back(
        {own.front().id, own.back().id, ref, std::make_shared<KeptVector<Entry>>(allowance)});
    blocks.back().kept->offer(own);
    entries = entries.subspan(count);
  }
}

}  // namespace

const Entries* NodeTable::Block::load(const File& file, Entries& scratch) const {
  if (const Entries* entries = kept->get()) return entries;
  const auto read = [&](uint64_t at, std::span<char> bytes) {
    return file.read_to(bytes, at).ok();
  };
  return read_block(*this, scratch, read) ? &scratch : nullptr;
}

Ref NodeTable::Block::find(const Entries& entries, NodeId id) const {
  return find_between(entries, first, last, id).ref;
}

Ref NodeTable::Block::find_if_cached(const File& file, NodeId id) const {
  if (const Entries* entries = kept->get()) return find(*entries, id);
  Entries entries;
  const auto read = [&](uint64_t at, std::span<char> to) { return file.read_if_cached(at, to); };
  return read_block(*this, entries, read) ? find(entries, id) : Ref{};
}

std::optional<NodeTable> NodeTable::take(std::string_view& from,
                                         const std::shared_ptr<Allowance>& allowance) {
  uint32_t count = 0;
  if (!store::take(from, count) || count > from.size()) return std::nullopt;
  NodeTable table;
  table.blocks_.resize(count);
  for (Block& block : table.blocks_) {
    if (!store::take(from, block.first) || !store::take(from, block.last) ||
        !store::take(from, block.ref) || block.ref.place.size() < sizeof(Entry)) {
      return std::nullopt;
    }
    block.kept = std::make_shared<KeptVector<Entry>>(allowance);
  }
  table.index_blocks();
  return table;
}

void NodeTable::put(std::string& to) const {
  store::put(to, static_cast<uint32_t>(blocks_.size()));
  for (const Block& block : blocks_) {
    store::put(to, block.first);
    store::put(to, block.last);
    store::put(to, block.ref);
  }
}

void NodeTable::index_blocks() {
  lasts_.resize(blocks_.size());
  std::ranges::transform(blocks_, lasts_.begin(), &Block::last);
}

// A binary search without branches, which would be mispredicted.
const NodeTable::Block* NodeTable::block_from(NodeId id) const {
  size_t at = 0;
  for (size_t left = lasts_.size(); left > 0; left /= 2) {
    at += (left - left / 2) * static_cast<size_t>(lasts_[at + left / 2] < id);
  }
  return at == blocks_.size() ? nullptr : &blocks_[at];
}

void NodeTable::expect(NodeId id) const {
  const Block* block = block_from(id);
  const Entries* entries = block == nullptr || id < block->first ? nullptr : block->kept->get();
  if (entries == nullptr) return;
  constexpr size_t kEntriesAround = 4;
  const size_t guess = guess_place(entries->size(), block->first, block->last, id);
  prefetch<(2 * kEntriesAround + 1) * sizeof(Entry)>(
      &(*entries)[guess - std::min(guess, kEntriesAround)]);
}

NodeTable::Edit::Edit(const NodeTable& table, const File& file)
    : table_(table), file_(file), changed_(std::max<size_t>(table.blocks_.size(), 1)) {
  if (table.blocks_.empty()) changed_[0].emplace();
}

Entries* NodeTable::Edit::change_block_for(NodeId id) {
  const Block* block = table_.block_from(id);
  const size_t number = block != nullptr ? block - table_.blocks_.data() : changed_.size() - 1;
  if (changed_[number]) return &*changed_[number];
  Entries scratch;
  const Entries* entries = table_.blocks_[number].load(file_, scratch);
  return entries == nullptr ? nullptr : &changed_[number].emplace(*entries);
}

std::optional<Ref> NodeTable::Edit::replace(NodeId id, const Ref& ref) {
  Entries* entries = change_block_for(id);
  if (entries == nullptr) return std::nullopt;
  const auto at = std::ranges::lower_bound(*entries, id, {}, &Entry::id);
  // A removed entry stays until the block is written, so that removing many moves none.
  if (at != entries->end() && at->id == id) return std::exchange(at->ref, ref);
  if (!ref.is_null()) entries->insert(at, {id, ref});
  return Ref{};
}

bool NodeTable::Edit::move_block(std::string_view bytes) {
  return change_block_for(tree::load<NodeId>(bytes.data())) != nullptr;
}

// A block that is left less than half full is joined with the next, if that has changed too.
NodeTable NodeTable::Edit::write(SegmentWriter& writer, SegmentMap& map,
                                 const std::shared_ptr<Allowance>& allowance) {
  NodeTable next;
  next.blocks_.reserve(changed_.size());
  Entries run;
  for (size_t number = 0; number < changed_.size(); number++) {
    if (!changed_[number]) {
      next.blocks_.push_back(table_.blocks_[number]);
      continue;
    }
    if (number < table_.blocks_.size()) map.remove(table_.blocks_[number].ref);
    std::ranges::copy_if(*changed_[number], std::back_inserter(run),
                         [](const Entry& entry) { return !entry.ref.is_null(); });
    const bool is_last = number + 1 == changed_.size();
    if (run.size() < kBlockEntries / 2 && !is_last && changed_[number + 1]) continue;
    append_blocks(run, is_last, writer, allowance, next.blocks_);
    run.clear();
  }
  next.index_blocks();
  return next;
}

}  // namespace roamtree::store::pages
