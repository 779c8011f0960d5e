// TEMPORARY, for comparing designs. A knob's value is in the file $RT_KNOBS, as a line "NAME VALUE"
// that is read again five times a second, or else in the variable RT_NAME.
#pragma once

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <string>

namespace roamtree::net {

struct Knob {
  const char* name;
  double otherwise;
  double value = 0;
  time_t read_at = -1;

  double get() {
    timespec now;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    const time_t tick = now.tv_sec * 5 + now.tv_nsec / 200'000'000;
    if (tick == read_at) return value;
    read_at = tick;
    const char* set = getenv((std::string("RT_") + name).c_str());
    value = set != nullptr ? atof(set) : otherwise;
    if (const char* path = getenv("RT_KNOBS")) {
      std::ifstream file(path);
      std::string word;
      for (double number = 0; file >> word >> number;) {
        if (word == name) value = number;
      }
    }
    return value;
  }
};

inline uint64_t knob_counts[12];

}  // namespace roamtree::net

#define RT_KNOB(name, otherwise)                                 \
  ([] {                                                          \
    static thread_local ::roamtree::net::Knob knob{name, otherwise}; \
    return knob.get();                                           \
  }())
