#include "base/probes.h"

#include <utility>

namespace roamtree {
namespace {

constinit const Probe* first_probe = nullptr;

}  // namespace

Probe::Probe(const char* name) : name_(name), next_(std::exchange(first_probe, this)) {}

std::map<std::string, uint64_t> Probe::counts() {
  std::map<std::string, uint64_t> counts;
  for (const Probe* probe = first_probe; probe != nullptr; probe = probe->next_) {
    counts[probe->name_] += probe->hits_;
  }
  return counts;
}

}  // namespace roamtree
// TEMP
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <unistd.h>
#include <fcntl.h>
void rt_dump_probes(const char* who) {
  static std::map<std::string, uint64_t> last;
  std::string s;
  for (auto& [n, c] : roamtree::Probe::counts()) { if (c > last[n]) s += std::string(who) + "\t" + n + "\t" + std::to_string(c - last[n]) + "\n"; last[n] = c; }
  if (!getenv("RT_PROBES")) return;
  int f = open(getenv("RT_PROBES"), O_WRONLY | O_APPEND | O_CREAT, 0600); if (write(f, s.data(), s.size())) {} close(f);
}
static int rt_temp = [] { if (getenv("RT_SERVER")) std::thread([] { for (;;) { usleep(500000); rt_dump_probes("S"); } }).detach(); return 0; }();
float rt_knob[16];
static void rt_load_knobs() { if (const char* p = getenv("RT_KNOBS")) if (FILE* f = fopen(p, "r")) { for (float& k : rt_knob) if (fscanf(f, "%f", &k) != 1) break; fclose(f); } }
static int rt_temp2 = [] { rt_load_knobs(); if (getenv("RT_SERVER")) std::thread([] { for (;;) { usleep(200000); rt_load_knobs(); } }).detach(); return 0; }();
