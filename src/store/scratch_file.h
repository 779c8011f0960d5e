// A temporary, unlinked file, for records that are too many for memory and needed only by this
// process. Nothing in it is synced, and its space is freed when it is destroyed or the process
// ends.
//
// Only copies of stores use a scratch file, and a copy can be begun again. So every failure is
// kAbandoned, and the file never takes more of the disk than it leaves free. Calls block; make one
// at a time.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "store/file.h"

namespace roamtree::store {

// For the moment between its creation and its unlinking, the file is named by a number and this.
inline constexpr std::string_view kScratchSuffix = ".scratch";

class ScratchFile {
 public:
  struct Place {
    uint64_t offset = 0;
    uint64_t bytes = 0;
  };

  // The file is created by the first `append`.
  explicit ScratchFile(Path directory) : directory_(std::move(directory)) {}

  Result<Place> append(std::string_view record);
  // Verified by a checksum.
  Result<std::string> read(Place place) const;
  // Gives back the space of this record and all before it, if the file system can.
  void release_through(Place place);

 private:
  Status create();
  Status abandon(std::string_view why) const;

  const Path directory_;
  File file_;
  uint64_t released_ = 0;
  uint64_t end_ = 0;
};

}  // namespace roamtree::store
