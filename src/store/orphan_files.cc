#include "store/orphan_files.h"

#include <cerrno>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "store/quarantine_folder.h"

namespace roamtree::store {
namespace {

// From this number on, a store without a note is being written or deleted (control/last_copies.h).
constexpr uint32_t kLeastNumberOfCopy = 1U << 31;

Path store_of(Path note) { return note.replace_extension(QuarantineFolder::kStoreSuffix); }

Status add_lone_notes(const Path& folder, const Path& store, GroupId group, std::set<Path>& notes) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder, error), end; !error && file != end;
       file.increment(error)) {
    const std::optional<QuarantineId> id = orphan_shown_by(file->path());
    if (!id || id->group != group || file->path().extension() != QuarantineFolder::kNoteSuffix)
      continue;
    const auto [status, has_store] = is_there(store_of(file->path()));
    if (!status.ok()) return status;
    // A power cut in the middle of a move may leave the store under its former name too.
    std::error_code ignored;
    if (!has_store || equivalent(store_of(file->path()), store, ignored))
      notes.insert(file->path());
  }
  return error && error.value() != ENOENT ? cannot("list", folder, error.value()) : Status{};
}

}  // namespace

std::optional<QuarantineId> orphan_shown_by(const Path& file) {
  const std::pair<std::string, std::string> name = absl::StrSplit(file.stem().string(), '-');
  uint32_t group = 0;
  uint32_t number = 0;
  if (!absl::SimpleAtoi(name.first, &group) || !absl::SimpleAtoi(name.second, &number)) return {};
  const bool counts =
      file.extension() == QuarantineFolder::kNoteSuffix ||
      (file.extension() == QuarantineFolder::kStoreSuffix && number < kLeastNumberOfCopy);
  return counts ? std::optional(QuarantineId{GroupId{group}, number}) : std::nullopt;
}

Result<std::set<Path>> find_notes(const Path& note) {
  const std::optional<QuarantineId> id = orphan_shown_by(store_of(note));
  // Whoever reads the files reports why these cannot be looked at.
  if (!id || is_there(note).value || !is_there(store_of(note)).value) return std::set{note};
  std::error_code error;
  const Path folder = std::filesystem::absolute(note, error).lexically_normal().parent_path();
  if (error) return cannot("find", note, error.value());
  std::set<Path> notes;
  for (const Path& each : {folder, folder.parent_path() / QuarantineFolder::kFolder}) {
    if (Status status = add_lone_notes(each, store_of(note), id->group, notes); !status.ok())
      return status;
  }
  return notes;
}

}  // namespace roamtree::store
