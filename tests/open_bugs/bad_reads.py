"""A disk whose reads of node stores fail or are slow, as a preloaded library. No byte on the disk changes."""
import os, subprocess

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
  ssize_t (*real)(int, void*, size_t, off_t) = dlsym(RTLD_NEXT, "pread");
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  FILE* rule = readlink(link, path, 4095) > 0 && strstr(path, ".lmdb") ? fopen(getenv("BAD_READS"), "r") : NULL;
  long percent = 0, delay_ms = 0, inode = 0, below = 0;
  if (rule) { fscanf(rule, "%ld %ld %ld %ld", &percent, &delay_ms, &inode, &below); fclose(rule); }
  if (delay_ms) usleep(delay_ms * 1000);
  struct stat about;
  if (random() % 100 < percent || (inode && !fstat(file, &about) && about.st_ino == inode && offset < below)) { errno = EIO; return -1; }
  return real(file, bytes, size, offset);
}
"""


def fit(fleet):
    """Restarts each server on such a disk, which is well so far."""
    library = f"{fleet.folder}/bad_reads.so"
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", library], input=SOURCE, text=True, check=True)
    for server in fleet.servers:
        server.stop()
        server.env = {"LD_PRELOAD": library, "BAD_READS": f"{server.dir}.rule"}
        server.start()
        fleet.wait_until_healthy()


def spoil(server, percent=0, delay_ms=0, file=None, below=0):
    """That share of reads fails, each takes that long, and the bytes of `file` below that offset cannot be read."""
    if file:
        os.link(file, f"{server.dir}.bad-sectors")  # so that no new file gets its inode
    with open(f"{server.dir}.rule", "w") as rule:
        rule.write(f"{percent} {delay_ms} {os.stat(file).st_ino if file else 0} {below}")


def mend(server):
    os.unlink(f"{server.dir}.rule")
