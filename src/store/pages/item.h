// The unit that a page file stores, and where it lies (docs/formats/data-directory.md).
//
// The file is a row of *segments*, each of 64 pages. An *item* is a header and then a node, a block
// of the node table, or a piece of a commit's roots. One of more than half a page has its pages to
// itself. Smaller ones share a page, and never cross its end. So a damaged page costs only the
// items that lie in it.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "store/file.h"
#include "tree/node.h"

namespace roamtree::store::pages {

using tree::kPageBytes;
inline constexpr size_t kItemHeaderBytes = tree::kPageHeaderBytes;
// The most that an item of one page holds.
inline constexpr size_t kPayloadBytes = kPageBytes - kItemHeaderBytes;
// Smaller segments are emptier when they are cleaned, and larger ones take fewer system calls.
inline constexpr uint32_t kSegmentPages = 64;
inline constexpr size_t kSegmentBytes = kSegmentPages * kPageBytes;
// The file begins with these, which take the place of the first segment's first pages.
inline constexpr uint32_t kMetaPages = 2;

constexpr uint64_t offset_of_segment(size_t segment) { return uint64_t{segment} * kSegmentBytes; }
constexpr uint32_t first_page_of(size_t segment) { return segment == 0 ? kMetaPages : 0; }

// With its header, and padded so that another can follow.
constexpr size_t padded_bytes(size_t size) {
  return (size + 2 * kItemHeaderBytes - 1) / kItemHeaderBytes * kItemHeaderBytes;
}
constexpr bool shares_a_page(size_t size) { return padded_bytes(size) <= kPageBytes / 2; }
// The room that an item takes among others of its size.
constexpr uint32_t room_for(size_t size) {
  return shares_a_page(size) ? kPageBytes / (kPageBytes / padded_bytes(size))
                             : tree::pages_for(size) * kPageBytes;
}

// An item's offset in the file, its size without the header, and its *ordinal*: the number of items
// that were written to its segment before it.
class Place {
 public:
  static constexpr uint32_t kOrdinals = 1 << 12;
  static constexpr uint64_t kMostFileBytes = uint64_t{1} << 40;

  Place() = default;
  Place(uint64_t offset, uint32_t ordinal, size_t size)
      : bits_((offset / kItemHeaderBytes * kOrdinals + ordinal) << kSizeBits | size) {}

  uint64_t offset() const { return (bits_ >> kSizeBits) / kOrdinals * kItemHeaderBytes; }
  uint32_t ordinal() const { return (bits_ >> kSizeBits) % kOrdinals; }
  size_t size() const { return static_cast<uint16_t>(bits_); }
  size_t segment() const { return offset() / kSegmentBytes; }
  // The pages of its segment that it lies in are [begin_page, end_page).
  uint32_t begin_page() const { return offset() % kSegmentBytes / kPageBytes; }
  uint32_t end_page() const { return begin_page() + tree::pages_for(size()); }
  uint64_t bits() const { return bits_; }

  bool operator==(const Place&) const = default;

 private:
  static constexpr int kSizeBits = 16;

  uint64_t bits_ = 0;
};

// What leads to an item, and proves that the bytes found there are the ones that were meant.
struct Ref {
  // No item lies at the file's start.
  bool is_null() const { return place == Place{}; }
  // What it adds to its segment's sum, which so covers where each item lies too.
  uint64_t summand() const { return checksum ^ (place.bits() * 0x9e3779b97f4a7c15); }
  bool operator==(const Ref&) const = default;

  Place place;
  // The XXH3 of its bytes, seeded with the ID if it is a node: the node's part of the digest.
  uint64_t checksum = 0;
};

enum class Kind : uint32_t { kNode = 1, kTableBlock = 2, kRootPiece = 3, kMetaCopy = 4 };

// Tells one use of a segment from earlier ones: the low bits of the commit that began it.
enum class Stamp : uint32_t {};

// An item whose header is sound. Its bytes have not been checked.
struct Item {
  // kNoNode unless it is a node.
  NodeId node() const;
  Ref ref() const;

  Kind kind;
  Stamp stamp;
  Place place;
  std::string_view bytes;
};

void put_item(char* to, const Item& item);

// Visits the items in some pages of one segment, which begin at `offset` in the file. A damaged
// header hides only the rest of its page. Given a stamp, it visits only the items that have it.
void visit_items(std::string_view pages, uint64_t offset, std::optional<Stamp> stamp,
                 absl::FunctionRef<void(const Item&)> visit);

// Returns false if the item cannot be read, or is not the one that was written. `node` is kNoNode
// unless it is a node.
bool read_item(const File& file, const Ref& ref, NodeId node, std::string& bytes);

// Asks the disk for all these items at once, and for neighbours in one piece, so that reading them
// in turn waits only once. It skips null references.
void request_items(const File& file, std::span<const Ref> refs);

// Memory for whole pages, aligned as O_DIRECT needs.
class PageBuffer {
 public:
  explicit PageBuffer(size_t bytes);

  char* data() { return pages_[0].bytes; }
  // Gives zeros for each page that cannot be read, since that may hold nothing of use.
  std::string_view read(const File& file, uint64_t offset, size_t size);

 private:
  struct alignas(kPageBytes) Page {
    char bytes[kPageBytes];
  };

  std::unique_ptr<Page[]> pages_;
};

}  // namespace roamtree::store::pages
