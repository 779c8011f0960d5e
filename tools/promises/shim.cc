// Preloaded to make a process's machine misbehave, by the dials in the file $DIALS, which
// cluster.py turns. CLOCK_MONOTONIC, which dates the record, stays true.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timex.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

namespace {

struct Dials {
  long wall_ns;    // The wall clock's error.
  long slow_ppm;   // How much slower CLOCK_BOOTTIME runs. Never changed under a process.
  long packet_us;  // The cost of a send.
  long sync_us, sync_errno;
  long bad_inode, bad_offset;  // A block that cannot be read until it is written.
  long no_time_daemon;  // Without this, the kernel says synchronised whenever the wall clock is
                        // right.
  long always_synchronised;  // It says so though the wall clock is wrong.
  long skipped_ns;  // What CLOCK_BOOTTIME has gained, or lost while the machine was paused.
};

volatile Dials& dials() {
  static auto* mapped = (Dials*)mmap(nullptr, sizeof(Dials), PROT_READ | PROT_WRITE, MAP_SHARED,
                                     open(getenv("DIALS"), O_RDWR | O_CLOEXEC), 0);
  return *mapped;
}

bool touches_bad_block(int file, off_t offset, size_t size) {
  struct stat about;
  return dials().bad_inode != 0 && offset < dials().bad_offset + 4096 &&
         offset + off_t(size) > dials().bad_offset && fstat(file, &about) == 0 &&
         long(about.st_ino) == dials().bad_inode;
}

int fail(int error) { return errno = error, -1; }

bool sync_fails() {
  if (const long delay = dials().sync_us) usleep(delay);
  return dials().sync_errno != 0;
}

}  // namespace

#define REAL(name) static const auto real = (decltype(&(name)))dlsym(RTLD_NEXT, #name)

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  REAL(clock_gettime);
  long skipped_ns = 0;
  do {  // A pause between the two readings would make the clock go back.
    skipped_ns = dials().skipped_ns;
    if (real(clock, time) != 0) return -1;
  } while (skipped_ns != dials().skipped_ns);
  long ns = time->tv_sec * 1'000'000'000 + time->tv_nsec;
  if (clock == CLOCK_REALTIME) ns += dials().wall_ns;
  if (clock == CLOCK_BOOTTIME) ns += skipped_ns - long(__int128(ns) * dials().slow_ppm / 1'000'000);
  *time = {ns / 1'000'000'000, ns % 1'000'000'000};
  return 0;
}

extern "C" int adjtimex(timex* /*state*/) {
  if (dials().always_synchronised != 0) return TIME_OK;
  return dials().wall_ns == 0 && dials().no_time_daemon == 0 ? TIME_OK : TIME_ERROR;
}

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  REAL(send);
  if (const long cost = dials().packet_us) usleep(cost);
  return real(socket, bytes, size, flags);
}

extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  REAL(pread);
  if (!touches_bad_block(file, offset, size)) return real(file, bytes, size, offset);
  const bool is_direct = fcntl(file, F_GETFL) & O_DIRECT;
  return is_direct || offset >= dials().bad_offset
             ? fail(EIO)
             : real(file, bytes, dials().bad_offset - offset, offset);
}

extern "C" ssize_t preadv2(int file, const iovec* parts, int count, off_t offset, int flags) {
  REAL(preadv2);
  return touches_bad_block(file, offset, parts->iov_len) ? fail(flags & RWF_NOWAIT ? EAGAIN : EIO)
                                                         : real(file, parts, count, offset, flags);
}

extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
  REAL(pwrite);
  if ((fcntl(file, F_GETFL) & O_DSYNC) && sync_fails()) return fail(dials().sync_errno);
  if (touches_bad_block(file, offset, size)) dials().bad_inode = 0;
  return real(file, bytes, size, offset);
}

extern "C" int fdatasync(int file) {
  REAL(fdatasync);
  return sync_fails() ? fail(dials().sync_errno) : real(file);
}
