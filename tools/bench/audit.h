// The recorded part of a run. Every client appends what it did to the watched keys, which are the
// audit keys and any sampled ones, to one file. At the end the checker reads it.
#pragma once

#include <cstdio>
#include <memory>
#include <string>

#include "bench/settings.h"
#include "check/history.h"
#include "traffic/tally.h"

namespace roamtree::bench {

// Made before the clients are forked. Each append goes in whole, whoever else is appending.
class HistoryFile {
 public:
  // With no path, it is a temporary file.
  explicit HistoryFile(const std::string& path);

  void append(std::string_view lines) const;
  check::History read() const;

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
};

// Once the clients have stopped: reads every key that they wrote, checks the whole history, and
// counts each violation as a wrong answer. Returns the number of calls checked.
size_t finish_audit(const Settings& settings, const HistoryFile& file, Tally& tally);

}  // namespace roamtree::bench
