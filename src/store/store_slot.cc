#include "store/store_slot.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "store/fresh_files.h"
#include "store/kept_files.h"

namespace roamtree::store {
namespace {

// A store with fewer bytes of nodes is converted in one step, and need not wait for its turn.
constexpr uint64_t kBytesConvertedAtOnce = 2 << 20;
constexpr int kCallsAfterFailedConversion = 60s / NodeStore::kReleaseInterval;

}  // namespace

std::shared_ptr<CheckpointFile> StoreSlot::file() {
  const std::lock_guard lock(mutex_);
  RT_CHECK(file_ != nullptr);
  return file_;
}

// A new store is a draft until it is complete, so an empty or partial one is always damage.
Result<Checkpoint> StoreSlot::open() {
  if (::access(path_.c_str(), F_OK) != 0 && errno == ENOENT) {
    // The next attempt begins another draft, so even a failed sync of this one does no harm.
    Result<Checkpoint> created = install(*begin_draft(), {});
    created.status = waiting_for_room(created.status);
    if (created.status.is_missing) created.status.code = Status::kNoRoom;
    return created;
  }
  std::shared_ptr<CheckpointFile> opened;
  Result<Checkpoint> checkpoint = open_file(opened);
  replace(std::move(opened));
  return checkpoint;
}

Result<Checkpoint> StoreSlot::open_file(std::shared_ptr<CheckpointFile>& file) const {
  const auto [status, is_page_file] = pages::PageFile::is_at(path_);
  if (!status.ok()) return status;
  file = stores_.make_file(path_, is_page_file);
  return file->open();
}

void StoreSlot::close() {
  end_conversion();
  keep_named();
}

std::shared_ptr<CheckpointFile> StoreSlot::begin_draft() const {
  std::shared_ptr<CheckpointFile> draft = stores_.make_file(path_);
  if (!is_there(stores_.directory_).value) stores_.data_folder_.ensure(stores_.directory_);
  draft->create(path_with(kDraftSuffix));
  return draft;
}

Result<Checkpoint> StoreSlot::install(CheckpointFile& draft, std::string blob) {
  Result<Checkpoint> checkpoint =
      draft.commit({.blob = std::move(blob)}, stores_.keeps_spare_records());
  if (!checkpoint.ok()) return checkpoint;
  checkpoint.status = rename_file(path_with(kDraftSuffix), path_);
  if (checkpoint.status.is_missing) return checkpoint;
  // Nobody knows which file has the name now, so this is more than a copy without room.
  checkpoint.status.lacks_room = false;
  replace(draft.shared_from_this());
  remove_placeholder(stores_.directory_);
  return checkpoint;
}

// The same changes may be committed twice, so one that must wait for its file's name is repeated.
Result<Checkpoint> StoreSlot::commit(const Changes& changes) {
  if (!failure_.ok()) return failure_;
  Result<Checkpoint> committed = file()->commit_if_room(changes, stores_.keeps_spare_records());
  if (!committed.ok()) {
    // The store may need its room.
    end_conversion();
    return committed;
  }
  if (conversion_) conversion_->follow(changes);
  committed.status = keep_named();
  return committed;
}

Result<ScrubStep> StoreSlot::scrub(size_t bytes) {
  if (!failure_.ok()) return failure_;
  if (Status named = keep_named(); !named.ok()) return ScrubStep{.obstacle = named.sentence};
  return file()->scrub(bytes, stores_.keeps_spare_records());
}

Status StoreSlot::keep_named() {
  // Only this strand changes `file_`.
  if (file_ == nullptr || file_->file().descriptor() < 0 || !failure_.ok()) return {};
  const Result<bool> is_copied = put_back_if_lost(file_->file(), path_, stores_.data_folder_);
  if (!is_copied.value) return is_copied.status;
  std::shared_ptr<CheckpointFile> copy;
  Status status = open_file(copy).status;
  // If the name has been lost again, LMDB has made an empty store under it.
  const bool is_whole = status.ok()
                            ? is_as_long_as(copy->file(), file_->file())
                            : status.code == Status::kDamaged &&
                                  is_as_long_as(File::open(path_, O_RDONLY).value, file_->file());
  if (is_whole) {
    replace(std::move(copy));
  } else {
    remove_file(path_);
    status.code = Status::kNoRoom;
  }
  return status;
}

// A later call reports any failure of the file itself.
bool StoreSlot::tidy(bool is_short) {
  if (file_ == nullptr || !failure_.ok() || !keep_named().ok()) return false;
  if (!conversion_) {
    file_->release_unused(is_short, stores_.keeps_spare_records());
    if (!is_short) begin_conversion();
    if (!conversion_) return false;
  }
  const Conversion::State state = conversion_->step();
  if (state == Conversion::State::kUnderWay) return true;
  if (state == Conversion::State::kComplete) {
    finish_conversion();
  } else {
    // The server carries on, so the sentence's advice does not apply.
    const std::string& why = conversion_->failure().sentence;
    spdlog::info("{} keeps its earlier format for now. {}.", path_.string(),
                 why.substr(0, std::min(why.find(';'), why.size() - 1)));
    conversion_pause_ = kCallsAfterFailedConversion;
  }
  end_conversion();
  return false;
}

void StoreSlot::begin_conversion() {
  std::shared_ptr<NodeFile> old = std::dynamic_pointer_cast<NodeFile>(file_);
  if (old == nullptr || !stores_.uses_page_files_ || old->file().descriptor() < 0) return;
  if (conversion_pause_ > 0) {
    conversion_pause_--;
    return;
  }
  if (!Conversion::fits(*old, stores_.directory_)) return;
  if (old->checkpoint().node_bytes >= kBytesConvertedAtOnce && !turn_to_convert_.grow_to(1)) return;
  auto fresh = std::static_pointer_cast<pages::PageFile>(stores_.make_file(path_, true));
  conversion_.emplace(std::move(old), std::move(fresh), path_with(kConversionSuffix));
}

// Both files hold the same checkpoint, so a crash may leave either under the name. But no later one
// may count until it is known which.
void StoreSlot::finish_conversion() {
  if (::rename(path_with(kConversionSuffix).c_str(), path_.c_str()) != 0) {
    conversion_pause_ = kCallsAfterFailedConversion;
    return;
  }
  const Status named = sync_directory(stores_.directory_);
  // If the folder has gone, the file is put back like any other.
  if (!named.is_missing) failure_ = named;
  replace(conversion_->fresh());
}

void StoreSlot::end_conversion() {
  conversion_.reset();
  turn_to_convert_.give_back();
}

void StoreSlot::replace(std::shared_ptr<CheckpointFile> next) {
  end_conversion();
  const std::lock_guard lock(mutex_);
  file_.swap(next);
}

}  // namespace roamtree::store
