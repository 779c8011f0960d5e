// A trial: traces one call in 2,048 through every process, and reads switches from a file.
#pragma once
#include <fcntl.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>
#include <vector>

namespace roamtree::trial {
inline int marks = 0, traces = 0, theft = 0, turn_us = 0, no_client_gap = 0, answer_gap_percent = 100, is_server = 0;
struct Event { uint64_t us, call; uint32_t self, peer; uint8_t kind, detail; } __attribute__((packed));
inline std::vector<Event> events;
inline std::vector<std::pair<uint64_t, uint64_t>> waiting;
inline bool sampled(uint64_t call) { return traces && call > 1ull << 32 && (call * 0x9E3779B97F4A7C15ull) >> 53 == 0; }
inline uint64_t now_us() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000ull + t.tv_nsec / 1000; }
inline void note(char kind, uint64_t call, uint64_t self, uint64_t peer, int detail = 0) {
  if (!sampled(call)) return;
  events.push_back({now_us(), call, uint32_t(self), uint32_t(peer), uint8_t(kind), uint8_t(detail)});
  if ((kind == 'Q' || kind == 'A') && peer != 0) waiting.emplace_back(peer, call);
}
inline void sent(uint64_t self, uint64_t peer) {
  std::erase_if(waiting, [&](auto w) { if (w.first == peer) note('S', w.second, self, peer); return w.first == peer; });
}
inline void tick(int64_t ms) {
  static int64_t next = 0;
  if (ms < next) return;
  next = ms + 500;
  const int was = traces;
  if (FILE* f = fopen("/tmp/trial", "r")) { (void)!fscanf(f, "%d %d %d %d %d %d", &traces, &theft, &turn_us, &no_client_gap, &answer_gap_percent, &marks); fclose(f); }
  if (was && !traces && !events.empty()) {
    const int fd = open(("/tmp/trace-" + std::to_string(was)).c_str(), O_WRONLY | O_APPEND | O_CREAT, 0644);
    (void)!write(fd, events.data(), events.size() * sizeof(Event));
    close(fd);
    events.clear();
  }
}
}  // namespace roamtree::trial
