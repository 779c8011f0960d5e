#include "store/directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

#include <fmt/format.h>

#include "store/bytes.h"
#include "store/data_folder.h"
#include "store/direct_log_files.h"
#include "store/file.h"
#include "store/fresh_files.h"
#include "store/quarantine_folder.h"
#include "store/threaded_stores.h"
#include "store/token_file.h"

namespace roamtree::store {
namespace {

constexpr const char* kIdentityFile = "identity";
constexpr const char* kSpareIdentityFile = "identity.spare";
constexpr const char* kIdentityDraft = "identity.draft";
constexpr const char* kLogFolder = "log";
constexpr const char* kNodesFolder = "nodes";

class Directory final : public Disk {
 public:
  Directory(Path path, std::unique_ptr<DataFolder> folder, Post post,
            const DirectorySettings& settings)
      : path_(std::move(path)),
        folder_(std::move(folder)),
        token_(settings.token_folder, folder_->first_lock()),
        clock_note_(settings.token_folder, folder_->first_lock(), ".clock"),
        completion_queue_(std::move(post)),
        log_files_(path_ / kLogFolder, path_ / QuarantineFolder::kOperatorsFolder,
                   completion_queue_, settings.held_segment_bytes, *folder_,
                   [this] { return keep_other_parts(); }),
        quarantine_(path_, stores_),
        stores_(path_ / kNodesFolder, *folder_, completion_queue_, settings) {}

  Status remove_drafts() const { return stores_.remove_drafts(); }

  std::string location() const override { return path_.string(); }
  LogFiles& log_files() override { return log_files_; }

  Result<std::optional<std::string>> load_identity() override {
    Result<std::optional<std::string>> first = read_identity(kIdentityFile);
    if (first.status.code == Status::kFatal) return first;
    Result<std::optional<std::string>> spare = read_identity(kSpareIdentityFile);
    const std::lock_guard lock(identity_mutex_);
    identity_ = first.value ? first.value : spare.value;
    has_stored_identity_ = identity_.has_value();
    if (identity_) stored_identity_bytes_ = seal(*identity_).size();
    // Each mends the other. If that fails, the next save or start tries again.
    if (first.value) {
      if (!spare.value && spare.status.code != Status::kFatal)
        write_identity(kSpareIdentityFile, *first.value);
      return first;
    }
    if (spare.value) write_identity(kIdentityFile, *spare.value);
    return spare.value || !spare.ok() ? spare : first;
  }

  void save_identity(std::string bytes, Done<Status> done) override {
    auto work = [this, bytes = std::move(bytes)] {
      const std::lock_guard lock(identity_mutex_);
      identity_ = bytes;
      return write_both_identities(bytes);
    };
    identity_writer_.run(completion_queue_.make_task(std::move(work), std::move(done)));
  }

  std::string load_restart_token() override { return token_.load(); }
  void save_restart_token(std::string_view bytes) override { token_.save(bytes); }
  std::string load_clock_note() override { return clock_note_.load(); }
  void save_clock_note(std::string_view bytes) override { clock_note_.save(bytes); }

  Result<std::vector<GroupId>> list_stores() override { return stores_.list(); }

  std::unique_ptr<NodeStore> open_store(GroupId group, Done<Result<Checkpoint>> done) override {
    return stores_.open(group, std::move(done));
  }

  void destroy_store(GroupId group, Done<Status> done) override {
    stores_.destroy(group, std::move(done));
  }

  void keep_spare_records() override { stores_.keep_spare_records(); }
  void save_fingerprints() override { stores_.save_fingerprints(); }
  void use_page_files() override { stores_.use_page_files(); }
  size_t kept_fingerprint_bytes() const override { return stores_.kept_fingerprint_bytes(); }

  Quarantine& quarantine() override { return quarantine_; }

  Space space() override { return space_at(path_ / kNodesFolder); }
  Space log_space() override { return space_at(path_ / kLogFolder); }

 private:
  Result<std::optional<std::string>> read_identity(const char* name) const {
    const Path path = path_ / name;
    const auto [status, found] = is_there(path);
    if (!status.ok()) return status;
    if (!found) return std::optional<std::string>();
    const Result<std::string> sealed = load_file(path);
    if (!sealed.ok()) return sealed.status;
    const Result<std::string_view> identity = unseal(sealed.value, path.string());
    if (!identity.ok()) return identity.status;
    return std::optional<std::string>(identity.value);
  }

  // The loss of the lock or of the stores' folder matters to a write only if it is the second
  // (store/data_folder.h), so until then no write looks for them.
  Status keep_other_parts() {
    Status status = put_identity_back();
    if (!status.ok() || !folder_->has_lost_a_part()) return status;
    if (status = folder_->keep(); !status.ok()) return status;
    const auto [examined, found] = is_there(path_ / kNodesFolder);
    if (examined.ok() && !found) folder_->note_loss(path_ / kNodesFolder);
    return status;
  }

  // No start would use the log without it (store/kept_files.h). Either copy is enough.
  Status put_identity_back() {
    if (has_whole_identity()) return {};
    // A save may have been under way.
    const std::lock_guard lock(identity_mutex_);
    return identity_ && !has_whole_identity() ? write_both_identities(*identity_) : Status{};
  }

  bool has_whole_identity() const {
    for (const char* name : {kIdentityFile, kSpareIdentityFile}) {
      struct stat about {};
      if (::stat((path_ / name).c_str(), &about) != 0) continue;
      if (std::cmp_greater_equal(about.st_size, stored_identity_bytes_.load())) return true;
    }
    return false;
  }

  bool is_identity_gone() const {
    return !is_there(path_ / kIdentityFile).value && !is_there(path_ / kSpareIdentityFile).value;
  }

  Status write_both_identities(std::string_view bytes) {
    Status status = folder_->keep();
    if (status.ok() && has_stored_identity_ && is_identity_gone()) {
      folder_->note_loss(path_ / kIdentityFile);
    }
    if (status.ok()) status = write_identity(kIdentityFile, bytes);
    has_stored_identity_ |= status.ok();
    if (status.ok()) stored_identity_bytes_ = seal(bytes).size();
    if (status.ok()) status = write_identity(kSpareIdentityFile, bytes);
    // Another program has removed the draft, so another attempt may succeed.
    if (status.is_missing) status.code = Status::kNoRoom;
    return status;
  }

  Status write_identity(const char* name, std::string_view bytes) const {
    const std::string sealed = seal(bytes);
    auto [status, draft] = write_file(path_ / kIdentityDraft, sealed);
    if (status.lacks_room) return overwrite_identity(name, sealed, waiting_for_room(status));
    if (status.ok()) hold_room_for_identity(draft, sealed);
    if (status.ok()) status = draft.sync();
    return status.ok() ? rename_file(path_ / kIdentityDraft, path_ / name) : status;
  }

  // For a disk with no room for a draft. A crash may tear this copy, so the other must be sound.
  Status overwrite_identity(const char* name, std::string_view sealed, Status no_room) const {
    const bool is_spare = std::string_view(name) == kSpareIdentityFile;
    if (!read_identity(is_spare ? kIdentityFile : kSpareIdentityFile).value) return no_room;
    auto [status, file] = File::open(path_ / name, O_WRONLY);
    if (!status.ok()) return no_room;
    const Result<uint64_t> size = file.size();
    if (!size.ok()) return size.status;
    if (sealed.size() > size.value && !file.allocate(sealed.size()).ok()) return no_room;
    status = file.write(0, sealed);
    if (!status.ok()) return waiting_for_room(status);
    if (size.value > sealed.size()) status = file.truncate(sealed.size());
    hold_room_for_identity(file, sealed);
    return status.ok() ? file.sync() : status;
  }

  // So that a longer one can be written over it. Nothing depends on this.
  static void hold_room_for_identity(const File& file, std::string_view sealed) {
    file.allocate(2 * sealed.size() + kBlockBytes);
  }

  // The order matters: on destruction the threads end first, and the lock is released last.
  const Path path_;
  const std::unique_ptr<DataFolder> folder_;
  // Guards the identity that was last loaded or saved, and its files.
  std::mutex identity_mutex_;
  std::optional<std::string> identity_;
  bool has_stored_identity_ = false;
  // A file that is shorter has been cut.
  std::atomic<size_t> stored_identity_bytes_ = 1;
  TokenFile token_;
  TokenFile clock_note_;
  const CompletionQueue completion_queue_;
  DirectLogFiles log_files_;
  QuarantineFolder quarantine_;
  ThreadedStores stores_;
  FreshFiles fresh_files_{{path_, path_ / kLogFolder, path_ / kNodesFolder},
                          [this] { log_files_.check_held_files(); }};
  Workers identity_writer_{"identity", 1, ThreadPriority::kPrompt};
};

// A larger sector would hold confirmed blocks of the log too, which a torn write could then spoil.
Status check_sectors(const File& file, const Path& directory) {
  struct statx about {};
  if (::statx(file.descriptor(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &about) != 0 ||
      about.stx_dio_offset_align <= kBlockBytes) {
    return {};
  }
  return {Status::kFatal,
          fmt::format(
              "{} is on a disk with sectors of {} bytes; choose one whose sectors have at most {}.",
              directory.string(), about.stx_dio_offset_align, kBlockBytes)};
}

}  // namespace

Result<std::unique_ptr<Disk>> open_directory(const Path& path, Post post,
                                             const DirectorySettings& settings) {
  std::error_code error;
  const Path root = std::filesystem::absolute(path, error).lexically_normal();
  if (error) return cannot("find the directory", path, error.value());
  Result<std::unique_ptr<DataFolder>> taken = DataFolder::take(root);
  if (!taken.ok()) return taken.status;
  if (Status status = check_sectors(taken.value->first_lock(), root); !status.ok()) return status;

  if (Status status = QuarantineFolder::settle(root); !status.ok()) return status;
  for (const Path& folder : {root / kLogFolder, root / kNodesFolder, root}) {
    if (Status status = make_folder(folder); !status.ok()) return status;
    // An earlier process may have been killed between naming a file and syncing the name.
    if (Status status = sync_directory(folder); !status.ok()) return status;
  }
  for (const char* name : {kLogFolder, kNodesFolder}) {
    if (Status status = taken.value->hold(root / name); !status.ok()) return status;
    add_placeholder_if_empty(root / name);
  }
  auto disk = std::make_unique<Directory>(root, std::move(taken.value), std::move(post), settings);
  if (Status status = disk->remove_drafts(); !status.ok()) return status;
  return std::unique_ptr<Disk>(std::move(disk));
}

}  // namespace roamtree::store
