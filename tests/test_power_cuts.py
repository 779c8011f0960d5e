"""The files that a command has confirmed outlast a power cut. These need root, to mount a disk."""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess

import pytest
from harness import PATIENTLY, Cluster, roamtree, wait_until
from test_disk_faults import mount_small_disk  # noqa: F401 (a fixture)

pytestmark = pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="xfsprogs is not installed")

XFS_IOC_GOINGDOWN, WITHOUT_FLUSH = 0x8004587D, 2


def cut_power(disk):
    root = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(root, XFS_IOC_GOINGDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(root)


def boot(disk):
    wait_until(lambda: subprocess.run(["umount", disk]).returncode == 0)
    # Another test's mount namespace may keep the dead file system, so a copy is mounted.
    subprocess.run(["cp", "--sparse=always", disk.with_suffix(".image"), f"{disk}.copy"], check=True)
    subprocess.run(["mount", "-o", "loop,nouuid", f"{disk}.copy", disk], check=True)


def test_credentials(mount_small_disk, tmp_path):
    disk = tmp_path / "disk"
    mount_small_disk(disk, mib=320, xfs=True)

    def files():
        return {path: (path.read_bytes(), path.stat().st_mode) for path in disk.rglob("*") if path.is_file()}

    roamtree("certs", "--dir", disk / "new/certs", "--role", "read-write", "--name", "box-office")
    confirmed = files()
    cut_power(disk)
    boot(disk)
    assert len(confirmed) == 5 and files() == confirmed


def test_what_up_remembers(mount_small_disk, tmp_path):
    disk = tmp_path / "disk"
    mount_small_disk(disk, mib=700, xfs=True)
    cluster = Cluster(disk / "cluster")
    try:
        cluster.up()
        cluster("insert", "seat", "alice", *PATIENTLY)
        cut_power(disk)
        for pid in cluster.pids():
            # It may have exited already, since its disk failed.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        boot(disk)
        cluster.up()
        assert cluster("get", "seat", *PATIENTLY).stdout == "alice\n"
    finally:
        cluster.down()
