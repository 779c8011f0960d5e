#include "store/bytes.h"

#include <fmt/format.h>

namespace roamtree::store {

Status newer_format(std::string_view what, uint16_t version, uint16_t newest) {
  return {Status::kFatal,
          fmt::format("{} is in format {}, and this program reads none above {}; run the newer "
                      "roamtree that wrote it.",
                      what, version, newest)};
}

std::string seal(std::string_view contents, uint16_t version) {
  std::string sealed;
  put(sealed, checksum(contents, version));
  put(sealed, version);
  return sealed.append(contents);
}

Result<std::string_view> unseal(std::string_view sealed, std::string_view what, uint16_t newest) {
  uint64_t expected = 0;
  uint16_t version = 0;
  if (!take(sealed, expected) || !take(sealed, version) || checksum(sealed, version) != expected) {
    return Status{Status::kDamaged, fmt::format("{} is damaged: its checksum is wrong.", what)};
  }
  if (version > newest) return newer_format(what, version, newest);
  return sealed;
}

}  // namespace roamtree::store
