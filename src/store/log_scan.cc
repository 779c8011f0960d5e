#include "store/log_scan.h"

#include <algorithm>
#include <optional>
#include <string>

#include <fmt/format.h>

#include "base/probes.h"
#include "store/bytes.h"
#include "store/file.h"

namespace roamtree::store {
namespace {

// In one file.
constexpr size_t kMaxUnreadableBlocks = 16;

// Positions only grow, so the latest use of a recycled file is the one with the highest start.
Status add_block(LogScan& scan, uint64_t offset, std::string_view block) {
  const std::optional<BlockHeader> header = decode_block(block);
  if (!header) {
    const auto claimed = tree::load<BlockHeader>(block.data());
    if (claimed.magic != 0) scan.torn.push_back({offset, claimed});
    return {};
  }
  if (header->version > kFormatVersion) return newer_format("The log", header->version);
  if (header->position < scan.segment.start + offset) {
    RT_REACHED("store: a recycled segment's stale block is passed over");
    return {};
  }
  if (header->position > scan.segment.start + offset) scan.blocks.clear();
  scan.segment.start = header->position - offset;
  scan.blocks[header->position] = *header;
  return {};
}

// Returns the bytes, with zeros in place of the blocks that it adds to `scan.unreadable`.
Result<std::string> read_what_can_be(LogFiles& files, LogScan& scan, uint64_t begin, uint64_t end) {
  const FileId file = scan.segment.file;
  Result<std::string> whole = files.read(file, begin, end - begin);
  if (whole.status.code != Status::kDamaged) return whole;
  std::string bytes;
  for (uint64_t offset = begin; offset < end; offset += kBlockBytes) {
    Result<std::string> block = read_log_file(files, file, offset, kBlockBytes);
    if (block.status.code == Status::kFatal) return block;
    if (!block.ok()) scan.unreadable.insert(offset);
    if (scan.unreadable.size() > kMaxUnreadableBlocks) return unreadable_log(file);
    block.value.resize(kBlockBytes);
    bytes += block.value;
  }
  return bytes;
}

}  // namespace

Result<LogScan> scan_log_file(LogFiles& files, FileId file) {
  const auto [settled, size] = files.settle(file);
  if (!settled.ok()) return settled;
  const uint64_t whole = size - size % kBlockBytes;
  LogScan scan{.segment = {.file = file, .file_bytes = whole}, .ends_within_a_block = whole < size};
  for (uint64_t begin = 0; begin < whole; begin += kLogReadBytes) {
    const auto [status, bytes] =
        read_what_can_be(files, scan, begin, std::min(begin + kLogReadBytes, whole));
    if (!status.ok()) return status;
    for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      Status added = add_block(scan, begin + at, std::string_view(bytes).substr(at, kBlockBytes));
      if (!added.ok()) return added;
    }
  }
  if (scan.unreadable.empty()) return scan;
  if (scan.unreadable.size() * kBlockBytes == whole && whole > kBlockBytes)
    return unreadable_log(file);
  RT_REACHED("store: a block of the log is unreadable");
  scan.segment.has_unreadable_blocks = true;
  return scan;
}

Status confirm_unreadable(LogFiles& files, LogScan& scan) {
  for (int pass = 1; !scan.unreadable.empty(); ++pass) {
    if (pass == kReadAttempts) return unreadable_log(scan.segment.file);
    Result<LogScan> again = scan_log_file(files, scan.segment.file);
    if (!again.ok()) return again.status;
    if (again.value.unreadable == scan.unreadable) break;
    scan = std::move(again.value);
  }
  return {};
}

Result<std::string> read_log_file(LogFiles& files, FileId file, uint64_t offset, size_t size) {
  for (int attempt = 1;; ++attempt) {
    Result<std::string> bytes = files.read(file, offset, size);
    if (bytes.status.code != Status::kDamaged || attempt == kReadAttempts) return bytes;
  }
}

Status unreadable_log(FileId file) {
  return {Status::kFatal,
          fmt::format("Cannot read log/{}.segment in the data directory; check the disk, then "
                      "start the server again. If the file stays unreadable, put in its place a "
                      "copy made with `dd bs=4096 conv=noerror,sync`.",
                      raw(file)),
          /*may_pass=*/true};
}

}  // namespace roamtree::store
