#include "cli/spool.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "cli/failure.h"

namespace roamtree::cli {
namespace {

// Returns the file, and puts its name in `path`.
net::Descriptor create_spool(std::string& path) {
  path = std::filesystem::temp_directory_path() / "roamtree-load-XXXXXX";
  net::Descriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (!file) throw bad_input("Cannot create {}; set TMPDIR to a writable folder.", path);
  return file;
}

net::Descriptor create_nameless_spool() {
  std::string path;
  net::Descriptor file = create_spool(path);
  unlink(path.c_str());
  return file;
}

Failure spool_is_full() {
  return bad_input("Cannot keep a copy of the input; set TMPDIR to a folder with more room.");
}

}  // namespace

std::fstream open_spool() {
  std::string path;
  const net::Descriptor file = create_spool(path);
  std::fstream spool(path, std::ios::in | std::ios::out);
  unlink(path.c_str());
  return spool;
}

void finish_spool(std::fstream& spool) {
  if (!spool.flush()) throw spool_is_full();
}

bool has_room_to_spool(uint64_t bytes) {
  std::error_code error;
  const std::filesystem::path folder = std::filesystem::temp_directory_path(error);
  if (error || access(folder.c_str(), W_OK) != 0) return false;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  return !error && bytes <= space.available / 2;
}

BlockSpool::BlockSpool() : file_(create_nameless_spool()) {}

void BlockSpool::append(std::string_view block) {
  uint64_t size = block.size();
  const std::array<iovec, 2> parts{
      {{&size, sizeof size}, {const_cast<char*>(block.data()), block.size()}}};
  const ssize_t written =
      pwritev(file_.get(), parts.data(), parts.size(), static_cast<off_t>(end_));
  if (std::cmp_not_equal(written, sizeof size + size)) throw spool_is_full();
  end_ += written;
}

void BlockSpool::read(uint64_t& place, std::string& block) const {
  const auto take = [&](void* bytes, size_t count) {
    if (place + count > end_ ||
        std::cmp_not_equal(pread(file_.get(), bytes, count, static_cast<off_t>(place)), count)) {
      throw bad_input("Cannot read the copy of the input; set TMPDIR to a folder on another disk.");
    }
    place += count;
  };
  uint64_t size = 0;
  take(&size, sizeof size);
  block.resize(size);
  take(block.data(), size);
}

void BlockSpool::discard(uint64_t from, uint64_t to) const {
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(from),
            static_cast<off_t>(to - from));
}

}  // namespace roamtree::cli
