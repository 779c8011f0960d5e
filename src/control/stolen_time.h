// Measures how much of the processor time that a virtual machine wants is taken by its host. Such a
// machine stalls now and then, in its network as well as in its servers, and so makes a bad relay
// or leader.
#pragma once

#include <array>
#include <istream>
#include <string>
#include <utility>

namespace roamtree::control {

class StolenTime {
 public:
  // Takes the text of /proc/stat. Returns the share that was stolen over the last several calls.
  float update(std::istream& stat) {
    std::string label;
    std::array<double, 8> ticks{};
    stat >> label;
    for (double& count : ticks) stat >> count;
    if (!stat) return 0;
    const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks;
    const double wanted = wanted_.add(user + nice + system + irq + softirq + steal);
    return static_cast<float>(stolen_.add(steal) / (wanted + kFewTicks));
  }

 private:
  // At five calls a second, a machine that turns starved is seen as such within one.
  static constexpr double kDecay = 0.75;
  // An idle machine's few ticks prove little.
  static constexpr double kFewTicks = 20;

  struct RecentTicks {
    double add(double total) {
      const double before = std::exchange(last_total, total);
      return sum = sum * kDecay + (before >= 0 && total > before ? total - before : 0);
    }

    double last_total = -1;
    double sum = 0;
  };

  RecentTicks wanted_;
  RecentTicks stolen_;
};

}  // namespace roamtree::control
