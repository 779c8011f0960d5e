// Any bytes are safe to read as a backup, or as the patches in one, and give rows in order.
#include <sstream>
#include <string>
#include <vector>

#include "backup/overlay.h"
#include "base/check.h"
#include "cli/backup_file.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

void read_whole(const std::string& bytes) try {
  std::istringstream input(bytes);
  BackupReader reader(input, "It");
  backup::Overlay overlay;
  std::vector<BackupReader::Place> places;
  while (const pb::BackupBlock* block = reader.next()) {
    overlay.add(block->patch());
    places.push_back(reader.place());
  }
  backup::Overlay::Reading reading(overlay, {}, [&](size_t patch) {
    return BackupReader::read_again(input, places[patch]).value_or("");
  });
  for (std::string last_key; const auto row = reading.next(); last_key = row->key) {
    RT_CHECK(last_key < row->key);
  }
  overlay.cleared();
} catch (const Failure& failure) {
  RT_CHECK(failure.exit_code == static_cast<int>(Outcome::kBadInput));
}

// The fuzzer cannot guess a checksum. So each part, which follows its length, is given a right one.
std::string with_checksums(std::string_view parts) {
  std::string bytes;
  pb::BackupHeader header;
  header.set_number(1);
  InstantWriter writer([&](std::string_view more) { bytes += more; }, header);
  pb::BackupBlock block;
  while (!parts.empty()) {
    const std::string part(parts.substr(1, static_cast<uint8_t>(parts[0])));
    if (block.ParseFromString(part)) writer.add(block);
    parts.remove_prefix(1 + part.size());
  }
  block.mutable_instant();
  writer.add(block);
  return bytes;
}

}  // namespace
}  // namespace roamtree::cli

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  roamtree::cli::read_whole(bytes);
  roamtree::cli::read_whole(roamtree::cli::with_checksums(bytes));
  return 0;
}
