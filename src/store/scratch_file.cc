#include "store/scratch_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>

#include <fmt/format.h>

#include "store/bytes.h"
#include "store/disk.h"

namespace roamtree::store {

Status ScratchFile::create() {
  static std::atomic<uint32_t> count = 0;
  const Path path = directory_ / fmt::format("{}{}", count++, kScratchSuffix);
  Result<File> created = File::open(path, O_RDWR | O_CREAT | O_TRUNC);
  ::unlink(path.c_str());
  file_ = std::move(created.value);
  return created.status;
}

Result<ScratchFile::Place> ScratchFile::append(std::string_view record) {
  if (file_.descriptor() < 0 && !create().ok()) return abandon("it cannot be created");
  const std::string sealed = seal(record);
  struct statvfs disk {};
  if (::fstatvfs(file_.descriptor(), &disk) == 0 &&
      end_ - released_ + 2 * sealed.size() > disk.f_bavail * disk.f_frsize) {
    return abandon("the disk has too little room");
  }
  if (!file_.write(end_, sealed).ok()) return abandon("it cannot be written");
  return Place{std::exchange(end_, end_ + sealed.size()), sealed.size()};
}

Result<std::string> ScratchFile::read(Place place) const {
  std::string sealed;
  if (!file_.read(place.offset, place.bytes, sealed).ok()) return abandon("it cannot be read");
  const Result<std::string_view> record = unseal(sealed, "");
  if (!record.ok()) return abandon("it is damaged");
  return std::string(record.value);
}

void ScratchFile::release_through(Place place) {
  const uint64_t end = (place.offset + place.bytes) / kBlockBytes * kBlockBytes;
  if (end > released_ && file_.punch_hole(released_, end - released_)) released_ = end;
}

Status ScratchFile::abandon(std::string_view why) const {
  return {Status::kAbandoned,
          fmt::format("A copy needs a temporary file in {}, but {}.", directory_.string(), why)};
}

}  // namespace roamtree::store
