"""K12: only "a key has one restore at a time" (docs/backups.md).

Trigger: while one event's restore reads its backup, 70 other events are restored, on both sides of it.
Expected: each exits 0.
Got: the slow one exits 2 with "Another restore of these keys, or a rescue, has begun".
Cause: backup/restore_jobs.cc join_oldest makes one range of the oldest ended jobs, with the keys between them.

--control restores only 60 others.
"""
import subprocess

import rig


def find_fault(folder):
    cluster, file = rig.Cluster(f"{folder}/cluster"), f"{folder}/file"
    cluster.ok("backup", file)
    slow = subprocess.Popen(["roamtree", "restore", "-", "--from", "m", "--to", "n"], env=cluster.env, stdin=subprocess.PIPE)
    for number in range(60 if rig.CONTROL else 70):
        event = f"{'az'[number % 2]}{number:02}"
        cluster.ok("restore", file, "--from", f"{event}/", "--to", f"{event}0")
    slow.communicate(open(file, "rb").read())
    if slow.returncode != 0:
        return f"the slow restore exited with {slow.returncode}"


rig.main(find_fault)
