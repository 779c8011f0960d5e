#include "cli/roster.h"

#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/keys.h"
#include "cli/durable_files.h"
#include "cli/failure.h"

namespace roamtree::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Daemon, pid, birth)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Roster, home_path, home_inode, base_port, http_port,
                                                servers, initialised, flags, cpus)

constexpr std::string_view kFileName = "roster.json";

namespace {

std::string inode_of(const std::filesystem::path& directory) {
  struct stat status {};
  stat(directory.c_str(), &status);
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

// A directory that is renamed keeps its inode, and on some file systems an inode's number changes.
bool is_a_copy(const Roster& roster, const std::filesystem::path& directory) {
  return !roster.home_path.empty() && roster.home_inode != inode_of(directory) &&
         roster.home_path != escape(std::filesystem::canonical(directory).string());
}

}  // namespace

std::optional<Roster> Roster::read(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kFileName;
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    auto roster = nlohmann::json::parse(std::ifstream(path)).get<Roster>();
    if (is_a_copy(roster, directory)) roster.servers.assign(roster.servers.size(), Daemon());
    return roster;
  } catch (const nlohmann::json::exception&) {
    throw bad_input("{} is unreadable; delete it, and run `roamtree up` with its first flags.",
                    path.string());
  }
}

void Roster::write(const std::filesystem::path& directory) const {
  Roster placed = *this;
  placed.home_path = escape(std::filesystem::canonical(directory).string());
  placed.home_inode = inode_of(directory);
  save_file(directory / kFileName, nlohmann::json(placed).dump(2) + '\n', Readers::kAll);
}

}  // namespace roamtree::cli
