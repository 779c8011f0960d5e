#include "store/log_recovery.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "base/probes.h"
#include "store/bytes.h"
#include "store/log_block.h"

namespace roamtree::store {
namespace {

struct Block {
  BlockHeader header;
  std::string payload;
};

// A block that fails its checksum, with what its header claims.
struct TornBlock {
  uint64_t offset = 0;
  BlockHeader header;
};

// The intact blocks of a file's latest use, by position, and all its torn ones.
struct Scan {
  Segment segment;
  std::map<uint64_t, Block> blocks;
  std::vector<TornBlock> torn;
};

struct Batch {
  std::string payload;
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t last_checksum = 0;
};

// Positions only grow, so the latest use of a recycled file is the one with the highest start.
Result<Scan> scan_file(FileId file, std::string_view bytes) {
  Scan scan{.segment = {.file = file, .file_bytes = bytes.size() - bytes.size() % kBlockBytes}};
  for (uint64_t offset = 0; offset < scan.segment.file_bytes; offset += kBlockBytes) {
    const std::string_view block = bytes.substr(offset, kBlockBytes);
    const std::optional<BlockHeader> header = decode_block(block);
    if (!header) {
      const auto claimed = tree::load<BlockHeader>(block.data());
      if (claimed.magic != 0) scan.torn.push_back({offset, claimed});
      continue;
    }
    if (header->version > kFormatVersion) return newer_format("The log", header->version);
    if (header->position < scan.segment.start + offset) {
      RT_REACHED("store: a recycled segment's stale block is passed over");
      continue;
    }
    if (header->position > scan.segment.start + offset) scan.blocks.clear();
    scan.segment.start = header->position - offset;
    const std::string_view payload = block.substr(sizeof(BlockHeader), header->payload_bytes);
    scan.blocks[header->position] = {*header, std::string(payload)};
  }
  return scan;
}

// False if the payload is not a whole number of records.
template <typename Visit>
bool for_each_record(std::string_view payload, const Visit& visit) {
  while (!payload.empty()) {
    GroupId group{};
    std::string_view record;
    if (!take(payload, group) || !take_sized(payload, record)) return false;
    visit(group, record);
  }
  return true;
}

class Recovery {
 public:
  explicit Recovery(LogFiles& files) : files_(files) {}

  Result<RecoveredLog> run(const Log::Replay& replay) {
    if (Status status = scan_files(); !status.ok()) return status;
    log_.end = log_.released;
    while (const std::optional<Batch> batch = next_batch()) {
      for_each_record(batch->payload, [&](GroupId group, std::string_view record) {
        replay(group, LogPosition{batch->begin}, record);
      });
      log_.end = batch->end;
      log_.last_checksum = batch->last_checksum;
    }
    if (newest_batch_ > log_.end) log_.damaged = true;
    if (log_.damaged) skip_to_last_block();
    for (const auto* scans : {&blank_, &scans_}) {
      for (const Scan& scan : *scans) {
        if (Status status = erase_beyond_end(scan); !status.ok()) return status;
      }
    }
    return std::move(log_);
  }

 private:
  Status scan_files() {
    for (const FileId file : files_.list()) {
      const Result<std::string> bytes = files_.load(file);
      if (bytes.status.code == Status::kFatal) return bytes.status;
      if (!bytes.ok()) log_.damaged = true;
      Result<Scan> scan = scan_file(file, bytes.value);
      if (!scan.ok()) return scan.status;
      // Part of a block must go: were the file extended with zeros, it might be whole again.
      if (const uint64_t whole = scan.value.segment.file_bytes;
          !bytes.ok() || whole != bytes.value.size()) {
        if (Status status = files_.cut(file, whole); !status.ok()) return status;
      }
      add(std::move(scan.value));
    }
    std::ranges::stable_sort(scans_, {}, start_of);
    return {};
  }

  void add(Scan scan) {
    for (const auto& [position, block] : scan.blocks) {
      log_.released = std::max(log_.released, block.header.released);
      newest_batch_ = std::max(newest_batch_, block.header.batch_begin);
      if (position != block.header.batch_begin) continue;
      uint64_t& successor = successors_[block.header.previous];
      successor = std::max(successor, position);
    }
    (scan.blocks.empty() ? blank_ : scans_).push_back(std::move(scan));
  }

  const Block* find(uint64_t position) const {
    const auto after = std::ranges::upper_bound(scans_, position, {}, start_of);
    if (after == scans_.begin()) return nullptr;
    const auto& blocks = std::prev(after)->blocks;
    const auto found = blocks.find(position);
    return found == blocks.end() ? nullptr : &found->second;
  }

  // The batch that follows what has been replayed, if all of it is there.
  std::optional<Batch> next_batch() const {
    const auto successor = successors_.find(log_.last_checksum);
    if (successor != successors_.end() && successor->second > log_.end) {
      return batch_at(successor->second, log_.last_checksum);
    }
    // What came before the oldest batch may be gone.
    const bool oldest = log_.end == log_.released;
    return batch_at(log_.end, oldest ? std::nullopt : std::optional(log_.last_checksum));
  }

  // Moves the end past every intact block, and collects the records of the whole batches on the
  // way.
  void skip_to_last_block() {
    const uint64_t hole = log_.end;
    for (const Scan& scan : scans_) {
      for (const auto& [position, block] : scan.blocks) {
        log_.end = std::max(log_.end, position + kBlockBytes);
        if (position <= hole || find(position) != &block) continue;
        const std::optional<Batch> batch = batch_at(position, std::nullopt);
        if (!batch) continue;
        for_each_record(batch->payload, [&](GroupId group, std::string_view record) {
          log_.beyond_hole[group].emplace_back(record);
        });
      }
    }
  }

  // `previous` is the checksum of the block before it, if that is known.
  std::optional<Batch> batch_at(uint64_t begin, std::optional<uint64_t> previous) const {
    const Block* first = find(begin);
    if (first == nullptr) return {};
    Batch batch{.begin = begin,
                .end = first->header.batch_end,
                .last_checksum = previous.value_or(first->header.previous)};
    for (uint64_t position = begin; position < batch.end; position += kBlockBytes) {
      const Block* block = find(position);
      if (block == nullptr || block->header.batch_begin != begin ||
          block->header.previous != batch.last_checksum) {
        return {};
      }
      batch.payload += block->payload;
      batch.last_checksum = block->header.checksum;
    }
    if (!for_each_record(batch.payload, [](GroupId, std::string_view) {})) return {};
    return batch;
  }

  // Positions from the end on will be used again, so no block may go on claiming one. That includes
  // a torn block at the end: if the next write over it were torn too, its padding might complete
  // the old block, and a dropped batch would come back.
  Status erase_beyond_end(const Scan& scan) {
    Segment segment = scan.segment;
    if (!scan.blocks.empty() && scan.blocks.rbegin()->first >= log_.end) {
      RT_REACHED("store: the log's torn tail is dropped");
      segment.file_bytes = log_.end - std::min(log_.end, segment.start);
    }
    for (const auto& [offset, header] : scan.torn) {
      // A hole names the same predecessor, and its damage may be to its position.
      const uint64_t from = std::max(log_.released, segment.start + offset);
      if (scan.blocks.lower_bound(from) != scan.blocks.end()) continue;
      if (header.position == log_.end && header.previous == log_.last_checksum) {
        segment.file_bytes = std::min(segment.file_bytes, offset);
      }
    }
    const bool live = !scan.blocks.empty() && segment.file_bytes > 0;
    (live ? log_.live : log_.free).push_back(segment);
    if (segment.file_bytes == scan.segment.file_bytes) return {};
    return files_.cut(segment.file, segment.file_bytes);
  }

  static uint64_t start_of(const Scan& scan) { return scan.segment.start; }

  LogFiles& files_;
  // The files that have intact blocks, in the log's order, and those that have none.
  std::vector<Scan> scans_;
  std::vector<Scan> blank_;
  // The position of the newest batch that names each checksum as its predecessor's.
  std::map<uint64_t, uint64_t> successors_;
  uint64_t newest_batch_ = 0;
  RecoveredLog log_;
};

}  // namespace

Result<RecoveredLog> recover_log(LogFiles& files, const Log::Replay& replay) {
  return Recovery(files).run(replay);
}

}  // namespace roamtree::store
