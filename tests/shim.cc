// Preloaded into a program, this makes its machine misbehave. See fleet.py for the other end.
//
// SHIM_SOURCE is the loopback address to dial from, by which the switchboard knows the caller.
// SHIM_DIALS is a file that holds a `Dials`, which the test may change at any time.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <sys/timex.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <ctime>
#include <string>
#include <utility>

namespace {

struct Dials {
  std::atomic<int64_t> wall_error_s;
  // An errno, or zero. The log syncs by writing with O_DSYNC; the node stores call fdatasync.
  std::atomic<int64_t> log_error;
  std::atomic<int64_t> store_error;
  std::atomic<int64_t> log_delay_ms;
  // No sync returns while this is set.
  std::atomic<int64_t> disk_hung;
  // Added to both clocks that SystemClock reads, as if this much time had passed.
  std::atomic<int64_t> skipped_s;
  // A change of this says that the wall clock has been set, even if it is back where it was.
  std::atomic<int64_t> clock_sets;
  // Unless this is set, the kernel says that the wall clock is synchronised whenever it is right.
  std::atomic<int64_t> has_no_time_daemon;
};

Dials at_rest;
const Dials* dials = &at_rest;

[[gnu::constructor]] void map_dials() {
  const char* path = std::getenv("SHIM_DIALS");
  if (path == nullptr) return;
  const int file = open(path, O_RDONLY);
  dials = static_cast<Dials*>(mmap(nullptr, sizeof(Dials), PROT_READ, MAP_SHARED, file, 0));
  close(file);
}

#define REAL(name) reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name))

bool fails_with(int64_t error) {
  if (error != 0) errno = static_cast<int>(error);
  return error != 0;
}

void wait_while_hung() {
  while (dials->disk_hung != 0) usleep(10'000);
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real = REAL(clock_gettime);
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += dials->wall_error_s;
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += dials->skipped_s;
  return result;
}

int adjtimex(timex* /*state*/) noexcept {
  return dials->wall_error_s == 0 && dials->has_no_time_daemon == 0 ? TIME_OK : TIME_ERROR;
}

// OpenSSL reads the clock with this.
time_t time(time_t* copy) noexcept {
  static const auto real = REAL(time);
  const time_t now = real(nullptr) + dials->wall_error_s + dials->skipped_s;
  if (copy != nullptr) *copy = now;
  return now;
}

// As in Linux, this fails once after the wall clock has been set, if the timer asked for that.
int timerfd_settime(int timer, int flags, const itimerspec* time, itimerspec* old) noexcept {
  static const auto real = REAL(timerfd_settime);
  thread_local int64_t sets_told = 0;
  const int result = real(timer, flags, time, old);
  if (result != 0 || (flags & TFD_TIMER_CANCEL_ON_SET) == 0) return result;
  const int64_t sets = dials->clock_sets;
  return fails_with(std::exchange(sets_told, sets) == sets ? 0 : ECANCELED) ? -1 : 0;
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  static const auto real = REAL(pwrite);
  if ((fcntl(file, F_GETFL) & O_DSYNC) != 0) {
    if (dials->log_delay_ms > 0) usleep(dials->log_delay_ms * 1000);
    wait_while_hung();
    if (fails_with(dials->log_error)) return -1;
  }
  return real(file, bytes, size, offset);
}

// A read fails once for each file that has a companion named FILE.fails-once, and always at the
// page N of a quarantined store that has a companion named FILE.bad-N, or at any if N is "all".
// If N is "at-random", one read in five fails.
ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  static const auto real = REAL(pread);
  std::string path(PATH_MAX, '\0');
  const std::string link = "/proc/self/fd/" + std::to_string(file);
  const ssize_t length = readlink(link.c_str(), path.data(), path.size());
  path.resize(length > 0 ? length : 0);
  if (path.ends_with(".segment") && unlink((path + ".fails-once").c_str()) == 0) {
    errno = EIO;
    return -1;
  }
  const bool is_direct = (fcntl(file, F_GETFL) & O_DIRECT) != 0;
  const auto is_bad = [&](const std::string& page) {
    return access((path + ".bad-" + page).c_str(), F_OK) == 0;
  };
  if (!path.ends_with(".lmdb")) return real(file, bytes, size, offset);
  bool fails = is_bad("all") || (is_direct && is_bad("past-the-cache")) ||
               (is_bad("at-random") && arc4random_uniform(5) == 0);
  // As in the kernel, a read through the page cache gives what lies before a bad page.
  constexpr off_t kPageBytes = 4096;
  for (off_t page = offset / kPageBytes; !fails && page * kPageBytes < offset + off_t(size);
       page++) {
    if (!is_bad(std::to_string(page))) continue;
    fails = is_direct || page == offset / kPageBytes;
    size = page * kPageBytes - offset;
  }
  if (!fails) return real(file, bytes, size, offset);
  errno = EIO;
  return -1;
}

int fdatasync(int file) {
  static const auto real = REAL(fdatasync);
  wait_while_hung();
  return fails_with(dials->store_error) ? -1 : real(file);
}

int connect(int socket, const sockaddr* to, socklen_t size) {
  static const auto real = REAL(connect);
  if (const char* source = std::getenv("SHIM_SOURCE"); source && to->sa_family == AF_INET) {
    const sockaddr_in from{.sin_family = AF_INET, .sin_addr = {inet_addr(source)}};
    if (bind(socket, reinterpret_cast<const sockaddr*>(&from), sizeof from) != 0) return -1;
  }
  return real(socket, to, size);
}

}  // extern "C"
