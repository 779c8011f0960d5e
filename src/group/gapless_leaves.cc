#include "group/gapless_leaves.h"

#include "walk/spans.h"

namespace roamtree::group {
namespace {

// Four times as many as a visit may read.
constexpr int kFindingBits = 10;

size_t slot_of(NodeId leaf) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return raw(leaf) * kGoldenRatio >> (64 - kFindingBits);
}

}  // namespace

bool GaplessLeaves::is_filled_from(const tree::Node& leaf, const pb::Span& span, uint32_t offset) {
  const auto rows = static_cast<uint32_t>(leaf.count());
  if (rows == 0 || offset + rows >= walk::size_of(span)) return false;
  findings_.resize(size_t{1} << kFindingBits);
  Finding& finding = findings_[slot_of(leaf.id())];
  const uint64_t number = span.first() + offset;
  if (finding.leaf == leaf.id() && finding.checksum == leaf.checksum() &&
      finding.number == number && finding.width == span.width() &&
      finding.big_endian == span.big_endian() && finding.prefix == span.prefix()) {
    return finding.is_gapless;
  }
  // This leaves out the leaf that is being filled, which changes with every claim.
  walk::spell_key(span, offset + rows, key_);
  if (leaf.covers(Position{key_})) return false;

  finding = {leaf.id(),          leaf.checksum(),   span.prefix(), number,
             span.width(),       span.big_endian(),
             /*is_gapless=*/true};
  walk::spell_key(span, offset, key_);
  for (uint32_t index = 0; index < rows && finding.is_gapless; index++) {
    walk::advance_key(span, offset + index, key_);
    finding.is_gapless = leaf.key_is(index, key_);
  }
  return finding.is_gapless;
}

}  // namespace roamtree::group
