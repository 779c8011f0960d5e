#include "cli/durable_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <utility>

#include "cli/draft_file.h"
#include "cli/failure.h"
#include "store/file.h"

namespace roamtree::cli {

namespace fs = std::filesystem;

void save_file(const fs::path& path, std::string_view bytes, Readers readers) {
  DraftFile draft(path);
  draft.write(bytes);
  if (readers == Readers::kAll) draft.let_all_read();
  draft.commit();
}

void make_folders(const fs::path& path) {
  fs::path folder;
  for (const fs::path& name : fs::absolute(path)) {
    const fs::path parent = std::exchange(folder, folder / name);
    if (!fs::create_directory(folder)) continue;
    const store::Status synced = store::sync_directory(parent);
    if (!synced.ok()) throw Failure(Outcome::kBadInput, synced.sentence);
  }
}

net::Descriptor lock_directory(const fs::path& directory) {
  net::Descriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) {
    throw bad_input("Cannot use {} as a directory; check what --dir names.", directory.string());
  }
  return lock;
}

}  // namespace roamtree::cli
