#include "cli/draft_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/failure.h"
#include "cli/file_lock.h"
#include "store/file.h"

namespace roamtree::cli {

namespace fs = std::filesystem;

DraftFile::DraftFile(const fs::path& path) : path_(path) {
  if (fs::exists(path) && !fs::is_regular_file(path)) {
    file_ = net::Descriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC));
    check(static_cast<bool>(file_));
    return;
  }
  // A link may lead to a file that has yet to be made.
  while (fs::is_symlink(path_)) path_ = path_.parent_path() / fs::read_symlink(path_);
  path_ = fs::weakly_canonical(fs::absolute(path_));
  std::string draft = fmt::format("{}{}XXXXXX", path_.string(), kDraftMark);
  file_ = net::Descriptor(mkostemp(draft.data(), O_CLOEXEC));
  check(static_cast<bool>(file_));
  draft_ = draft;
}

// Each locks its own draft before it looks, so of two that begin together at least one is refused.
void DraftFile::require_no_rival() {
  if (draft_.empty()) return;
  lock_ = hold_file(draft_);
  const std::string prefix = fmt::format("{}{}", path_.string(), kDraftMark);
  for (const fs::directory_entry& entry : fs::directory_iterator(path_.parent_path())) {
    if (entry.path() == draft_ || !entry.path().string().starts_with(prefix)) continue;
    if (is_held(entry.path())) {
      throw bad_input("Another backup is writing {}; stop that one first, or give another name.",
                      path_.string());
    }
  }
}

DraftFile::~DraftFile() {
  std::error_code ignored;
  if (!draft_.empty()) fs::remove(draft_, ignored);
}

void DraftFile::write(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file_.get(), bytes.data(), bytes.size());
    check(written > 0 || errno == EINTR);
    if (written > 0) bytes.remove_prefix(written);
  }
}

void DraftFile::let_all_read() const {
  check(fchmod(file_.get(), S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH) == 0);
}

void DraftFile::commit_as(const fs::path& path) {
  if (draft_.empty()) return;
  check(fsync(file_.get()) == 0);
  const store::Status renamed = store::rename_file(draft_, path);
  if (!renamed.ok()) throw Failure(Outcome::kBadInput, renamed.sentence);
  draft_.clear();
}

void DraftFile::check(bool succeeded) const {
  if (succeeded) return;
  throw bad_input("Cannot write {} ({}); mend that, or write somewhere else.", path_.string(),
                  std::generic_category().message(errno));
}

}  // namespace roamtree::cli
