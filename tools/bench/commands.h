// The subcommands. Each returns its exit code, or throws Failure.
#pragma once

#include "bench/settings.h"

namespace roamtree::bench {

// Besides zero, and the outcomes of failures.
inline constexpr int kExitWrongAnswer = 1;

struct Holds {
  uint64_t count = 1'000'000;
  // The share of the index that they are spread over. With zero they are side by side.
  double spread = 0;
  // They end in the second that begins so long after 1970.
  uint64_t until_s = 0;
};

struct Buying {
  // "best" for the first four seats that are free in an event, or "chosen" for four at random.
  std::string seats = "best";
  uint32_t events = 1;
  uint32_t buyers = 100;
  bool counter = false;
  bool transfers = false;
};

int buy(const Settings& settings, const Buying& buying);
int hold(const Settings& settings, const Holds& holds);
int load(const Settings& settings);
int count(const Settings& settings);
int run(const Settings& settings);
int watch(const Settings& settings, uint32_t count);
// With no `plot_directory`, the plots go beside the first file.
int report(const std::vector<std::string>& paths, const std::string& plot_directory, bool json);

}  // namespace roamtree::bench
