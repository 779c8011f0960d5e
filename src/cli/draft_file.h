// A file that a command writes, such as a backup, while it is being written.
//
// It is written under a name that no other draft can have, and renamed once it is whole and
// durable. It may hold users' rows or a key, so at first only its owner may read it. A pipe or a
// device cannot be replaced, and is written in place. Every method throws a Failure if the disk
// refuses.
#pragma once

#include <filesystem>
#include <string_view>

#include "net/socket.h"

namespace roamtree::cli {

// A draft's name has this after its path.
inline constexpr std::string_view kDraftMark = ".partial-";

class DraftFile {
 public:
  explicit DraftFile(const std::filesystem::path& path);
  DraftFile(const DraftFile&) = delete;
  ~DraftFile();

  // Throws if another process is writing the path. It might finish last, with older rows.
  void require_no_rival();
  void write(std::string_view bytes) const;
  void let_all_read() const;
  void commit() { commit_as(path_); }
  // The path must be in the same folder.
  void commit_as(const std::filesystem::path& path);

 private:
  void check(bool succeeded) const;

  std::filesystem::path path_;
  // Empty if there is none to remove.
  std::filesystem::path draft_;
  net::Descriptor file_;
  net::Descriptor lock_;
};

}  // namespace roamtree::cli
