// What `up` remembers of a local cluster, in the file roster.json in its directory.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/daemon.h"

namespace roamtree::cli {

struct Roster {
  // Empty if `up` has not been run there. In a copy of a directory, no server is running.
  static std::optional<Roster> read(const std::filesystem::path& directory);
  void write(const std::filesystem::path& directory) const;

  // The path, and the device and inode, of the directory that the servers were started in.
  std::string home_path;
  std::string home_inode;
  int base_port = 0;
  // The first server's port for its status page; zero if any ports will do.
  int http_port = 0;
  // The last process started for each server. Their ports count up from the base.
  std::vector<Daemon> servers;
  // The cluster has been created, so `up` must never create it again, even over empty disks.
  bool initialised = false;
  // Given to `serve`, such as "--rtt-ms" and "2".
  std::map<std::string, std::string> flags;
  std::vector<int> cpus;
};

}  // namespace roamtree::cli
