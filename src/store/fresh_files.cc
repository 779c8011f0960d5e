#include "store/fresh_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <ctime>

#include "store/log_end_note.h"

namespace roamtree::store {
namespace {

constexpr std::chrono::seconds kInterval{2};
constexpr const char* kPlaceholder = ".keep";

bool is_needed(const Path& file) {
  return file.filename() == "lock" || file.filename() == kPlaceholder ||
         file.stem() == "identity" || file.filename() == LogEndNote::kFile ||
         file.extension() == ".segment" || file.extension() == ".room" ||
         file.extension() == ".lmdb";
}

// Nothing depends on this, so it reports no failure. Files that are being written are left alone.
void renew_if_old(const Path& path, int flags) {
  struct stat about {};
  if (::fstatat(AT_FDCWD, path.c_str(), &about, flags) == 0 &&
      about.st_mtime + kInterval.count() <= std::time(nullptr)) {
    ::utimensat(AT_FDCWD, path.c_str(), nullptr, flags);
  }
}

void renew(const Path& folder) {
  // A job may also take a whole folder for old, or a link to it.
  for (const int flags : {0, AT_SYMLINK_NOFOLLOW}) renew_if_old(folder, flags);
  std::error_code error;
  for (std::filesystem::directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    if (is_needed(next->path())) renew_if_old(next->path(), 0);
  }
}

}  // namespace

void add_placeholder_if_empty(const Path& folder) {
  std::error_code error;
  if (!std::filesystem::is_empty(folder, error)) return;
  const auto [opened, file] = File::open(folder / kPlaceholder, O_WRONLY | O_CREAT);
  if (opened.ok()) file.truncate(1);
}

void remove_placeholder(const Path& folder) {
  if (is_there(folder / kPlaceholder).value) ::unlink((folder / kPlaceholder).c_str());
}

FreshFiles::FreshFiles(std::vector<Path> folders, std::function<void()> each_turn)
    : thread_([this, folders = std::move(folders),
               each_turn = std::move(each_turn)](const std::stop_token& stop) {
        std::unique_lock lock(mutex_);
        while (!stopped_.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); })) {
          for (const Path& folder : folders) renew(folder);
          each_turn();
        }
      }) {}

}  // namespace roamtree::store
