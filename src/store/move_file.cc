#include "store/move_file.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <random>

#include <fmt/format.h>

namespace roamtree::store {
namespace {

constexpr std::string_view kAsideSuffix = ".aside-";

bool is_link(const Path& path) {
  std::error_code ignored;
  return std::filesystem::is_symlink(path, ignored);
}

// Empty unless `path` is a link that `leave_and_link` has made, and leads to a file.
Path file_behind(const Path& path) {
  std::error_code error;
  const Path file = is_link(path) ? std::filesystem::canonical(path, error) : Path();
  return file.extension().string().starts_with(kAsideSuffix) ? file : Path();
}

Status leave_and_link(const Path& from, const Path& to) {
  std::random_device random;
  const Path aside =
      fmt::format("{}{}{:08x}{:08x}", from.string(), kAsideSuffix, random(), random());
  // A relative link survives a move of the data directory, but `..` must lead there.
  const Path target =
      is_link(to.parent_path()) ? aside : aside.lexically_relative(to.parent_path());
  if (Status status = remove_file(to); !status.ok()) return status;
  if (::symlink(target.c_str(), to.c_str()) != 0) return cannot("create", to, errno);
  const Status status = sync_directory(to.parent_path());
  return status.ok() ? rename_file(from, aside) : status;
}

Status rename_or_link(const Path& from, const Path& to) {
  // A relative link would lead elsewhere from within a linked folder.
  const bool would_break =
      is_link(from) && is_link(to.parent_path()) && from.parent_path() != to.parent_path();
  if (would_break) return leave_and_link(from, to);
  if (::rename(from.c_str(), to.c_str()) != 0) {
    return errno == EXDEV ? leave_and_link(from, to) : cannot("replace", to, errno);
  }
  const Status status = sync_directory(to.parent_path());
  return status.ok() ? sync_directory(from.parent_path()) : status;
}

}  // namespace

Status move_file(const Path& from, const Path& to) {
  // A link that leads nowhere is moved too, since its file's disk may come back.
  const Result<bool> found = is_there(from);
  if (!found.ok() || (!found.value && !is_link(from))) return found.status;
  const Path replaced = found.value ? file_behind(to) : Path();
  const bool is_other = !replaced.empty() && replaced != file_behind(from);
  const Status status = rename_or_link(from, to);
  return status.ok() && is_other ? remove_file(replaced) : status;
}

Status remove_moved_file(const Path& path) {
  const Path behind = file_behind(path);
  const Status status = behind.empty() ? Status{} : remove_file(behind);
  return status.ok() ? remove_file(path) : status;
}

}  // namespace roamtree::store
