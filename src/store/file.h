// Blocking file operations, whose errors are whole sentences for the operator.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/disk.h"
#include "store/status.h"

namespace roamtree::store {

using Path = std::filesystem::path;

// "Cannot VERB PATH: the reason; what to do." as kFatal.
Status cannot(std::string_view verb, const Path& path, int error);
// Turns a failure for lack of room into kNoRoom. It must not be the failure of a sync.
Status waiting_for_room(Status status);

class File {
 public:
  // `flags` are those of open(2). O_DIRECT is dropped if the file system does not support it.
  static Result<File> open(const Path& path, int flags);

  File() = default;
  File(File&& other) noexcept { *this = std::move(other); }
  File& operator=(File&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(path_, other.path_);
    std::swap(failed_reads_, other.failed_reads_);
    return *this;
  }
  ~File();

  int descriptor() const { return descriptor_; }
  // Its name in errors, which for a draft is the one that it will have.
  const Path& path() const { return path_; }
  void name_in_errors(Path path) { path_ = std::move(path); }
  Result<uint64_t> size() const;
  // The size, for those who expect reads to fail. If the disk does not tell it, that counts as a
  // failed read of the first block, and gives zero.
  uint64_t readable_bytes() const;
  // The size without its holes.
  uint64_t stored_bytes() const;

  // Returns kDamaged if `size` bytes cannot be read.
  Status read(uint64_t offset, size_t size, std::string& bytes) const;
  Status read_to(std::span<char> bytes, uint64_t offset) const {
    return read_into(bytes.data(), offset, bytes.size(), bytes.size());
  }
  // Never waits, and so returns false unless all the bytes are in the page cache.
  bool read_if_cached(uint64_t offset, std::span<char> bytes) const;
  // Like the first, for a file that was opened with O_DIRECT. `offset` is a multiple of
  // kBlockBytes.
  Status read_aligned(uint64_t offset, size_t size, std::string& bytes) const;
  // From now on, the offset of each block that the disk fails to read is added to `blocks`.
  void note_failed_reads_in(std::set<uint64_t>& blocks) { failed_reads_ = &blocks; }
  Status write(uint64_t offset, std::string_view bytes) const;
  // Has the file system set aside room for the first `size` bytes, if it can do that. The file's
  // size and contents stay as they are. May return kNoRoom.
  Status allocate(uint64_t size) const;
  // Gives the room of these bytes back to the file system, and makes them zeros. Returns false if
  // it cannot do that.
  bool punch_hole(uint64_t offset, uint64_t size) const;
  Status truncate(uint64_t size) const;
  Status sync() const;
  // The same, but without the file's times.
  Status sync_data() const;
  // As `store::write_out`. A failure is that of a sync.
  Status write_out(uint64_t offset, uint64_t size) const;
  // Makes the file durable, and forgets the cached copy. A sync that failed in an earlier process
  // leaves pages there that look clean and never reached the disk.
  Status settle() const;

 private:
  // Asks for `size` bytes, and fails unless it gets `least`.
  Status read_into(char* bytes, uint64_t offset, size_t least, size_t size) const;

  int descriptor_ = -1;
  Path path_;
  std::set<uint64_t>* failed_reads_ = nullptr;
};

// Sends written bytes to the disk and waits for that, so that a later sync does not fill the disk's
// queue ahead of the log. If the work can wait (store/workers.h), it then rests: the longer, the
// busier the disk. Returns false, with errno set, if a write was lost.
bool write_out(int descriptor, uint64_t offset, uint64_t size);

// A read is tried this often before its bytes count as unreadable.
inline constexpr int kReadAttempts = 3;

// Tells a disk that is failing from one with a bad sector. It reads a few blocks from all over the
// file, past the page cache, and returns kFatal if most of them fail, or if one fails only at
// times.
Status check_that_disk_reads(const Path& path);

// Syncs a file, and returns all that is durably in it.
Result<std::string> load_file(const Path& path);
// Replaces a file's contents, and does not sync.
Result<File> write_file(const Path& path, std::string_view bytes);

Space space_at(const Path& path);

// False only if the file is known not to be there.
Result<bool> is_there(const Path& path);

// These are durable when they return. A file that is not there needs no removing.
Status ensure_folder(const Path& path);
Status rename_file(const Path& from, const Path& to);
Status remove_file(const Path& path);
Status sync_directory(const Path& path);

// The numbers N, ascending, for which a file is named N followed by `suffix`. A directory that is
// not there has none.
Result<std::vector<uint32_t>> numbered_files(const Path& directory, std::string_view suffix);

}  // namespace roamtree::store
