#include "store/directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

#include <fmt/format.h>

#include "store/bytes.h"
#include "store/direct_log_files.h"
#include "store/file.h"
#include "store/quarantine_folder.h"
#include "store/threaded_stores.h"
#include "store/token_file.h"

namespace roamtree::store {
namespace {

constexpr const char* kLockFile = "lock";
constexpr const char* kIdentityFile = "identity";
constexpr const char* kSpareIdentityFile = "identity.spare";
constexpr const char* kIdentityDraft = "identity.draft";
constexpr const char* kLogFolder = "log";
constexpr const char* kNodesFolder = "nodes";

class Directory final : public Disk {
 public:
  Directory(Path path, File lock, Post post, const DirectorySettings& settings)
      : path_(std::move(path)),
        lock_(std::move(lock)),
        token_(settings.token_folder, lock_),
        clock_note_(settings.token_folder, lock_, ".clock"),
        completion_queue_(std::move(post)),
        log_files_(path_ / kLogFolder, path_ / QuarantineFolder::kOperatorsFolder,
                   completion_queue_, settings.held_segment_bytes,
                   [this] { return put_identity_back(); }),
        quarantine_(path_, stores_),
        stores_(path_ / kNodesFolder, completion_queue_, settings) {}

  Status remove_drafts() const { return stores_.remove_drafts(); }

  std::string location() const override { return path_.string(); }
  LogFiles& log_files() override { return log_files_; }

  Result<std::optional<std::string>> load_identity() override {
    Result<std::optional<std::string>> first = read_identity(kIdentityFile);
    if (first.status.code == Status::kFatal) return first;
    Result<std::optional<std::string>> spare = read_identity(kSpareIdentityFile);
    const std::lock_guard lock(identity_mutex_);
    identity_ = first.value ? first.value : spare.value;
    // Each mends the other. If that fails, the next save or start tries again.
    if (first.value) {
      if (spare.status.code == Status::kDamaged) write_identity(kSpareIdentityFile, *first.value);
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

  Quarantine& quarantine() override { return quarantine_; }

  Space space() override { return space_at(path_ / kNodesFolder); }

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

  // No start would use the log without it (store/kept_files.h). Either copy is enough.
  Status put_identity_back() {
    for (const char* name : {kIdentityFile, kSpareIdentityFile}) {
      struct stat about {};
      if (::stat((path_ / name).c_str(), &about) == 0 && about.st_size > 0) return {};
    }
    const std::lock_guard lock(identity_mutex_);
    return identity_ ? write_both_identities(*identity_) : Status{};
  }

  Status write_both_identities(std::string_view bytes) const {
    Status status = write_identity(kIdentityFile, bytes);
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
  const File lock_;
  // Guards the identity that was last loaded or saved, and its files.
  std::mutex identity_mutex_;
  std::optional<std::string> identity_;
  TokenFile token_;
  TokenFile clock_note_;
  const CompletionQueue completion_queue_;
  DirectLogFiles log_files_;
  QuarantineFolder quarantine_;
  ThreadedStores stores_;
  Workers identity_writer_{"identity", 1, ThreadPriority::kPrompt};
};

// Durably creates a folder, with any parents that are missing. `path` is absolute.
Status make_folder(const Path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) {
    // An earlier process may have been killed between making it and syncing its name, unless the
    // parent is closed to this user.
    const Path parent = path / "..";
    return ::access(parent.c_str(), R_OK | W_OK) == 0 ? sync_directory(parent) : Status{};
  }
  if (Status status = make_folder(path.parent_path()); !status.ok()) return status;
  std::filesystem::create_directory(path, error);
  if (error) return cannot("create the directory", path, error.value());
  return sync_directory(path.parent_path());
}

// The kernel releases the lock when the process ends, however that happens.
Result<File> take_lock(const Path& directory) {
  Result<File> lock = File::open(directory / kLockFile, O_RDWR | O_CREAT);
  if (!lock.ok() || ::flock(lock.value.descriptor(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return cannot("lock", directory, errno);
  return Status{Status::kFatal,
                fmt::format("Another server is using {}; stop it, or give this one a directory of "
                            "its own.",
                            directory.string())};
}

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
  if (Status status = make_folder(root); !status.ok()) return status;
  Result<File> lock = take_lock(root);
  if (!lock.ok()) return lock.status;
  if (Status status = check_sectors(lock.value, root); !status.ok()) return status;

  if (Status status = QuarantineFolder::settle(root); !status.ok()) return status;
  for (const Path& folder : {root / kLogFolder, root / kNodesFolder, root}) {
    if (Status status = make_folder(folder); !status.ok()) return status;
    // An earlier process may have been killed between naming a file and syncing the name.
    if (Status status = sync_directory(folder); !status.ok()) return status;
  }
  auto disk = std::make_unique<Directory>(root, std::move(lock.value), std::move(post), settings);
  if (Status status = disk->remove_drafts(); !status.ok()) return status;
  return std::unique_ptr<Disk>(std::move(disk));
}

}  // namespace roamtree::store
