#include "store/log_end_note.h"

#include <fcntl.h>

#include "store/bytes.h"
#include "store/log_block.h"

namespace roamtree::store {
namespace {

constexpr uint32_t kNotedBatches = 2;

}  // namespace

Result<uint64_t> LogEndNote::load() {
  const auto [examined, found] = is_there(path_);
  if (!examined.ok()) return examined;
  if (!found) return end_;
  const Result<std::string> sealed = load_file(path_);
  if (sealed.status.code == Status::kFatal) return sealed.status;
  // A damaged note is no sign of an old log, and the first write replaces it.
  Result<std::string_view> contents = unseal(sealed.value, path_.string());
  is_stored_ = contents.ok() && take(contents.value, end_) &&
               take(contents.value, batches_to_note_) && take(contents.value, last_checksum_);
  is_needed_ = true;
  if (!is_stored_) note_loss();
  return end_;
}

void LogEndNote::note_loss() {
  is_needed_ = true;
  is_stored_ = false;
  is_noted_log_ = true;
  batches_to_note_ = kNotedBatches;
}

void LogEndNote::note_second_log() {
  note_loss();
  if (!keep().ok()) sync_directory(path_.parent_path());
}

void LogEndNote::note_written(std::string_view blocks) {
  if (batches_to_note_ == 0) return;
  const std::optional<BlockHeader> header = decode_block(blocks.substr(0, kBlockBytes));
  const std::optional<BlockHeader> last = decode_block(blocks.substr(blocks.size() - kBlockBytes));
  if (!header || !last || header->batch_end <= end_) return;
  if (!is_noted_log_.has_value()) {
    // An older log carries on from `end_` too, but after another block.
    is_noted_log_ = end_ == 0 || header->batch_begin != end_ || header->previous == last_checksum_;
  }
  if (!*is_noted_log_) return;
  last_checksum_ = last->checksum;
  batches_to_note_--;
  end_ = header->batch_end;
  is_stored_ = false;
}

// It is written in place, which takes no more room, and lies within one sector.
Status LogEndNote::keep() {
  if (!is_needed_) return {};
  std::string contents;
  put(contents, end_);
  put(contents, batches_to_note_);
  put(contents, last_checksum_);
  const std::string sealed = seal(contents);
  std::error_code ignored;
  if (is_stored_ && std::filesystem::file_size(path_, ignored) == sealed.size()) return {};
  is_stored_ = false;
  auto [status, file] = File::open(path_, O_WRONLY | O_CREAT);
  if (status.ok()) status = file.write(0, sealed);
  if (status.ok()) status = file.truncate(sealed.size());
  if (status.is_missing) status.code = Status::kNoRoom;
  if (!status.ok()) return waiting_for_room(status);
  status = file.sync();
  if (status.ok()) status = sync_directory(path_.parent_path());
  if (status.is_missing) status.code = Status::kNoRoom;
  is_stored_ = status.ok();
  return status;
}

}  // namespace roamtree::store
