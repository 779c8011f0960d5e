#include "store/pages/item.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "store/bytes.h"

namespace roamtree::store::pages {
namespace {

struct ItemHeader {
  // It covers the offset, so that a misplaced page holds no items.
  uint32_t expected_check(uint64_t offset) const {
    const std::string_view bytes(reinterpret_cast<const char*>(this), sizeof *this);
    return static_cast<uint32_t>(checksum(bytes.substr(sizeof check), offset));
  }

  uint32_t check;
  Stamp stamp;
  Kind kind;
  uint16_t ordinal;
  uint16_t size;
};
static_assert(sizeof(ItemHeader) == kItemHeaderBytes);

std::optional<Item> item_at(std::string_view pages, size_t at, uint64_t offset) {
  const auto header = tree::load<ItemHeader>(&pages[at]);
  const size_t most = at % kPageBytes == 0 ? pages.size() - at : kPageBytes - at % kPageBytes;
  if (header.size == 0 || kItemHeaderBytes + header.size > most ||
      header.ordinal >= Place::kOrdinals || header.check != header.expected_check(offset + at)) {
    return std::nullopt;
  }
  return Item{header.kind, header.stamp, Place(offset + at, header.ordinal, header.size),
              pages.substr(at + kItemHeaderBytes, header.size)};
}

}  // namespace

NodeId Item::node() const { return kind == Kind::kNode ? tree::Node::id_in(bytes) : kNoNode; }

Ref Item::ref() const { return {place, checksum(bytes, raw(node()))}; }

void put_item(char* to, const Item& item) {
  ItemHeader header{0, item.stamp, item.kind, static_cast<uint16_t>(item.place.ordinal()),
                    static_cast<uint16_t>(item.bytes.size())};
  header.check = header.expected_check(item.place.offset());
  std::memcpy(to, &header, sizeof header);
  std::memcpy(to + sizeof header, item.bytes.data(), item.bytes.size());
}

// The later pages of a large item are skipped, so a value that looks like a header is never met.
void visit_items(std::string_view pages, uint64_t offset, std::optional<Stamp> stamp,
                 absl::FunctionRef<void(const Item&)> visit) {
  for (size_t at = 0; at < pages.size();) {
    const std::optional<Item> item = item_at(pages, at, offset);
    if (!item || item->stamp != stamp.value_or(item->stamp)) {
      at += kPageBytes - at % kPageBytes;
      continue;
    }
    visit(*item);
    const size_t size = item->bytes.size();
    // An item of an earlier use may have been partly written over.
    const size_t own_pages = stamp ? tree::pages_for(size) : 1;
    at += shares_a_page(size) ? padded_bytes(size) : own_pages * kPageBytes - at % kPageBytes;
  }
}

bool read_item(const File& file, const Ref& ref, NodeId node, std::string& bytes) {
  return file.read(ref.place.offset() + kItemHeaderBytes, ref.place.size(), bytes).ok() &&
         checksum(bytes, raw(node)) == ref.checksum;
}

void request_items(const File& file, std::span<const Ref> refs) {
  for (size_t i = 0; i < refs.size();) {
    if (refs[i].is_null()) {
      i++;
      continue;
    }
    const uint64_t begin = refs[i].place.offset();
    uint64_t end = begin;
    for (; i < refs.size(); i++) {
      const Place place = refs[i].place;
      if (place.offset() < begin || place.offset() > end + kPageBytes) break;
      end = std::max(end, place.offset() + padded_bytes(place.size()));
    }
    ::posix_fadvise(file.descriptor(), static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                    POSIX_FADV_WILLNEED);
  }
}

PageBuffer::PageBuffer(size_t bytes)
    : pages_(std::make_unique_for_overwrite<Page[]>(bytes / kPageBytes)) {}

std::string_view PageBuffer::read(const File& file, uint64_t offset, size_t size) {
  if (file.read_to({data(), size}, offset).ok()) return {data(), size};
  for (size_t at = 0; at < size; at += kPageBytes) {
    const std::span<char> page(data() + at, kPageBytes);
    if (!file.read_to(page, offset + at).ok()) std::ranges::fill(page, 0);
  }
  return {data(), size};
}

}  // namespace roamtree::store::pages
