// Reads one of the log's files at start-up, and says which blocks it holds. This blocks.
//
// Only headers are kept, so a scan takes little memory however large the file. An error in reading
// is never taken for an empty file: the blocks around it are read one by one, and those that fail
// every attempt are listed.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "store/disk.h"
#include "store/log_block.h"
#include "store/segments.h"

namespace roamtree::store {

// How much of a file is read at once.
inline constexpr uint64_t kLogReadBytes = 1 << 20;

// A block that fails its checksum, with what its header claims.
struct TornBlock {
  uint64_t offset = 0;
  BlockHeader header;
};

struct LogScan {
  Segment segment;
  // The intact blocks of the file's latest use, by position.
  std::map<uint64_t, BlockHeader> blocks;
  std::vector<TornBlock> torn;
  // By offset.
  std::set<uint64_t> unreadable;
  bool ends_within_a_block = false;
};

// Changes nothing, and fails only with kFatal. It does so if more is unreadable than a few bad
// sectors would explain, since a disk that fails as a whole may soon be back with every byte.
Result<LogScan> scan_log_file(LogFiles& files, FileId file);

// An outage that begins or ends during a scan looks like a few bad sectors, but not twice alike. So
// this scans the file again until no block is unreadable, or the same ones as in the pass before.
Status confirm_unreadable(LogFiles& files, LogScan& scan);

// Like LogFiles::read, with several attempts.
Result<std::string> read_log_file(LogFiles& files, FileId file, uint64_t offset, size_t size);

// The kFatal of a start that gives up on reading `file`.
Status unreadable_log(FileId file);

}  // namespace roamtree::store
