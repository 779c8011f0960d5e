#include "cli/backup.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <memory>

#include "cli/backup_file.h"
#include "cli/failure.h"
#include "cli/load.h"
#include "cli/records.h"
#include "cli/terminal.h"
#include "store/file.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

void require(const store::Status& status) {
  if (!status.ok()) throw Failure(Outcome::kBadInput, status.sentence);
}

// The backup's file. It is written under another name, and renamed once it is whole and durable. A
// pipe or a device cannot be replaced, and is written in place.
class Output {
 public:
  explicit Output(const fs::path& path)
      : in_place_(fs::exists(path) && !fs::is_regular_file(path)),
        path_(in_place_ ? path : fs::weakly_canonical(fs::absolute(path))),
        draft_(in_place_ ? path_.string() : fmt::format("{}.partial-{}", path_.string(), getpid())),
        file_(draft_, std::ios::binary) {
    check();
  }
  Output(const Output&) = delete;
  ~Output() {
    std::error_code ignored;
    if (!in_place_) fs::remove(draft_, ignored);
  }

  void write(std::string_view bytes) {
    file_ << bytes;
    check();
  }

  void commit() {
    file_.close();
    check();
    if (in_place_) return;
    const store::Result<store::File> written = store::File::open(draft_, O_RDONLY);
    require(written.status);
    require(written.value.sync());
    require(store::rename_file(draft_, path_));
  }

 private:
  void check() const {
    if (file_) return;
    throw bad_input("Cannot write {} ({}); put the backup somewhere else.", path_.string(),
                    std::generic_category().message(errno));
  }

  const bool in_place_;
  const fs::path path_;
  const fs::path draft_;
  std::ofstream file_;
};

uint64_t write_rows(Client& client, BackupWriter::Sink sink) {
  ProgressLine progress;
  BackupWriter writer(std::move(sink));
  uint64_t count = 0;
  for_each_row(client, {}, [&](const Row& row) {
    writer.add(row);
    if (++count % kRowsPerProgress == 0) progress.show(fmt::format("Copied {} rows", count));
  });
  writer.finish();
  return count;
}

}  // namespace

void backup(Client& client, const std::string& path) {
  if (path == "-") {
    write_rows(client, print);
    return;
  }
  Output output(path);
  const uint64_t count = write_rows(client, [&](std::string_view bytes) { output.write(bytes); });
  output.commit();
  // Not on standard output, which the path may lead to.
  fmt::print(stderr, "Backed up {} rows, each as it was when read: not a point in time.\n", count);
}

void restore(Client& client, const std::string& path) {
  const auto open = [](std::istream& input, const std::string& name, std::ostream* copy) {
    return [reader = std::make_shared<BackupReader>(input, name, copy)] { return reader->next(); };
  };
  print(fmt::format("Restored {} rows.\n", check_and_store(client, path, open)));
}

}  // namespace roamtree::cli
