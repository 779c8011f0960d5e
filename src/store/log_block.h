// The log's unit on the disk (docs/formats/log.md). A batch is a run of blocks.
//
// Every block begins with a header, so a record's bytes never stand where a header is looked for,
// and each block that outlives a crash says by itself where it belongs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "store/disk.h"

namespace roamtree::store {

struct BlockHeader {
  // The checksum of the rest of the block.
  uint64_t checksum;
  uint32_t magic;
  uint16_t version;
  uint16_t payload_bytes;
  // Positions in the log: of this block, of its batch, and of the next batch.
  uint64_t position;
  uint64_t batch_begin;
  uint64_t batch_end;
  // Replay begins here.
  uint64_t released;
  // The checksum of the block before, so that two histories are never spliced.
  uint64_t previous;
};
static_assert(sizeof(BlockHeader) == 56);

inline constexpr size_t kBlockPayloadBytes = kBlockBytes - sizeof(BlockHeader);

// Encodes a batch that begins at `position`, as one or more blocks. `chain` is the checksum of the
// block before them, and is set to that of the last.
std::string encode_batch(std::string_view payload, uint64_t position, uint64_t released,
                         uint64_t& chain);

// Returns the header if `block`, of kBlockBytes, is intact. If the block is of another version,
// only the header's `version` means anything.
std::optional<BlockHeader> decode_block(std::string_view block);

}  // namespace roamtree::store
