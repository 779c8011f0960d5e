// How a command writes a small file or makes a folder, so that no power cut undoes what it has
// confirmed. Both throw if the disk refuses.
#pragma once

#include <filesystem>
#include <string_view>

namespace roamtree::cli {

enum class Readers { kOwner, kAll };

// Replaces the file at one instant. A secret is never open to others, even while it is written.
void save_file(const std::filesystem::path& path, std::string_view bytes, Readers readers);
// Makes the folder and its parents, where they are missing.
void make_folders(const std::filesystem::path& path);

}  // namespace roamtree::cli
