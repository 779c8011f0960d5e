"""G24, G29, G71: a hold ends early only if most clocks falsely claim to be synchronised.

Trigger:  five replicas, of which two have been dead for 7 s. Two others reboot with clocks that are 400 s ahead, and that their kernels
          call synchronised. The fifth runs throughout, with a right and synchronised clock.
Expected: the hold stands, since two clocks are not most of five.
Got:      bob is sold the seat 4 s into alice's hold of 300 s.
Control:  only one server is dead.
Cause:    by reading, home/anchoring.cc counts a majority of the VOTERS, and the dead have been demoted, so two of three are enough.
"""
import subprocess, time
import wall_clocks, rig


def find_fault(folder):
    subprocess.run(["gcc", "-shared", "-x", "c", "-", "-o", f"{folder}/synchronised.so"], input=b"int adjtimex(void* state) { return 0; }", check=True)
    cluster = wall_clocks.Machines(folder, 5, replicas=5)
    for machine in cluster.machines[4 if rig.CONTROL else 3:]:
        machine.kill()
    time.sleep(7)
    held_at = time.monotonic()
    cluster.ok("insert", "seat/1", "alice", "--ttl", 300)
    for machine in cluster.machines[:2]:
        machine.kill()
    for machine in cluster.machines[:2]:
        machine.forget_boot()
        machine.preload = f"{folder}/synchronised.so"
        machine.set_clock(400)
        machine.start()
    time.sleep(4)
    sale = cluster("insert", "seat/1", "bob")
    if sale.returncode == 0:
        return f"bob was sold a seat {time.monotonic() - held_at:.0f} s into alice's hold of 300 s"
    if sale.returncode != 1:
        raise rig.SetUp(sale.stderr)


rig.main(find_fault)
