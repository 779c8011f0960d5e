#include "store/kept_files.h"

#include <fcntl.h>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace roamtree::store {

Status KeptFiles::keep(const Path& path) {
  Result<File> opened = File::open(path, O_RDONLY);
  const std::lock_guard lock(mutex_);
  if (opened.ok()) files_[path] = std::move(opened.value);
  return opened.status;
}

void KeptFiles::release(const Path& path) {
  const std::lock_guard lock(mutex_);
  files_.erase(path);
}

Status KeptFiles::put_back_deleted() {
  const std::lock_guard lock(mutex_);
  for (auto& [path, file] : files_) {
    if (!file.is_deleted()) continue;
    if (Status status = ensure_folder(path.parent_path()); !status.ok()) return status;
    std::error_code error;
    std::filesystem::copy_file(fmt::format("/proc/self/fd/{}", file.descriptor()), path,
                               std::filesystem::copy_options::overwrite_existing, error);
    if (error) return cannot("put back", path, error.value());
    auto [status, copy] = File::open(path, O_RDONLY);
    if (status.ok()) status = copy.sync();
    if (status.ok()) status = sync_directory(path.parent_path());
    if (!status.ok()) return status;
    file = std::move(copy);
    spdlog::warn(
        "Another program deleted {}, which holds data, and it has been put back; stop that "
        "program.",
        path.string());
  }
  return {};
}

}  // namespace roamtree::store
