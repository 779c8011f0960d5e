"""`roamtree --help`: "--credentials DIR  Use TLS". A flag before the command's name counts as the command's own (Z7).

Trigger:  `roamtree --credentials DIR up`.
Expected: TLS, or exit 2, as for `roamtree up --credentials DIR`.
Got:      exit 0, and a cluster on loopback to which a caller with no credentials writes.
Control:  the flag comes after the command's name.
Cause:    cli/command_line.cc `pass_flags_on` drops in silence a flag that the command does not have.
"""
import subprocess
import rig


def run(*words):
    return subprocess.run(["roamtree", *words]).returncode


def find_fault(folder):
    run("certs", "--dir", f"{folder}/certs")
    flag, up = ["--credentials", f"{folder}/certs/server"], ["up", "--dir", f"{folder}/data"]
    if run(*(up + flag if rig.CONTROL else flag + up)) == 0 and run("put", "seat", "x", "--cluster", "127.0.0.1:7400") == 0:
        return "`--credentials DIR up` exited 0, and a caller with no credentials wrote to its cluster"


rig.main(find_fault)
