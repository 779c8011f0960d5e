// The real Disk: a data directory (docs/formats/data-directory.md), and the threads that work on
// it.
#pragma once

#include <filesystem>
#include <memory>

#include "store/directory_settings.h"
#include "store/disk.h"

namespace roamtree::store {

// Creates the directory if it must, and holds it against other servers until the Disk is destroyed.
Result<std::unique_ptr<Disk>> open_directory(const std::filesystem::path& path, Post post,
                                             const DirectorySettings& settings = {});

}  // namespace roamtree::store
