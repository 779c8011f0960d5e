// What the paths in flags and in settings mean.
//
// Release 0.4.0 took every path literally, and from the working directory. So where something lies
// at that older meaning, and it is not the present one, these functions throw a Failure. A server
// must not leave its data behind and start on an empty folder.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace roamtree::cli {

// For a flag: any text but "". A leading ~ is $HOME, which a shell leaves alone in --dir=~/seats.
std::string parse_path(std::string_view flag, const std::string& text);

// For a setting: the same, and a relative path is taken from the folder of the settings file.
// `where` names the setting.
std::string path_in_settings(std::string_view where, const std::string& text,
                             const std::filesystem::path& settings_file);

}  // namespace roamtree::cli
