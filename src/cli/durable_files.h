// How a command writes a small file or makes a folder, so that no power cut and no other command
// undoes what it has confirmed. All throw if the disk refuses.
#pragma once

#include <filesystem>
#include <string_view>

#include "net/socket.h"

namespace roamtree::cli {

enum class Readers { kOwner, kAll };

// Replaces the file at one instant. A secret is never open to others, even while it is written.
void save_file(const std::filesystem::path& path, std::string_view bytes, Readers readers);
// Makes the folder and its parents, where they are missing.
void make_folders(const std::filesystem::path& path);
// Waits until no other command is at work in the directory, and keeps all others out until the
// descriptor is closed.
net::Descriptor lock_directory(const std::filesystem::path& directory);

}  // namespace roamtree::cli
