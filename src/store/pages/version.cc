#include "store/pages/version.h"

#include <algorithm>

#include "store/bytes.h"
#include "store/copy_stream.h"

namespace roamtree::store::pages {
namespace {

constexpr std::string_view kMetaMark = "RTPAGES\n";
constexpr size_t kBytesPerPiece = kPayloadBytes - sizeof(Ref);

// The last piece is written first, so that each can name the next.
Ref write_chain(std::string_view bytes, SegmentWriter& writer, std::vector<Ref>& pieces) {
  Ref next;
  std::string piece;
  for (size_t index = (bytes.size() + kBytesPerPiece - 1) / kBytesPerPiece; index-- > 0;) {
    piece.clear();
    put(piece, next);
    piece.append(bytes.substr(index * kBytesPerPiece, kBytesPerPiece));
    next = pieces.emplace_back(writer.append(Kind::kRootPiece, piece));
  }
  return next;
}

std::optional<std::string> read_chain(const File& file, Ref next, std::vector<Ref>& pieces) {
  std::string bytes;
  for (std::string piece; !next.is_null();) {
    if (!read_item(file, pieces.emplace_back(next), kNoNode, piece)) return std::nullopt;
    std::string_view rest = piece;
    if (!take(rest, next)) return std::nullopt;
    bytes.append(rest);
  }
  return bytes;
}

std::optional<std::string> read_root(const File& file, const std::array<Ref, 2>& copies,
                                     bool needs_both, std::vector<Ref>& pieces) {
  std::optional<std::string> first = read_chain(file, copies[0], pieces);
  std::optional<std::string> second = read_chain(file, copies[1], pieces);
  if (needs_both && first != second) return std::nullopt;
  return first ? std::move(first) : std::move(second);
}

}  // namespace

bool Meta::is_marked(std::string_view bytes) { return bytes.starts_with(kMetaMark); }

size_t Meta::encoded_bytes() { return Meta{}.encode().size(); }

Result<Meta> Meta::decode(std::string_view bytes, std::string_view what) {
  const Status unsound{Status::kDamaged,
                       std::string(what) + " is damaged: a meta page is not sound."};
  std::string_view sealed;
  if (!is_marked(bytes)) return unsound;
  bytes.remove_prefix(kMetaMark.size());
  if (!take_sized(bytes, sealed)) return unsound;
  auto [status, contents] = unseal(sealed, what, kVersionOfPageFiles);
  if (status.code == Status::kFatal) return status;
  Meta meta;
  if (!status.ok() || !take(contents, meta)) return unsound;
  return meta;
}

std::string Meta::encode() const {
  std::string contents;
  put(contents, *this);
  std::string bytes(kMetaMark);
  put_sized(bytes, seal(contents, kVersionOfPageFiles));
  return bytes;
}

Result<std::array<Meta, 2>> read_metas(const File& file, std::string_view what) {
  PageBuffer buffer(kMetaPages * kPageBytes);
  const std::string_view pages = buffer.read(file, 0, kMetaPages * kPageBytes);
  const Result<Meta> even = Meta::decode(pages.substr(0, kPageBytes), what);
  const Result<Meta> odd = Meta::decode(pages.substr(kPageBytes), what);
  if (!odd.ok() && even.status.code != Status::kFatal) return odd.status;
  if (!even.ok()) return even.status;
  std::array metas = {even.value, odd.value};
  if (metas[0].number < metas[1].number) std::swap(metas[0], metas[1]);
  if (even.value.offset() != 0 || metas[0].number != metas[1].number + 1) {
    return Status{Status::kDamaged,
                  std::string(what) + " is damaged: its meta pages do not belong together."};
  }
  return metas;
}

std::optional<Version> Version::read_map(const File& file, const Meta& meta, bool needs_both,
                                         const std::shared_ptr<Allowance>& allowance) {
  Version version{.meta = meta, .head = meta.copy.segment()};
  const std::optional<std::string> map = read_root(file, meta.maps, needs_both, version.roots);
  if (!map) return std::nullopt;
  std::string_view rest = *map;
  std::optional<NodeTable> table = NodeTable::take(rest, allowance);
  std::optional<SegmentMap> segments = SegmentMap::take(rest);
  if (!table || !segments) return std::nullopt;
  version.table = std::move(*table);
  version.segments = std::move(*segments);
  return version;
}

std::optional<Version> Version::read(const File& file, const Meta& meta, bool needs_both,
                                     const std::shared_ptr<Allowance>& allowance) {
  std::optional<Version> version = read_map(file, meta, needs_both, allowance);
  if (!version) return std::nullopt;
  const std::optional<std::string> record =
      read_root(file, meta.records, needs_both, version->roots);
  Result<Checkpoint> recorded = decode_checkpoint(record.value_or(""), "");
  if (!recorded.ok()) return std::nullopt;
  version->checkpoint = std::move(recorded.value);
  version->roots.push_back({meta.copy, checksum(meta.encode())});
  for (const Ref& root : version->roots) version->segments.add(root, meta.stamp());
  return version;
}

size_t Version::memory_bytes() const {
  // With its counts of references.
  constexpr size_t kBytesPerBlock =
      sizeof(NodeTable::Block) + sizeof(NodeId) + sizeof(KeptVector<NodeTable::Entry>) + 16;
  return table.blocks().size() * kBytesPerBlock + segments.size() * sizeof(Segment) +
         roots.size() * sizeof(Ref) + checkpoint.blob.size();
}

void Version::write_roots(SegmentWriter& writer) {
  const std::string record = encode_checkpoint(checkpoint);
  std::string map;
  table.put(map);
  segments.put(map, writer.head());
  for (size_t copy = 0; copy < meta.records.size(); copy++) {
    if (copy > 0) writer.end_page();
    meta.records[copy] = write_chain(record, writer, roots);
    meta.maps[copy] = write_chain(map, writer, roots);
  }
  meta.copy = writer.make_place(Meta::encoded_bytes());
  const std::string bytes = meta.encode();
  writer.fill(roots.emplace_back(Ref{meta.copy, checksum(bytes)}), Kind::kMetaCopy, bytes);
}

}  // namespace roamtree::store::pages
