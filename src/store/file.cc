#include "store/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <memory>
#include <system_error>
#include <thread>

#include <fmt/format.h>

#include "store/workers.h"

namespace roamtree::store {
namespace {

bool is_wrong_directory(int error) {
  return error == EACCES || error == EPERM || error == EROFS || error == EEXIST ||
         error == ENOENT || error == ENOTDIR || error == EISDIR;
}

bool is_lack_of_room(int error) { return error == ENOSPC || error == EDQUOT || error == EFBIG; }

std::string_view remedy(int error) {
  if (error == EFBIG) return "make room on the disk, or raise ulimit -f";
  if (is_lack_of_room(error)) return "make room on the disk";
  if (is_wrong_directory(error)) return "choose a directory that this user can write to";
  switch (error) {
    case EMFILE:
    case ENOMEM:
      return "raise this process's limits";
    default:
      return "check the disk";
  }
}

// For a file that could be opened, so that the choice of directory is not to blame. A file system
// turns read-only when its disk fails.
Status disk_failure(std::string_view verb, const Path& path, int error) {
  if (!is_wrong_directory(error)) return cannot(verb, path, error);
  return {Status::kFatal,
          fmt::format("Cannot {} {}: {}; check the disk, then start the server again.", verb,
                      path.string(), std::generic_category().message(error)),
          /*may_pass=*/true};
}

}  // namespace

Status cannot(std::string_view verb, const Path& path, int error) {
  return {Status::kFatal,
          fmt::format("Cannot {} {}: {}; {}, then start the server again.", verb, path.string(),
                      std::generic_category().message(error), remedy(error)),
          !is_wrong_directory(error), is_lack_of_room(error), error == ENOENT};
}

Status waiting_for_room(Status status) {
  if (status.lacks_room) status.code = Status::kNoRoom;
  return status;
}

Result<File> File::open(const Path& path, int flags) {
  File file;
  file.path_ = path;
  file.descriptor_ = ::open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (file.descriptor_ >= 0) return file;
  if (errno == EINVAL && (flags & O_DIRECT) != 0) return open(path, flags & ~O_DIRECT);
  return cannot("open", path, errno);
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

Result<uint64_t> File::size() const {
  struct stat about {};
  if (::fstat(descriptor_, &about) != 0) return disk_failure("examine", path_, errno);
  return static_cast<uint64_t>(about.st_size);
}

uint64_t File::readable_bytes() const {
  const Result<uint64_t> bytes = size();
  if (!bytes.ok() && failed_reads_ != nullptr) failed_reads_->insert(0);
  return bytes.value;
}

Status File::read(uint64_t offset, size_t size, std::string& bytes) const {
  bytes.resize(size);
  return read_into(bytes.data(), offset, size, size);
}

bool File::read_if_cached(uint64_t offset, std::span<char> bytes) const {
  const iovec into{bytes.data(), bytes.size()};
  return ::preadv2(descriptor_, &into, 1, static_cast<off_t>(offset), RWF_NOWAIT) ==
         std::ssize(bytes);
}

Status File::read_aligned(uint64_t offset, size_t size, std::string& bytes) const {
  struct alignas(kBlockBytes) Block {
    char bytes[kBlockBytes];
  };
  const size_t count = (size + kBlockBytes - 1) / kBlockBytes;
  const auto blocks = std::make_unique_for_overwrite<Block[]>(count);
  char* aligned = reinterpret_cast<char*>(blocks.get());
  Status status = read_into(aligned, offset, size, count * kBlockBytes);
  if (status.ok()) bytes.assign(aligned, size);
  return status;
}

Status File::read_into(char* bytes, uint64_t offset, size_t least, size_t size) const {
  for (size_t done = 0; done < least;) {
    const ssize_t count =
        ::pread(descriptor_, &bytes[done], size - done, static_cast<off_t>(offset + done));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0 && failed_reads_ != nullptr) {
      failed_reads_->insert((offset + done) / kBlockBytes * kBlockBytes);
    }
    if (count <= 0) {
      return {Status::kDamaged,
              fmt::format("{} is damaged: it cannot be read at byte {}.", path_.string(), offset)};
    }
    done += count;
  }
  return {};
}

Status File::write(uint64_t offset, std::string_view bytes) const {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        ::pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return disk_failure("write", path_, errno);
    done += count;
  }
  return {};
}

// Any other error is left for the write to meet.
Status File::allocate(uint64_t size) const {
  while (::fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(size)) != 0) {
    if (errno == ENOSPC || errno == EDQUOT) return waiting_for_room(cannot("extend", path_, errno));
    if (errno != EINTR) break;
  }
  return {};
}

uint64_t File::stored_bytes() const {
  struct stat about {};
  if (::fstat(descriptor_, &about) != 0) return 0;
  return std::min<uint64_t>(about.st_size, about.st_blocks * S_BLKSIZE);
}

bool File::punch_hole(uint64_t offset, uint64_t size) const {
  return ::fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                     static_cast<off_t>(offset), static_cast<off_t>(size)) == 0;
}

Status File::truncate(uint64_t size) const {
  if (::ftruncate(descriptor_, static_cast<off_t>(size)) == 0) return {};
  return disk_failure("truncate", path_, errno);
}

Status File::sync() const {
  return ::fsync(descriptor_) == 0 ? Status{} : disk_failure("sync", path_, errno);
}

Status File::sync_data() const {
  return ::fdatasync(descriptor_) == 0 ? Status{} : disk_failure("sync", path_, errno);
}

Status File::write_out(uint64_t offset, uint64_t size) const {
  return store::write_out(descriptor_, offset, size) ? Status{}
                                                     : disk_failure("sync", path_, errno);
}

bool write_out(int descriptor, uint64_t offset, uint64_t size) {
  // So work that can wait has the disk for a quarter of the time. On a slow disk it has more.
  constexpr int kRestPerStep = 3;
  constexpr std::chrono::nanoseconds kLongestRest = std::chrono::milliseconds(6);
  constexpr unsigned kWriteAndWait =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  const auto began = std::chrono::steady_clock::now();
  // Some sandboxes have no such call. The kernel reports a lost write only once, so the sync would
  // not.
  if (::sync_file_range(descriptor, static_cast<off_t>(offset), static_cast<off_t>(size),
                        kWriteAndWait) != 0) {
    return errno == ENOSYS || errno == EPERM;
  }
  if (!work_can_wait()) return true;
  const std::chrono::nanoseconds took = std::chrono::steady_clock::now() - began;
  std::this_thread::sleep_for(std::min(kRestPerStep * took, kLongestRest));
  return true;
}

Status File::settle() const {
  Status status = sync();
  ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
  return status;
}

Result<std::string> load_file(const Path& path) {
  const auto [opened, file] = File::open(path, O_RDONLY);
  if (!opened.ok()) return opened;
  if (Status status = file.settle(); !status.ok()) return status;
  const Result<uint64_t> size = file.size();
  if (!size.ok()) return size.status;
  std::string bytes;
  Status status;
  for (int attempt = 0; attempt < kReadAttempts; ++attempt) {
    status = file.read(0, size.value, bytes);
    if (status.ok()) return bytes;
  }
  return status;
}

Result<File> write_file(const Path& path, std::string_view bytes) {
  Result<File> file = File::open(path, O_WRONLY | O_CREAT | O_TRUNC);
  if (file.ok()) file.status = file.value.write(0, bytes);
  return file;
}

Space space_at(const Path& path) {
  struct statvfs about {};
  if (::statvfs(path.c_str(), &about) != 0 || about.f_blocks == 0) return {};
  return {about.f_bavail * about.f_frsize, about.f_blocks * about.f_frsize};
}

Result<bool> is_there(const Path& path) {
  if (::access(path.c_str(), F_OK) == 0) return true;
  if (errno == ENOENT) return false;
  return cannot("look for", path, errno);
}

Status ensure_folder(const Path& path) {
  std::error_code error;
  std::filesystem::create_directory(path, error);
  if (error) return cannot("create the directory", path, error.value());
  return sync_directory(path.parent_path());
}

Status rename_file(const Path& from, const Path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return cannot("replace", to, errno);
  return sync_directory(to.parent_path());
}

Status remove_file(const Path& path) {
  if (::unlink(path.c_str()) == 0) return sync_directory(path.parent_path());
  return errno == ENOENT ? Status{} : cannot("remove", path, errno);
}

Status sync_directory(const Path& path) {
  const Result<File> directory = File::open(path, O_RDONLY | O_DIRECTORY);
  return directory.ok() ? directory.value.sync() : directory.status;
}

Result<std::vector<uint32_t>> numbered_files(const Path& directory, std::string_view suffix) {
  std::vector<uint32_t> numbers;
  std::error_code error;
  std::filesystem::directory_iterator entry(directory, error);
  if (error == std::errc::no_such_file_or_directory) return numbers;
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint32_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name == fmt::format("{}{}", number, suffix)) numbers.push_back(number);
  }
  if (error) return cannot("list", directory, error.value());
  std::ranges::sort(numbers);
  return numbers;
}

namespace {

// Sets `is_erratic` if some block could be read at one time and not at another.
Status read_samples_of(const Path& path, bool& is_erratic) {
  const auto [opened, file] = File::open(path, O_RDONLY | O_DIRECT);
  if (!opened.ok()) return opened.may_pass ? opened : Status{};
  const Result<uint64_t> size = file.size();
  if (!size.ok()) return size.status;
  constexpr uint64_t kSamples = 16;
  constexpr size_t kReads = 4 * kSamples;
  std::set<off_t> offsets;
  for (uint64_t sample = 0; sample < kSamples; sample++) {
    // A hole is read without the disk.
    const off_t data =
        ::lseek(file.descriptor(), static_cast<off_t>(size.value / kSamples * sample), SEEK_DATA);
    offsets.insert(std::max<off_t>(data, 0) / off_t{kBlockBytes} * off_t{kBlockBytes});
  }
  alignas(kBlockBytes) std::array<char, kBlockBytes> block{};
  const size_t repeats = kReads / offsets.size();
  size_t bad_blocks = 0;
  for (const off_t offset : offsets) {
    size_t failures = 0;
    int error = 0;
    for (size_t repeat = 0; repeat < repeats; repeat++) {
      if (::pread(file.descriptor(), block.data(), block.size(), offset) >= 0) continue;
      failures++;
      error = errno;
    }
    if (failures == 0) continue;
    is_erratic |= failures < repeats;
    if (is_erratic || ++bad_blocks > offsets.size() / 2) return cannot("read", path, error);
  }
  return {};
}

}  // namespace

Status check_that_disk_reads(const Path& path) {
  bool is_erratic = false;
  Status own = read_samples_of(path, is_erratic);
  if (own.ok() || is_erratic) return own;
  // One bad patch may cover a small file.
  const std::string suffix = path.extension();
  const auto [listed, numbers] = numbered_files(path.parent_path(), suffix);
  const size_t readable = std::ranges::count_if(numbers, [&](uint32_t number) {
    return read_samples_of(path.parent_path() / fmt::format("{}{}", number, suffix), is_erratic)
        .ok();
  });
  return !is_erratic && 2 * readable > numbers.size() ? Status{} : own;
}

}  // namespace roamtree::store
