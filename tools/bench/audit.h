// The recorded part of a run. Every client appends what it did to the watched keys, which are the
// audit keys and any sampled ones, to one file. At the end the checker reads it.
#pragma once

#include <cstdio>
#include <memory>
#include <set>
#include <string>

#include "bench/settings.h"
#include "bench/target.h"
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

// Reads each key, and asks again after a refusal, until `timeout` has passed for that key. Once one
// has failed, it begins no more.
std::vector<check::Call> read_finally(Target& target, const std::set<std::string_view>& keys,
                                      uint32_t client, Duration timeout);

// Once the clients have stopped: reads every key that they wrote, checks the whole history, and
// counts each violation as a wrong answer. Returns the number of calls checked. If it finds none
// but cannot read some key, it throws a Failure that says why.
size_t finish_audit(const Settings& settings, const HistoryFile& file, Tally& tally);

}  // namespace roamtree::bench
