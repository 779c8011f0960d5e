#include "store/crash/disk_image.h"

#include <algorithm>

#include "base/check.h"

namespace roamtree::store {
namespace {

constexpr size_t kSectorBytes = 512;

DiskImage::Names surviving_names(const std::vector<DiskImage::Names>& states, double chance,
                                 Random& random) {
  DiskImage::Names names = states.front();
  for (size_t i = 1; i < states.size(); ++i) {
    if (!random.chance(chance)) continue;
    const DiskImage::Names& before = states[i - 1];
    for (const auto& [name, inode] : before) {
      if (!states[i].contains(name)) names.erase(name);
    }
    for (const auto& [name, inode] : states[i]) {
      if (!before.contains(name) || before.at(name) != inode) names[name] = inode;
    }
  }
  return names;
}

std::string_view sector_at(std::string_view bytes, size_t offset) {
  return bytes.substr(std::min(offset, bytes.size()), kSectorBytes);
}

DiskImage::Bytes surviving_bytes(const std::vector<DiskImage::Bytes>& states, double chance,
                                 Random& random) {
  if (states.size() == 1) return states.front();
  std::string bytes = *states.front();
  size_t length = bytes.size();
  for (size_t i = 1; i < states.size(); ++i) {
    const std::string& before = *states[i - 1];
    const std::string& after = *states[i];
    if (after.size() != before.size() && random.chance(chance)) {
      length = after.size();
      if (after.size() < before.size()) bytes.resize(length);
    }
    bytes.resize(std::max(bytes.size(), after.size()));
    for (size_t offset = 0; offset < after.size(); offset += kSectorBytes) {
      const std::string_view sector = sector_at(after, offset);
      if (sector == sector_at(before, offset) || !random.chance(chance)) continue;
      bytes.replace(offset, sector.size(), sector);
    }
  }
  bytes.resize(length);
  return std::make_shared<const std::string>(std::move(bytes));
}

void write_inode(const DiskImage& image, DiskImage::InodeNumber number, const Path& path,
                 std::map<DiskImage::InodeNumber, Path>& paths) {
  const DiskImage::Inode& inode = image.inodes[number];
  if (const auto [first, is_new] = paths.emplace(number, path); !is_new) {
    return std::filesystem::create_hard_link(first->second, path);
  }
  if (!inode.is_directory()) {
    RT_CHECK(write_file(path, *inode.bytes.back()).ok());
    return;
  }
  RT_CHECK(std::filesystem::create_directory(path));
  for (const auto& [name, child] : inode.names.back())
    write_inode(image, child, path / name, paths);
}

}  // namespace

DiskImage DiskImage::after_power_cut(Survival survival, Random& random) const {
  DiskImage image = *this;
  for (Inode& inode : image.inodes) {
    if (inode.is_directory()) {
      inode.names = {surviving_names(inode.names, survival.of_names, random)};
    } else {
      inode.bytes = {surviving_bytes(inode.bytes, survival.of_sectors, random)};
    }
  }
  return image;
}

std::map<DiskImage::InodeNumber, Path> DiskImage::write_to(const Path& root) const {
  std::map<InodeNumber, Path> paths;
  write_inode(*this, 0, root, paths);
  return paths;
}

}  // namespace roamtree::store
