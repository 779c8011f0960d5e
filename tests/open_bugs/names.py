"""One name for several servers, which only this script and its children see."""
import ctypes, subprocess

import by_hand, rig

NAME = "all.test:7400"


class Fleet(by_hand.Fleet):
    """Every `join` is NAME. No server is started."""

    def __init__(self, folder, count, *flags):
        self.folder, self.program, self.flags, self.join = folder, "roamtree", ["--memory-mib", 256, *flags], NAME
        self.servers = [by_hand.Server(self, number) for number in range(count)]
        self.publish()
        if ctypes.CDLL(None).unshare(0x20000) != 0:  # CLONE_NEWNS
            raise rig.SetUp("no mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--bind", f"{folder}/hosts", "/etc/hosts"], check=True)

    def publish(self):
        with open(f"{self.folder}/hosts", "w") as hosts:
            hosts.writelines(f"{server.host} all.test\n" for server in self.servers)
