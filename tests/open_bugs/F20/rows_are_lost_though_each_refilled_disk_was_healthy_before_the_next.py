"""Rows are lost though `healthy`, `safe_to_stop` and `/readyz` passed after each disk: a refilled replica is sound without a read.

Promise: failures.md, "Sound replicas": a sound replica "has read all its data since its server started", and any of these signs
lets you touch the next server. disasters.md: "Replace or restore one disk at a time, and wait for `healthy`."

Trigger: three servers get empty disks in turn, from a faulty batch that garbles one pattern of bytes as it is written to a store.
With --control the disks are sound.

Expected: the first server reads what it was sent, finds the damage, and the cluster is not healthy. So the operator stops there.
Got: healthy within seconds each time. The routine scrub would find the damage 30 s later, but by then the last good copy is gone.

Cause: replica/replica.cc sets `store_read_at_` as the empty store is opened, and nothing clears it when a copy replaces that store.
"""
import subprocess, time, urllib.request

import by_hand
import rig

GARBLER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int fdatasync(int file) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  if (readlink(link, path, 4095) > 0 && strstr(path, "/nodes/")) {
    int disk = open(link, O_RDWR);
    long size = lseek(disk, 0, SEEK_END);
    char* bytes = mmap(0, size, PROT_READ, MAP_SHARED, disk, 0);
    if (bytes != MAP_FAILED) {
      for (char* at; (at = memmem(bytes, size, "sold to ann", 11));) pwrite(disk, "#", 1, at - bytes);
      munmap(bytes, size);
    }
    close(disk);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
"""


def may_go_on(fleet, server):
    status = fleet.status()
    try:
        urllib.request.urlopen(f"http://{server.http}/readyz")
    except OSError:
        return False
    return status.get("healthy") and all(each["safe_to_stop"] for each in status["servers"])


def find_fault(folder):
    subprocess.run(["gcc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{folder}/garbler.so"], input=GARBLER, text=True, check=True)
    fleet = by_hand.Fleet(folder, 3)
    fleet.ok("put", "k020000/seat", "sold to ann")
    fleet.load({f"k{number:06}": "v" * 1000 for number in range(40000)})
    time.sleep(35)  # until it is all in checkpoints
    for server in fleet.servers:
        server.stop()
        server.wipe()
        server.env = {} if rig.CONTROL else {"LD_PRELOAD": f"{folder}/garbler.so"}
        server.start()
        if server is fleet.servers[-1]:
            break
        try:
            rig.wait_for(lambda: may_go_on(fleet, server), 20, "every sign")
        except rig.SetUp:
            if rig.CONTROL or "is damaged" not in open(server.log).read():
                raise
            return None
        print(server, "is refilled, and every sign is good")
    time.sleep(10)
    for server in fleet.servers:
        print(server, "found damage:", "is damaged" in open(server.log).read())
    if fleet("get", "k020000/seat", "--timeout", 5).stdout != "sold to ann\n":
        trial = fleet("rescue")
        return "the seat cannot be read, and a rescue says: " + " ".join((trial.stdout + trial.stderr).split())[:500]


rig.main(find_fault)
